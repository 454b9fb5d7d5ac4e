package multiraft

import (
	"testing"
	"time"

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
		c.crashWhenIdle(node2)
		c.write(3)
		c.crashWhenIdle(node0, node1)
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
