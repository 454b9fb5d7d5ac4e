package multiraft

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/topology"
)

// verifyLocalBodies checks that a replica has itemCount items, which it can read without its peers.
func (c *testCluster) verifyLocalBodies(id topology.NodeID, itemCount uint64) {
	c.t.Helper()
	machine := getListMachine(c.getGroup(id))
	c.waitUntil(id.String()+" has caught up", func() bool { return machine.published.Load() == itemCount })
	c.crash(removeNode(threeNodes, id)...)
	_, err := machine.readItems()
	c.check(err)
}

func TestSalvagedEntryWithDamagedBodyReplacesNoIntactCopy(t *testing.T) {
	for _, damaged := range threeNodes {
		t.Run(damaged.String(), func(t *testing.T) {
			runCluster(t, 0, threeNodes, func(c *testCluster) {
				c.write(6)
				c.crashWhenIdle(threeNodes...)
				for index, id := range threeNodes { // Item 5 is detached on every replica.
					c.corruptItem(id, 1+index)
				}
				c.corruptItemBody(damaged, 5)
				c.start(threeNodes...)
				c.verify(threeNodes...)
			})
		})
	}
}

func TestFollowerRepairsDamagedBodyFromTheLeader(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.crashWhenIdle(node2)
		c.write(3)
		c.crashWhenIdle(node0, node1)
		c.corruptItemBody(node0, 2)
		c.start(node0, node1)
		c.waitForLeader(node0)
		c.start(node2)
		c.verifyLocalBodies(node2, 3)
	})
}

func TestFollowerCatchesUpPastBodyWithoutIntactCopy(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.isMarkStoreStalled.Store(true) // A bare quorum with node2, which misses writes, would otherwise wait for the third replica.
		c.crashWhenIdle(node2)
		c.write(3)
		time.Sleep(2 * time.Second)
		c.crash(node0, node1) // A watermark above the log of node2 would make node0 wait for node1.
		c.corruptItemBody(node0, 2)
		c.start(node0, node2)
		c.write(1)
		time.Sleep(time.Second)
		c.start(node1) // It has the only intact copy.
		c.verify(threeNodes...)
	})
}

func TestUncommittedEntryWithoutIntactCopyIsDiscarded(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.write(2)
		c.isolate(node1)
		c.isolate(node2)
		for range 3 {
			c.proposeAsync(c.getGroup(node0), 100)
			time.Sleep(maxEntryInterval)
		}
		c.crashWhenIdle(node0)
		c.ResetHost(node0) // The append must not arrive later.
		c.corruptItemBody(node0, 5)
		c.start(node0)
		c.Heal()
		c.verify(threeNodes...)
		c.waitForLeader(node0)
		c.verifyLocalBodies(node0, 3)
	})
}

// damageUncommittedItem stops every node. Only node0 has item 3, whose body is damaged.
func (c *testCluster) damageUncommittedItem() {
	c.write(2)
	c.crashWhenIdle(node1, node2)
	c.proposeAsync(c.getGroup(node0), 100)
	c.crashWhenIdle(node0)
	c.corruptItemBody(node0, 3)
}

func TestUncommittedEntryWithoutIntactCopyIsDiscardedAfterEveryReplicaRestarts(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.damageUncommittedItem()
		c.start(threeNodes...)
		c.verify(threeNodes...)
		c.waitForLeader(node0)
		c.verifyLocalBodies(node0, 3)
	})
}

func TestDamagedEntryWaitsForTheAbsentVoter(t *testing.T) {
	t.Run("uncommitted", func(t *testing.T) {
		runCluster(t, 0, threeNodes, func(c *testCluster) {
			c.damageUncommittedItem()
			c.start(node0, node1)
			time.Sleep(2 * time.Minute)
			c.expectNoLeader()
			c.start(node2)
			c.verify(threeNodes...)
		})
	})
	t.Run("acknowledged", func(t *testing.T) {
		runCluster(t, 0, threeNodes, func(c *testCluster) {
			c.write(2)
			c.crashWhenIdle(node1)
			c.write(1)
			time.Sleep(2 * time.Second)
			c.crash(node0, node2) // No watermark covers item 3.
			c.corruptItemBody(node0, 3)
			c.start(node0, node1)
			c.expectNoLeader()
			c.start(node2)
			c.verify(threeNodes...)
		})
	})
}

func TestEntryThatAQuorumStoresCommitsWithoutIntactCopy(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.crashWhenIdle(node2)
		c.write(1)
		time.Sleep(2 * time.Second)
		c.crash(node0, node1) // No watermark covers the item.
		c.corruptItemBody(node0, 1)
		c.corruptItemBody(node1, 1)
		c.start(threeNodes...)
		c.write(1) // It fails the test if it reuses the index of item 1.
	})
}

// node2 may have acknowledged the entry before it lost its disk.
func TestRestoreDiscardsADamagedEntryOfUnknownOutcome(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.damageUncommittedItem()
		c.nodes[node2].disk = vfs.NewCrashableMem()
		c.start(threeNodes...)
		c.expectNoLeader()
		c.chooseSeed(node0)
		c.assign(threeNodes...)
		c.waitUntilHealthy()
		c.verify(threeNodes...)
	})
}

func TestUncommittedEntryWithoutIntactCopyIsNotSalvaged(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.damageUncommittedItem()
		c.corruptItem(node0, 2)
		c.start(threeNodes...)
		c.verify(threeNodes...)
		c.waitForLeader(node0)
		c.verifyLocalBodies(node0, 3)
	})
}
