package control

import (
	"bytes"
	"compress/gzip"
	"io"
	"testing"

	"github.com/epochstore/epochstore/internal/tools/require"
)

func TestBackupIsReadOnlyIntactAndForItsDeployment(t *testing.T) {
	s := newTestState(t)
	s.createBucket("photos")
	var output bytes.Buffer
	require.NoError(t, s.WriteBackup(&output, "own"))
	encoded := output.Bytes()
	if restored := require.Value(ReadBackup(bytes.NewReader(encoded), "own")); restored.Revision != s.Revision || restored.GetBucket("photos") == nil {
		t.Errorf("the backup holds %+v, expected revision %d with a bucket", restored, s.Revision)
	}
	if _, err := ReadBackup(bytes.NewReader(encoded), "other"); err == nil {
		t.Error("another deployment read the backup")
	}
	damaged := bytes.Clone(encoded)
	damaged[len(damaged)/2] ^= 1
	for _, invalid := range [][]byte{nil, encoded[:len(encoded)-1], damaged} {
		if _, err := ReadBackup(bytes.NewReader(invalid), "own"); err == nil {
			t.Errorf("a damaged backup of %d bytes was read", len(invalid))
		}
	}
}

func FuzzDecodeBackup(f *testing.F) {
	var output bytes.Buffer
	require.NoError(f, newTestState(f).WriteBackup(&output, "own"))
	f.Add(require.Value(io.ReadAll(require.Value(gzip.NewReader(&output)))))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if restored, err := decodeBackup(encoded, "own"); err == nil && (restored == nil || restored.Catalog == nil) {
			t.Error("decodeBackup returned neither a catalog nor an error")
		}
	})
}
