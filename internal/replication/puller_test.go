package replication

import (
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// startSlowDrain fails over to b, and returns when it can pull. The changes of buildBacklog
// that need the content pipeline are queued behind 40 s of other bodies.
func (h *harness) startSlowDrain(buildBacklog func()) {
	const fillerSize = maxAttachedBodySize + 8
	h.cutLink()
	h.uploadObjects("filler", 2*maxShipmentsInFlight, fillerSize)
	buildBacklog()
	h.failOver()
	h.linkRate.SetLimit(maxShipmentsInFlight * fillerSize / 20)
	time.Sleep(2 * epochInterval)
	h.network.Heal()
	h.waitUntilPulling(clusterB)
}

// startStalledDrain is startSlowDrain, but a only serves filters and pulls.
func (h *harness) startStalledDrain(buildBacklog func()) {
	h.getWorker(clusterA).peerProbe <- struct{}{}
	time.Sleep(2 * roundInterval)
	h.startSlowDrain(buildBacklog)
}

func (h *harness) waitUntilPulling(site topology.Site) {
	h.t.Helper()
	start := time.Now()
	h.waitUntil("the filter has arrived", func() bool {
		current := h.getWorker(site).puller.Load()
		return current != nil && !current.keys.needsFilter() && current.worker.isPeerAvailable()
	})
	if time.Since(start) > 2*time.Second {
		h.t.Errorf("the filter took %v to arrive", time.Since(start))
	}
}

func (h *harness) finishDrain() {
	h.t.Helper()
	h.linkRate.SetLimit(rate.Inf)
	h.requireConvergence()
}

// requireRead reads name on the primary. The zero version stands for no record.
func (h *harness) requireRead(name string, expectedVersion object.Version, expectedPull shardrpc.PullResult, timeout time.Duration) {
	h.t.Helper()
	start := time.Now()
	reply, version := h.readObject(h.configuration.Load().GetPrimary(), name), object.Version{}
	if reply.Record != nil {
		version = reply.Record.GetLatestVersion()
	}
	if version != expectedVersion || reply.Pull != expectedPull || time.Since(start) > timeout {
		h.t.Errorf("the read of %q returned version %v with pull result %d after %v, expected %v with %d within %v",
			name, version, reply.Pull, time.Since(start), expectedVersion, expectedPull, timeout)
	}
}

// maxPullDuration allows one round trip and a commit.
const maxPullDuration = linkRoundTrip * 3 / 2

// maxTransferDuration bounds a pull on a link that the drain saturates.
const maxTransferDuration = 250 * time.Millisecond

func TestReadPullsOnceThroughTheLog(t *testing.T) {
	runHarness(t, func(h *harness) {
		var photo, shared object.Version
		h.startSlowDrain(func() { photo, shared = h.uploadObject("photo", object.ChunkSize), h.uploadObject("shared", photoSize) })
		time.Sleep(2 * time.Second)
		h.requireRead("photo", photo, shardrpc.PullMerged, maxTransferDuration)
		h.requireRead("photo", photo, shardrpc.PullNone, 0)
		if reply := h.readObject(clusterB, "photo"); len(reply.Body) != object.ChunkSize {
			h.t.Errorf("the log holds %d bytes of the pulled body; its pack address is %v", len(reply.Body), reply.Packed)
		}

		h.linkRate.SetLimit(rate.Inf)
		var reads sync.WaitGroup
		for range 2 * maxPullsInFlight {
			reads.Go(func() { h.requireRead("shared", shared, shardrpc.PullMerged, maxPullDuration) })
		}
		if reads.Wait(); h.getWorker(clusterB).GetStatistics().Pulls != 2 {
			h.t.Errorf("two objects took %d pulls", h.getWorker(clusterB).GetStatistics().Pulls)
		}
		backlogBytes := h.getWorker(clusterA).Shard.GetBacklogBytes() + require.Value(h.getWorker(clusterA).Shard.GetStatus()).Counters[0].SettledBytes
		h.finishDrain()
		if sent := h.getWorker(clusterA).GetStatistics().BodyBytesSent; sent != uint64(backlogBytes) {
			h.t.Errorf("a has sent %d bytes of bodies for a backlog of %d", sent, backlogBytes)
		}
		h.waitUntil("the puller is removed", func() bool { return h.getWorker(clusterB).puller.Load() == nil })
	})
}

func TestCurrentKeysAreNotPulled(t *testing.T) {
	runHarness(t, func(h *harness) {
		versions := map[string]object.Version{"clean": h.uploadObject("clean", photoSize), "absent": {}}
		if h.requireConvergence(); h.getWorker(clusterA).puller.Load() != nil || h.getWorker(clusterB).puller.Load() != nil {
			h.t.Error("a puller exists while no epoch is undrained")
		}
		h.startSlowDrain(func() {
			time.Sleep(time.Second) // The earlier changes are read before the epoch ends.
			versions["drained"] = h.deleteObject("drained")
			h.uploadObject("overwritten", photoSize)
			h.requireNoError(h.getWorker(clusterA).AdvanceEpoch(h.t.Context(), 2)) // These two are read after it.
		})
		versions["overwritten"] = h.uploadObject("overwritten", thumbnailSize)
		h.requireShippedWithin(5*time.Second, "drained", versions["drained"])
		for name, version := range versions {
			h.requireRead(name, version, shardrpc.PullNone, 0)
		}
	})
}

// An offer that was in flight at the cut arrives after the failover, and lacks the key's last change.
func TestOfferReadBeforeTheEpochEndedDoesNotPreventPull(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.cutLink()
		first, last := h.uploadObject("key", thumbnailSize), object.Version{}
		time.Sleep(2 * roundInterval)
		h.startSlowDrain(func() { last = h.uploadObject("key", photoSize) })
		h.requireShippedWithin(time.Second, "key", first)
		h.requireRead("key", last, shardrpc.PullMerged, maxTransferDuration)
	})
}

