package replication

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack/packwriter"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
)

var errDiskFull = transport.NewError(432, "the receiver's disk is full")

// requestHandler serves the payload of a request from the peer.
type requestHandler func(w *worker, ctx context.Context, received *header, payload []byte) (reply []byte, err error)

// registerHandler serves each request of method on a goroutine of its own. The senders'
// windows bound their number.
func (s *Service) registerHandler(method transport.Method, handler requestHandler) {
	s.options.Server.Handle(method, func(request shardrpc.Request) {
		w := s.runner.GetOrStartWorker(request.ID)
		serve := func() {
			if reply, err := w.serveRequest(s.context, request.Payload, handler); err != nil {
				request.ReplyError(err)
			} else {
				request.Reply(reply)
				request.ReleasePayload() // After an error, a proposal may still refer to it.
			}
		}
		if w == nil || !s.startGoroutine(serve) {
			request.ReplyError(multiraft.ErrNotLeader)
		}
	})
}

// serveRequest checks the header of a request and passes its payload to handler.
// It appends the receiver's epoch to the reply.
func (w *worker) serveRequest(ctx context.Context, request []byte, handler requestHandler) ([]byte, error) {
	var received header
	payload, err := received.UnmarshalMsg(request)
	if err != nil {
		return nil, fmt.Errorf("decode header: %w", err)
	}
	if received.SenderIncarnation != w.identity.ReceiverIncarnation || received.ReceiverIncarnation != w.identity.SenderIncarnation {
		return nil, fmt.Errorf("request is from incarnation %d to %d, expected from %d to %d",
			received.SenderIncarnation, received.ReceiverIncarnation, w.identity.ReceiverIncarnation, w.identity.SenderIncarnation)
	}
	// A node adopts a forced failover once its bucket settings are merged. Its objects must not be served under older ones.
	if received.Generation != w.identity.Generation && w.options.GetConfiguration().ClusterVersion >= release.VersionKeyUnits {
		return nil, fmt.Errorf("request is from generation %d of the control group, expected %d", received.Generation, w.identity.Generation)
	}
	w.mutex.Lock()
	w.peerShipped = object.MaxVersion(w.peerShipped, received.Shipped)
	w.mutex.Unlock()
	if isBacklogClass(received.Class) {
		w.options.Scheduler.ObserveDrain()
	}
	reply, err := handler(w, scheduler.WithClass(ctx, min(received.Class, scheduler.ClassMaintenance)), &received, payload)
	if w.Group.GetStatus().Term != w.Term {
		// The reply may rest on entries that the next leader has not applied yet.
		return nil, multiraft.ErrNotLeader
	}
	return binary.BigEndian.AppendUint32(reply, uint32(max(w.Shard.GetEpoch(), w.options.GetConfiguration().Epoch))), err
}

func (w *worker) findChunks(_ context.Context, _ *header, payload []byte) ([]byte, error) {
	var query chunkQuery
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
	return reply, w.admitTransfer(query, reply)
}

func (w *worker) stageChunk(ctx context.Context, received *header, payload []byte) ([]byte, error) {
	chunk, data, err := decodeCommand[*shard.StageChunk](payload)
	switch {
	case err != nil:
		return nil, err
	case !received.HasPlaceholder && object.ComputeCRC(data) != chunk.CRC:
		return nil, fmt.Errorf("chunk %d of blob %x does not match its checksum", chunk.Index, chunk.Blob)
	case w.Group.GetShortage() != segmentlog.ShortageNone:
		return nil, errDiskFull
	case !received.UsesPacks || !w.packs.isAvailable():
		_, err = w.Propose(ctx, payload)
		return nil, err
	}
	packed := shard.PackedChunk{Blob: chunk.Blob, Anchor: chunk.Anchor, Index: chunk.Index}
	release, err := w.packs.storeBodies(w.applyDrainFloor(ctx, 1, len(data)), func(p *packwriter.Pack) { packed.Extent = p.Add(shard.MakeChunkBodyKey(chunk.Blob, chunk.Index), data) })
	if err != nil {
		return nil, err
	}
	defer release()
	// If the chunk is refused, the offer of its record says so.
	err = w.Commit(ctx, &shard.StagePackedChunks{Chunks: []shard.PackedChunk{packed}})
	return nil, err
}
