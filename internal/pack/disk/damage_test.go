package disk

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestDamageIsRememberedUntilTheFragmentIsDeleted(t *testing.T) {
	memory, id := vfs.NewCrashableMem(), newFragmentID(1)
	d := openSet(t, memory, "/disk").List()[0]
	_, err := writeFragment(d, id, 10)
	require.NoError(t, errors.Join(err, atomicfile.Write(memory, d.getFragmentPath(id), []byte("corrupt"))))
	if err := d.Verify(t.Context(), id); !errors.Is(err, ErrDamaged) {
		t.Fatalf("Verify = %v, expected ErrDamaged", err)
	}
	if d = openSet(t, memory.CrashClone(vfs.CrashCloneCfg{}), "/disk").List()[0]; !d.IsCorrupt(id) {
		t.Fatal("IsCorrupt = false after a power loss")
	}
	require.NoError(t, d.Delete(t.Context(), id))
	if markers, err := d.loadMarkers(); err != nil || len(markers) > 0 || d.IsCorrupt(id) {
		t.Errorf("the markers are %v after Delete, expected none; error: %v", markers, err)
	}
}
