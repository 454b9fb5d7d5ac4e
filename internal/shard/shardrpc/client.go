package shardrpc

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/epochstore/epochstore/internal/codec"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/listing"
	"github.com/epochstore/epochstore/internal/shard/routing"
	"github.com/epochstore/epochstore/internal/topology"
)

// largeWriteGracePeriod extends the timeout of a large write once it has been
// sent. It may be queued behind many megabytes, and can no longer be refused.
const largeWriteGracePeriod = 24 * time.Second

// Configuration is the part of the control group's configuration that a Client needs.
type Configuration interface {
	routing.Configuration
	GetPrimary() topology.Site
	CountNodes(topology.Site) int
}

// Client sends the requests of this package to shard leaders. It is safe for concurrent use.
type Client struct {
	*routing.Router
	cluster          topology.Site // Of this node.
	getConfiguration func() Configuration
	listBatcher      listing.Batcher
}

// NewClient returns the Client of a node. A transport can have only one.
func NewClient[C Configuration](t *transport.Transport, getConfiguration func() C) *Client {
	c := &Client{Router: routing.NewRouter(t, getConfiguration), cluster: t.GetSelf().GetSite(), getConfiguration: func() Configuration { return getConfiguration() }}
	c.listBatcher.CountNodes = func() int { return getConfiguration().CountNodes(c.cluster) }
	c.listBatcher.CollectRounds = func(ctx context.Context, queries []listing.Query) ([]listing.Round, error) {
		return c.collectRounds(ctx, c.cluster, queries, true)
	}
	transport.HandleJSON(t, methodConnectToStandby, transport.AccessOperator, c.handleConnectToStandby)
	return c
}

// WriteReply is the result of Client.Write.
type WriteReply struct {
	shard.WriteResult
	LeaderTime time.Duration // From the arrival of the last attempt at the leader to its reply.
	Pull       PullResult
}

// Write commits write at most once. body is the inline body of a put.
func (c *Client) Write(ctx context.Context, address routing.Address, write *shard.Write, body []byte) (result WriteReply, err error) {
	method, lane := selectWriteMethod(write), transport.LaneRequest
	if write.Packed != nil {
		method = methodProposePacked
	}
	var policy routing.RetryPolicy
	if len(body) > object.MaxSmallBodySize {
		lane, policy.GracePeriod = transport.LaneBulk, largeWriteGracePeriod
	}
	var prefix []byte
	if dependency := findDependency(write, method); dependency != nil {
		method, prefix = methodProposeDependent, codec.Encode(dependency)
	}
	reply, err := c.CallWithPolicy(ctx, address, lane, method, policy, prefix, shard.EncodeWrite(write), body)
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
		return result, fmt.Errorf("%w: decode the result from %s: %w", routing.ErrOutcomeUnknown, address, err)
	}
	return result, nil
}

// StageChunk commits command with its chunk.
func (c *Client) StageChunk(ctx context.Context, address routing.Address, command *shard.StageChunk, chunk []byte) error {
	_, err := c.Call(ctx, address, transport.LaneBulk, methodProposeUpload, shard.EncodeCommand(command), chunk)
	return err
}

// ProposePackCommand commits a command whose result is a PackResult. A full disk refuses it.
func (c *Client) ProposePackCommand(ctx context.Context, address routing.Address, command shard.Command) (shard.PackResult, error) {
	return c.callForPackResult(ctx, address, methodProposePacked, shard.EncodeCommand(command))
}

// ReservePacks commits command, in at least the incarnation of the shard's leader.
func (c *Client) ReservePacks(ctx context.Context, address routing.Address, command *shard.ReservePacks) (shard.PackResult, error) {
	return c.callForPackResult(ctx, address, methodReservePacks, codec.Encode(command))
}

func (c *Client) callForPackResult(ctx context.Context, address routing.Address, method transport.Method, payload []byte) (result shard.PackResult, err error) {
	reply, err := c.Call(ctx, address, transport.LaneRequest, method, payload)
	if len(reply) > 0 {
		_, err = result.UnmarshalMsg(reply)
	}
	return result, err
}

// Propose commits an idempotent command that has no body and no result.
func (c *Client) Propose(ctx context.Context, address routing.Address, command shard.Command) error {
	_, err := c.Call(ctx, address, transport.LaneRequest, methodPropose, shard.EncodeCommand(command))
	return err
}

// ReadObject reads the record of key linearizably, and an inline body of up to maxBodySize bytes.
func (c *Client) ReadObject(ctx context.Context, address routing.Address, key object.Key, maxBodySize int64) (reply ObjectReply, err error) {
	request := objectRequest{Key: key, MaxBodySize: maxBodySize}
	if reply.Payload, err = c.Call(ctx, address, transport.LaneRequest, methodReadObject, codec.Encode(&request)); err != nil {
		return reply, convertReadError(err)
	}
	reply.Body, err = reply.UnmarshalMsg(reply.Payload)
	return reply, err
}

// ReadUpload reads a multipart upload linearizably.
func (c *Client) ReadUpload(ctx context.Context, address routing.Address, request UploadRequest) (reply UploadReply, err error) {
	_, err = c.callRead(ctx, address, methodReadUpload, &request, &reply)
	return reply, err
}

// LocateChunk returns a verified range of a chunk, or its address if it is packed.
func (c *Client) LocateChunk(ctx context.Context, address routing.Address, request ChunkRequest) ([]byte, *pack.Address, error) {
	encoded, err := c.Call(ctx, address, transport.LaneBulk, methodReadChunk, codec.Encode(&request))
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
func (c *Client) callRead(ctx context.Context, address routing.Address, method transport.Method, request msgp.Marshaler, reply msgp.Unmarshaler) ([]byte, error) {
	encoded, err := c.Call(ctx, address, transport.LaneRequest, method, codec.Encode(request))
	if err != nil {
		return nil, convertReadError(err)
	}
	return reply.UnmarshalMsg(encoded)
}

// convertReadError accounts for a read having no effect, whatever its outcome.
func convertReadError(err error) error {
	if errors.Is(err, routing.ErrOutcomeUnknown) {
		return fmt.Errorf("%w: %s", routing.ErrUnavailable, err.Error())
	}
	return err
}
