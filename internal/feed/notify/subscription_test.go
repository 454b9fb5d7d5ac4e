package notify

import (
	"testing"

	"github.com/epochstore/epochstore/internal/bucket/notification"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/feed/feedrpc"
	"github.com/epochstore/epochstore/internal/maintenance"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestMissingPositionNeedsReconcileOnlyAfterANewIncarnation(t *testing.T) {
	s := &subscription{
		worker: &worker{Leader: &maintenance.Leader{Shard: new(shard.Shard)}},
		key:    subscriptionKey{start: notification.Start{Revision: 5, Epoch: 1}, epoch: 2},
	}
	for incarnation, expected := range map[uint32]bool{1: false, 2: true} {
		configuration := &control.Configuration{Clusters: map[topology.Site]*control.Cluster{topology.ClusterA: {Incarnation: 1}, topology.ClusterB: {Incarnation: incarnation}}}
		if actual := s.mayHaveMissedStart(feedrpc.SumIncarnations(configuration, 0)); actual != expected {
			t.Errorf("mayHaveMissedStart is %t with incarnation %d of cluster b, expected %t", actual, incarnation, expected)
		}
	}
}
