package replication

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
)

func TestPullIsSkippedUntilThePeerShardReturns(t *testing.T) {
	runUnderEachClusterVersion(t, func(h *harness) {
		expected := shardrpc.PullSkipped
		if h.configuration.Load().ClusterVersion < release.VersionKeyUnits {
			expected = shardrpc.PullNone // An older gateway reports every other result as a pull.
		}
		h.cutLink()
		h.uploadObject("key", thumbnailSize)
		h.failOver()
		h.requireRead("key", object.Version{}, expected, maxPullWait)
		creation := shard.Write{Operation: shard.OperationPut, Record: new(object.Record), Condition: &shard.Condition{IfAbsent: true}}
		if reply := h.sendWrite("key", creation, nil); reply.Pull != expected {
			h.t.Errorf("the conditional upload has pull result %d, expected %d", reply.Pull, expected)
		}
	})
}
