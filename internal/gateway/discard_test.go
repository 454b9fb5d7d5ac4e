package gateway

import (
	"errors"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestFailedUploadLeavesNoChunks(t *testing.T) {
	runHarness(t, func(h *harness) {
		data, errDigest := makeData(maxUploadPackSize+2*object.ChunkSize), errors.New("wrong digest")
		require.Value(h.putData("key", data, Condition{}))

		truncated := newBody(data, nil)
		truncated.Size++
		h.requireError(getError(h.PutObject(h.ctx, h.bucket, "key", truncated, Metadata{}, Condition{})), ErrIncompleteBody)
		h.requireError(getError(h.PutObject(h.ctx, h.bucket, "key", newBody(data, func() error { return errDigest }), Metadata{}, Condition{})), errDigest)
		h.requireError(getError(h.putData("key", data, Condition{IfAbsent: true})), ErrPreconditionFailed)
		h.requireError(getError(h.UploadPart(h.ctx, h.bucket, "key", object.UploadID{1}, 1, newBody(data, nil))), ErrNoSuchUpload)

		time.Sleep(time.Second) // For the followers.
		for _, node := range h.nodes {
			replica := node.host.GetGroup(multiraft.GroupID(topology.FindShard(h.bucket.makeKey("key"), testShardCount))).GetStateMachine()
			if blobs := require.Value(replica.(*shard.Shard).ListUnreferencedBlobs()); len(blobs) > 0 {
				t.Fatalf("a replica has %d unreferenced blobs, expected none", len(blobs))
			}
		}
		h.requireRange("key", data, 0, len(data))
	})
}
