package multiraft

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/topology"
)

type diskSet map[topology.NodeID]*vfs.MemFS

func (c *testCluster) copyDisks(ids ...topology.NodeID) diskSet {
	disks := diskSet{}
	for _, id := range ids {
		disks[id] = c.copyDisk(id)
	}
	return disks
}

// replaceDisks leaves every node stopped.
func (c *testCluster) replaceDisks(disks diskSet) {
	c.crashWhenIdle(threeNodes...)
	for id, disk := range disks {
		c.nodes[id].disk = disk
	}
}

// restartWithoutWatermarks lets the group elect a leader startCount times.
func (c *testCluster) restartWithoutWatermarks(startCount int) {
	c.isControlReachable = false
	for range startCount {
		c.crash(threeNodes...)
		c.startMissingVoters()
		time.Sleep(time.Second)
	}
	c.isControlReachable = true
}

func (c *testCluster) confirmWatermarks(ids ...topology.NodeID) {
	for _, id := range ids {
		c.getHost(id).ConfirmWatermarks(c.nodes[id].watermarks)
	}
}

func (c *testCluster) expectStale(ids ...topology.NodeID) {
	c.t.Helper()
	time.Sleep(2 * time.Second) // A leader steps down once it has no quorum.
	c.expectNoLeader()
	for _, id := range ids {
		if status := c.getGroup(id).GetStatus(); !status.IsStale {
			c.t.Errorf("%v has status %+v, expected IsStale", id, status)
		}
	}
}

// forEachWatermarkArrival runs scenario with each way in which a running group can get its watermarks.
func forEachWatermarkArrival(t *testing.T, scenario func(c *testCluster, deliverWatermarks func())) {
	t.Run("late", func(t *testing.T) {
		runCluster(t, 0, threeNodes, func(c *testCluster) { scenario(c, func() { c.confirmWatermarks(threeNodes...) }) })
	})
	t.Run("at the next start", func(t *testing.T) {
		runCluster(t, 0, threeNodes, func(c *testCluster) {
			scenario(c, func() {
				c.crash(threeNodes...)
				c.start(threeNodes...)
			})
		})
	})
}

// Each election adds an entry, so five of them pass both the term and the index of the watermark.
func TestElectionsWithoutWatermarksDoNotHideOldDisks(t *testing.T) {
	for _, startCount := range []int{1, 5} {
		t.Run(fmt.Sprint(startCount), func(t *testing.T) {
			forEachWatermarkArrival(t, func(c *testCluster, deliverWatermarks func()) {
				c.verify(threeNodes...)
				old := c.copyDisks(threeNodes...)
				c.write(2)
				c.replaceDisks(old)
				c.restartWithoutWatermarks(startCount)
				deliverWatermarks()
				c.expectStale(threeNodes...)
			})
		})
	}
}

func TestCurrentDisksPassAfterElectionsWithoutWatermarks(t *testing.T) {
	forEachWatermarkArrival(t, func(c *testCluster, deliverWatermarks func()) {
		for range 2 {
			old := c.copyDisks(node1)
			c.write(5)
			c.replaceDisks(old)
			c.restartWithoutWatermarks(2)
			deliverWatermarks()
			c.verify(threeNodes...)
		}
	})
}

func TestCurrentDisksReturnAfterAStartFromOldDisks(t *testing.T) {
	for _, returned := range [][]topology.NodeID{threeNodes, {node1, node2}} {
		t.Run(fmt.Sprint(returned), func(t *testing.T) {
			forEachWatermarkArrival(t, func(c *testCluster, deliverWatermarks func()) {
				c.verify(threeNodes...)
				old := c.copyDisks(threeNodes...)
				c.write(10)
				c.crashWhenIdle(threeNodes...)
				current := c.copyDisks(returned...)
				c.replaceDisks(old)
				c.restartWithoutWatermarks(2)
				deliverWatermarks()
				c.replaceDisks(current)
				c.start(threeNodes...)
				c.verify(returned...)
			})
		})
	}
}

// The watermark of node0 predates the lost write, and node2 first sees the group after its elections.
func TestReplicaThatJoinsOldDisksAfterTheirElectionsIsStale(t *testing.T) {
	forEachWatermarkArrival(t, func(c *testCluster, deliverWatermarks func()) {
		c.verify(threeNodes...)
		c.crashWhenIdle(node0)
		old := c.copyDisks(threeNodes...)
		c.write(1)
		c.replaceDisks(old)
		c.restartWithoutWatermarks(5)
		c.isControlReachable = false
		c.restartWithDisk(node2, vfs.NewCrashableMem())
		c.waitUntilHealthy()
		time.Sleep(time.Second)
		c.isControlReachable = true
		deliverWatermarks()
		c.expectStale(node1, node2)
	})
}

func TestOldDiskWithALaterTermDoesNotLeadCurrentDisks(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.verify(threeNodes...)
		old := c.copyDisks(threeNodes...)
		c.write(10)
		c.crashWhenIdle(threeNodes...)
		current := c.copyDisks(node1, node2)
		c.replaceDisks(old)
		c.restartWithoutWatermarks(2)
		c.replaceDisks(current)
		c.isControlReachable = false
		c.start(threeNodes...)
		c.expectNoLeader()
		c.confirmWatermarks(threeNodes...)
		c.verify(node1, node2)
	})
}

// The other cluster would take a merge for durable, and the current disks would lack it.
func TestLeaderWithoutWatermarksRefusesProposals(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.restartWithoutWatermarks(1)
		if err := <-c.proposeAsync(c.getGroup(node0), 100); !errors.Is(err, ErrNotLeader) {
			t.Errorf("the proposal returned %v, expected ErrNotLeader", err)
		}
		c.confirmWatermarks(threeNodes...)
		c.verify(threeNodes...)
		c.check(c.read(c.getGroup(node0)))
	})
}
