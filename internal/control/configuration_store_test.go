package control

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/storage/encryptedfs"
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

// TestEncryptedCatalogSurvivesRestartsAndFailedSaves draws, before each save, a restart and the file operation that fails.
func TestEncryptedCatalogSurvivesRestartsAndFailedSaves(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, disk, keys, remainingOperations := newTestState(t), vfs.NewCrashableMem(), encryptedfs.Keyring{}.WithNewKey(), -1
		var store *ConfigurationStore
		restartNode := func() *Configuration {
			store = NewConfigurationStore(encryptedfs.New(errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
				if remainingOperations--; remainingOperations == 0 {
					return errorfs.ErrInjected
				}
				return nil
			})), keys), "/")
			return require.Value(store.LoadConfiguration())
		}
		restartNode()
		require.NoError(t, store.SaveConfiguration(s.Configuration))
		for index := range 2 * maxCatalogPartCount {
			previous := s.Configuration
			s.createBucket(fmt.Sprint("bucket", index))
			remainingOperations = rapid.IntRange(1, 30).Draw(t, "failedOperation")
			err := store.SaveConfiguration(s.Configuration)
			if remainingOperations = -1; rapid.Bool().Draw(t, "isRestarted") {
				disk = disk.CrashClone(vfs.CrashCloneCfg{})
				if loaded := restartNode(); err != nil && loaded.Revision == previous.Revision {
					requireEqualCatalogs(t, loaded, previous)
				} else {
					requireEqualCatalogs(t, loaded, s.Configuration)
				}
			}
			require.NoError(t, store.SaveConfiguration(s.Configuration))
		}
	})
}

func TestRestartDoesNotRewriteAnEncryptedCatalog(t *testing.T) {
	s, disk, keys := newLargeState(t, 1000), vfs.NewMem(), encryptedfs.Keyring{}.WithNewKey()
	for index := range 3 {
		store := NewConfigurationStore(encryptedfs.New(disk, keys), "/")
		require.Value(store.LoadConfiguration())
		s.createBucket(fmt.Sprint("added", index))
		require.NoError(t, store.SaveConfiguration(s.Configuration))
		if stored := store.saved.CatalogFile; len(stored.PartOffsets) != index || (index > 0 && stored.getPartLength(index) > 1000) {
			t.Errorf("after start %d the catalog file is %+v, expected a further part with one row", index, stored)
		}
	}
}
