package replication

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/replication/builder"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestSpacedBatchesShareAPack(t *testing.T) {
	runHarness(t, func(h *harness) {
		const batchInterval = 100 * time.Millisecond
		names := h.uploadObjects("thumbnail", 10, maxAttachedBodySize)
		h.requireConvergence()
		w := h.getWorker(clusterA)
		var shares []builder.Share
		for _, name := range names {
			record := require.Value(w.Shard.GetRecord(makeKey(name)))
			share := w.offerPacks.AddBodies(scheduler.WithClass(h.t.Context(), scheduler.ClassDrain), shard.LocateInlineBody(makeKey(name), &record.Content))
			defer share.Release()
			shares = append(shares, share)
			time.Sleep(batchInterval)
		}
		w.offerPacks.Flush()
		numbers := map[uint64]bool{}
		for _, share := range shares {
			if extent := require.Value(share.WaitForExtents(h.t.Context()))[0]; !extent.IsEmpty() {
				numbers[extent.Pack] = true
			}
		}
		if len(numbers) != 1 {
			t.Errorf("%d bodies that arrived %v apart are in %d packs, expected 1", len(names), batchInterval, len(numbers))
		}
	})
}
