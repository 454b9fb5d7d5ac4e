package restore

import (
	"context"
	"fmt"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
)

// purgedQueryLength is small because the peer looks up every prefix of each name.
const purgedQueryLength = 128

func findPurged(request shardrpc.Request) error {
	var query shard.PurgedQuery
	if _, err := query.UnmarshalMsg(request.Payload); err != nil {
		return fmt.Errorf("decode the query for purged copies: %w", err)
	}
	purged, err := request.Shard.FindPurged(&query)
	if err == nil {
		request.Reply(codec.Encode(&purged))
	}
	return err
}

// deletePurgedCopies checks the next retained rows. The peer's copy must be complete: a
// prefix tombstone that it did not carry is then in the peer's purge history.
func (r *reconciler) deletePurgedCopies(ctx context.Context) (isDone bool, err error) {
	query, next, err := r.Shard.PlanPurgedQuery(r.nextRetained, purgedQueryLength)
	var purged shard.DeleteRetained
	if err == nil {
		err = r.callPeer(ctx, methodFindPurged, &query, &purged)
	}
	if err == nil && len(purged.RowKeys) > 0 {
		err = r.Commit(ctx, &purged)
	}
	if err != nil {
		return false, err
	}
	r.nextRetained = next
	return next == nil, nil
}
