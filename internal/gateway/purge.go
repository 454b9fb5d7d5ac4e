package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

// maxConcurrentPurges bounds the purges that a node sends at a time. Each is a write to every shard.
const maxConcurrentPurges = 32

// PurgePrefix deletes every object and open upload whose name starts with prefix, including
// those that an older epoch has yet to drain. It returns the result of each shard.
//
// The shards apply it independently. If only some did, the error is ErrOutcomeUnknown.
func (g *Gateway) PurgePrefix(ctx context.Context, bucket Bucket, prefix string) (results []WriteResult, err error) {
	err = g.admission.runRequest(ctx, bucket, minListingCost, func(bucket Bucket) (err error) {
		results, err = g.purgeShards(ctx, bucket, prefix)
		return err
	})
	return results, err
}

func (g *Gateway) purgeShards(ctx context.Context, bucket Bucket, prefix string) ([]WriteResult, error) {
	queueContext, cancel := context.WithTimeout(ctx, sendTimeout)
	defer cancel()
	if g.purges.Acquire(queueContext, 1) != nil {
		return nil, g.admission.refuseRequest()
	}
	defer g.purges.Release(1)

	results, failures := make([]WriteResult, g.shardCount), make([]error, g.shardCount)
	var writes errgroup.Group
	writes.SetLimit(maxConcurrentCommands)
	for id := range topology.ShardID(g.shardCount) {
		writes.Go(func() error {
			results[id], failures[id] = g.sendUntilFinal(ctx, bucket, id, g.newWrite(shard.OperationDeletePrefix, bucket, prefix, Condition{}), nil)
			return failures[id]
		})
	}
	err := writes.Wait()
	if err != nil && slices.ContainsFunc(failures, func(err error) bool { return err == nil || errors.Is(err, ErrOutcomeUnknown) }) {
		// The cause is formatted, not wrapped: it would promise that the request had no effect.
		err = fmt.Errorf("%w: the purge did not reach every shard: %s", ErrOutcomeUnknown, err.Error())
	}
	return results, err
}
