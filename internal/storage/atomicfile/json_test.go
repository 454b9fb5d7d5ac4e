package atomicfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

type testDocument struct {
	Epoch int    `json:"epoch"`
	Name  string `json:"name"`
}

func TestReadJSONNeverReturnsDamagedContent(t *testing.T) {
	fileSystem, expected := vfs.NewMem(), testDocument{1, checksumPrefix}
	require.NoError(t, WriteJSON(fileSystem, "/file", expected))
	content := require.Value(Read(fileSystem, "/file"))
	for bitIndex := range 8 * len(content) {
		damaged := bytes.Clone(content)
		damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
		require.NoError(t, Write(fileSystem, "/file", damaged))
		var actual testDocument
		if err := ReadJSON(fileSystem, "/file", &actual); !errors.Is(err, ErrCorrupt) && (err != nil || actual != expected) {
			t.Errorf("ReadJSON of %s returned %+v and %v, expected ErrCorrupt or %+v", damaged, actual, err, expected)
		}
	}
}

// Releases up to 1.1.0 use json.Marshal and json.Unmarshal.
func TestJSONFilesAreCompatibleWithEarlierReleases(t *testing.T) {
	fileSystem, expected := vfs.NewMem(), testDocument{1, "a0"}
	require.NoError(t, errors.Join(WriteJSON(fileSystem, "/new", expected), Write(fileSystem, "/old", require.Value(json.Marshal(expected)))))
	var unchanged, upgraded, rolledBack testDocument
	require.NoError(t, errors.Join(ReadJSON(fileSystem, "/new", &unchanged), ReadJSON(fileSystem, "/old", &upgraded)))
	require.NoError(t, json.Unmarshal(require.Value(Read(fileSystem, "/new")), &rolledBack))
	if unchanged != expected || upgraded != expected || rolledBack != expected {
		t.Errorf("read %+v, %+v after an upgrade and %+v after a rollback, expected %+v", unchanged, upgraded, rolledBack, expected)
	}
}