func TestPurgeAppliesWithTheFilter(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.uploadObjects("album/", 2, thumbnailSize)
		h.requireConvergence()
		var purge, upload object.Version
		h.startStalledDrain(func() { // The offer pipeline would ship the purge first.
			purge, upload = h.applyWrite("album/", shard.Write{Operation: shard.OperationDeletePrefix}, nil), h.uploadObject("album/1", photoSize)
		})
		h.requireRead("album/0", purge, shardrpc.PullNone, 0)
		h.requireRead("album/1", upload, shardrpc.PullMerged, maxTransferDuration)
		<-h.getWorker(clusterA).peerProbe
		h.finishDrain()
	})
}

func TestOnlyDependentWritesPull(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.uploadObject("key2", thumbnailSize)
		h.requireConvergence()
		h.startSlowDrain(func() { h.uploadObjects("key", 4, photoSize) })
		creation := shard.Write{Operation: shard.OperationPut, Record: new(object.Record), Condition: &shard.Condition{IfAbsent: true}}
		selfCopy := shard.Write{Operation: shard.OperationEdit, Record: new(object.Record), Registers: object.HeadersRegister}
		for name, test := range map[string]struct {
			write          shard.Write
			expectedStatus shard.WriteStatus
			expectedPull   shardrpc.PullResult
		}{
			"key0": {creation, shard.StatusPreconditionFailed, shardrpc.PullMerged},
			"key1": {selfCopy, shard.StatusApplied, shardrpc.PullMerged},
			"key2": {selfCopy, shard.StatusApplied, shardrpc.PullNone},
			"new":  {creation, shard.StatusApplied, shardrpc.PullNone},
		} {
			if reply := h.sendWrite(name, test.write, nil); reply.Status != test.expectedStatus || reply.Pull != test.expectedPull {
				h.t.Errorf("the write of %q has status %d and pull result %d, expected %d and %d", name, reply.Status, reply.Pull, test.expectedStatus, test.expectedPull)
			}
		}
		// An edit of the current epoch leaves the content stale.
		h.requireRead("key3", h.revokeGrants("key3"), shardrpc.PullMerged, maxTransferDuration)
		h.finishDrain()
	})
}

