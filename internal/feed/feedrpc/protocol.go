// Package feedrpc serves change feeds. A Service runs on each shard's leader, and
// a Reader combines the answers of the shards into events and a cursor.
package feedrpc

import (
	"context"
	"errors"
	"fmt"

	"github.com/tinylib/msgp/msgp"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/feed"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
)

const (
	// methodRead carries a feed.Query. The reply is a feed.Batch.
	methodRead transport.Method = 370 + iota
	// methodWait carries a feed.Query with feed.StartAtIndex. The reply is a feed.Batch that has only its LagCount.
	methodWait
	// methodReadInventory carries a feed.InventoryQuery. The reply is a feed.InventoryBatch.
	methodReadInventory
)

// callShard calls a method that has no effect.
func (r *Reader) callShard(ctx context.Context, position *feed.ShardCursor, method transport.Method, request msgp.Marshaler, reply msgp.Unmarshaler) error {
	lane := transport.LaneBulk
	if method == methodWait {
		lane = transport.LaneRequest
	}
	encoded, err := r.Router.Call(ctx, shardrpc.Address{Cluster: r.Cluster, Shard: position.Shard}, lane, method, codec.Encode(request))
	if errors.Is(err, shardrpc.ErrOutcomeUnknown) {
		return fmt.Errorf("%w: %s", shardrpc.ErrUnavailable, err.Error())
	}
	if err == nil {
		_, err = reply.UnmarshalMsg(encoded)
	}
	return err
}
