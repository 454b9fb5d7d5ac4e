package control

import (
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

func TestDisksKeepTheirStatesWhenTheirMountPointsAreSwapped(t *testing.T) {
	node := topology.NewNodeID(topology.ClusterA, 0)
	first, second, third := topology.NewDiskID(node, 1), topology.NewDiskID(node, 2), topology.NewDiskID(node, 3)
	c := &Configuration{Nodes: []topology.Node{{ID: node}}, Disks: []Disk{{first, "/1", DiskActive}, {second, "/2", DiskRetiring}}}
	requireDisks := func(registered []Disk, expected ...Disk) {
		t.Helper()
		if err := (RegisterDisks{registered}).apply(c, time.Time{}); err != nil || !slices.Equal(c.Disks, expected) {
			t.Fatalf("the disks are %v, expected %v; error: %v", c.Disks, expected, err)
		}
	}
	requireDisks([]Disk{{first, "/2", ""}, {second, "/1", ""}}, Disk{second, "/1", DiskRetiring}, Disk{first, "/2", DiskActive})
	requireDisks([]Disk{{third, "/1", ""}}, Disk{third, "/1", DiskActive}, Disk{first, "/2", DiskActive})
}
