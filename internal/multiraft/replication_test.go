package multiraft

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/topology"
)

func TestConcurrentProposalsShareEntries(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.SetDelay(node0, node1, time.Millisecond)
		c.SetDelay(node0, node2, time.Millisecond)
		var outcomes []<-chan error
		for range 200 {
			outcomes = append(outcomes, c.proposeAsync(c.getGroup(node0), 100))
			synctest.Wait() // The worst case: the loop sees each proposal before the next arrives.
		}
		for _, outcome := range outcomes {
			c.check(<-outcome)
		}
		if count := c.getHost(node0).GetStatistics().ProposedEntries; count != maxEntriesInFlight+1 {
			t.Errorf("200 proposals made %d entries, expected %d in flight and 1 for all others", count, maxEntriesInFlight)
		}
		c.check(c.read(c.getGroup(node0)))
		c.verify(threeNodes...)
	})
}

func TestEntriesStartTwicePerReplicationTime(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		const roundTrip, roundTripCount, proposalsPerRoundTrip = 4 * time.Millisecond, 50, 20
		c.SetDelay(node0, node1, roundTrip)
		c.SetDelay(node0, node2, roundTrip)
		for range roundTripCount {
			start := time.Now()
			if c.check(<-c.proposeAsync(c.getGroup(node0), 100)); time.Since(start) != roundTrip {
				t.Fatalf("a proposal that followed a completed one took %v, expected %v", time.Since(start), roundTrip)
			}
		}
		initialCount := c.getHost(node0).GetStatistics().ProposedEntries
		var outcomes []<-chan error
		for range roundTripCount * proposalsPerRoundTrip {
			outcomes = append(outcomes, c.proposeAsync(c.getGroup(node0), 100))
			time.Sleep(roundTrip / proposalsPerRoundTrip)
		}
		end := time.Now()
		for _, outcome := range outcomes {
			c.check(<-outcome)
		}
		entriesPerRoundTrip := float64(c.getHost(node0).GetStatistics().ProposedEntries-initialCount) / roundTripCount
		if latency := time.Since(end); entriesPerRoundTrip < 2 || entriesPerRoundTrip > 2.2 || latency > 3*roundTrip/2 {
			t.Errorf("%.2f entries started per round trip and the last proposal took %v, expected 2 and at most %v", entriesPerRoundTrip, latency, 3*roundTrip/2)
		}
	})
}

func TestPreferredLeaderIsElectedBeforeAnyTimeout(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.verify(threeNodes...)
		c.crash(threeNodes...)
		c.start(threeNodes...)
		time.Sleep((shardElectionTicks - 1) * tickInterval)
		if leader := c.findLeader(); leader != node0 {
			t.Errorf("the leader is %q, expected %v", leader, node0)
		}
	})
}

func TestFollowerRefusesRequests(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		follower := c.getGroup(node1)
		for _, err := range []error{<-c.proposeAsync(follower, 100), c.read(follower)} {
			if !errors.Is(err, ErrNotLeader) {
				t.Errorf("got %v, expected ErrNotLeader", err)
			}
		}
	})
}

func TestPowerLossKeepsAcknowledgedWrites(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		for _, count := range []int{1, 100, 10} {
			c.write(count)
			c.crash(threeNodes...)
			c.start(threeNodes...)
			c.verify(threeNodes...)
		}
	})
}

func TestIsolatedLeaderCompletesNoRequest(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.write(5)
		c.isolate(node0)
		outcome := c.proposeAsync(c.getGroup(node0), 100)
		time.Sleep(readLeaseDuration)
		if err := c.read(c.getGroup(node0)); !errors.Is(err, ErrNotLeader) {
			t.Errorf("read: got %v, expected ErrNotLeader", err)
		}
		if err := <-outcome; !errors.Is(err, ErrOutcomeUnknown) {
			t.Errorf("proposal: got %v, expected ErrOutcomeUnknown", err)
		}
		c.write(5)
		c.Heal()
		c.waitForLeader(node0)
		c.verify(threeNodes...)
	})
}

func TestLaggingFollowerCatchesUpFromTheLog(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.verify(threeNodes...)
		c.crash(node2)
		c.write(100)
		time.Sleep(time.Second)
		c.start(node2)
		c.verify(threeNodes...)
		if statistics := c.getHost(node0).GetStatistics(); statistics.BackfilledBytes < 100<<10 || statistics.SnapshotsExported > 0 {
			t.Errorf("leader has %+v, expected 100 KiB backfilled and no snapshot", statistics)
		}
	})
}

