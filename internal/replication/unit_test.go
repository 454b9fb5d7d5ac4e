package replication

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

var publicGrants = []object.Grant{{Grantee: object.AllUsers, Permission: object.PermissionRead}}

func (h *harness) uploadPublicVersion(name string) object.VersionID {
	record := &object.Record{ACL: object.ACL{Grants: publicGrants}}
	return object.VersionID{Version: h.applyWrite(name, shard.Write{Operation: shard.OperationPut, Versioning: shard.VersioningEnabled, Record: record}, nil)}
}

func (h *harness) addDeleteMarker(name string) object.VersionID {
	return object.VersionID{Version: h.applyWrite(name, shard.Write{Operation: shard.OperationDelete, Versioning: shard.VersioningEnabled}, nil)}
}

func (h *harness) revokeCurrentVersion(name string) {
	h.applyWrite(name, shard.Write{
		Operation: shard.OperationEdit, Versioning: shard.VersioningEnabled, Record: new(object.Record), Registers: object.ACLRegister, EditFlags: shard.EditAllowsAbsentKey,
		ClusterVersion: release.VersionKeyUnits,
	}, nil)
}

// readCurrentVersion is a user's read on the primary.
func (h *harness) readCurrentVersion(name string) shardrpc.ObjectReply {
	primary := h.configuration.Load().GetPrimary()
	return require.Value(h.clients[primary].ReadObject(h.t.Context(), shardrpc.Address{Cluster: primary}, makeKey(name).MakeVersionKey(object.CurrentVersionID), 0))
}

func (h *harness) requirePulledVersion(name string, expected object.VersionID) {
	h.t.Helper()
	if reply := h.readCurrentVersion(name); reply.Record == nil || reply.Record.GetVersionID() != expected || reply.Pull != shardrpc.PullMerged {
		h.t.Fatalf("the read returned %+v with pull result %d, expected version %v after a complete pull", reply.Record, reply.Pull, expected)
	}
}

func TestPullShowsNoRemovedVersion(t *testing.T) {
	runHarness(t, func(h *harness) {
		var ids []object.VersionID
		for range 4 {
			ids = append(ids, h.uploadPublicVersion("key"))
		}
		ids = append(ids, h.addDeleteMarker("key"))
		h.requireConvergence()
		h.startStalledDrain(func() {
			for _, id := range ids {
				h.deleteVersion("key", id)
			}
		})
		if reply := h.readCurrentVersion("key"); reply.Record != nil || reply.Pull != shardrpc.PullMerged {
			h.t.Errorf("the read returned %+v with pull result %d, expected no record after a complete pull", reply.Record, reply.Pull)
		}
	})
}

func TestPullIncludesKeyEdits(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.getWorker(clusterB).peerProbe <- struct{}{} // b then serves pulls, but offers nothing.
		h.cutLink()
		h.setDisksFull(clusterB, true) // So the upload does not reach b.
		body := make([]byte, thumbnailSize)
		h.applyWrite("key", shard.Write{Operation: shard.OperationPut, Versioning: shard.VersioningEnabled, Record: &object.Record{
			Content: object.Content{Size: thumbnailSize, InlineCRC: object.ComputeCRC(body)},
			ACL:     object.ACL{Grants: publicGrants},
		}}, body)
		h.failOver()
		h.revokeCurrentVersion("key")
		h.failOver()
		h.network.Heal()
		h.waitUntilPulling(clusterA)
		if reply := h.readCurrentVersion("key"); len(reply.Record.ACL.Grants) > 0 || reply.Pull != shardrpc.PullMerged {
			h.t.Errorf("the read returned the grants %v with pull result %d, expected none after a complete pull", reply.Record.ACL.Grants, reply.Pull)
		}
	})
}

func TestUndeleteShowsNoRevokedVersion(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.uploadPublicVersion("key")
		h.requireConvergence()
		var second, marker object.VersionID
		h.startStalledDrain(func() {
			h.revokeCurrentVersion("key")
			second, marker = h.uploadVersion("key"), h.addDeleteMarker("key")
		})
		h.requirePulledVersion("key", marker)
		h.deleteVersion("key", marker)
		h.requirePulledVersion("key", second)
	})
}

