package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

const newKeyCount, correctedKeyCount = maxSteadyRoundLength, 150

// startMixedDrain fails over with a backlog of new keys, then overwrites, then deletes and revocations.
// It returns the versions of the overwrites, and of the changes that need no body.
func (h *harness) startMixedDrain() (overwrites, removals map[string]object.Version) {
	h.writeVersion = release.MaxClusterVersion
	names := h.uploadObjects("old/", correctedKeyCount, thumbnailSize)
	h.requireConvergence()
	h.cutLink()
	time.Sleep(2 * heartbeatTimeout)
	h.uploadObjects("new/", newKeyCount, thumbnailSize)
	overwrites, removals = map[string]object.Version{}, map[string]object.Version{}
	for index, name := range names {
		switch 3 * index / len(names) {
		case 0:
			overwrites[name] = h.uploadObject(name, thumbnailSize)
		case 1:
			removals[name] = h.deleteObject(name)
		default:
			removals[name] = h.revokeGrants(name)
		}
	}
	h.linkRate.SetLimit(newKeyCount * thumbnailSize / 30) // The new keys take half a minute.
	h.failOver()
	h.network.Heal()
	return overwrites, removals
}

func (h *harness) countShipped(versions map[string]object.Version) (count int) {
	for name, version := range versions {
		if h.hasVersion(clusterB, name, version) {
			count++
		}
	}
	return count
}

func TestCorrectionsDrainBeforeNewKeys(t *testing.T) {
	runHarness(t, func(h *harness) {
		overwrites, removals := h.startMixedDrain()
		h.waitUntil("the status reports the corrections", func() bool { return require.Value(h.getWorker(clusterA).Shard.GetStatus()).ShippedCorrections })
		if count := h.countShipped(removals); count < len(removals) || h.countShipped(overwrites) == len(overwrites) {
			t.Errorf("b has %d of %d changes without a body and %d of %d overwrites, expected only the former to be complete", count, len(removals), h.countShipped(overwrites), len(overwrites))
		}
		h.waitUntil("the overwrites have shipped", func() bool { return h.countShipped(overwrites) == len(overwrites) })
		if backlog := h.getBacklog(clusterA); backlog < newKeyCount*3/4 {
			t.Errorf("the backlog is %d objects after the last correction, expected most of the %d new keys", backlog, newKeyCount)
		}
		time.Sleep(linkRoundTrip)
		for name := range removals {
			if reply := h.readObject(clusterB, name); reply.Pull != shardrpc.PullNone {
				t.Fatalf("the read of %q has the pull result %d after its correction has drained", name, reply.Pull)
			}
		}
		h.requireConvergence()
	})
}

func TestNewLeadersRepeatNoAcknowledgedCorrection(t *testing.T) {
	runHarness(t, func(h *harness) {
		overwrites, _ := h.startMixedDrain()
		h.waitUntil("the corrections are acknowledged", func() bool { return h.getBacklog(clusterA) <= newKeyCount })
		h.replaceLeader(clusterA)
		h.replaceLeader(clusterB)
		receiver := h.getWorker(clusterB)
		h.waitUntil("the filter has arrived", func() bool { p := receiver.puller.Load(); return p != nil && p.keys.hasFilter() })
		pulledCount := 0
		for name := range overwrites {
			if h.readObject(clusterB, name).Pull != shardrpc.PullNone {
				pulledCount++
			}
		}
		if pulledCount > 2 { // The filter has false positives.
			t.Errorf("%d of %d reads of drained corrections have pulled", pulledCount, len(overwrites))
		}
		h.linkRate.SetLimit(1 << 30)
		h.requireConvergence()
		if count := h.getWorker(clusterA).counters.offersSent.Load(); count > newKeyCount {
			t.Errorf("the new leader has offered %d records, expected at most the %d new keys", count, newKeyCount)
		}
	})
}

func TestCorrectionsDoNotWaitForAnInterruptedRound(t *testing.T) {
	t.Run("primary", func(t *testing.T) { testInterruptedRound(t, maxSteadyRoundLength, func(*harness) {}) })
	t.Run("standby", func(t *testing.T) { testInterruptedRound(t, 1, (*harness).failOver) })
}

