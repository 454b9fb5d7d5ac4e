package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// indexLifetimes runs the conversions that the harness lacks, because it has no maintenance.
func (h *harness) indexLifetimes() {
	h.writeVersion = release.VersionRecoveryRules
	for _, site := range topology.Clusters {
		for _, command := range []shard.Command{&shard.SummarizeVersions{}, &shard.IndexLifetimes{}} {
			h.requireNoError(h.getWorker(site).Commit(h.t.Context(), command))
		}
	}
}

func TestKeyEditIsShippedOnlyAfterItsLastSlice(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.indexLifetimes()
		uploadPublic := func() object.Version {
			record := &object.Record{ACL: object.ACL{Grants: []object.Grant{{Grantee: object.AllUsers, Permission: object.PermissionRead}}}}
			return h.applyWrite("key", shard.Write{Operation: shard.OperationPut, Versioning: shard.VersioningEnabled, Record: record}, nil)
		}
		uploadPublic()
		h.requireConvergence()
		h.cutLink()
		lowest := makeKey("key").MakeVersionKey(object.VersionID{Version: uploadPublic()})
		for range 300 {
			uploadPublic()
		}
		h.failOver()
		h.applyWrite("key", shard.Write{Operation: shard.OperationEdit, Versioning: shard.VersioningEnabled, Registers: object.ACLRegister, Record: new(object.Record)}, nil)
		h.network.Heal()
		h.waitUntil("the revocation has shipped", func() bool { return h.getBacklog(clusterB) == 0 })
		if record := require.Value(h.getWorker(clusterA).Shard.GetRecord(lowest)); len(record.ACL.Grants) > 0 {
			h.t.Errorf("the lowest unshipped version has the grants %v, expected none", record.ACL.Grants)
		}
		h.requireConvergence()
	})
}

func TestDeferredEntryOfARedundantEditAwaitsItsSuccessor(t *testing.T) {
	runHarness(t, func(h *harness) {
		const editCount = 5
		h.indexLifetimes()
		h.uploadVersion("key")
		h.requireConvergence()
		h.setDisksFull(clusterB, true)
		h.uploadVersion("key") // The key edits wait for its body.
		h.failOver()
		h.failOver()
		for index := range editCount {
			record := &object.Record{Tags: object.Tags{Values: []object.Pair{{Value: fmt.Sprint(index)}}}}
			h.applyWrite("key", shard.Write{Operation: shard.OperationEdit, Versioning: shard.VersioningEnabled, Registers: object.TagsRegister, Record: record}, nil)
			time.Sleep(3 * time.Second)
		}
		if count := h.getWorker(clusterA).Shard.GetDeferredCount(); count <= editCount {
			h.t.Errorf("cluster a has %d deferred entries, expected those of the version and of %d edits", count, editCount)
		}
		h.setDisksFull(clusterB, false)
		h.requireConvergence()
	})
}

func TestStandbyHasOneMergeOfKeyEditsInItsLog(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.indexLifetimes()
		h.uploadPublicVersion("key")
		h.requireConvergence()
		h.cutLink()
		h.uploadVersion("other")
		h.failOver()
		h.revokeCurrentVersion("key")
		lock := h.getWorker(clusterA).slowMergeLock
		lock <- struct{}{} // Another such merge is in the log.
		h.network.Heal()
		h.waitUntil("the backlog of a has shipped", func() bool { return h.getBacklog(clusterA) == 0 })
		time.Sleep(time.Second)
		if h.getBacklog(clusterB) == 0 {
			t.Error("the key edit has merged while slowMergeLock was held, expected it to wait")
		}
		<-lock
		h.requireConvergence()
	})
}
