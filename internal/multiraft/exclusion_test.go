package multiraft

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/topology"
)

func (c *testCluster) waitForMark(voter topology.NodeID, isExclusion bool) {
	c.t.Helper()
	c.waitUntil("the mark of "+voter.String()+" is stored", func() bool {
		mark := c.getVoterMarks().getMark(voter, c.assignment.ID)
		return mark != voterMark{} && mark.isExclusion() == isExclusion
	})
}

// runWithAndWithoutMarkStore runs scenario twice. With isMarkStoreStalled set, only the watermarks can expose a rollback.
func runWithAndWithoutMarkStore(t *testing.T, scenario func(*testCluster)) {
	t.Parallel()
	for name, isStalled := range map[string]bool{"marks stored": false, "mark store stalled": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 0, threeNodes, func(c *testCluster) {
				c.isMarkStoreStalled.Store(isStalled)
				scenario(c)
			})
		})
	}
}

// measureWrite returns the duration of one write, including any election.
func (c *testCluster) measureWrite() time.Duration {
	start := time.Now()
	c.write(1)
	return time.Since(start)
}

func TestUnreachableControlVotersDelayOnlyOneWrite(t *testing.T) {
	for failed, limit := range map[topology.NodeID]time.Duration{node0: 1200 * time.Millisecond, node2: 600 * time.Millisecond} { // node0 is the leader.
		t.Run(failed.String(), func(t *testing.T) {
			runCluster(t, 0, threeNodes, func(c *testCluster) {
				c.verify(threeNodes...)
				c.isMarkStoreStalled.Store(true)
				c.crash(failed)
				if first, second := c.measureWrite(), c.measureWrite(); first > limit || second > tickInterval/2 {
					t.Errorf("the writes took %v and %v, expected at most %v and %v", first, second, limit, tickInterval/2)
				}
				c.check(c.read(c.getGroup(c.findLeader())))
				c.isMarkStoreStalled.Store(false)
				c.waitForMark(failed, true)
			})
		})
	}
}

func TestSlowVoterWithEveryCommandCompletesABareQuorum(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.assignment.SlowNodes = []topology.NodeID{node2}
		c.assign(threeNodes...)
		c.nodes[node2].syncDelay.Store(int64(tickInterval / 2))
		c.write(20)
		c.waitForMark(node2, true)
		c.crashWhenIdle(threeNodes...)
		c.start(node1, node2)
		c.verify(node1, node2)
	})
}

func TestVoterThatIsMarkedSlowIsExcludedOnlyWhileItLags(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		writeFor := func(duration, syncDelay time.Duration) {
			c.nodes[node2].syncDelay.Store(int64(syncDelay))
			for start := time.Now(); time.Since(start) < duration; time.Sleep(tickInterval / 5) {
				c.write(1)
			}
		}
		c.verify(threeNodes...)
		c.assignment.SlowNodes = []topology.NodeID{node2}
		c.assign(threeNodes...)
		writeFor(time.Second, time.Millisecond)
		if mark := c.getVoterMarks().getMark(node2, 0); mark != (voterMark{}) {
			t.Errorf("node2 has mark %+v, expected none", mark)
		}

		c.nodes[node2].syncDelay.Store(int64(2 * tickInterval))
		if first, second := c.measureWrite(), c.measureWrite(); first >= 2*slowGracePeriod || second >= slowGracePeriod {
			t.Errorf("the writes took %v and %v, expected less than %v and %v", first, second, 2*slowGracePeriod, slowGracePeriod)
		}
		writeFor(3*time.Second, 2*tickInterval)
		c.waitForMark(node2, true)

		writeFor(2*time.Second, time.Millisecond)
		c.crash(threeNodes...)
		c.start(node1, node2)
		c.verify(node1, node2)
	})
}

// The tick after an exclusion lets node2 rejoin, because it has every entry that a quorum had at the tick before.
func TestRejoiningSlowVoterDelaysAWriteOnlyForItsGracePeriod(t *testing.T) {
	for _, offset := range []time.Duration{0, tickInterval / 3, 2 * tickInterval / 3} {
		t.Run(offset.String(), func(t *testing.T) {
			runCluster(t, 0, threeNodes, func(c *testCluster) {
				c.verify(threeNodes...)
				c.assignment.SlowNodes = []topology.NodeID{node2}
				c.assign(threeNodes...)
				time.Sleep(time.Second + offset)
				c.nodes[node2].syncDelay.Store(int64(4 * tickInterval))
				defer c.nodes[node2].syncDelay.Store(0)
				for writeIndex := range 3 {
					if duration := c.measureWrite(); duration >= 2*slowGracePeriod {
						t.Errorf("write %d took %v, expected less than %v", writeIndex, duration, 2*slowGracePeriod)
					}
					time.Sleep(tickInterval)
				}
			})
		})
	}
}

