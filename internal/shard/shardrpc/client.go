package shardrpc

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
)

// WriteReply is the result of Router.Write.
type WriteReply struct {
	shard.WriteResult
	LeaderTime time.Duration // From the arrival of the last attempt at the leader to its reply.
	Pull       PullResult
}

// Write commits write at most once. body is the inline body of a put.
func (r *Router) Write(ctx context.Context, address Address, write *shard.Write, body []byte) (result WriteReply, err error) {
	method, lane := selectWriteMethod(write), transport.LaneRequest
	if write.Packed != nil {
		method = methodProposePacked
	} else if write.Operation == shard.OperationImport && scheduler.GetClass(ctx) != scheduler.ClassUser {
		method = methodProposeImport
	}
	var gracePeriod time.Duration
	if len(body) > object.MaxSmallBodySize {
		lane, gracePeriod = transport.LaneBulk, largeWriteGracePeriod
	}
	var prefix []byte
	if dependency := findDependency(write, method); dependency != nil {
		method, prefix = methodProposeDependent, codec.Encode(dependency)
	}
	reply, err := r.callWithGracePeriod(ctx, address, lane, method, gracePeriod, prefix, shard.EncodeWrite(write), body)
	if err != nil {
		return result, err
	}
	if reply, err = result.UnmarshalMsg(reply); err == nil {
		result.LeaderTime, reply, err = msgp.ReadDurationBytes(reply)
	}
	if err == nil {
		var pull uint8
		pull, _, err = msgp.ReadUint8Bytes(reply)
		result.Pull = PullResult(pull)
	}
	if err != nil {
		return result, fmt.Errorf("%w: decode the result from %s: %w", ErrOutcomeUnknown, address, err)
	}
	return result, nil
}

// StageChunk commits command with its chunk.
func (r *Router) StageChunk(ctx context.Context, address Address, command *shard.StageChunk, chunk []byte) error {
	_, err := r.Call(ctx, address, transport.LaneBulk, methodProposeUpload, shard.EncodeCommand(command), chunk)
	return err
}

// ProposePackCommand commits a command whose result is a PackResult. A full disk refuses it.
func (r *Router) ProposePackCommand(ctx context.Context, address Address, command shard.Command) (shard.PackResult, error) {
	return r.callForPackResult(ctx, address, methodProposePacked, shard.EncodeCommand(command))
}

// ReservePacks commits command, in at least the incarnation of the shard's leader.
func (r *Router) ReservePacks(ctx context.Context, address Address, command *shard.ReservePacks) (shard.PackResult, error) {
	return r.callForPackResult(ctx, address, methodReservePacks, codec.Encode(command))
}

func (r *Router) callForPackResult(ctx context.Context, address Address, method transport.Method, payload []byte) (result shard.PackResult, err error) {
	reply, err := r.Call(ctx, address, transport.LaneRequest, method, payload)
	if len(reply) > 0 {
		_, err = result.UnmarshalMsg(reply)
	}
	return result, err
}

// FenceBucket commits command. Releases up to 1.1.0 return an empty result.
func (r *Router) FenceBucket(ctx context.Context, address Address, command *shard.FenceBucket) (result shard.FenceResult, err error) {
	reply, err := r.Call(ctx, address, transport.LaneRequest, methodPropose, shard.EncodeCommand(command))
	if err == nil && len(reply) > 0 {
		_, err = result.UnmarshalMsg(reply)
	}
	return result, err
}

// Propose commits an idempotent command that has no body and no result.
func (r *Router) Propose(ctx context.Context, address Address, command shard.Command) error {
	_, err := r.Call(ctx, address, transport.LaneRequest, methodPropose, shard.EncodeCommand(command))
	return err
}

// ReadObject reads the record of key linearizably, and an inline body of up to maxBodySize bytes.
func (r *Router) ReadObject(ctx context.Context, address Address, key object.Key, maxBodySize int64) (reply ObjectReply, err error) {
	request := objectRequest{Key: key, MaxBodySize: maxBodySize}
	if reply.Payload, err = r.Call(ctx, address, transport.LaneRequest, methodReadObject, codec.Encode(&request)); err != nil {
		return reply, convertReadError(err)
	}
	reply.Body, err = reply.UnmarshalMsg(reply.Payload)
	return reply, err
}

// ReadUpload reads a multipart upload linearizably.
func (r *Router) ReadUpload(ctx context.Context, address Address, request UploadRequest) (reply UploadReply, err error) {
	_, err = r.callRead(ctx, address, methodReadUpload, &request, &reply)
	return reply, err
}

// LocateChunk returns a verified range of a chunk, or its address if it is packed.
func (r *Router) LocateChunk(ctx context.Context, address Address, request ChunkRequest) ([]byte, *pack.Address, error) {
	encoded, err := r.Call(ctx, address, transport.LaneBulk, methodReadChunk, codec.Encode(&request))
	if err != nil {
		return nil, nil, convertReadError(err)
	}
	var reply chunkReply
	data, err := reply.UnmarshalMsg(encoded)
	if err == nil && reply.CRC != object.ComputeCRC(data) {
		err = fmt.Errorf("chunk %d of blob %x from %s does not match its CRC", request.Index, request.Blob, address)
	}
	return data, reply.Packed, err
}

// callRead decodes the reply into reply and returns the bytes that follow it.
func (r *Router) callRead(ctx context.Context, address Address, method transport.Method, request msgp.Marshaler, reply msgp.Unmarshaler) ([]byte, error) {
	encoded, err := r.Call(ctx, address, transport.LaneRequest, method, codec.Encode(request))
	if err != nil {
		return nil, convertReadError(err)
	}
	return reply.UnmarshalMsg(encoded)
}

// convertReadError accounts for a read having no effect, whatever its outcome.
func convertReadError(err error) error {
	if errors.Is(err, ErrOutcomeUnknown) {
		return fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
	}
	return err
}
