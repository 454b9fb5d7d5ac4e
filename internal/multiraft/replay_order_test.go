package multiraft

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

func TestFollowedShardIsReplayedAfterTheLedShard(t *testing.T) {
	const followedShard, itemCount, maxDelay = GroupID(1), 3, maxReplayDelayTicks * tickInterval
	for name, test := range map[string]struct{ ledReplayDuration, expectedDelay time.Duration }{
		"short replay":   {maxDelay / 3, maxDelay / 3},
		"stalled replay": {2 * maxDelay, maxDelay},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 0, threeNodes, func(c *testCluster) {
				voters := []topology.NodeID{node1, node2, node0}
				c.otherAssignments = []Assignment{{ID: followedShard, Replicas: voters, InitialReplicas: voters}}
				c.crash(threeNodes...)
				c.start(threeNodes...)
				c.write(itemCount)
				for range itemCount {
					c.waitUntil("the followed shard commits an item", func() bool {
						_, err := c.getHost(node1).GetGroup(followedShard).Commit(c.t.Context(), c.getHost(node1).GetGroup(followedShard).GetStatus().Term, []byte("followed"))
						return err == nil
					})
				}
				time.Sleep(time.Second)

				c.crash(node0)
				c.nodes[node0].isApplyStalled.Store(true)
				defer time.AfterFunc(test.ledReplayDuration, func() { c.nodes[node0].isApplyStalled.Store(false) }).Stop()
				start := time.Now()
				c.start(node0)
				c.waitUntil("the followed shard is replayed", func() bool {
					return getListMachine(c.getHost(node0).GetGroup(followedShard)).published.Load() == itemCount
				})
				if delay := time.Since(start); delay < test.expectedDelay || delay > test.expectedDelay+3*tickInterval {
					c.t.Errorf("the followed shard was replayed after %v, expected %v", delay, test.expectedDelay)
				}
			})
		})
	}
}
