package shardrpc

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/codec"
	"github.com/epochstore/epochstore/internal/shard/listing"
	"github.com/epochstore/epochstore/internal/shard/routing"
	"github.com/epochstore/epochstore/internal/topology"
)

// List returns the first query.Limit entries over all shards of cluster. Each shard is read linearizably.
func (c *Client) List(ctx context.Context, cluster topology.Site, query listing.Query) (listing.Page, error) {
	return listing.CollectPage(query, func(query listing.Query, isFirstRound bool) (listing.Round, error) {
		// A later round may read whole pages or many deleted records, and the other cluster waits until what it has read is shipped.
		if isFirstRound && cluster == c.cluster {
			return c.listBatcher.CollectRound(ctx, query)
		}
		rounds, err := c.collectRounds(ctx, cluster, []listing.Query{query}, isFirstRound)
		return rounds[0], err
	})
}

// collectRounds returns one round for each of queries.
func (c *Client) collectRounds(ctx context.Context, cluster topology.Site, queries []listing.Query, isFirstRound bool) ([]listing.Round, error) {
	rounds, request := make([]listing.Round, len(queries)), listRequest{Queries: slices.Clone(queries)}
	shardCount := c.getConfiguration().GetShardCount()
	var encoded []byte
	encodeRequest := func(shards []routing.Reference) []byte {
		if request.Shards = shards; isFirstRound {
			for index, query := range queries {
				request.Queries[index].Limit = listing.ComputeNodeLimit(query.Limit, len(shards), shardCount)
			}
		}
		encoded = codec.Append(encoded[:0], &request)
		return encoded
	}
	for index := range rounds {
		rounds[index].Pages = make([]listing.NodePage, 0, c.getConfiguration().CountNodes(cluster))
	}
	return rounds, c.CallLeaders(ctx, cluster, methodList, encodeRequest, func(payload []byte) ([]routing.Redirect, error) {
		var reply listReply
		if _, err := reply.UnmarshalMsg(payload); err != nil {
			return nil, err
		}
		for index, page := range reply.Pages {
			rounds[index] = listing.Round{Pages: append(rounds[index].Pages, page), Revision: max(rounds[index].Revision, reply.Revision)}
		}
		return reply.Redirects, nil
	})
}
