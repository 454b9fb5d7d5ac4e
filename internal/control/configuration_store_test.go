package control

import (
	"bytes"
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestBitFlipNeverChangesAStoredConfiguration(t *testing.T) {
	t.Parallel()
	configuration, fileSystem := newTestState(t).Configuration, vfs.NewMem()
	store, expected := NewConfigurationStore(fileSystem, "/"), require.Value(json.Marshal(configuration))
	require.NoError(t, errors.Join(store.SaveConfiguration(configuration), store.SaveSuccessor(configuration)))
	for name, load := range map[string]func(*ConfigurationStore) (*Configuration, error){
		configurationFileName: (*ConfigurationStore).LoadConfiguration,
		successorFileName:     (*ConfigurationStore).LoadSuccessor,
	} {
		content := require.Value(atomicfile.Read(fileSystem, "/"+name))
		for offset := range content {
			damaged := bytes.Clone(content)
			damaged[offset] ^= 1
			require.NoError(t, atomicfile.Write(fileSystem, "/"+name, damaged))
			loaded, err := load(NewConfigurationStore(fileSystem, "/"))
			isRefused := err != nil && strings.Contains(err.Error(), name+" is corrupt")
			if !isRefused && (err != nil || !bytes.Equal(require.Value(json.Marshal(loaded)), expected)) {
				t.Errorf("%s with a flipped bit at offset %d gave error %v, expected a refusal or the saved configuration", name, offset, err)
				break
			}
		}
	}
}
