package multiraft

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/topology"
)

// findLostItems returns an error if a leader is elected that serves reads without every acknowledged item.
func (c *testCluster) findLostItems() error {
	time.Sleep(20 * time.Second)
	leader := c.findLeader()
	if leader == 0 {
		return nil
	}
	group, outcome := c.getGroup(leader), make(chan error, 1)
	group.ReadIndex(func(err error) { outcome <- err })
	isServing := <-outcome == nil
	if length := getListMachine(group).published.Load(); isServing && length < uint64(len(c.acknowledged)) {
		return fmt.Errorf("%v serves %d of %d acknowledged items", leader, length, len(c.acknowledged))
	}
	return nil
}

func TestRestartedBareQuorumOfControlVotersWaitsForAnotherVoter(t *testing.T) {
	runCluster(t, ControlGroup, allNodes, func(c *testCluster) {
		c.verify(allNodes...)
		c.crash(node3, node4)
		disk := c.copyDisk(node2)
		c.write(10)
		c.crash(node0, node1)
		c.restartWithDisk(node2, disk)
		c.start(node3, node4)
		c.expectNoLeader()
		c.start(node0)
		c.verify(node0, node2, node3, node4)
	})
}

func TestControlVoterRestartsWhileTwoAreAbsent(t *testing.T) {
	runCluster(t, ControlGroup, allNodes, func(c *testCluster) {
		c.crash(node3, node4)
		c.write(10)
		c.crash(node0, node1)
		c.start(node0, node1)
		c.verify(threeNodes...)
	})
}

func TestControlVoterRestartsLongAfterTwoBecameAbsent(t *testing.T) {
	for _, restarted := range threeNodes { // node0 is the leader.
		t.Run(restarted.String(), func(t *testing.T) {
			runCluster(t, ControlGroup, allNodes, func(c *testCluster) {
				c.crash(node3, node4)
				time.Sleep(time.Second)
				c.crash(restarted)
				time.Sleep(time.Minute)
				c.start(restarted)
				c.verify(threeNodes...)
			})
		})
	}
}

func TestControlRollbackBesidePartitionedVotersLosesNothing(t *testing.T) {
	// The connections time out in the longer partition. After the shorter one, Heal delivers the queued frames.
	for _, duration := range []time.Duration{3 * time.Second, time.Minute} {
		for _, leader := range []topology.NodeID{node0, node2, node3} {
			t.Run(fmt.Sprint(duration, leader), func(t *testing.T) {
				runCluster(t, ControlGroup, append([]topology.NodeID{leader}, removeNode(allNodes, leader)...), func(c *testCluster) {
					c.verify(allNodes...)
					time.Sleep(time.Second)
					c.Partition(threeNodes, allNodes[3:])
					time.Sleep(duration)
					disk := c.copyDisk(node2)
					c.waitUntil("the majority has a leader", func() bool { return slices.Contains(threeNodes, c.findLeader()) })
					c.write(10)
					c.crash(threeNodes...)
					c.Heal()
					c.restartWithDisk(node2, disk)
					c.check(c.findLostItems())
					c.start(node0)
					c.verify(node0, node2, node3, node4)
				})
			})
		}
	}
}

// The peers last saw node0 and node1 absent, so only the log of node2 shows that its disk is old.
func TestControlRollbackAfterTheReturnOfAbsentVotersLosesNothing(t *testing.T) {
	runCluster(t, ControlGroup, allNodes, func(c *testCluster) {
		c.verify(allNodes...)
		disk := c.copyDisk(node2)
		c.Partition(allNodes[:2], allNodes[2:])
		time.Sleep(time.Minute)
		c.Partition(threeNodes, allNodes[3:])
		time.Sleep(time.Minute)
		c.Heal()
		c.Partition(threeNodes, allNodes[3:])
		c.write(10)
		c.crash(threeNodes...)
		c.Heal()
		c.restartWithDisk(node2, disk)
		c.check(c.findLostItems())
	})
}

// rollBackAfterAnUnseenReturn stops threeNodes after writes that only they have, and returns an earlier disk of node2.
func (c *testCluster) rollBackAfterAnUnseenReturn() *vfs.MemFS {
	c.Partition(allNodes[:2], allNodes[2:])
	time.Sleep(time.Minute)
	c.Partition(threeNodes, allNodes[3:])
	time.Sleep(time.Minute)
	disk := c.copyDisk(node2)
	c.Heal()
	c.Partition(threeNodes, allNodes[3:])
	c.write(10)
	c.crash(threeNodes...)
	c.Heal()
	return disk
}

func TestControlRollbackAfterAnUnseenReturnLosesNothing(t *testing.T) {
	runCluster(t, ControlGroup, allNodes, func(c *testCluster) {
		c.restoreFiles(node2, c.rollBackAfterAnUnseenReturn())
		c.check(c.findLostItems())
		c.start(node0)
		c.verify(node0, node2, node3, node4)
	})
}