func TestRemovalOfAVersionPulls(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.uploadPublicVersion("key")
		h.requireConvergence()
		h.startStalledDrain(func() {
			h.revokeCurrentVersion("key")
		})
		removal := shard.Write{Operation: shard.OperationDelete, Versioning: shard.VersioningExact, Key: makeKey("key").MakeVersionKey(h.addDeleteMarker("key"))}
		pull := h.sendWrite("key", removal, nil).Pull
		h.cutLink()
		if grants := h.readCurrentVersion("key").Record.ACL.Grants; pull != shardrpc.PullMerged || len(grants) > 0 {
			h.t.Errorf("the removal has pull result %d and uncovered the grants %v", pull, grants)
		}
	})
}

func TestPullFetchesTheVersionBeneathOneThatThePrimaryRemoved(t *testing.T) {
	runHarness(t, func(h *harness) {
		var kept, removed object.VersionID
		h.startSlowDrain(func() { kept, removed = h.uploadVersion("key"), h.uploadVersion("key") })
		h.sendWrite("key", shard.Write{Operation: shard.OperationDelete, Versioning: shard.VersioningExact, Key: makeKey("key").MakeVersionKey(removed)}, nil)
		h.requirePulledVersion("key", kept)
	})
}

func TestPendingRecordDecidesConditionsUntilItMerges(t *testing.T) {
	runHarness(t, func(h *harness) {
		var largeVersion object.Version
		h.startSlowDrain(func() { largeVersion = h.uploadObject("video", videoSize) })
		for range 2 {
			h.requireRead("video", object.Version{}, shardrpc.PullIncomplete, maxTransferDuration)
		}
		h.cutLink()
		h.transferLeadership(clusterB)
		creation := shard.Write{Operation: shard.OperationPut, Record: new(object.Record), Condition: &shard.Condition{IfAbsent: true}}
		if reply := h.sendWrite("video", creation, nil); reply.Status != shard.StatusPreconditionFailed || reply.Pull != shardrpc.PullIncomplete {
			h.t.Fatalf("the conditional upload has status %d and pull result %d", reply.Status, reply.Pull)
		}
		h.network.Heal()
		h.finishDrain()
		time.Sleep(2 * heartbeatInterval)
		h.requireRead("video", largeVersion, shardrpc.PullNone, 0)
		primary := h.getWorker(clusterB)
		h.requireNoError(primary.Commit(h.t.Context(), &shard.CollectTombstones{Stable: largeVersion}))
		if primary.Shard.MayHavePending() {
			h.t.Error("the pending record has outlived the stable version")
		}
	})
}

func TestBacklogMovesTheCurrentVersionOnce(t *testing.T) {
	runHarness(t, func(h *harness) {
		first := h.uploadVersion("key")
		h.requireConvergence()
		h.cutLink()
		time.Sleep(2 * heartbeatTimeout)
		h.uploadPublicVersion("key")
		h.addDeleteMarker("key")
		h.uploadVersion("key")
		last := h.uploadVersion("key")
		h.linkRate.SetLimit(photoSize / 2)
		h.network.Heal()
		h.requireDirectTransition("key", first.Version, last.Version)
		if sent := h.getWorker(clusterA).GetStatistics().BodyBytesSent; sent != 3*photoSize {
			h.t.Errorf("a has sent %d bytes of bodies, expected %d", sent, 3*photoSize)
		}
	})
}

func TestRemovalsBeyondTheLimitOfAUnitUncoverNoVersion(t *testing.T) {
	runHarness(t, func(h *harness) {
		var ids []object.VersionID
		for range maxUnitRows + 2*maxOfferedUnitRows {
			ids = append(ids, h.uploadPublicVersion("key"))
		}
		h.requireConvergence()
		top := ids[len(ids)-1]
		var delayed shard.Merge // Without dirty entries, these deletes stand for ones whose offers are delayed.
		for _, id := range ids[1 : len(ids)-1] {
			delayed.Offers = append(delayed.Offers, shard.Offer{Key: makeKey("key").MakeVersionKey(id), Record: object.NewTombstone(top.Version.Epoch.GetEndVersion())})
		}
		h.requireNoError(h.getWorker(clusterA).Commit(h.t.Context(), &delayed))
		h.deleteVersion("key", top)
		h.requireDirectTransition("key", top.Version, ids[0].Version)
	})
}

