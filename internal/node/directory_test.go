package node

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestDataDirectoryAdmitsOnlyItsOwner(t *testing.T) {
	const directory = "/data/a0"
	a0, a1 := topology.NewNodeID(topology.ClusterA, 0), topology.NewNodeID(topology.ClusterA, 1)
	owner := identity{diskFormatVersion, "first", a0, 6}
	fileSystem := vfs.NewCrashableMem()
	requireRefusal := func(candidate identity, expected string) {
		t.Helper()
		if _, err := openDataDirectory(fileSystem, directory, candidate); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("openDataDirectory(%+v) = %v, expected an error with %q", candidate, err, expected)
		}
	}
	if err := segmentlog.CreateDirectory(fileSystem, directory); err != nil {
		t.Fatal(err)
	}
	stampVersion := func(version int) {
		if err := writeIdentity(fileSystem, directory, identity{version, "first", a0, 6}); err != nil {
			t.Fatal(err)
		}
	}
	for _, version := range []int{oldestDiskFormatVersion - 1, diskFormatVersion + 1} {
		stampVersion(version)
		requireRefusal(owner, "format version")
	}
	stampVersion(oldestDiskFormatVersion)
	if _, err := openDataDirectory(fileSystem, directory, owner); err != nil {
		t.Fatal(err)
	}
	requireRefusal(owner, "another process")

	fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
	requireRefusal(identity{oldestDiskFormatVersion, "first", a0, 6}, "format version")
	requireRefusal(identity{diskFormatVersion, "second", a0, 6}, "deployment_id")
	requireRefusal(identity{diskFormatVersion, "first", a1, 6}, "belongs to node a0")
	requireRefusal(identity{diskFormatVersion, "first", a0, 7}, "shard_count")
	lock, err := openDataDirectory(fileSystem, directory, owner)
	if err != nil {
		t.Fatal(err)
	}
	if err := lock.Close(); err != nil {
		t.Fatal(err)
	}

	if err := atomicfile.Write(fileSystem, directory+"/"+identityFile, []byte("{")); err != nil {
		t.Fatal(err)
	}
	requireRefusal(owner, "move the data directory aside")
	if err := fileSystem.Rename(directory+"/"+identityFile, directory+"/other"); err != nil {
		t.Fatal(err)
	}
	requireRefusal(owner, "owner is unknown")
}
