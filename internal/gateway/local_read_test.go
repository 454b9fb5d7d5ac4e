package gateway

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

var localReadSizes = map[string]int{"inline": object.ChunkSize / 2, "chunked": 5*object.ChunkSize + 7}

// attachFollower makes a follower of the shard of name the gateway's local replica.
func (h *harness) attachFollower(name string) (leader, follower testNode, id multiraft.GroupID) {
	index := int(topology.FindShard(h.bucket.makeKey(name), testShardCount))
	replicas := h.control.GetConfiguration().Clusters[topology.ClusterA].Placement[index]
	leader, follower = h.nodes[replicas[0]], h.nodes[replicas[1]]
	h.server = follower.server
	return leader, follower, multiraft.GroupID(index)
}

func TestLocalReplicaSuppliesLargeBodies(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.arePackDisksFailing.Store(true) // So that the chunks are in the log too.
		for name, size := range localReadSizes {
			leader, _, _ := h.attachFollower(name)
			data := makeData(size)
			require.Value(h.putData(name, data, Condition{}))
			time.Sleep(time.Second) // For the followers to apply it.
			sentBefore := leader.transport.GetStatistics().BytesSent
			h.requireRange(name, data, 0, size)
			h.requireRange(name, data, size/3, size/2)
			if sentBytes := leader.transport.GetStatistics().BytesSent - sentBefore; sentBytes > object.MaxSmallBodySize {
				t.Errorf("the leader sent %d bytes for reads of %q, expected only records", sentBytes, name)
			}
		}
	})
}

func TestStaleLocalReplicaIsBypassed(t *testing.T) {
	for name, size := range localReadSizes {
		runHarness(t, func(h *harness) {
			_, follower, _ := h.attachFollower(name)
			data := makeData(size)
			require.Value(h.putData(name, data, Condition{}))
			time.Sleep(time.Second)
			_ = follower.transport.Close()
			slices.Reverse(data)
			require.Value(h.putData(name, data, Condition{}))
			h.requireRange(name, data, 0, size)
		})
	}
}

func TestLongLocalReadKeepsItsReplacedBlobOnTheLeader(t *testing.T) {
	runHarness(t, func(h *harness) {
		leader, _, id := h.attachFollower("video")
		data := makeData(2 * maxChunksInFlight * object.ChunkSize)
		require.Value(h.putData("video", data, Condition{}))
		time.Sleep(time.Second)
		reader := require.Value(require.Value(h.GetObject(h.ctx, h.bucket, "video")).OpenRange(h.ctx, 0, int64(len(data))))
		defer reader.Close()
		require.Value(h.DeleteObject(h.ctx, h.bucket, "video", Condition{}))
		time.Sleep(shard.BlobRenewalInterval * 3 / 2)
		if !bytes.Equal(require.Value(io.ReadAll(reader)), data) {
			t.Error("the body differs from the stored one")
		}
		blobs := require.Value(leader.host.GetGroup(id).GetStateMachine().(*shard.Shard).ListUnreferencedBlobs())
		if len(blobs) != 1 || !blobs[0].WasUsed {
			t.Errorf("the leader's unreferenced blobs are %+v, expected one that was read", blobs)
		}
	})
}
