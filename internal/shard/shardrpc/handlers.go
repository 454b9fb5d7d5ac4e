package shardrpc

import (
	"bytes"
	"fmt"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/base/freelist"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

// chunkBuffers holds the buffers that chunks and inline bodies are read into. A reply copies its payload.
var chunkBuffers freelist.List[[object.ChunkSize]byte]

// handlePropose commits the encoded shard.Command in the payload.
func handlePropose(request Request) { request.proposePayload(request.replyToProposal) }

func (r Request) proposePayload(done func(result any, err error)) {
	shard.SetLeaderClock(r.Payload, r.clock.takeReading())
	r.Group.Propose(r.Payload, done)
}

func (r Request) replyToProposal(result any, err error) {
	if err != nil {
		r.ReplyError(err)
	} else if writeResult, isWrite := result.(shard.WriteResult); isWrite {
		r.replyToWrite(&writeResult)
	} else if packResult, isPack := result.(shard.PackResult); isPack {
		r.Reply(codec.Encode(&packResult))
	} else if fenceResult, isFence := result.(shard.FenceResult); isFence {
		r.Reply(codec.Encode(&fenceResult))
	} else {
		r.Reply()
	}
}

// handleProposeUpload is handlePropose for the commands that add content, which a full disk refuses first.
func (s *Server) handleProposeUpload(request Request) {
	switch {
	case !s.admitProposal(request, len(request.Payload)):
	case len(request.Payload) >= minLargeCommandSize:
		go s.proposeLargeCommand(request)
	default:
		handlePropose(request)
	}
}

func (s *Server) handleReadObject(request Request) error {
	var input objectRequest
	if _, err := input.UnmarshalMsg(request.Payload); err != nil {
		return fmt.Errorf("decode object request: %w", err)
	}
	if input.SelectsPurge {
		return replyWithPurge(request, input.Key)
	}
	if input.RetainedEpoch != 0 {
		buffer := chunkBuffers.GetOrNew()
		defer chunkBuffers.Put(buffer)
		return replyWithRetained(request, &input, buffer[:])
	}
	if isWaiting, err := s.startPullForRead(&request, input.Key); isWaiting || err != nil {
		return err
	}
	settledEpoch := s.findSettledEpoch(&request, input.Key)
	if settledEpoch != 0 && !request.Group.HasReadLease() {
		s.replyOnceConfirmed(request, input, settledEpoch)
		return nil
	}
	return s.replyWithRecord(request, &input, settledEpoch)
}

// replyWithRecord reads the record of input.Key. The shard must have applied every merge on which settledEpoch rests.
func (s *Server) replyWithRecord(request Request, input *objectRequest, settledEpoch object.Epoch) error {
	buffer := chunkBuffers.GetOrNew()
	defer chunkBuffers.Put(buffer)
	pending, err := request.findPending(input.Key)
	if err != nil {
		return err
	}
	ceiling, err := request.Shard.FindCeiling(input.Key)
	if err != nil {
		return err
	}
	record, body, packed, err := request.Shard.LocateObject(input.Key, buffer[:], func(record *object.Record, isPacked bool) bool {
		return record.Content.Size <= input.MaxBodySize || (isPacked && input.MaxBodySize > 0)
	})
	if err != nil {
		return err
	}
	limits, err := ceiling.ListLimits(record)
	if err != nil {
		return err
	}
	var shippedIncarnation uint64
	if record != nil && record.HasContent() {
		if shippedIncarnation, err = request.Shard.FindShippedIncarnation(input.Key.GetObjectKey().MakeVersionKey(record.GetVersionID()), record); err != nil {
			return err
		}
	}
	header := codec.Encode(&ObjectReply{
		Revision: request.Shard.GetRevision(), Record: record, Packed: packed, AccessLimits: limits,
		Pull: request.pull, Pending: pending, Unpulled: request.unpulled, SettledEpoch: settledEpoch, ShippedIncarnation: shippedIncarnation,
	})
	if !s.isForwarded(request.From) || (record == nil && !input.Key.IsCurrentVersion()) {
		return request.replyWithBody(header, body)
	}
	body = bytes.Clone(body) // The reply may outlive buffer.
	observed, err := observeRead(request.Shard, input.Key, record)
	if err != nil {
		return err
	}
	return s.replyOnceShipped(request, observed, func() error { return request.replyWithBody(header, body) })
}

func handleReadChunk(request Request) error {
	var input ChunkRequest
	if _, err := input.UnmarshalMsg(request.Payload); err != nil {
		return fmt.Errorf("decode chunk request: %w", err)
	}
	buffer := chunkBuffers.GetOrNew()
	defer chunkBuffers.Put(buffer)
	request.Shard.RecordBlobUse(input.Anchor)
	data, packed, err := input.selectRange(request.Shard.LocateChunk(input.Blob, input.Index, buffer[:]))
	if err != nil {
		return err
	}
	return request.replyWithBody(codec.Encode(&chunkReply{Packed: packed, CRC: object.ComputeCRC(data)}), data)
}

func (s *Server) handleReadUpload(request Request) (err error) {
	var input UploadRequest
	if _, err := input.UnmarshalMsg(request.Payload); err != nil {
		return fmt.Errorf("decode upload request: %w", err)
	}
	var reply UploadReply
	if reply.Upload, reply.Parts, err = request.Shard.ReadUpload(input.Key, input.ID, input.AfterPart, input.PartLimit); err != nil {
		return err
	}
	reply.Revision = request.Shard.GetRevision()
	var observed []observation
	if input.IsListing && s.isForwarded(request.From) {
		if observed, err = observeUpload(request.Shard, input.Key.MakeUploadKey(input.ID), reply.Upload != nil); err != nil {
			return err
		}
	}
	return s.replyOnceShipped(request, observed, func() error {
		request.Reply(codec.Encode(&reply))
		return nil
	})
}
