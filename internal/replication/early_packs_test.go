package replication

import (
	"strconv"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

func TestPacksAreBuiltBesideTheCorrections(t *testing.T) {
	runHarness(t, func(h *harness) {
		const deleteCount = 2 * maxElasticCorrectionBatches * batchLength
		h.writeVersion = release.MaxClusterVersion
		overwritten := h.uploadObjects("old/", batchLength, maxAttachedBodySize)
		h.requireConvergence()
		resumeOffers, uploads, corrections := h.suspendOffers(clusterA), map[string]object.Version{}, map[string]object.Version{}
		for index := range minPackedBacklogBytes / maxAttachedBodySize {
			name := "new/" + strconv.Itoa(index)
			uploads[name] = h.uploadObject(name, maxAttachedBodySize)
		}
		for index := range deleteCount {
			name := strconv.Itoa(index)
			corrections[name] = h.deleteObject(name)
		}
		for _, name := range overwritten {
			corrections[name] = h.uploadObject(name, maxAttachedBodySize)
		}
		h.failOver()
		resumeElasticWork := h.blockElasticWork()
		h.network.Heal()
		resumeOffers()
		time.Sleep(correctionSchedule / 3)
		if builtCount, _ := h.countPacks(clusterA); builtCount == 0 || h.countShipped(corrections) > deleteCount*3/4 {
			t.Errorf("a has built %d packs and shipped %d of %d corrections, expected a pack before three quarters of them", builtCount, h.countShipped(corrections), len(corrections))
		}
		if count := h.countShipped(uploads); count > 0 {
			t.Errorf("%d new keys have overtaken the corrections", count)
		}
		resumeElasticWork()
		h.finishDrain()
		if count := h.countShipped(uploads) + h.countShipped(corrections); count < len(uploads)+len(corrections) {
			t.Errorf("%d of %d changes have shipped", count, len(uploads)+len(corrections))
		}
	})
}
