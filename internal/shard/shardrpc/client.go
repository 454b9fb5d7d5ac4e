package shardrpc

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

// maxRequestLaneBody is the largest body that travels on transport.LaneRequest.
// A larger one would delay the small requests behind it.
const maxRequestLaneBody = 64 << 10

// Write commits write at most once. body is the inline body of a put.
func (r *Router) Write(ctx context.Context, address Address, write *shard.Write, body []byte) (result shard.WriteResult, err error) {
	method, lane := methodPropose, transport.LaneRequest
	if write.Operation == shard.OperationPut && write.Record.Content.IsInline() || write.Operation == shard.OperationCreateUpload {
		method = methodProposeUpload
	}
	var gracePeriod time.Duration
	if len(body) > maxRequestLaneBody {
		lane, gracePeriod = transport.LaneBulk, largeWriteGracePeriod
	}
	reply, err := r.callWithGracePeriod(ctx, address, lane, method, gracePeriod, shard.EncodeCommand(write), body)
	if err != nil {
		return result, err
	}
	if _, err := result.UnmarshalMsg(reply); err != nil {
		return result, fmt.Errorf("%w: decode the result from %s: %w", ErrOutcomeUnknown, address, err)
	}
	return result, nil
}

// StageChunk commits command with its chunk.
func (r *Router) StageChunk(ctx context.Context, address Address, command *shard.StageChunk, chunk []byte) error {
	_, err := r.Call(ctx, address, transport.LaneBulk, methodProposeUpload, shard.EncodeCommand(command), chunk)
	return err
}

// Propose commits an idempotent command that has no body and no result.
func (r *Router) Propose(ctx context.Context, address Address, command shard.Command) error {
	_, err := r.Call(ctx, address, transport.LaneRequest, methodPropose, shard.EncodeCommand(command))
	return err
}

// ReadObject reads the record of key linearizably, and an inline body of up to maxBodySize bytes.
func (r *Router) ReadObject(ctx context.Context, address Address, key object.Key, maxBodySize int64) (reply ObjectReply, err error) {
	request := objectRequest{Key: key, MaxBodySize: maxBodySize}
	reply.Body, err = r.callRead(ctx, address, methodReadObject, &request, &reply)
	return reply, err
}

// ReadUpload reads a multipart upload linearizably.
func (r *Router) ReadUpload(ctx context.Context, address Address, request UploadRequest) (reply UploadReply, err error) {
	_, err = r.callRead(ctx, address, methodReadUpload, &request, &reply)
	return reply, err
}

// ReadChunk returns a chunk and its CRC, which it has verified.
func (r *Router) ReadChunk(ctx context.Context, address Address, request ChunkRequest) (chunk []byte, crc uint32, err error) {
	reply, err := r.Call(ctx, address, transport.LaneBulk, methodReadChunk, EncodeMessage(&request))
	if err != nil {
		return nil, 0, convertReadError(err)
	}
	if len(reply) < crc32.Size || binary.BigEndian.Uint32(reply) != object.ComputeCRC(reply[crc32.Size:]) {
		return nil, 0, fmt.Errorf("chunk %d of blob %x from %s does not match its CRC", request.Index, request.Blob, address)
	}
	return reply[crc32.Size:], binary.BigEndian.Uint32(reply), nil
}

// callRead decodes the reply into reply and returns the bytes that follow it.
func (r *Router) callRead(ctx context.Context, address Address, method transport.Method, request msgp.Marshaler, reply msgp.Unmarshaler) ([]byte, error) {
	encoded, err := r.Call(ctx, address, transport.LaneRequest, method, EncodeMessage(request))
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