func TestConsistentlyLateVoterIsExcludedOnlyWhileItIsLate(t *testing.T) {
	const lateSync = 5 * time.Millisecond // Below slowGracePeriod, and no node is marked slow.
	for _, late := range []topology.NodeID{node1, node2} {
		t.Run(late.String(), func(t *testing.T) {
			runCluster(t, 0, threeNodes, func(c *testCluster) {
				writeFor := func(duration, syncDelay time.Duration) (longest time.Duration) {
					c.nodes[late].syncDelay.Store(int64(syncDelay))
					for start := time.Now(); time.Since(start) < duration; time.Sleep(tickInterval / 5) {
						longest = max(longest, c.measureWrite())
					}
					return longest
				}
				c.verify(threeNodes...)
				for range 5 {
					writeFor(3*tickInterval, lateSync)
					writeFor(5*tickInterval, time.Millisecond)
				}
				if mark := c.getVoterMarks().getMark(late, 0); mark != (voterMark{}) {
					t.Errorf("after brief delays %v has mark %+v, expected none", late, mark)
				}

				writeFor(1500*time.Millisecond, lateSync)
				if longest := writeFor(3*time.Second, lateSync); longest >= lateSync {
					t.Errorf("a write took %v, so it waited for %v", longest, late)
				}
				if !c.getVoterMarks().getMark(late, 0).isExclusion() {
					t.Errorf("the shard commits without %v, but the control voters have no exclusion", late)
				}

				writeFor(time.Second, 0)
				c.crash(threeNodes...)
				c.start(node1, node2)
				c.verify(node1, node2)
			})
		})
	}
}

func TestEntryOfALaterTermEndsAnExclusion(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		commitWithoutNode2(c)
		c.crash(node0)
		c.start(node0, node2)
		c.verify(threeNodes...)
		c.crashWhenIdle(threeNodes...)
		c.start(node1, node2)
		c.verify(node1, node2)
	})
}

// node1 reads the mark of node2 before the exclusion is stored, and has lost the entry that it acknowledged.
func TestExclusionThatIsStoredAfterARollbackCommitsNothing(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.verify(threeNodes...)
		disk := c.copyDisk(node1)
		c.isMarkStoreStalled.Store(true)
		c.crash(node2)
		outcome := c.proposeAsync(c.getGroup(node0), 100)
		time.Sleep(2*tickInterval + tickInterval/2) // The exclusion has been sent, and has not timed out.
		c.isolate(node0)
		c.restartWithDisk(node1, disk)
		c.isMarkStoreStalled.Store(false)
		if <-outcome == nil {
			t.Error("the proposal succeeded, expected an error because only node0 has its entry")
		}
	})
}

func TestRollbackToAGracefulStopWaitsForTheOtherHolder(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.verify(threeNodes...)
		c.stopGracefully(node2, node1)
		disk := c.copyDisk(node1)
		c.start(node1)
		c.write(10)
		c.crash(node0)
		c.restartWithDisk(node1, disk)
		c.start(node2)
		c.expectNoLeader()
		c.start(node0)
		c.verify(threeNodes...)
	})
}

func TestVoterWithAStalledDiskIsExcludedUntilItHasCaughtUp(t *testing.T) {
	for _, stalled := range []topology.NodeID{node0, node1} { // node0 is the leader.
		t.Run(stalled.String(), func(t *testing.T) {
			runCluster(t, 0, threeNodes, func(c *testCluster) {
				c.verify(threeNodes...)
				c.nodes[stalled].isSyncStalled.Store(true)
				defer c.nodes[stalled].isSyncStalled.Store(false)
				c.write(10)
				c.waitForMark(stalled, true)
				c.nodes[stalled].isSyncStalled.Store(false)
				c.waitForMark(stalled, false)
				disk := c.copyDisk(node2)
				c.write(10)
				c.crash(threeNodes...)
				c.nodes[node2].disk = disk
				c.start(stalled, node2)
				c.verify(stalled, node2)
			})
		})
	}
}

func TestMoveExcludesTheOutgoingVoterUntilItReturns(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.start(node3)
		c.assign(node0, node1, node3)
		c.waitUntilHealthy()
		if mark := c.getVoterMarks().getMark(node2, 0); !mark.isExclusion() {
			t.Errorf("node2 has mark %+v, expected an exclusion", mark)
		}
		c.restartWithDisk(node2, vfs.NewCrashableMem())
		c.assign(threeNodes...) // node2 returns empty in the same term.
		c.waitUntilHealthy()
		c.waitForMark(node2, false)
		c.verify(threeNodes...)
	})
}
