package replication

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func (h *harness) publishCurrentVersion(name string) {
	h.applyWrite(name, shard.Write{
		Operation: shard.OperationEdit, Versioning: shard.VersioningEnabled, Record: &object.Record{ACL: object.ACL{Grants: publicGrants}},
		Registers: object.ACLRegister, ClusterVersion: release.VersionKeyUnits,
	}, nil)
}

// uploadEmptyVersions adds count private versions that need no body, and returns the ID of the last one.
func (h *harness) uploadEmptyVersions(name string, count int) (last object.VersionID) {
	for range count {
		last.Version = h.applyWrite(name, shard.Write{Operation: shard.OperationPut, Versioning: shard.VersioningEnabled, Record: new(object.Record)}, nil)
	}
	return last
}

func (h *harness) hasGrants(site topology.Site, name string, id object.VersionID) bool {
	record := require.Value(h.getWorker(site).Shard.GetRecord(makeKey(name).MakeVersionKey(id)))
	return record != nil && len(record.ACL.Grants) > 0
}

// suspendOffers lets site receive offers and serve pulls, but send no offer until resume is called.
func (h *harness) suspendOffers(site topology.Site) (resume func()) {
	probe := h.getWorker(site).peerProbe
	probe <- struct{}{}
	h.cutLink()
	time.Sleep(2 * heartbeatTimeout)
	return func() { <-probe }
}

// buildUnreadTarget leaves two private versions unshipped on a. The higher one is the target of a grant on b.
func (h *harness) buildUnreadTarget() (draft, target object.VersionID, resume func()) {
	h.uploadEmptyVersions("key", 1)
	h.requireConvergence()
	resume = h.suspendOffers(clusterA)
	draft, target = h.uploadEmptyVersions("key", 1), h.uploadVersion("key")
	h.failOver()
	h.publishCurrentVersion("key")
	return draft, target, resume
}

func TestGrantSparesAVersionBeneathAnUnreadTarget(t *testing.T) {
	for name, test := range map[string]struct {
		laterCount  int
		hasFailback bool
	}{
		"later versions of the receiver":                {2 * maxOfferedUnitRows, false},
		"later versions of the sender":                  {2 * maxOfferedUnitRows, true},
		"later versions of the sender in several units": {maxUnitRows + 2*maxOfferedUnitRows, true},
	} {
		t.Run(name, func(t *testing.T) {
			runHarness(t, func(h *harness) {
				draft, target, resume := h.buildUnreadTarget()
				if test.hasFailback {
					h.failOver()
				}
				h.uploadEmptyVersions("key", test.laterCount)
				h.network.Heal()
				if !test.hasFailback {
					h.waitUntil("b has shipped its versions", func() bool { return h.getBacklog(clusterB) == 0 })
				}
				h.linkRate.SetLimit(photoSize)
				resume()
				h.waitUntil("the target has the grant", func() bool {
					if h.hasGrants(clusterB, "key", draft) {
						h.t.Fatal("the version beneath the target has the grant")
					}
					return h.hasGrants(clusterB, "key", target)
				})
				h.finishDrain()
			})
		})
	}
}

func TestPullGrantsNothingBeneathAnUnreadTarget(t *testing.T) {
	runHarness(t, func(h *harness) {
		draft, _, _ := h.buildUnreadTarget()
		h.uploadEmptyVersions("key", maxUnitRows+1)
		h.network.Heal()
		h.waitUntil("b has shipped its versions", func() bool { return h.getBacklog(clusterB) == 0 })
		h.waitUntilPulling(clusterB)
		reply := require.Value(h.clients[clusterB].ReadObject(h.t.Context(), shardrpc.Address{Cluster: clusterB}, makeKey("key").MakeVersionKey(draft), 0))
		if reply.Record == nil || len(reply.Record.ACL.Grants) > 0 {
			h.t.Errorf("the read returned %+v with pull result %d, expected a record without grants", reply.Record, reply.Pull)
		}
	})
}

func TestGrantWaitsForAnUnreadRemoval(t *testing.T) {
	runHarness(t, func(h *harness) {
		kept, removed := h.uploadEmptyVersions("key", 1), h.uploadEmptyVersions("key", 1)
		h.requireConvergence()
		resume := h.suspendOffers(clusterB)
		h.failOver()
		// Without a dirty entry, this delete stands for one whose offer is delayed. The video keeps it above the shipped version.
		tombstone := object.NewTombstone(h.uploadObject("video", videoSize))
		h.requireNoError(h.getWorker(clusterB).Commit(h.t.Context(), &shard.Merge{Offers: []shard.Offer{{Key: makeKey("key").MakeVersionKey(removed), Record: tombstone}}}))
		h.publishCurrentVersion("key")
		h.uploadEmptyVersions("key", 2*maxOfferedUnitRows)
		h.linkRate.SetLimit(videoSize / 10)
		h.network.Heal()
		resume()
		h.waitUntil("b has shipped all but the video", func() bool { return h.getBacklog(clusterB) <= 1 })
		if h.hasGrants(clusterA, "key", removed) || !h.hasGrants(clusterA, "key", kept) {
			h.t.Error("the grant has reached the removed version, or has missed its target")
		}
	})
}

// The self-copy is the last row of the first unit. The removals need its body, and it needs them.
func TestSelfCopyMergesWithRemovalsThatNeedAnUnreadTarget(t *testing.T) {
	runHarness(t, func(h *harness) {
		source := h.uploadVersion("key")
		var removed []object.VersionID
		for range maxOfferedUnitRows - 1 {
			removed = append(removed, h.uploadEmptyVersions("key", 1))
		}
		h.requireConvergence()
		h.cutLink()
		time.Sleep(2 * heartbeatTimeout)
		for _, id := range removed {
			h.deleteVersion("key", id)
		}
		h.failOver()
		h.revokeCurrentVersion("key")
		h.failOver()
		body := make([]byte, photoSize)
		record := &object.Record{Content: object.Content{Size: photoSize, InlineCRC: object.ComputeCRC(body), Source: &source.Version}}
		h.applyWrite("key", shard.Write{
			Operation: shard.OperationPut, Versioning: shard.VersioningEnabled, Record: record, Registers: object.HeadersRegister, ClusterVersion: release.VersionKeyUnits,
		}, body)
		h.network.Heal()
		h.waitUntil("a has shipped its changes", func() bool { return h.getBacklog(clusterA) == 0 })
	})
}
