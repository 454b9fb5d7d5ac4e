package replication

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
)

func TestWaitingTransfersRenewTheirStagedBlobs(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.cutLink()
		h.uploadObjects("video", 12, 3*object.ChunkSize)
		h.failOver()
		h.linkRate.SetLimit(object.ChunkSize / 2)
		h.network.Heal()
		chunkCounts, waitingCount := map[object.BlobID]uint32{}, 0
		for range 8 {
			time.Sleep(3 * stagedBlobRenewalInterval)
			blobs, err := h.getWorker(clusterB).Shard.ListUnreferencedBlobs()
			h.requireNoError(err)
			for _, blob := range blobs {
				if chunkCounts[blob.ID] == blob.ChunkCount {
					if waitingCount++; !blob.WasUsed {
						h.t.Fatalf("blob %x, with %d chunks staged, was idle between two listings", blob.ID, blob.ChunkCount)
					}
				}
				chunkCounts[blob.ID] = blob.ChunkCount
			}
		}
		if waitingCount == 0 {
			h.t.Error("no staged blob waited for the link")
		}
		h.requireConvergence()
	})
}