func TestPulledVideoMovesToTheFront(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.cutLink()
		const videoCount = 10
		names := h.uploadObjects("video", videoCount, videoSize)
		h.failOver()
		h.linkRate.SetLimit(object.ChunkSize)
		h.network.Heal()
		h.waitUntilPulling(clusterB)
		time.Sleep(time.Second) // Every shipment has begun.
		for range 2 {
			index := len(names) - 1
			if h.hasVersion(clusterB, names[index], object.Version{}) { // It is the one video that may ship unpulled.
				index--
			}
			name := names[index]
			names = slices.Delete(names, index, index+1)
			h.requireRead(name, object.Version{}, shardrpc.PullIncomplete, maxTransferDuration)
			h.requireRead(name, object.Version{}, shardrpc.PullIncomplete, maxTransferDuration)
			h.waitUntil(name+" has shipped", func() bool { return h.hasVersion(clusterB, name, object.Version{}) })
			time.Sleep(maxTransferDuration) // An offer that is in flight arrives.
		}
		// One video found the link idle, and sent its full chunks before the pulls.
		others := slices.DeleteFunc(names, func(name string) bool { return !h.hasVersion(clusterB, name, object.Version{}) })
		if len(others) > 1 {
			h.t.Errorf("%q have shipped before the pulled videos", others)
		}
		h.requireLinkBytesBelow(videoCount * videoSize * 3 / 4)
		h.finishDrain()
	})
}

func TestRequestsStopWaitingForUnreachablePeer(t *testing.T) {
	runHarness(t, func(h *harness) {
		var last object.Version
		h.startSlowDrain(func() {
			h.uploadObject("first", photoSize)
			last = h.uploadObject("last", photoSize)
		})
		time.Sleep(2 * time.Second)
		h.cutLink()
		time.Sleep(linkRoundTrip)
		h.requireRead("first", object.Version{}, shardrpc.PullIncomplete, 2*maxPullDuration+maxTransferDuration)
		h.requireRead("first", object.Version{}, shardrpc.PullIncomplete, 0)
		h.requireRead("last", object.Version{}, shardrpc.PullIncomplete, 0)
		h.requireRead("absent", object.Version{}, shardrpc.PullNone, 0)
		time.Sleep(time.Minute)
		h.network.Heal()
		time.Sleep(4 * time.Second)
		h.requireRead("last", last, shardrpc.PullMerged, maxPullWait)
		h.requireRead("first", last.GetPrevious(), shardrpc.PullMerged, maxTransferDuration)
	})
}

func TestPullsContinueAfterLeaderChange(t *testing.T) {
	runOnBothSides(t, func(h *harness, site topology.Site) {
		var photo, video object.Version
		h.startSlowDrain(func() { photo, video = h.uploadObject("photo", photoSize), h.uploadObject("video", object.ChunkSize+8) })
		h.replaceLeader(site)
		h.waitUntilPulling(clusterB)
		time.Sleep(2 * time.Second)
		h.readObject(clusterB, "absent") // The client finds the leader.
		h.requireRead("photo", photo, shardrpc.PullMerged, maxPullWait)
		h.requireRead("video", object.Version{}, shardrpc.PullIncomplete, maxPullWait)
		h.requireShippedWithin(8*time.Second, "video", video)
		h.finishDrain()
	})
}

func TestSecondFailoverReversesPulls(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.startSlowDrain(func() { h.uploadObject("of a", photoSize) })
		h.setDisksFull(clusterA, true) // The content pipeline of b then retries with a growing backoff.
		version := h.uploadObject("of b", photoSize)
		time.Sleep(8 * time.Second)
		h.setDisksFull(clusterA, false)
		h.failOver()
		h.waitUntilPulling(clusterA)
		h.requireRead("of b", version, shardrpc.PullMerged, maxTransferDuration)
		if reply := h.readObject(clusterB, "of a"); reply.Pull != shardrpc.PullNone || reply.Record != nil {
			h.t.Errorf("the standby has pulled: %+v", reply.Record)
		}
		h.finishDrain()
	})
}
