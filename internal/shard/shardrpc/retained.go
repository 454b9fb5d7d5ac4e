package shardrpc

import (
	"context"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/object"
)

// ReadRetained is ReadObject for the retained copy of key with a superseded change of epoch, which is not zero.
// Unless heldContent is zero, it reads the result of Shard.ListHeld with that content version instead.
func (r *Router) ReadRetained(ctx context.Context, address Address, key object.Key, epoch object.Epoch, heldContent object.Version) (reply ObjectReply, err error) {
	reply.Body, err = r.callRead(ctx, address, methodReadObject, &objectRequest{Key: key, RetainedEpoch: epoch, HeldContent: heldContent}, &reply)
	return reply, err
}

func replyWithRetained(request Request, input *objectRequest, buffer []byte) error {
	var reply ObjectReply
	var err error
	if input.HeldContent == (object.Version{}) {
		reply.Record, reply.Body, reply.Packed, err = request.Shard.LocateRetained(input.Key, input.RetainedEpoch, buffer)
	} else {
		reply.Record, reply.Body, reply.Packed, err = request.Shard.LocateHeld(input.Key, input.HeldContent, buffer)
	}
	if err != nil {
		return err
	}
	return request.replyWithBody(codec.Encode(&reply), reply.Body)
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
