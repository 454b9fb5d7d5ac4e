package replication

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func (h *harness) deleteVersion(name string, id object.VersionID) {
	h.applyWrite(name, shard.Write{Operation: shard.OperationDelete, Versioning: shard.VersioningExact, Key: makeKey(name).MakeVersionKey(id)}, nil)
}

// requireDirectTransition requires that the standby shows only version from until it shows version to.
func (h *harness) requireDirectTransition(name string, from, to object.Version) {
	h.t.Helper()
	h.waitUntil("the standby has the current version", func() bool {
		shown := require.Value(h.getWorker(clusterB).Shard.GetRecord(makeKey(name).MakeVersionKey(object.CurrentVersionID))).Content.Version
		if shown != from && shown != to {
			h.t.Fatalf("the standby regressed to version %v between %v and %v", shown, from, to)
		}
		return shown == to
	})
	h.requireConvergence()
}

func TestDeleteOfAVersionWaitsForItsSuccessor(t *testing.T) {
	runUnderEachClusterVersion(t, func(h *harness) {
		previous, previousID := h.uploadObject("key", thumbnailSize), object.NullVersionID
		configuration := *h.configuration.Load()
		configuration.Catalog = control.NewCatalog(control.Bucket{ID: makeKey("").Bucket, Versioning: control.VersioningEnabled})
		h.configuration.Store(&configuration)
		h.requireConvergence()
		h.linkRate.SetLimit(photoSize / 2)
		for range 2 {
			next := h.uploadVersion("key")
			h.deleteVersion("key", previousID)
			h.requireDirectTransition("key", previous, next.Version)
			previous, previousID = next.Version, next
		}
	})
}

func TestDeleteOfAVersionFollowsTheDeletesBeneathIt(t *testing.T) {
	runUnderEachClusterVersion(t, func(h *harness) {
		kept, middle, top := h.uploadVersion("key"), h.uploadVersion("key"), h.uploadVersion("key")
		h.requireConvergence()
		// Without a dirty entry, this delete stands for one whose offer is delayed.
		delayed := shard.Offer{Key: makeKey("key").MakeVersionKey(middle), Record: object.NewTombstone(top.Version.Epoch.GetEndVersion())}
		h.requireNoError(h.getWorker(clusterA).Commit(h.t.Context(), &shard.Merge{Offers: []shard.Offer{delayed}}))
		h.deleteVersion("key", top)
		h.requireDirectTransition("key", top.Version, kept.Version)
	})
}

func runUnderEachClusterVersion(t *testing.T, test func(*harness)) {
	t.Parallel()
	for version := release.MinClusterVersion; version <= release.MaxClusterVersion; version++ {
		t.Run(fmt.Sprint("cluster version ", version), func(t *testing.T) {
			runHarness(t, func(h *harness) {
				configuration := *h.configuration.Load()
				configuration.ClusterVersion = version
				h.configuration.Store(&configuration)
				test(h)
			})
		})
	}
}
