package replication

import (
	"maps"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/tools/require"
)

func TestRemovalHoldsACopyUntilALaterVersionHasShipped(t *testing.T) {
	runHarness(t, func(h *harness) {
		const maxUploadCount = 100
		next := *h.configuration.Load()
		next.Clusters = maps.Clone(next.Clusters)
		next.Clusters[clusterB] = new(*next.Clusters[clusterB])
		next.Clusters[clusterB].Rebuilding = true
		h.configuration.Store(&next)
		h.linkRate.SetLimit(photoSize / 2)
		current := h.replaceVersion("key", h.uploadInlineVersion("key", photoSize), photoSize)
		target := require.Value(h.getWorker(clusterA).Shard.GetStatus()).Version
		for uploadCount := 0; target.After(require.Value(h.getWorker(clusterA).Shard.GetStatus()).Shipped); uploadCount++ {
			if uploadCount == maxUploadCount {
				h.t.Fatalf("version %v has not shipped during %d uploads", target, uploadCount)
			}
			current = h.replaceVersion("key", current, photoSize)
			time.Sleep(200 * time.Millisecond)
		}
		if record := require.Value(h.getWorker(clusterB).Shard.GetRecord(makeKey("key").MakeVersionKey(object.CurrentVersionID))); record == nil || !record.HasContent() {
			h.t.Fatalf("version %v has shipped and the standby has the current version %+v, expected one with content", target, record)
		}
		h.requireConvergence()
	})
}