func testInterruptedRound(t *testing.T, unclaimedCount int, endOutage func(*harness)) {
	runHarness(t, func(h *harness) {
		const interruptedCount = 100
		h.writeVersion = release.MaxClusterVersion
		h.uploadObject("deleted", 8)
		h.requireConvergence()
		resume := h.suspendOffers(clusterA)
		h.uploadObjects("interrupted/", interruptedCount, thumbnailSize)
		sender := h.getWorker(clusterA)
		head, _, _ := sender.Shard.GetDirtyRange()
		h.requireNoError(sender.Commit(h.t.Context(), &shard.Acknowledge{From: head, To: head}))
		h.uploadObjects("new/", unclaimedCount, 8)
		version := h.deleteObject("deleted")
		h.linkRate.SetLimit(interruptedCount * thumbnailSize / 10)
		endOutage(h)
		h.network.Heal()
		resume()
		h.requireShippedWithin(2*time.Second, "deleted", version)
		h.finishDrain()
	})
}

func TestCatchUpYieldsToADrainButShrinks(t *testing.T) {
	runHarness(t, func(h *harness) {
		const catchUpCount = 3 * maxSteadyRoundLength
		probeOfB := h.getWorker(clusterB).peerProbe
		probeOfB <- struct{}{}
		resumeA := h.suspendOffers(clusterA)
		h.uploadObject("undrained", 8)
		h.failOver()
		h.uploadObjects("catch-up/", catchUpCount, 8)
		h.network.Heal()
		<-probeOfB
		var backlogs []int64
		for step := range 6 {
			h.getWorker(clusterB).options.Scheduler.ObserveDrain()
			h.uploadObjects(fmt.Sprint("load", step, "/"), 400, 8)
			time.Sleep(time.Second)
			backlogs = append(backlogs, h.getBacklog(clusterB))
		}
		if middle, last := backlogs[2], backlogs[len(backlogs)-1]; middle >= catchUpCount || last >= middle || last < catchUpCount/3 {
			t.Errorf("the backlog of b was %v beside the drain, expected it to fall slowly from %d", backlogs, catchUpCount)
		}
		time.Sleep(maxYieldDuration / 5)
		if backlog := h.getBacklog(clusterB); backlog > 0 {
			t.Errorf("the backlog of b is %d after the drain has stalled, expected none", backlog)
		}
		resumeA()
		h.requireConvergence()
	})
}

func TestLargeOverwritesDrainBeforeLargeNewKeys(t *testing.T) {
	runHarness(t, func(h *harness) {
		const newCount = 3 * maxShipmentsInFlight
		h.writeVersion = release.MaxClusterVersion
		names, overwrites := h.uploadObjects("old/", 20, 8), map[string]object.Version{}
		h.requireConvergence()
		resume := h.suspendOffers(clusterA)
		h.uploadObjects("new/", newCount, deferredBodySize)
		for _, name := range names {
			overwrites[name] = h.uploadObject(name, deferredBodySize)
		}
		h.failOver()
		h.linkRate.SetLimit(newCount * deferredBodySize / 30)
		h.network.Heal()
		resume()
		h.waitUntil("the overwrites have shipped", func() bool { return h.countShipped(overwrites) == len(overwrites) })
		if backlog := h.getBacklog(clusterA); backlog < newCount/3 { // Those in flight precede the overwrites.
			t.Errorf("the backlog is %d objects after the last overwrite, expected at least %d of the %d new keys", backlog, newCount/3, newCount)
		}
		h.finishDrain()
	})
}

func TestCorrectionsOfACatchUpYieldUntilTheDeadlineOfTheDrains(t *testing.T) {
	runHarness(t, func(h *harness) {
		const deleteCount = 2 * maxSteadyRoundLength
		h.writeVersion = release.MaxClusterVersion
		probeOfB := h.getWorker(clusterB).peerProbe
		probeOfB <- struct{}{}
		resumeA := h.suspendOffers(clusterA)
		h.uploadObject("undrained", 8)
		h.failOver()
		for index := range deleteCount {
			h.deleteObject(fmt.Sprint("catch-up/", index))
		}
		h.network.Heal()
		<-probeOfB
		for elapsed := time.Second; elapsed <= correctionDeadline+time.Second; elapsed += time.Second {
			h.getWorker(clusterB).options.Scheduler.ObserveDrain()
			time.Sleep(time.Second)
			if backlog := h.getBacklog(clusterB); (elapsed < correctionDeadline && backlog < deleteCount/3) || (elapsed > correctionDeadline && backlog > 0) {
				t.Errorf("the backlog of b is %d of %d deletes after %v, expected it to wait for %v", backlog, deleteCount, elapsed, correctionDeadline)
			}
		}
		resumeA()
		h.requireConvergence()
	})
}