// A block snapshot looks like the disk after a power loss, so the loss shows only when a voter with the writes returns.
func TestReturningControlVoterKeepsAndReportsTheWritesThatASnapshotLost(t *testing.T) {
	for _, writeCount := range []int{1, 20} {
		t.Run(fmt.Sprint(writeCount), func(t *testing.T) {
			runCluster(t, ControlGroup, allNodes, func(c *testCluster) {
				c.restartWithDisk(node2, c.rollBackAfterAnUnseenReturn())
				clear(c.acknowledged)
				c.write(writeCount)
				c.start(node0, node1)
				time.Sleep(20 * time.Second)
				for _, id := range allNodes[:2] {
					group := c.getGroup(id)
					if status, itemCount := group.GetStatus(), getListMachine(group).published.Load(); !status.IsStale || itemCount < 9 || itemCount > 10 {
						c.t.Errorf("%v has %d items and status %+v, expected its own 9 or 10 and IsStale", id, itemCount, status)
					}
				}
			})
		})
	}
}

func TestRollbackWaitsForTheOtherHolderIfThePeerWasAbsent(t *testing.T) {
	runWithAndWithoutMarkStore(t, func(c *testCluster) {
		c.verify(threeNodes...)
		c.crashWhenIdle(node2)
		time.Sleep(time.Second)
		c.reportWatermarks()
		disk := c.copyDisk(node1)
		c.write(10)
		c.crash(node0)
		c.restartWithDisk(node1, disk)
		c.start(node2)
		c.check(c.findLostItems())
		c.start(node0)
		c.verify(threeNodes...)
	})
}

func TestVoteFloorOutlastsTheAbsenceOfItsSource(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.verify(threeNodes...)
		disk := c.copyDisk(node1)
		commitWithoutNode2(c)
		c.crash(node0, node1)
		c.nodes[node1].disk = disk
		c.assignment.Replicas = []topology.NodeID{node2, node1, node0} // node0 does not campaign at its start.
		c.start(node0, node1)
		c.waitUntil("node1 is confirmed", func() bool { return !c.getGroup(node1).GetStatus().Recovering })
		c.crash(node0)
		c.start(node2)
		time.Sleep(2 * time.Minute)
		c.check(c.findLostItems())
		c.start(node0)
		c.verify(threeNodes...)
	})
}

// rollBackBeforeTheAbsenceIsRecorded leaves node0 stopped with the only copy of acknowledged items.
func (c *testCluster) rollBackBeforeTheAbsenceIsRecorded() {
	c.verify(threeNodes...)
	disk := c.copyDisk(node1)
	commitWithoutNode2(c)
	c.crash(node0)
	c.restartWithDisk(node1, disk)
	c.start(node2)
}

func TestRollbackWithoutWatermarkWaitsForTheAbsentReplica(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.rollBackBeforeTheAbsenceIsRecorded()
		c.check(c.findLostItems())
		c.start(node0)
		c.verify(threeNodes...)
	})
}

func TestRollbackAfterAnUnrecordedExclusionWaitsForTheAbsentReplica(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.isMarkStoreStalled.Store(true)
		c.nodes[node1].isRestored = true
		c.rollBackBeforeTheAbsenceIsRecorded()
		c.check(c.findLostItems())
		c.crash(node1) // The replica remembers that its disk is restored.
		c.start(node1)
		c.check(c.findLostItems())
		c.start(node0)
		c.verify(threeNodes...)
	})
}

func TestReturningReplicaKeepsAndReportsTheWritesThatItsGroupLost(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.isMarkStoreStalled.Store(true)
		c.rollBackBeforeTheAbsenceIsRecorded()
		clear(c.acknowledged)
		c.write(20)
		for range 2 {
			c.crash(node0)
			c.start(node0)
			time.Sleep(20 * time.Second)
			group := c.getGroup(node0)
			if status, itemCount := group.GetStatus(), getListMachine(group).published.Load(); !status.HasLostWrites || itemCount < 10 || itemCount > 11 {
				t.Fatalf("node0 has %d items and status %+v, expected its own 10 or 11 and HasLostWrites", itemCount, status)
			}
		}
		c.restartWithDisk(node0, vfs.NewCrashableMem())
		c.verify(threeNodes...)
	})
}

func TestOldDisksWithoutWatermarksServeNoRead(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.verify(threeNodes...)
		disks := []*vfs.MemFS{c.copyDisk(node0), c.copyDisk(node1), c.copyDisk(node2)}
		c.write(10)
		c.reportWatermarks()
		c.crash(threeNodes...)
		c.isControlReachable = false
		for index, id := range threeNodes {
			c.restartWithDisk(id, disks[index])
		}
		c.check(c.findLostItems())
	})
}

