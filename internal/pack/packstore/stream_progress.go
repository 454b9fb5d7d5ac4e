package packstore

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/topology"
)

// Pieces are acknowledged on receipt, so the sender of a background stream asks for the progress of the
// disk. Otherwise a slow disk would fail every large fragment, by streamTimeout or by maxBufferedBytes.

const (
	// After each streamWindowBytes, the sender waits until at most as many are buffered.
	streamWindowBytes = 16 << 20
	progressInterval  = 20 * time.Millisecond
)

// fetchProgress returns zero if node does not answer or lacks the method, and for a stream that must
// fail early: a user's, or a late one, whose pack can use a narrower code without node.
func (s *Store) fetchProgress(ctx context.Context, node topology.NodeID, write *writeRequest, mayAbandon func() bool) (progress streamProgress) {
	if write.Class == scheduler.ClassUser || mayAbandon() {
		return streamProgress{}
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	reply, err := s.options.Transport.Call(ctx, node, transport.LaneRequest, methodProgress, codec.Encode(&pieceHeader{Stream: write.Stream}))
	if err == nil {
		_, err = progress.UnmarshalMsg(reply)
	}
	if err != nil {
		return streamProgress{}
	}
	return progress
}

// waitForWindow waits while node buffers more than streamWindowBytes of write.
func (s *Store) waitForWindow(ctx context.Context, node topology.NodeID, write *writeRequest, mayAbandon func() bool) error {
	for {
		progress := s.fetchProgress(ctx, node, write, mayAbandon)
		if progress.BufferedBytes <= streamWindowBytes {
			return nil
		}
		if progress.RemainingTimeout <= 0 {
			return errStreamTimeout
		}
		if err := wait.Sleep(ctx, progressInterval); err != nil {
			return err
		}
	}
}

func (s *Store) handleProgress(request *transport.Request) {
	var header pieceHeader
	if _, err := header.UnmarshalMsg(request.Payload); err != nil {
		request.ReplyError(err)
		return
	}
	request.Reply(codec.Encode(new(s.incoming.getProgress(header.Stream))))
}

// getProgress returns zero for a stream that has ended.
func (t *incomingTable) getProgress(id uint64) streamProgress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	stream := t.streams[id]
	if stream == nil {
		return streamProgress{}
	}
	return streamProgress{BufferedBytes: stream.countBufferedBytes(), RemainingTimeout: streamTimeout - time.Since(stream.progressAt)}
}

func (s *incomingStream) countBufferedBytes() (byteCount int) {
	for _, piece := range s.pieces {
		byteCount += len(piece.data)
	}
	return byteCount
}
