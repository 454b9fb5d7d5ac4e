package node

import (
	"testing"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestUnlistedDiskIsAcceptedOnlyFromThePreviousRelease(t *testing.T) {
	const directory, revision = "/mnt/disk0/a3", control.InitialRevision + 1
	node := topology.NewNodeID(topology.ClusterA, 3)
	id, otherID := topology.NewDiskID(node, 1), topology.NewDiskID(node, 2)
	for description, test := range map[string]struct {
		configuration *control.Configuration
		expected      bool
	}{
		"previous release":       {&control.Configuration{ClusterVersion: release.MinClusterVersion, Revision: revision}, true},
		"listed disk":            {&control.Configuration{ClusterVersion: release.VersionKeyUnits, Revision: revision, Disks: []control.Disk{{ID: id, Directory: directory}}}, true},
		"replaced disk":          {&control.Configuration{ClusterVersion: release.MinClusterVersion, Revision: revision, Disks: []control.Disk{{ID: otherID, Directory: directory}}}, false},
		"unformed deployment":    {&control.Configuration{ClusterVersion: release.MinClusterVersion, Revision: control.InitialRevision}, false},
		"empty data directories": {&control.Configuration{ClusterVersion: release.MaxClusterVersion, Revision: revision}, false},
	} {
		if actual := mayHaveUsedDisk(test.configuration, id, directory); actual != test.expected {
			t.Errorf("%s: mayHaveUsedDisk = %t, expected %t", description, actual, test.expected)
		}
	}
}