func TestVersionsShipWhileTheirKeyChangesFasterThanTheLink(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.linkRate.SetLimit(4 * photoSize)
		for range 100 {
			h.uploadVersion("key")
			time.Sleep(50 * time.Millisecond)
		}
		if require.Value(h.getWorker(clusterB).Shard.GetRecord(makeKey("key").MakeVersionKey(object.CurrentVersionID))) == nil {
			h.t.Error("no version has shipped")
		}
		h.finishDrain()
	})
}

func TestRemovalOfTheNullVersionDoesNotPreventPull(t *testing.T) {
	runHarness(t, func(h *harness) {
		var unshipped object.VersionID
		h.startSlowDrain(func() { unshipped = h.uploadVersion("key") })
		h.sendWrite("key", shard.Write{Operation: shard.OperationDelete, Versioning: shard.VersioningExact}, nil)
		h.requirePulledVersion("key", unshipped)
	})
}

var reviewedPairs = []object.Pair{{Name: "state", Value: "reviewed"}}

func TestGrantWaitsWithTheRemovalOfAPrivateVersion(t *testing.T) {
	checkEditSparesRemovedVersion(t, (*harness).uploadVersion, shard.OperationEdit, object.ACLRegister, object.Record{ACL: object.ACL{Grants: publicGrants}})
}

func TestTagEditWaitsWithTheRemovalOfAVersion(t *testing.T) {
	checkEditSparesRemovedVersion(t, (*harness).uploadVersion, shard.OperationEdit, object.TagsRegister, object.Record{Tags: object.Tags{Values: reviewedPairs}})
}

func TestSelfCopyWaitsWithTheRemovalOfAVersion(t *testing.T) {
	const registers = object.HeadersRegister | object.TagsRegister
	edit := object.Record{Headers: object.Headers{Values: reviewedPairs}, Tags: object.Tags{Values: reviewedPairs}}
	for name, operation := range map[string]shard.Operation{"new version": shard.OperationPut, "edit": shard.OperationEdit} {
		t.Run(name, func(t *testing.T) {
			checkEditSparesRemovedVersion(t, (*harness).uploadVersion, operation, registers, edit)
		})
		t.Run(name+" whose revocation does not wait", func(t *testing.T) {
			checkEditSparesRemovedVersion(t, (*harness).uploadPublicVersion, operation, registers|object.ACLRegister, edit)
		})
	}
}

// checkEditSparesRemovedVersion removes the version that upload adds, writes edit, and uploads a large body. While the peer
// lacks that body, the removed version must have no grants, tags or headers there. With shard.OperationPut, edit is a self-copy.
func checkEditSparesRemovedVersion(t *testing.T, upload func(*harness, string) object.VersionID, operation shard.Operation, registers object.Registers, edit object.Record) {
	runHarness(t, func(h *harness) {
		source, removed, record := h.uploadPublicVersion("key"), upload(h, "key"), edit
		if operation == shard.OperationPut {
			record.Content.Source = &source.Version
		}
		h.requireConvergence()
		h.getWorker(clusterB).peerProbe <- struct{}{} // b then serves pulls, but offers nothing.
		h.cutLink()
		time.Sleep(time.Second)
		h.failOver()
		h.deleteVersion("key", removed)
		h.applyWrite("key", shard.Write{Operation: operation, Versioning: shard.VersioningEnabled, Record: &record, Registers: registers, ClusterVersion: release.VersionKeyUnits}, nil)
		h.uploadObject("key", videoSize)
		h.failOver()
		h.network.Heal()
		h.waitUntilPulling(clusterA)
		reply := h.readCurrentVersion("key")
		if read := reply.Record; read.GetVersionID() != removed || len(read.ACL.Grants)+len(read.Tags.Values)+len(read.Headers.Values) > 0 || reply.Pull != shardrpc.PullIncomplete {
			h.t.Errorf("the read returned version %v with the grants %v, the tags %v, the headers %v and pull result %d", read.GetVersionID(), read.ACL.Grants, read.Tags.Values, read.Headers.Values, reply.Pull)
		}
	})
}
