package multiraft

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/topology"
)

func (c *testCluster) chooseSeed(seed topology.NodeID) {
	inventory, err := c.getHost(seed).GetInventory()
	c.check(err)
	c.assignment.Incarnation++
	c.assignment.Seed = Seed{Node: seed, StartID: inventory.StartID}
}

func TestNewIncarnationKeepsEntriesThatTheSeedDidNotKnowToBeCommitted(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		leader, absent, seed := threeNodes[0], threeNodes[1], threeNodes[2]
		c.write(20)
		c.reportWatermarks()
		c.crash(absent)
		c.write(5)
		c.crash(leader) // Before a heartbeat announces the last commit index.
		for _, id := range []topology.NodeID{leader, absent} {
			c.nodes[id].disk = vfs.NewCrashableMem()
			c.start(id)
		}
		c.expectNoLeader()

		c.chooseSeed(seed)
		c.assign(threeNodes...)
		c.waitForLeader(leader)
		c.verify(threeNodes...)
		c.reportWatermarks()
		c.crash(threeNodes...)
		c.start(threeNodes...)
		c.verify(threeNodes...)
	})
}

func TestReplicasOfAnOlderIncarnationAreDiscarded(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.write(20)
		c.verify(threeNodes...)
		c.crash(threeNodes[:2]...)
		c.chooseSeed(threeNodes[2])
		c.assign(threeNodes...)
		c.write(5)
		c.start(threeNodes[:2]...)
		c.waitForLeader(threeNodes[0])
		c.verify(threeNodes...)
	})
}

func TestSeedThatRestartedDoesNotStartTheIncarnation(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		seed := threeNodes[2]
		c.write(20)
		c.verify(threeNodes...)
		c.chooseSeed(seed)
		c.crash(threeNodes...)
		c.start(threeNodes...)
		c.expectNoLeader()

		c.chooseSeed(seed)
		c.assign(threeNodes...)
		c.waitForLeader(threeNodes[0])
		c.verify(threeNodes...)
	})
}

func TestCrashDoesNotGiveAMovedReplicasTableToALaterIncarnation(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.write(20)
		c.verify(threeNodes...)
		c.check(c.getHost(node1).options.Store.Flush())
		c.getHost(node1).SetGroups(nil)
		c.waitUntil("node1 has dropped its table", func() bool { return len(c.getHost(node1).options.Store.ListTables()) == 0 })

		c.crash(node0, node2)
		c.assignment.Incarnation++
		c.assign(threeNodes...)
		time.Sleep(time.Second)
		c.crash(node1)
		c.start(node1)
		if length := getListMachine(c.getGroup(node1)).published.Load(); length != 0 {
			c.t.Errorf("the new incarnation's replica has %d items of the earlier one, expected none", length)
		}
	})
}

// SetGroups runs while the node adopts a configuration, so a paced flush in it would cost the node its lease.
func TestReplicaOfARestoredShardIsCreatedWithoutAPacedFlush(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		host := c.getHost(node1)
		incompressible := make([]byte, 1<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(incompressible)
		restored := Assignment{ID: 1, Replicas: threeNodes, InitialReplicas: threeNodes, Incarnation: 1}
		for _, description := range []string{"a new replica", "a replica that has just moved away"} {
			host.options.Store.SetMetadata("unflushed", incompressible)
			start := time.Now()
			host.SetGroups([]Assignment{c.assignment, restored})
			if duration := time.Since(start); duration > 0 {
				c.t.Errorf("creating %s took %v of virtual time, expected none", description, duration)
			}
			host.SetGroups([]Assignment{c.assignment})
		}
	})
}
