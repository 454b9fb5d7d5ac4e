package maintenance

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func (s *maintainedShard) collectNow() {
	s.t.Helper()
	if err := s.service.CollectNow(s.t.Context(), s.ID); err != nil {
		s.t.Fatal(err)
	}
}

func TestCollectNowDropsPartsOfDeletedObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startMaintainedShard(t)
		s.commitWrite(shard.Write{Operation: shard.OperationCreateUpload, Record: new(object.Record)})
		s.commitWrite(shard.Write{Operation: shard.OperationPutPart, Part: &shard.UploadedPart{Part: videoPart}})
		s.commitWrite(shard.Write{Operation: shard.OperationPut, Record: &object.Record{Content: object.Content{Upload: &videoID, Size: videoPart.Size, Parts: []object.Part{videoPart}}}})
		s.commitWrite(shard.Write{Operation: shard.OperationDelete})
		s.collectNow()
		s.requireChunkAfter(0, false)
	})
}

// A transfer from the peer ends early if its object is deleted meanwhile.
func TestCollectNowDropsIdleTransferButNotPausedUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, blob, chunk := startMaintainedShard(t), object.BlobID{2}, []byte("chunk")
		require.Value(s.Propose(t.Context(), shard.EncodeCommand(&shard.StageChunk{Blob: blob, Anchor: blob, CRC: object.ComputeCRC(chunk)}, chunk)))
		s.requireChunkAfter(cleanupTimeout, true)
		if !require.Value(s.Shard.HasChunk(blob, 0)) {
			t.Fatalf("the transfer's chunk is gone after %v, expected it to remain for %v", cleanupTimeout, stagedBlobTimeout)
		}
		time.AfterFunc(shard.BlobRenewalInterval, func() { s.Shard.RecordBlobUse(videoPart.Blob) }) // As its gateway does.
		s.collectNow()
		s.requireChunkAfter(0, true)
		if require.Value(s.Shard.HasChunk(blob, 0)) {
			t.Error("the transfer's chunk remains after CollectNow")
		}
	})
}