func TestRollingRestartWithoutWatermarksKeepsServingReads(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.verify(threeNodes...)
		c.isControlReachable = false
		for _, id := range threeNodes {
			c.crash(id)
			c.start(id)
			time.Sleep(10 * time.Second)
			c.check(c.read(c.getGroup(c.findLeader())))
		}
	})
}

func TestShardWhoseLastEntryIsDamagedOnEveryCopyServesNoRead(t *testing.T) {
	for name, idleDuration := range map[string]time.Duration{"last entries recorded": 2 * time.Second, "no later record": 0} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 0, threeNodes, func(c *testCluster) {
				c.verify(threeNodes...)
				c.crashWhenIdle(node2)
				c.write(1)
				time.Sleep(idleDuration)
				c.crash(node0, node1)
				for _, id := range []topology.NodeID{node0, node1} {
					if idleDuration == 0 {
						c.invertItemByte(id, c.nextItem, 1024) // The first byte of the record after the item.
					}
					c.corruptItem(id, c.nextItem)
				}
				for range 2 { // Checkpoints and a restart must not erase the evidence.
					c.crash(threeNodes...)
					c.start(threeNodes...)
					time.Sleep(2 * time.Minute)
					c.check(c.findLostItems())
					c.waitUntil("the loss is reported", func() bool { return c.getGroup(node0).GetStatus().IsStale })
				}
			})
		})
	}
}

func TestShardRecoversFromOneIntactCopyOfAnEntryWrittenDirectlyBeforeACrash(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.verify(threeNodes...)
		c.write(1)
		time.Sleep(tickInterval / 2) // The third replica syncs the entry.
		c.crash(threeNodes...)
		c.corruptItem(node0, c.nextItem)
		c.corruptItem(node1, c.nextItem)
		c.start(threeNodes...)
		c.verify(threeNodes...)
	})
}

func TestDamageAfterTheLastEntryOfAnIdleShardStopsNothing(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.verify(threeNodes...)
		c.crashWhenIdle(threeNodes...)
		for _, id := range threeNodes {
			c.openDisk(id, func(options Options) { // Stands for the entry of another group.
				options.Log.Append(recordDestroy, []byte("\x0100000099x"))
			})
		}
		c.start(threeNodes...)
		c.crashWhenIdle(threeNodes...)
		for _, id := range threeNodes {
			c.corruptItem(id, 99)
		}
		c.start(threeNodes...)
		c.verify(threeNodes...)
	})
}

// Without watermarks and a start term the two old disks repeat a term of node2, whose different entries then match theirs.
// If node2 has a later term instead, it can replace their leader.
func TestReplicaThatReturnsToARolledBackGroupDoesNotDiverge(t *testing.T) {
	for name, test := range map[string]struct {
		restartCount, lostCount int
		incarnation             uint32
	}{
		"same term":      {restartCount: 1, lostCount: 10},
		"later term":     {restartCount: 4, lostCount: 10},
		"longer log":     {restartCount: 1, lostCount: 35},
		"one lost entry": {restartCount: 1, lostCount: 1},
		"restored shard": {restartCount: 1, lostCount: 10, incarnation: 7},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 0, threeNodes, func(c *testCluster) {
				if test.incarnation > 0 {
					c.assignment.Incarnation, c.assignment.Seed = test.incarnation, Seed{Node: node0, StartID: c.getHost(node0).startID}
					c.assign(threeNodes...)
					c.waitUntil("the incarnation has three voters", func() bool { return len(c.getGroup(node0).GetStatus().Voters) == 3 })
				}
				c.verify(threeNodes...)
				time.Sleep(time.Second)
				c.crash(threeNodes...)
				backups := map[topology.NodeID]*vfs.MemFS{node0: c.copyDisk(node0), node1: c.copyDisk(node1)}
				preserved := maps.Clone(c.acknowledged)
				for range test.restartCount {
					c.start(threeNodes...)
					c.write(test.lostCount - 1)
					c.verify(threeNodes...)
					time.Sleep(time.Second)
					c.crash(threeNodes...)
				}
				clear(c.voterMarks)
				c.acknowledged = preserved
				for id, backup := range backups {
					c.nodes[id].disk = backup
				}
				c.start(node0, node1)
				c.write(30)
				c.start(node2)
				time.Sleep(20 * time.Second)

				// node2 either stops or is replaced by a snapshot, depending on how much log the leader retains.
				if c.getGroup(node2).GetStatus().IsStale {
					c.verify(node0, node1)
					c.restartWithDisk(node2, vfs.NewCrashableMem())
				}
				c.verify(threeNodes...)
			})
		})
	}
}
