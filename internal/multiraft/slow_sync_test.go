package multiraft

import (
	"testing"
	"time"
)

func (c *testCluster) setSyncDelay(delay time.Duration) {
	for _, node := range c.nodes {
		node.syncDelay.Store(int64(delay))
	}
}

func TestElectionSucceedsWhileSyncsOutlastItsTimeout(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.verify(threeNodes...)
		c.setSyncDelay(2 * time.Second)
		defer c.setSyncDelay(0)
		c.isolate(node0)
		c.waitUntil("another node leads", func() bool { return c.findLeader() == node1 || c.findLeader() == node2 })
	})
}

func TestLeaderStaysWhileEveryDiskIsSlow(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.verify(threeNodes...)
		term := c.getGroup(node0).GetStatus().Term
		c.setSyncDelay(1500 * time.Millisecond)
		c.nodes[node0].syncDelay.Store(int64(3 * time.Second))
		defer c.setSyncDelay(0)
		for range 5 {
			c.proposeAsync(c.getGroup(node0), 100)
			time.Sleep(10 * time.Second)
		}
		if status := c.getGroup(node0).GetStatus(); status.Term != term {
			t.Errorf("node0 has status %+v, expected term %d", status, term)
		}
	})
}
