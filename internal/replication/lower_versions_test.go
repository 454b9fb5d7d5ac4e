package replication

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestRemovalsOfManyVersionsDrainBeforeNewKeys(t *testing.T) {
	runHarness(t, func(h *harness) {
		const newKeyCount = 512
		h.writeVersion = release.MaxClusterVersion
		var ids []object.VersionID
		for range 2 * maxOfferedUnitRows {
			ids = append(ids, h.uploadPublicVersion("key"))
		}
		h.requireConvergence()
		h.cutLink()
		time.Sleep(2 * heartbeatTimeout)
		h.uploadObjects("new/", newKeyCount, thumbnailSize)
		for _, id := range ids {
			h.deleteVersion("key", id)
		}
		h.linkRate.SetLimit(newKeyCount * thumbnailSize / 30)
		h.failOver()
		h.network.Heal()
		h.waitUntil("the status reports the corrections", func() bool { return require.Value(h.getWorker(clusterA).Shard.GetStatus()).ShippedCorrections })
		if current := require.Value(h.getWorker(clusterB).Shard.GetRecord(makeKey("key").MakeVersionKey(object.CurrentVersionID))); current != nil && current.IsVisible() {
			t.Errorf("b shows version %v of the deleted key after the corrections have shipped", current.Content.Version)
		}
		if backlog := h.getBacklog(clusterA); backlog < newKeyCount/2 {
			t.Errorf("the backlog is %d objects after the last correction, expected most of the %d new keys", backlog, newKeyCount)
		}
		h.requireConvergence()
	})
}
