package multiraft

import (
	"errors"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

func waitForReadLease(c *testCluster) *Group {
	group := c.getGroup(node0)
	c.waitUntil("node0 holds a read lease", group.HasReadLease)
	return group
}

// expectNoStaleRead writes through node0's successor as soon as it leads, then reads from deposed.
func expectNoStaleRead(c *testCluster, deposed *Group) {
	c.t.Helper()
	c.waitUntil("another node leads", func() bool { return c.findLeader() != node0 && c.findLeader() != 0 })
	c.write(1)
	if err := c.read(deposed); !errors.Is(err, ErrNotLeader) {
		c.t.Errorf("read from the deposed leader: got %v, expected ErrNotLeader", err)
	}
}

func TestLeasedReadNeedsNoQuorumRound(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.write(1)
		leader := waitForReadLease(c)
		for range 20 {
			c.write(1)
			c.check(c.read(leader))
			time.Sleep(tickInterval)
		}
		if count := c.getHost(node0).GetStatistics().ReadIndexes; count != 0 {
			t.Errorf("reads took %d quorum rounds, expected 0", count)
		}
	})
}

func TestControlReadAlwaysTakesQuorumRound(t *testing.T) {
	runCluster(t, ControlGroup, allNodes, func(c *testCluster) {
		c.write(1)
		time.Sleep(time.Second)
		c.check(c.read(c.getGroup(node0)))
		if count := c.getHost(node0).GetStatistics().ReadIndexes; count != 1 {
			t.Errorf("the read took %d quorum rounds, expected 1", count)
		}
	})
}

func TestReadLeaseExpiresWhileRaftLoopIsPaused(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		leader := waitForReadLease(c)
		c.getHost(node0).loop.inbox.postTask(func() { time.Sleep(10 * time.Second) })
		expectNoStaleRead(c, leader)
	})
}

func TestRestartedFollowerHonorsReadLease(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.verify(threeNodes...)
		c.Partition([]topology.NodeID{node0}, []topology.NodeID{node2})
		// node2 becomes willing to vote, and node1 restarts between two heartbeats.
		time.Sleep(3*time.Second + tickInterval/3)
		leader := waitForReadLease(c)
		c.crash(node1)
		c.assignment.Replicas = []topology.NodeID{node1, node0, node2} // node1 campaigns at its start.
		c.SetDelay(node2, node1, 15*time.Millisecond)                  // The election outlasts one poll of waitUntil.
		c.start(node1)
		c.waitUntil("node1 is confirmed", func() bool { return !c.getGroup(node1).GetStatus().Recovering })
		c.isolate(node0)
		expectNoStaleRead(c, leader)
	})
}

func TestLeadershipTransferRevokesReadLease(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.verify(threeNodes...)
		time.Sleep(time.Second)
		leader := waitForReadLease(c)
		// node0 orders the campaign and does not receive its result.
		c.Cut(node1, node0)
		c.Cut(node2, node0)
		c.assign(node1, node0, node2)
		expectNoStaleRead(c, leader)
	})
}
