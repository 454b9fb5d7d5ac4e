package replication

import (
	"strconv"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard"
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

// Each unit also carries the body of the upload that followed its delete marker.
func TestDeleteMarkersBeneathUploadsWaitForNoPack(t *testing.T) {
	runHarness(t, func(h *harness) {
		const keyCount = maxSteadyRoundLength/2 + 1 // Their bodies exceed minPackedBacklogBytes.
		h.writeVersion = release.MaxClusterVersion
		resumeOffers, body := h.suspendOffers(clusterA), make([]byte, maxAttachedBodySize)
		for index := range keyCount {
			record := &object.Record{Content: object.Content{Size: int64(len(body)), InlineCRC: object.ComputeCRC(body)}}
			h.addDeleteMarker(strconv.Itoa(index))
			h.applyWrite(strconv.Itoa(index), shard.Write{Operation: shard.OperationPut, Versioning: shard.VersioningEnabled, Record: record}, body)
		}
		h.failOver()
		collector := &h.getWorker(clusterB).packs
		collector.lock <- struct{}{}
		func() {
			defer func() { <-collector.lock }()
			h.network.Heal()
			resumeOffers()
			time.Sleep(correctionSchedule)
			sender := h.getWorker(clusterA).Shard
			if _, _, tail := sender.GetDirtyRange(); sender.GetCorrectedEnd() != tail {
				t.Errorf("the first pass has been answered below position %d while the peer cannot write a pack, expected %d", sender.GetCorrectedEnd(), tail)
			}
		}()
		h.requireConvergence()
	})
}
