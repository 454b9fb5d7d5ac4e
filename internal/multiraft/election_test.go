package multiraft

import (
	"testing"
	"time"
)

// The followers tick in phase, so their election timeouts are equal in one round of six.
func TestConcurrentCampaignsDoNotSplitTheVote(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.SetDelay(node1, node2, 20*time.Millisecond)
		c.SetDelay(node2, node1, 20*time.Millisecond)
		for round := range 30 {
			c.waitForLeader(node0)
			c.verify(threeNodes...)
			time.Sleep(2 * time.Second) // Connections and read leases settle.
			term := c.getGroup(node0).GetStatus().Term
			c.isolate(node0)
			c.waitUntil("another node leads", func() bool { return c.findLeader() == node1 || c.findLeader() == node2 })
			if elected := c.getGroup(c.findLeader()).GetStatus().Term; elected != term+1 {
				t.Fatalf("round %d elected a leader in term %d, expected %d", round, elected, term+1)
			}
			c.Heal()
		}
	})
}
