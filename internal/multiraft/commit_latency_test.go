package multiraft

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// writeFor proposes a command every 5 ms for duration, and waits for all of them.
func (c *testCluster) writeFor(duration time.Duration) {
	var outcomes []<-chan error
	for start := time.Now(); time.Since(start) < duration; time.Sleep(5 * time.Millisecond) {
		outcomes = append(outcomes, c.proposeAsync(c.getGroup(node0), 100))
	}
	for _, outcome := range outcomes {
		c.check(<-outcome)
	}
}

func TestOnlyNodesThatDelayCommitsSlowTheirTransfers(t *testing.T) {
	const normalRoundTrip, longRoundTrip = 2 * time.Millisecond, 20 * time.Millisecond
	for name, test := range map[string]struct {
		clusterVersion release.ClusterVersion
		delayedNodes   []topology.NodeID
		duration       time.Duration
		isSlowed       map[topology.NodeID]bool
	}{
		"a follower":           {release.VersionSettledKeys, []topology.NodeID{node2}, 700 * time.Millisecond, map[topology.NodeID]bool{node2: true}},
		"an excluded follower": {release.VersionSettledKeys, []topology.NodeID{node2}, 5 * time.Second, nil},
		"the leader":           {release.VersionSettledKeys, []topology.NodeID{node1, node2}, time.Second, map[topology.NodeID]bool{node0: true, node1: true, node2: true}},
		"an earlier version":   {release.VersionKeyUnits, []topology.NodeID{node1, node2}, time.Second, map[topology.NodeID]bool{node0: true}},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 0, threeNodes, func(c *testCluster) {
				c.clusterVersion.Store(uint32(test.clusterVersion))
				c.SetDelay(node0, node1, normalRoundTrip)
				c.SetDelay(node0, node2, normalRoundTrip)
				c.writeFor(10 * time.Second)
				for _, node := range test.delayedNodes {
					c.SetDelay(node0, node, longRoundTrip)
				}
				c.writeFor(test.duration)
				for _, node := range threeNodes {
					if slowdown := c.getHost(node).GetStatistics().ElasticDiskSlowdown; (slowdown > 2) != test.isSlowed[node] {
						t.Errorf("%v has a slowdown of %.2f, expected one above 2: %t", node, slowdown, test.isSlowed[node])
					}
				}
			})
		})
	}
}

func TestCommandsEnterTheLogWhileAFollowerStalls(t *testing.T) {
	const roundTrip, stall = 6 * time.Millisecond, 15 * time.Millisecond
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.SetDelay(node0, node1, roundTrip)
		c.SetDelay(node0, node2, roundTrip)
		c.writeFor(time.Second)
		c.SetDelay(node0, node2, roundTrip+stall)
		initialCount := c.getHost(node0).GetStatistics().ProposedEntries
		for range 6 {
			c.proposeAsync(c.getGroup(node0), 100)
			time.Sleep(roundTrip/2 + time.Microsecond)
		}
		if count := c.getHost(node0).GetStatistics().ProposedEntries - initialCount; count != 6 {
			t.Errorf("%d of 6 commands entered the log while a follower stalled, expected all", count)
		}
	})
}
