package multiraft

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
)

func TestLeaderReplaysBeforeItsFollowers(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		const itemCount = 16 * minReplayStepLength // Too few bytes for a checkpoint.
		for range itemCount + 1 {                  // The last entry records the commit of the others.
			c.check(<-c.proposeAsync(c.getGroup(node0), itemNumberLength))
		}
		time.Sleep(tickInterval)
		c.crash(threeNodes...)
		c.start(threeNodes...)
		time.Sleep(tickInterval + 2*admission.MaxStepPause)
		if length := getListMachine(c.getGroup(node0)).published.Load(); length < itemCount {
			t.Errorf("the preferred leader has replayed %d items, expected %d", length, itemCount)
		}
		if length := getListMachine(c.getGroup(node1)).published.Load(); length == 0 || length >= itemCount {
			t.Errorf("the follower has replayed %d items, expected a part of %d", length, itemCount)
		}
		c.verify(threeNodes...)
	})
}
