package shardrpc

import (
	"context"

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
	return request.replyWithBody(EncodeMessage(&ObjectReply{Record: record, Packed: packed}), body)
}
