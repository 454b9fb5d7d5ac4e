package node

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/tools/faultinject"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestUpgradeMakesRoomOnAFullDisk(t *testing.T) {
	directory, stamp := t.TempDir(), identity{oldestDiskFormatVersion, "first", topology.NewNodeID(topology.ClusterA, 0), 6}
	disk := &faultinject.Disk{FS: vfs.Default, Faults: new(faultinject.DiskFaults), Directory: directory}
	if err := errors.Join(writeIdentity(disk, directory, stamp), segmentlog.CreateDirectory(disk, filepath.Join(directory, LogDirectory))); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"0000000001.log", "0000000002.log"} {
		file, err := disk.Create(filepath.Join(directory, LogDirectory, name), vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(file.Preallocate(0, 4<<20), file.Close()); err != nil {
			t.Fatal(err)
		}
	}
	disk.Faults.SetCapacity(disk.MeasureUsage())

	stamp.FormatVersion = diskFormatVersion
	lock, err := openDataDirectory(disk, directory, stamp)
	if err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	if usedBytes := disk.MeasureUsage(); usedBytes > 1<<20 {
		t.Errorf("the directory occupies %d bytes, expected no preallocated space", usedBytes)
	}
}
