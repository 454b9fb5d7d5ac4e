package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

func TestEveryShardRestoredFromEmptyDisksSendsReconcile(t *testing.T) {
	t.Parallel()
	f := startNotificationFixture(t)
	f.addRuleAndStopTarget()
	f.putObject()
	f.waitForUploadOrReconcile()
	f.WaitUntilDrained()
	f.StopCluster(topology.ClusterA)
	for _, id := range f.ListNodes(topology.ClusterA) {
		f.RequireNoError(f.WipeNode(id))
	}
	f.SetLinkDelay(200 * time.Millisecond) // The feeds start before the first merge.
	f.RequireNoError(f.StartCluster(topology.ClusterA))
	f.WaitUntil("the shards are restored", func() bool {
		_, err := f.TryCommand("shard", "restore", "a", "--all", "--write-off")
		return err == nil
	})
	f.WaitUntil("the target has a Reconcile message of each shard", func() bool {
		f.log.mutex.Lock()
		defer f.log.mutex.Unlock()
		return len(slices.DeleteFunc(slices.Clone(f.log.events), func(event string) bool { return event != "epochstore:Reconcile" })) >= f.GetConfig().ShardCount
	})
}