// Raft repeats its probe of a follower with every heartbeat, which is more often than this disk can read it.
func TestSlowBackfillIsNotRepeatedWithEveryHeartbeat(t *testing.T) {
	const entryCount, readDelay = 100, 20 * time.Millisecond
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.verify(threeNodes...)
		c.crash(node2)
		c.write(entryCount)
		time.Sleep(time.Second)
		c.nodes[node0].readDelay.Store(int64(readDelay))
		defer c.nodes[node0].readDelay.Store(0)
		c.start(node2)
		time.Sleep(tickInterval)
		c.crash(node1) // Every write now needs node2.
		start := time.Now()
		c.write(2)
		if elapsed, limit := time.Since(start), 2*entryCount*readDelay; elapsed > limit {
			t.Errorf("two writes took %v, expected at most %v", elapsed, limit)
		}
	})
}

func TestFollowerBehindTheRetainedLogInstallsSnapshot(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.verify(threeNodes...)
		c.crash(node2)
		c.write(100)
		time.Sleep(10 * time.Minute) // Longer than retainedCheckpoints.
		c.start(node2)
		c.verify(threeNodes...)
		c.waitUntil("node2 has installed one snapshot", func() bool { return c.getHost(node2).GetStatistics().SnapshotsInstalled == 1 })
		c.crash(node2)
		c.start(node2)
		c.verify(threeNodes...)
	})
}

func TestControlVoterInstallsSnapshotThroughTheWitness(t *testing.T) {
	leader := topology.NewNodeID(topology.ClusterB, 0)
	voters := []topology.NodeID{leader, node0, topology.NewNodeID(topology.Witness, 0)}
	runCluster(t, ControlGroup, voters, func(c *testCluster) {
		c.write(100)
		time.Sleep(10 * time.Minute) // Longer than retainedCheckpoints.
		c.Partition([]topology.NodeID{node0}, []topology.NodeID{leader})
		c.restartWithDisk(node0, vfs.NewCrashableMem())
		c.waitUntil("node0 has installed one snapshot", func() bool { return c.getHost(node0).GetStatistics().SnapshotsInstalled == 1 })
		c.verify(voters...)
	})
}

func TestStalledApplyRefusesProposalsWithoutElection(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.write(1)
		leader := c.getGroup(node0)
		term := leader.GetStatus().Term
		c.nodes[node0].isApplyStalled.Store(true)
		var outcomes []<-chan error
		for range maxOutstandingProposals {
			outcomes = append(outcomes, c.proposeAsync(leader, 8))
		}
		if err := <-c.proposeAsync(leader, 8); !errors.Is(err, ErrOverloaded) {
			t.Errorf("got %v, expected ErrOverloaded", err)
		}
		time.Sleep(3 * time.Second)
		c.nodes[node0].isApplyStalled.Store(false)
		for _, outcome := range outcomes {
			c.check(<-outcome)
		}
		c.write(1)
		if status := leader.GetStatus(); !status.IsLeader || status.Term != term {
			t.Errorf("status is %+v, expected to lead term %d", status, term)
		}
	})
}

func TestMembershipConvergesOnAssignment(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.write(200)
		c.crash(node2)
		c.start(node3, node4)
		for _, desired := range [][]topology.NodeID{{node0, node1, node3}, {node4, node1, node3}} {
			c.assign(desired...)
			c.waitUntil("the voters are the desired ones", func() bool {
				status := c.getGroup(desired[0]).GetStatus()
				return status.IsLeader && slices.Equal(status.Voters, slices.Sorted(slices.Values(desired))) && len(status.Learners) == 0
			})
			c.verify(desired...)
		}

		c.getHost(node0).SetGroups(nil)
		if tables := c.getHost(node0).options.Store.ListTables(); len(tables) > 0 || c.getGroup(node0) != nil {
			t.Errorf("the destroyed replica left tables %v or its group", tables)
		}
		c.crash(node0)
		c.start(node0)
		c.assign(node0, node1, node3)
		c.waitForLeader(node0)
		c.verify(node0, node1, node3)
	})
}

func TestDamagedBodyIsRepairedFromAnotherReplica(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.write(200)
		c.verify(threeNodes...)
		time.Sleep(time.Minute) // A checkpoint moves the replay past the first body.
		row, _, err := c.getGroup(node1).table.Get(getItemKey(0))
		c.check(err)
		c.crash(node1)
		disk := c.nodes[node1].disk
		names, err := disk.List("log")
		c.check(err)
		slices.Sort(names)
		file, err := disk.OpenReadWrite(disk.PathJoin("log", names[row.Body.Location.Segment-1]), "")
		c.check(err)
		_, err = file.WriteAt([]byte("damage"), int64(row.Body.Location.Offset))
		c.check(errors.Join(err, file.Close()))
		c.start(node1)
		c.verify(threeNodes...)
		if count := c.getHost(node1).options.Store.GetStatistics().RepairedBodyCount; count != 1 {
			t.Errorf("repaired %d bodies, expected 1", count)
		}
	})
}
