package replication

import (
	"testing"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/tools/require"
)

func (h *harness) deleteVersion(name string, id object.VersionID) {
	h.applyWrite(name, shard.Write{Operation: shard.OperationDelete, Versioning: shard.VersioningExact, Key: makeKey(name).MakeVersionKey(id)}, nil)
}

// requireDirectTransition requires that the standby shows only version from until it shows version to.
func (h *harness) requireDirectTransition(name string, from, to object.Version) {
	h.t.Helper()
	h.waitUntil("the standby has the current version", func() bool {
		shown := require.Value(h.getWorker(clusterB).getCurrentVersion(makeKey(name))).Version
		if shown != from && shown != to {
			h.t.Fatalf("the standby regressed to version %v between %v and %v", shown, from, to)
		}
		return shown == to
	})
	h.requireConvergence()
}

func TestDeleteOfAVersionWaitsForItsSuccessor(t *testing.T) {
	runHarness(t, func(h *harness) {
		previous, previousID := h.uploadObject("key", thumbnailSize), object.NullVersionID
		configuration := *h.configuration.Load()
		configuration.Catalog = control.NewCatalog(control.Bucket{ID: makeKey("").Bucket, Versioning: control.VersioningEnabled})
		h.configuration.Store(&configuration)
		h.requireConvergence()
		h.linkRate.SetLimit(photoSize / 2)
		for range 2 {
			next := h.uploadVersion("key")
			h.deleteVersion("key", previousID)
			h.requireDirectTransition("key", previous, object.Version(next))
			previous, previousID = object.Version(next), next
		}
	})
}

func TestDeleteOfAVersionFollowsTheDeletesBeneathIt(t *testing.T) {
	runHarness(t, func(h *harness) {
		kept, middle, top := h.uploadVersion("key"), h.uploadVersion("key"), h.uploadVersion("key")
		h.requireConvergence()
		// Without a dirty entry, this delete stands for one whose offer is delayed.
		delayed := shard.Offer{Key: makeKey("key").MakeVersionKey(middle), Record: object.NewTombstone(object.Version(top))}
		h.requireNoError(h.getWorker(clusterA).Commit(h.t.Context(), &shard.Merge{Offers: []shard.Offer{delayed}}))
		h.deleteVersion("key", top)
		h.requireDirectTransition("key", object.Version(top), object.Version(kept))
	})
}
