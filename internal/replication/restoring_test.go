package replication

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestRemovalHoldsACopyUntilALaterVersionHasShipped(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.startRebuildOfB()
		current := h.replaceVersion("key", h.uploadInlineVersion("key", photoSize), photoSize)
		h.requireNoError(h.repeatUntilShipped(func() { current = h.replaceVersion("key", current, photoSize) }))
		h.requireContentOnB("key")
		h.requireConvergence()
	})
}

// startRebuildOfB also makes a photo take 2 s on the link.
func (h *harness) startRebuildOfB() {
	next := *h.configuration.Load()
	next.Clusters = maps.Clone(next.Clusters)
	next.Clusters[clusterB] = new(*next.Clusters[clusterB])
	next.Clusters[clusterB].Rebuilding = true
	h.configuration.Store(&next)
	h.linkRate.SetLimit(photoSize / 2)
}

// repeatUntilShipped repeats write until the present version of cluster a has shipped, or returns an error.
func (h *harness) repeatUntilShipped(write func()) error {
	const maxWriteCount = 100
	target := require.Value(h.getWorker(clusterA).Shard.GetStatus()).Version
	for writeCount := 0; target.After(require.Value(h.getWorker(clusterA).Shard.GetStatus()).Shipped); writeCount++ {
		if writeCount == maxWriteCount {
			return fmt.Errorf("version %v has not shipped during %d writes", target, writeCount)
		}
		write()
		time.Sleep(200 * time.Millisecond)
	}
	return nil
}

func (h *harness) requireContentOnB(name string) {
	h.t.Helper()
	if record := require.Value(h.getWorker(clusterB).Shard.GetRecord(makeKey(name).MakeVersionKey(object.CurrentVersionID))); record == nil || !record.HasContent() {
		h.t.Fatalf("the standby has the current version %+v, expected one with content", record)
	}
}

func TestRemovalHoldsACopyOfAKeyThatKeepsTwoVersions(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.startRebuildOfB()
		previous, current := h.uploadInlineVersion("key", photoSize), h.uploadInlineVersion("key", photoSize)
		rotateVersions := func() {
			h.deleteVersion("key", previous)
			previous, current = current, h.uploadInlineVersion("key", photoSize)
		}
		rotateVersions()
		h.requireNoError(h.repeatUntilShipped(rotateVersions))
		h.requireContentOnB("key")
		h.requireConvergence()
	})
}

// startReplacingVideo uploads a version of a video. The returned function removes it, and later uploads the next.
func (h *harness) startReplacingVideo(versioning shard.Versioning) (replace func()) {
	var current object.VersionID
	uploadVideo := func() {
		if current.Version = h.uploadWithVersioning("key", videoSize, versioning); versioning == shard.VersioningSuspended {
			current = object.NullVersionID
		}
	}
	uploadVideo()
	return func() {
		h.deleteVersion("key", current)
		time.Sleep(time.Millisecond)
		uploadVideo()
	}
}

func TestRemovalThatEmptiesAKeyDoesNotHoldACopy(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.startRebuildOfB()
		replace := h.startReplacingVideo(shard.VersioningEnabled)
		replace()
		h.requireNoError(h.repeatUntilShipped(replace))
		h.requireConvergence()
	})
}

func TestOlderVersionShipsWhileTheNullVersionIsRemovedAndUploaded(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.startRebuildOfB()
		h.cutLink()
		h.uploadInlineVersion("key", photoSize)
		replace := h.startReplacingVideo(shard.VersioningSuspended)
		h.network.Heal()
		h.requireNoError(h.repeatUntilShipped(replace))
		h.requireConvergence()
	})
}

func TestOlderVersionShipsWhileTheCurrentVersionIsRemovedAndUploaded(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.startRebuildOfB()
		h.cutLink()
		h.uploadInlineVersion("key", photoSize)
		replace := h.startReplacingVideo(shard.VersioningEnabled)
		h.network.Heal()
		h.requireNoError(h.repeatUntilShipped(replace))
		h.requireConvergence()
	})
}
