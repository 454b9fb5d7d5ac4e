package multiraft

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/topology"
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

// requireBoundedLog checks how many segments node retains, and how many a restart would replay.
func (c *testCluster) requireBoundedLog(node topology.NodeID, maxCheckpointCount uint32) {
	c.t.Helper()
	const segmentsPerCheckpoint = 3 // The log grows while a checkpoint runs.
	host := c.getHost(node)
	first, err := loadReplayStart(host.options.Log, host.options.Store)
	c.check(err)
	c.check(host.runOnLoop(func() {
		if entries := host.loop.replicas[0].log.entries; len(entries) > 0 {
			first = min(first, entries[0].location.Segment)
		}
	}))
	if count := host.options.Log.GetActiveSegment() - first; count > maxCheckpointCount*segmentsPerCheckpoint {
		c.t.Errorf("%v needs %d segments, expected at most %d", node, count, maxCheckpointCount*segmentsPerCheckpoint)
	}
}

func TestLogStaysBoundedWhileFollowerWithHungDiskAnswersHeartbeats(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.write(1)
		c.nodes[node2].isSyncStalled.Store(true)
		for range 10 {
			c.writeCheckpoints(retainedCheckpoints)
			time.Sleep(2 * time.Second)
		}
		c.requireBoundedLog(node0, retainedCheckpoints)
		c.requireBoundedLog(node1, retainedCheckpoints)
		c.nodes[node2].isSyncStalled.Store(false)
		c.verify(threeNodes...)
	})
}

func TestRestartsDoNotExtendTheLogForAbsentFollower(t *testing.T) {
	runCluster(t, 0, allNodes, func(c *testCluster) {
		c.writeCheckpoints(4)
		c.crash(node2)
		for range 16 {
			c.writeCheckpoints(retainedCheckpoints / 2)
			c.crashWhenIdle(node1)
			c.start(node1)
			time.Sleep(time.Second)
		}
		c.requireBoundedLog(node1, 2*retainedCheckpoints)
	})
}

func TestIdleNodeReleasesSegmentsOfAbsentFollower(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.verify(threeNodes...)
		c.crash(node2)
		c.writeCheckpoints(1)
		time.Sleep(time.Duration((retainedCheckpoints+3)*checkpointTicks) * tickInterval)
		options := c.getHost(node0).options
		if floor, active := options.Store.GetRetentionFloor(), options.Log.GetActiveSegment(); floor != active {
			t.Errorf("the retention floor is segment %d, expected the active segment %d", floor, active)
		}
	})
}

// The follower lags by more than retainedCheckpoints, so only the entries that the leader keeps for it hold the segments, and not the saved replay start.
func TestIdleNodeReleasesSegmentsOfLaggingFollower(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.verify(threeNodes...)
		host := c.getHost(node0)
		c.SetDelay(node0, node2, lagDelay)
		time.Sleep(2 * lagDelay)
		c.writeCheckpoints(2)
		for range retainedCheckpoints + 2 {
			host.RequestCheckpoint()
			time.Sleep(tickInterval)
		}
		active := host.options.Log.GetActiveSegment()
		if floor := host.options.Store.GetRetentionFloor(); floor == active {
			t.Fatalf("the retention floor is the active segment %d, expected earlier segments for the follower", active)
		}
		c.SetDelay(node0, node2, 0)
		time.Sleep(2*lagDelay + time.Duration(3*checkpointTicks)*tickInterval)
		if floor := host.options.Store.GetRetentionFloor(); floor < active {
			t.Errorf("the retention floor is segment %d, expected the active segment %d", floor, active)
		}
	})
}
