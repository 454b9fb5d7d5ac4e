package multiraft

import (
	"errors"
	"testing"
	"time"
)

// The replicas receive their watermarks after the group's last entry, so only a further entry lets them report one.
func TestNewShardRefusesProposalsAndStillReportsWatermarks(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.restartWithoutWatermarks(1)
		setNewShards := func(shards ...GroupID) {
			for _, id := range threeNodes {
				c.getHost(id).SetNewShards(shards)
			}
		}
		setNewShards(c.assignment.ID)
		c.confirmWatermarks(threeNodes...)
		time.Sleep(time.Second)
		setNewShards(c.assignment.ID)
		time.Sleep(time.Second)
		for _, id := range threeNodes {
			if err := <-c.proposeAsync(c.getGroup(id), 100); !errors.Is(err, ErrNotLeader) {
				t.Errorf("the proposal on %v returned %v, expected ErrNotLeader", id, err)
			}
			if watermark := c.getHost(id).GetWatermarks()[c.assignment.ID]; watermark.isBefore(GetLowestWatermark()) {
				t.Errorf("%v has the watermark %v, expected at least %v", id, watermark, GetLowestWatermark())
			}
		}
		setNewShards()
		c.verify(threeNodes...)
	})
}
