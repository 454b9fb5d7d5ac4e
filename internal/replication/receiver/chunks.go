package receiver

import (
	"context"
	"errors"
	"fmt"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/replication/peer"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
)

var errDiskFull = errors.New("the receiver's disk is full")

// FindChunks serves peer.MethodFindChunks.
func (w *Worker) FindChunks(_ context.Context, _ *peer.Header, payload []byte) ([]byte, error) {
	var query peer.ChunkQuery
	if _, err := query.UnmarshalMsg(payload); err != nil {
		return nil, err
	}
	var reply []byte
	for _, run := range query.Blobs {
		for index := range run.Count {
			isStored, err := w.Shard.HasChunk(run.Blob, index)
			if err != nil {
				return nil, err
			}
			if reply = append(reply, 0); isStored {
				reply[len(reply)-1] = 1
			}
		}
	}
	return reply, nil
}

// StageChunk serves peer.MethodStageChunk.
func (w *Worker) StageChunk(ctx context.Context, _ *peer.Header, payload []byte) ([]byte, error) {
	chunk, data, err := peer.DecodeCommand[*shard.StageChunk](payload)
	switch {
	case err != nil:
		return nil, err
	case object.ComputeCRC(data) != chunk.CRC:
		return nil, fmt.Errorf("chunk %d of blob %x does not match its checksum", chunk.Index, chunk.Blob)
	case w.Group.GetDiskPressure() != segmentlog.PressureNone:
		return nil, errDiskFull
	}
	_, err = w.Propose(ctx, payload)
	return nil, err
}
