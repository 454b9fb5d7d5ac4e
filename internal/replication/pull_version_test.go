package replication

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func (h *harness) uploadVersion(name string) object.VersionID {
	body := make([]byte, photoSize)
	record := &object.Record{Content: object.Content{Size: photoSize, InlineCRC: object.ComputeCRC(body)}}
	return object.VersionID{Version: h.applyWrite(name, shard.Write{Operation: shard.OperationPut, Versioning: shard.VersioningEnabled, Record: record}, body)}
}

func TestReadPullsTheCurrentVersion(t *testing.T) {
	runUnderEachClusterVersion(t, func(h *harness) {
		h.uploadVersion("overwritten")
		kept, removed := h.uploadVersion("reverted"), h.uploadVersion("reverted")
		h.requireConvergence()
		var older, newer, unshipped object.VersionID
		h.startSlowDrain(func() {
			older, newer, unshipped = h.uploadVersion("overwritten"), h.uploadVersion("overwritten"), h.uploadVersion("reverted")
		})
		// Without dirty entries, these deletes stand for ones that the offer pipeline has yet to reach.
		replica := h.getWorker(clusterA)
		for _, id := range []object.VersionID{removed, unshipped} {
			offer := shard.Offer{Key: makeKey("reverted").MakeVersionKey(id), Record: object.NewTombstone(newer.Version.Epoch.GetEndVersion())}
			h.requireNoError(replica.Commit(h.t.Context(), &shard.Merge{Offers: []shard.Offer{offer}}))
		}
		for _, read := range []struct {
			name         string
			id, expected object.VersionID
			expectedPull shardrpc.PullResult
		}{
			{"overwritten", object.CurrentVersionID, newer, shardrpc.PullMerged},
			{"overwritten", object.CurrentVersionID, newer, shardrpc.PullNone},
			{"overwritten", older, older, shardrpc.PullMerged},
			{"reverted", object.CurrentVersionID, kept, shardrpc.PullMerged},
		} {
			if read.id == object.CurrentVersionID && h.configuration.Load().ClusterVersion < release.VersionKeyUnits {
				read.expectedPull = shardrpc.PullIncomplete // The peer cannot prove that the version is current.
			}
			key := makeKey(read.name).MakeVersionKey(read.id)
			reply := require.Value(h.clients[clusterB].ReadObject(h.t.Context(), shardrpc.Address{Cluster: clusterB}, key, 0))
			if reply.Record == nil || reply.Record.GetVersionID() != read.expected || reply.Pull != read.expectedPull {
				h.t.Errorf("a read returned %+v with pull result %d, expected %+v", reply.Record, reply.Pull, read)
			}
		}
	})
}
