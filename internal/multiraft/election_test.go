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

func TestRestartedShardNeedsNoElectionTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		restart     func(*testCluster)
		maxDuration time.Duration
	}{
		"preferred leader is absent": {func(c *testCluster) {
			c.crash(threeNodes...)
			c.start(node1, node2)
		}, (absentVoterTicks + 2) * tickInterval},
		"preferred leader lacks the last entry": {func(c *testCluster) {
			c.crash(node0)
			c.write(1)
			c.crash(node1, node2)
			c.start(threeNodes...)
		}, 3 * tickInterval},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 0, threeNodes, func(c *testCluster) {
				c.verify(threeNodes...)
				c.reportWatermarks()
				test.restart(c)
				start := time.Now()
				c.waitUntil("the shard has a leader", func() bool { return c.findLeader() != 0 })
				if elapsed := time.Since(start); elapsed > test.maxDuration {
					c.t.Errorf("the election took %v, expected at most %v", elapsed, test.maxDuration)
				}
				elected := time.Now()
				if c.getHost(node0) == nil {
					c.start(node0)
				}
				c.waitForLeader(node0)
				if elapsed := time.Since(elected); elapsed < (restartLeadershipTicks-2)*tickInterval {
					c.t.Errorf("the first leader transferred its leadership after %v, expected %d ticks", elapsed, restartLeadershipTicks)
				}
				c.verify(threeNodes...)
			})
		})
	}
}
