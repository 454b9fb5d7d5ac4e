package replication

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

var errDiskFull = errors.New("the receiver's disk is full")

// requestHandler serves the payload of a request from the peer.
type requestHandler func(w *worker, ctx context.Context, payload []byte) (reply []byte, err error)

// handle serves each request of method on a goroutine of its own. The senders'
// windows bound their number.
func (s *Service) handle(method transport.Method, handler requestHandler) {
	s.options.Server.Handle(method, func(request shardrpc.Request) {
		s.mutex.RLock()
		defer s.mutex.RUnlock()
		w := s.runner.GetWorker(request.ID)
		if w == nil || s.context.Err() != nil {
			request.ReplyError(multiraft.ErrNotLeader)
			return
		}
		s.goroutines.Go(func() {
			if reply, err := w.serveRequest(s.context, request.Payload, handler); err != nil {
				request.ReplyError(err)
			} else {
				request.Reply(reply)
			}
		})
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
	w.mutex.Lock()
	w.peerShipped = object.MaxVersion(w.peerShipped, received.Shipped)
	w.mutex.Unlock()
	reply, err := handler(w, ctx, payload)
	if w.Group.GetStatus().Term != w.Term {
		// The reply may rest on entries that the next leader has not applied yet.
		return nil, multiraft.ErrNotLeader
	}
	return binary.BigEndian.AppendUint32(reply, uint32(max(w.Shard.GetEpoch(), w.options.GetConfiguration().Epoch))), err
}

// isDiskFull reports whether the disk of this node, or of another live voter of the shard, is full.
func (w *worker) isDiskFull() bool { return w.options.IsDiskFull() || w.Group.GetStatus().IsDiskFull }

// receiveOffers answers a batch of offers. Those that would change nothing are
// answered from the index, and cost no log write.
func (w *worker) receiveOffers(ctx context.Context, payload []byte) ([]byte, error) {
	merge, data, err := decodeCommand[*shard.Merge](payload)
	if err != nil {
		return nil, err
	}
	bodies, err := splitBodies(merge.Offers, data)
	if err != nil {
		return nil, err
	}
	w.counters.offersReceived.Add(uint64(len(merge.Offers)))
	epoch, isDiskFull := w.Shard.GetEpoch(), w.isDiskFull()
	if len(merge.Offers) > 0 && topology.GetOwner(epoch) == w.cluster { // A primary receives only drains.
		if err := w.pacer.wait(ctx, computeMergeCost(bodies)); err != nil {
			return nil, err
		}
	}

	reply := make([]byte, len(merge.Offers))
	keptIndexes := make([]int, 0, len(merge.Offers))
	for index := range merge.Offers {
		offer := &merge.Offers[index]
		offer.HasBody = offer.HasBody && !isDiskFull // Deletes and edits still merge.
		// A complete offer from the current epoch almost always wins.
		if content := &offer.Record.Content; content.Version.Epoch < epoch || !offer.HasBody && !content.Deleted {
			effect, err := w.Shard.EvaluateOffer(merge, offer)
			if err != nil {
				return nil, err
			}
			if reply[index] = byte(effect.Outcome); effect.Changed == 0 {
				if effect.Outcome != shard.OutcomeNeedContent {
					w.counters.offersSuperseded.Add(1)
				}
				continue
			}
			offer.HasBody = offer.HasBody && effect.Changed.Has(object.ContentRegister)
		}
		if !offer.HasBody && len(bodies[index]) > 0 {
			bodies[index], payload = nil, nil
		}
		keptIndexes = append(keptIndexes, index)
	}
	if len(keptIndexes) == 0 && merge.Epoch <= epoch {
		return reply, nil
	}

	if payload == nil || len(keptIndexes) < len(merge.Offers) {
		for to, from := range keptIndexes {
			merge.Offers[to], bodies[to] = merge.Offers[from], bodies[from]
		}
		merge.Offers = merge.Offers[:len(keptIndexes)]
		payload = shard.EncodeCommand(merge, bodies[:len(keptIndexes)]...)
	}
	propose := w.Propose
	if len(merge.Offers) == 1 && len(bodies[0]) > maxAttachedBodySize {
		propose = w.proposeContent
	}
	result, err := propose(ctx, payload)
	if err != nil {
		return nil, err
	}
	for index, outcome := range result.([]shard.Outcome) {
		reply[keptIndexes[index]] = byte(outcome)
	}
	return reply, nil
}

// computeMergeCost returns the pacer's cost of the offers with the given bodies, which may be empty.
func computeMergeCost(bodies [][]byte) float64 {
	cost := costOfRecord * float64(len(bodies))
	for _, body := range bodies {
		if len(body) > 0 {
			cost += costOfBody + costOfByte*float64(len(body))
		}
	}
	return cost
}

func (w *worker) findChunks(_ context.Context, payload []byte) ([]byte, error) {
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
	return reply, nil
}

func (w *worker) stageChunk(ctx context.Context, payload []byte) ([]byte, error) {
	chunk, data, err := decodeCommand[*shard.StageChunk](payload)
	switch {
	case err != nil:
		return nil, err
	case object.ComputeCRC(data) != chunk.CRC:
		return nil, fmt.Errorf("chunk %d of blob %x does not match its checksum", chunk.Index, chunk.Blob)
	case w.isDiskFull():
		return nil, errDiskFull
	}
	if err := w.pacer.wait(ctx, float64(len(data))*costOfByte); err != nil {
		return nil, err
	}
	_, err = w.proposeContent(ctx, payload)
	return nil, err
}
