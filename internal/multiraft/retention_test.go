package multiraft

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func (c *testCluster) requireNoSnapshotOnNode2() {
	c.t.Helper()
	c.verify(threeNodes...)
	time.Sleep(time.Second)
	if count := c.getHost(node2).GetStatistics().SnapshotsInstalled; count > 0 {
		c.t.Errorf("node2 has installed %d snapshots, expected none", count)
	}
}

// writeCheckpoints writes about checkpointCount times Options.CheckpointBytes, slowly enough for heartbeats and checkpoints to run.
func (c *testCluster) writeCheckpoints(checkpointCount int) {
	for range checkpointCount * testSegmentBytes >> 10 {
		c.write(1)
		time.Sleep(2 * time.Millisecond)
	}
}

// lagDelay keeps a follower more than retainedCheckpoints behind writeCheckpoints.
const lagDelay = 2 * time.Second

func TestNewLeaderSuppliesAbsentFollowerFromItsLog(t *testing.T) {
	t.Parallel()
	for name, changeLeader := range map[string]func(*testCluster){
		"transfer": func(c *testCluster) { c.assign(node1, node0, node2) },
		"restart": func(c *testCluster) {
			c.crash(node0, node1)
			c.start(node0, node1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 0, threeNodes, func(c *testCluster) {
				c.verify(threeNodes...)
				c.crash(node2)
				c.writeCheckpoints(4)
				changeLeader(c)
				time.Sleep(2 * time.Second)
				c.start(node2)
				c.requireNoSnapshotOnNode2()
			})
		})
	}
}

func TestNewLeaderSuppliesOverloadedFollowerFromItsLog(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.SetDelay(node0, node2, lagDelay)
		c.SetDelay(node1, node2, lagDelay)
		time.Sleep(2 * lagDelay)
		c.writeCheckpoints(2 * retainedCheckpoints)
		c.assign(node1, node0, node2)
		for c.findLeader() != node1 {
			c.writeCheckpoints(1)
		}
		c.writeCheckpoints(2 * retainedCheckpoints)
		c.SetDelay(node1, node2, 0)
		c.requireNoSnapshotOnNode2()
	})
}

func TestPreferredLeaderWaitsUntilItCanSupplyFollowers(t *testing.T) {
	runCluster(t, 0, allNodes, func(c *testCluster) {
		c.crash(node0)
		c.assign(node1, node0, node2, node3, node4)
		c.waitForLeader(node1)
		c.writeCheckpoints(2 * retainedCheckpoints)
		c.SetDelay(node1, node2, lagDelay)
		time.Sleep(2 * lagDelay)
		c.writeCheckpoints(2)
		c.assign(allNodes...)
		c.restartWithDisk(node0, vfs.NewCrashableMem())
		c.waitForLeader(node0)
		c.requireNoSnapshotOnNode2()
	})
}
