package multiraft

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/topology"
)

// diskFaults are the ways to lose what node1 writes after the call.
var diskFaults = map[string]func(*testCluster) *vfs.MemFS{
	"empty": func(*testCluster) *vfs.MemFS { return vfs.NewCrashableMem() },
	"old":   func(c *testCluster) *vfs.MemFS { return c.copyDisk(node1) },
}

// commitWithoutNode2 leaves acknowledged items on node0 and node1 only.
func commitWithoutNode2(c *testCluster) {
	c.crash(node2)
	c.write(10)
}

func TestReplacedDiskCatchesUpUnderLiveLeader(t *testing.T) {
	for name, getDisk := range diskFaults {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 0, threeNodes, func(c *testCluster) {
				c.write(10)
				disk := getDisk(c)
				c.write(200)
				c.restartWithDisk(node1, disk)
				c.verify(threeNodes...)
				if count := c.getHost(node1).GetStatistics().Recoveries; count != 1 {
					t.Errorf("counted %d recoveries, expected 1", count)
				}
				c.crash(node0)
				c.verify(node1, node2)
			})
		})
	}
}

func TestReplacedDiskDoesNotElectLaggingReplica(t *testing.T) {
	for name, getDisk := range diskFaults {
		for _, isControlReachable := range []bool{true, false} {
			t.Run(name, func(t *testing.T) {
				runCluster(t, 0, threeNodes, func(c *testCluster) {
					c.verify(threeNodes...)
					disk := getDisk(c)
					commitWithoutNode2(c)
					c.reportWatermarks()
					c.crash(node0)
					c.isControlReachable = isControlReachable
					c.restartWithDisk(node1, disk)
					c.start(node2)
					c.expectNoLeader()
					c.start(node0)
					c.waitUntilHealthy()
					c.confirmWatermarks(threeNodes...)
					c.verify(threeNodes...)
				})
			})
		}
	}
}

// No watermark covers the rollback here, and no leader survives to notice it.
func TestUndetectedRollbackLosesNothing(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.verify(threeNodes...)
		disk := c.copyDisk(node1)
		c.Partition([]topology.NodeID{node0}, []topology.NodeID{node2})
		c.write(10)
		c.crash(node0, node1)
		c.nodes[node1].disk = disk
		c.assignment.Replicas = []topology.NodeID{node2, node1, node0} // node0 does not campaign at its start.
		c.start(node0, node1)
		c.waitUntil("node1 is confirmed", func() bool { return !c.getGroup(node1).GetStatus().Recovering })
		c.isolate(node0)
		c.expectNoLeader() // node2, which lacks the writes, campaigns.
		c.Heal()
		c.verify(threeNodes...)
	})
}

func TestLossOfUncommittedEntryLiftsVoteFloor(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.verify(threeNodes...)
		c.crash(node1, node2)
		if <-c.proposeAsync(c.getGroup(node0), 100) == nil {
			t.Fatal("a proposal succeeded without a quorum")
		}
		c.crash(node0)
		c.assignment.Replicas = []topology.NodeID{node1, node2, node0} // node0 does not campaign at its start.
		c.start(threeNodes...)
		c.waitUntil("node1 and node2 are confirmed", func() bool {
			return !c.getGroup(node1).GetStatus().Recovering && !c.getGroup(node2).GetStatus().Recovering
		})
		c.restartWithDisk(node0, vfs.NewCrashableMem())
		time.Sleep(5 * time.Second)
		if c.findLeader() == 0 {
			t.Error("no leader was elected")
		}
		c.verify(threeNodes...)
	})
}

func TestGroupReturnsOneNodeShortOnceWatermarksArrive(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.write(10)
		c.reportWatermarks()
		c.crash(threeNodes...)
		c.isControlReachable = false
		c.start(node1, node2)
		c.expectNoLeader()
		for _, id := range []topology.NodeID{node1, node2} {
			c.getHost(id).ConfirmWatermarks(c.nodes[id].watermarks)
		}
		c.verify(node1, node2)
	})
}

func TestGroupRestoredFromOldDisksIsStale(t *testing.T) {
	for name, isControlReachable := range map[string]bool{"watermarks first": true, "watermarks late": false} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 0, threeNodes, func(c *testCluster) {
				c.verify(threeNodes...)
				disks := []*vfs.MemFS{c.copyDisk(node0), c.copyDisk(node1), c.copyDisk(node2)}
				c.write(10)
				c.reportWatermarks()
				c.crash(threeNodes...)
				c.isControlReachable = isControlReachable
				for index, id := range threeNodes {
					c.restartWithDisk(id, disks[index])
				}
				if !isControlReachable {
					c.waitForLeader(node0)
					for _, id := range threeNodes { // A quorum elects the leader, possibly before the third replica is confirmed.
						c.waitUntil(id.String()+" is confirmed", func() bool { return !c.getGroup(id).GetStatus().Recovering })
					}
					for _, id := range threeNodes {
						c.getHost(id).ConfirmWatermarks(c.nodes[id].watermarks)
					}
				}
				c.expectNoLeader()
				for _, id := range threeNodes {
					if status := c.getGroup(id).GetStatus(); !status.IsStale {
						t.Errorf("%v has status %+v, expected IsStale", id, status)
					}
				}
			})
		})
	}
}

func TestWipedControlVoterWaitsForThreePeers(t *testing.T) {
	runCluster(t, ControlGroup, allNodes, func(c *testCluster) {
		c.verify(allNodes...)
		c.crash(node3, node4)
		c.write(10)
		c.crash(node0, node2)
		c.restartWithDisk(node1, vfs.NewCrashableMem())
		c.start(node3, node4)
		c.expectNoLeader()
		c.start(node2)
		c.verify(node1, node2, node3, node4)
	})
}

func TestSecondWipeDuringRecoveryKeepsTheLeader(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.write(200)
		c.SetDelay(node0, node1, 100*time.Millisecond)
		c.restartWithDisk(node1, vfs.NewCrashableMem())
		c.waitUntil("node1 is recovering", func() bool { return c.getHost(node1).GetStatistics().Recoveries == 1 })
		c.restartWithDisk(node2, vfs.NewCrashableMem())
		c.verify(threeNodes...)
	})
}

func TestLaggingReplicaCampaignsFirstAfterUndetectedRollback(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.verify(threeNodes...)
		disk := c.copyDisk(node1)
		commitWithoutNode2(c)
		c.crash(node0, node1)
		c.nodes[node1].disk = disk
		c.assignment.Replicas = []topology.NodeID{node2, node1, node0}
		c.start(threeNodes...)
		c.verify(threeNodes...)
	})
}

// Only the first leader has an entry, which must not make the two replicas that elected it look wiped.
func TestNewGroupSurvivesAPowerLossAfterItsFirstElection(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.crash(threeNodes...)
		for _, id := range threeNodes {
			c.nodes[id].disk = vfs.NewCrashableMem()
			c.SetDelay(node0, id, 50*time.Millisecond)
		}
		c.start(threeNodes...)
		c.waitForLeader(node0)
		time.Sleep(10 * time.Millisecond)
		c.crash(node1, node2, node0)
		c.start(threeNodes...)
		c.verify(threeNodes...)
	})
}
