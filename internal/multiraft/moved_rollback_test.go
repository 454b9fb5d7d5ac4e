package multiraft

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// rollBackMove moves the replica of node2 to node3 and writes. It then stops all nodes, and puts threeNodes on disks from before the move.
func (c *testCluster) rollBackMove() {
	c.verify(threeNodes...)
	time.Sleep(time.Second)
	c.crash(threeNodes...)
	backups := map[topology.NodeID]*vfs.MemFS{node0: c.copyDisk(node0), node1: c.copyDisk(node1), node2: c.copyDisk(node2)}
	c.start(node0, node1, node2, node3)
	c.assign(node0, node1, node3)
	c.waitUntil("node3 is a voter", func() bool { return slices.Contains(c.getGroup(node3).GetStatus().Voters, node3) })
	c.write(5)
	time.Sleep(time.Second)
	c.crash(allNodes...)
	clear(c.voterMarks)
	clear(c.acknowledged)
	for id, backup := range backups {
		c.nodes[id].disk = backup
	}
}

// findDivergence writes, starts node, and returns an error if it then follows the leader with other items.
func (c *testCluster) findDivergence(node topology.NodeID) error {
	c.write(20)
	c.start(node)
	time.Sleep(20 * time.Second)
	expected, returned := require.Value(getListMachine(c.getGroup(node0)).readItems()), require.Value(getListMachine(c.getGroup(node)).readItems())
	if status := c.getGroup(node).GetStatus(); !status.IsStale && !status.Recovering && !slices.Equal(returned, expected) {
		return fmt.Errorf("%v follows with %d items, which differ from the %d of node0", node, len(returned), len(expected))
	}
	return nil
}

func TestAssignedReplicaThatTheBackupsLackDoesNotDiverge(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.rollBackMove()
		c.start(threeNodes...)
		c.check(c.findDivergence(node3))
	})
}

// Every voter that the old disks know replies, so only their start term keeps them from electing a leader in a term of node3.
func TestReplicaThatJoinedAfterTheBackupsDoesNotDiverge(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.rollBackMove()
		c.assignment.Replicas = threeNodes
		c.start(threeNodes...)
		c.write(1)
		c.assign(node0, node1, node3)
		c.check(c.findDivergence(node3))
	})
}

// Without a start term, the three backups would elect a leader in a term that the current disk of node2 has.
func TestCurrentDiskThatReplacesItsBackupDoesNotDiverge(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.verify(threeNodes...)
		time.Sleep(time.Second)
		c.crash(threeNodes...)
		backups := map[topology.NodeID]*vfs.MemFS{node0: c.copyDisk(node0), node1: c.copyDisk(node1), node2: c.copyDisk(node2)}
		c.start(threeNodes...)
		c.write(5)
		time.Sleep(time.Second)
		c.crash(threeNodes...)
		currentDisk := c.copyDisk(node2)
		clear(c.voterMarks)
		clear(c.acknowledged)
		for id, backup := range backups {
			c.nodes[id].disk = backup
		}
		c.start(threeNodes...)
		c.write(1)
		c.assign(threeNodes...)
		c.crash(node2)
		c.nodes[node2].disk = currentDisk
		c.check(c.findDivergence(node2))
	})
}
