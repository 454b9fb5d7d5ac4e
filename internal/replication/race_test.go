package replication

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// The second change of each key falls at another point between the claim, the reads and the acknowledgement of the first.
func TestChangeAtAnyStepOfAShipmentShips(t *testing.T) {
	for _, size := range []int{thumbnailSize, 2 * maxAttachedBodySize, object.ChunkSize + 8} {
		t.Run(fmt.Sprint(size, " bytes"), func(t *testing.T) {
			runHarness(t, func(h *harness) {
				changes := []func(string) object.Version{
					h.revokeGrants, h.deleteObject, func(name string) object.Version { return h.uploadObject(name, min(size, photoSize)) },
				}
				for step := range 36 {
					name := fmt.Sprint("key", step)
					h.uploadObject(name, size)
					time.Sleep(time.Duration(step) * linkRoundTrip / 4)
					h.requireShippedWithin(time.Second, name, changes[step%len(changes)](name))
				}
				h.requireConvergence()
			})
		})
	}
}

func TestEntryStaysDirtyUntilItsReplyArrives(t *testing.T) {
	runHarness(t, func(h *harness) {
		for _, size := range []int{thumbnailSize, photoSize, videoSize} {
			h.linkByteCount.Store(0)
			name := fmt.Sprint("key", size)
			h.requireShippedWithin(time.Second, name, h.uploadObject(name, size))
			receivedCount := h.getWorker(clusterB).GetStatistics().OffersReceived
			h.cutLink()
			h.resetLink()
			if time.Sleep(10 * time.Second); h.getBacklog(clusterA) != 1 {
				h.t.Fatalf("the backlog is %d after the reply for %q was lost, expected 1", h.getBacklog(clusterA), name)
			}
			h.network.Heal()
			if h.requireConvergence(); h.getWorker(clusterB).GetStatistics().OffersReceived == receivedCount {
				h.t.Errorf("the offer of %q was not repeated", name)
			}
		}
		h.requireLinkBytesBelow(videoSize + photoSize) // The repeated offer needs no chunk.
		if counters := require.Value(h.getWorker(clusterA).Shard.GetStatus()).Counters[0]; counters.SettledObjects != 3 || counters.SupersededObjects != 0 {
			h.t.Errorf("the counters are %+v, expected 3 applied objects", counters)
		}
	})
}

func TestDuplicateOfferDoesNotUndoLaterDelete(t *testing.T) {
	runHarness(t, func(h *harness) {
		sender := h.getWorker(clusterA)
		h.uploadObject("key", thumbnailSize)
		record, body, err := sender.Shard.ReadObject(h.t.Context(), makeKey("key"), func(*object.Record) bool { return true })
		h.requireNoError(err)
		h.deleteObject("key")
		h.requireConvergence()
		duplicate := &shard.Merge{Offers: []shard.Offer{{Key: makeKey("key"), Record: *record, HasBody: true}}}
		if outcomes := require.Value(sender.sendOffers(h.t.Context(), request{}, duplicate, [][]byte{body})); outcomes[0] == shard.OutcomeNeedContent {
			h.t.Error("the receiver asks for the deleted content")
		}
		h.requireConvergence()

		body[0]++
		if _, err := sender.sendOffers(h.t.Context(), request{}, duplicate, [][]byte{body}); err == nil {
			h.t.Error("the receiver accepted a body that does not match its checksum")
		}
	})
}

func TestStableVersionWaitsForBothClusters(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.cutLink()
		unshipped := h.uploadObject("old", photoSize)
		h.failOver()
		latest := h.deleteObject("new")
		h.linkRate.SetLimit(photoSize / 8)
		h.network.Heal()
		h.waitUntil("b has shipped", func() bool { return h.getBacklog(clusterB) == 0 })
		time.Sleep(2 * heartbeatInterval)
		if stable := require.Value(h.getWorker(clusterB).GetStableVersion(0)); !unshipped.After(stable) {
			h.t.Errorf("the stable version is %v while %v is unshipped", stable, unshipped)
		}
		h.waitUntil("the delete is stable", func() bool { return require.Value(h.getWorker(clusterB).GetStableVersion(0)) == latest })
	})
}

func TestStableVersionWaitsForTheReconciliationOfAForcedShard(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.failOver()
		next := *h.configuration.Load()
		next.Clusters = maps.Clone(next.Clusters)
		next.Clusters[clusterB] = new(*next.Clusters[clusterB])
		next.Clusters[clusterB].ForcedIncarnation = 1
		h.configuration.Store(&next)
		deleted := h.deleteObject("key")
		h.requireConvergence()
		time.Sleep(10 * heartbeatInterval)
		for _, site := range []topology.Site{clusterA, clusterB} {
			if stable := require.Value(h.getWorker(site).GetStableVersion(0)); !deleted.After(stable) {
				h.t.Errorf("cluster %s has stable version %v, expected one below %v", site, stable, deleted)
			}
		}
		h.requireNoError(h.getWorker(clusterB).Commit(h.t.Context(), &shard.FinishRestore{Incarnation: 1}))
		h.waitUntil("the delete is stable", func() bool { return require.Value(h.getWorker(clusterA).GetStableVersion(0)) == deleted })
	})
}

func runOnBothSides(t *testing.T, test func(*harness, topology.Site)) {
	t.Parallel()
	for name, site := range map[string]topology.Site{"sender": clusterA, "receiver": clusterB} {
		t.Run(name, func(t *testing.T) { runHarness(t, func(h *harness) { test(h, site) }) })
	}
}

func TestLeaderChangesDuringPackWrite(t *testing.T) {
	runOnBothSides(t, func(h *harness, site topology.Site) {
		h.cutLink()
		h.uploadObjects("thumbnail", 300, thumbnailSize)
		h.uploadObjects("photo", 20, photoSize)
		started, resumed := make(chan struct{}), make(chan struct{})
		h.beforePackWrite.Store(new(func() error {
			if h.beforePackWrite.Swap(nil) != nil {
				close(started)
				<-resumed
			}
			return nil
		}))
		h.network.Heal()
		<-started
		h.replaceLeader(site)
		close(resumed)
		h.requireConvergence()
	})
}

func TestChunkedTransferResumesAfterLeaderChange(t *testing.T) {
	runOnBothSides(t, func(h *harness, site topology.Site) {
		const size = 12 * object.ChunkSize
		h.linkRate.SetLimit(object.ChunkSize)
		version := h.uploadObject("video", size)
		if h.waitUntil("most chunks are sent", func() bool { return h.linkByteCount.Load() > size*3/4 }); h.hasVersion(clusterB, "video", version) {
			h.t.Fatal("the video is visible before its last chunk")
		}
		h.replaceLeader(site)
		h.requireConvergence()
		h.requireLinkBytesBelow(size + 3*object.ChunkSize)
	})
}
