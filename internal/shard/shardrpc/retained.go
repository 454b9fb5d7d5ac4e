package shardrpc

import (
	"context"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/object"
)

// ReadRetained is ReadObject for the retained copy of key with a superseded change of epoch, which is not zero.
func (r *Router) ReadRetained(ctx context.Context, address Address, key object.Key, epoch object.Epoch) (reply ObjectReply, err error) {
	reply.Body, err = r.callRead(ctx, address, methodReadObject, &objectRequest{Key: key, RetainedEpoch: epoch}, &reply)
	return reply, err
}

func replyWithRetained(request Request, input *objectRequest, buffer []byte) error {
	record, body, packed, err := request.Shard.LocateRetained(input.Key, input.RetainedEpoch, buffer)
	if err != nil {
		return err
	}
	return request.replyWithBody(codec.Encode(&ObjectReply{Record: record, Packed: packed}), body)
}

// ReadPurgeVersion returns the result of Shard.FindPurgeVersion.
func (r *Router) ReadPurgeVersion(ctx context.Context, address Address, key object.Key) (object.Version, error) {
	var reply ObjectReply
	if _, err := r.callRead(ctx, address, methodReadObject, &objectRequest{Key: key, SelectsPurge: true}, &reply); err != nil {
		return object.Version{}, err
	}
	return reply.Record.Content.Version, nil
}

func replyWithPurge(request Request, key object.Key) error {
	version, err := request.Shard.FindPurgeVersion(key)
	if err != nil {
		return err
	}
	return request.replyWithBody(codec.Encode(&ObjectReply{Record: new(object.NewTombstone(version))}), nil)
}
