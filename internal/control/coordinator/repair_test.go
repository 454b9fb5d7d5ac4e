package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
)

func (d *deployment) expectInitialPlacement(c *control.Configuration) {
	d.t.Helper()
	if actual, expected := c.Clusters[b].Placement, d.initial.Clusters[b].Placement; !slices.EqualFunc(actual, expected, haveSameNodes) {
		d.t.Errorf("the placement is %v, expected %v", actual, expected)
	}
}

func TestRepairWaitsForFreeSpace(t *testing.T) {
	runTest(t, control.InitialOptions{RepairDelay: 5 * time.Second}, func(t *testing.T, d *deployment) {
		nodes := listNodes(b, testNodeCount)
		for _, node := range nodes {
			d.diskUsages.Store(node, controlrpc.DiskUsage{ReplicaBytes: 750, FreeBytes: 300})
		}
		d.stopNodes(nodes[3])
		time.Sleep(15 * time.Second)
		configuration := d.waitUntilSettled()
		d.expectInitialPlacement(configuration)
		if actual := configuration.Clusters[b].Health.NodesWithoutSpace; !slices.Equal(actual, nodes[:3]) {
			t.Errorf("the nodes without space are %v, expected %v", actual, nodes[:3])
		}
		d.diskUsages.Clear()
		d.waitUntil("the replicas have moved", func(c *control.Configuration) bool { return len(c.ListAssignments(nodes[3])) == 0 })
	})
}

func TestUnfinishedRepairIsCanceled(t *testing.T) {
	nodes := listNodes(b, testNodeCount)
	target, lost := nodes[2], nodes[3]
	for name, cancel := range map[string]func(*deployment){
		"the node returns": func(d *deployment) { d.startNodes(lost) },
		"the target fills": func(d *deployment) {
			d.diskUsages.Store(target, controlrpc.DiskUsage{ReplicaBytes: 960, FreeBytes: 40})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runTest(t, control.InitialOptions{RepairDelay: 5 * time.Second}, func(_ *testing.T, d *deployment) {
				// Only target has space, and the remaining replicas of its one missing shard cannot reach it.
				for _, node := range nodes[:2] {
					d.diskUsages.Store(node, controlrpc.DiskUsage{ReplicaBytes: 900, FreeBytes: 100})
					d.network.Cut(node, target)
					d.network.Cut(target, node)
				}
				d.stopNodes(lost)
				d.waitUntil("a repair has begun", func(c *control.Configuration) bool { return len(c.Clusters[b].Repairing) == 1 })
				time.Sleep(5 * time.Second)
				cancel(d)
				d.expectInitialPlacement(d.waitUntil("no replica moves", func(c *control.Configuration) bool { return len(c.Clusters[b].Departing) == 0 }))
			})
		})
	}
}
