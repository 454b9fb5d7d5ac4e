package gateway

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

// replicationTimeout is far below the 60 s for which common clients wait for a response.
const replicationTimeout = 10 * time.Second

var errPeerLacksWrite = errors.New("the other cluster has not confirmed the write")

// CompletedWrite names what a request has changed.
type CompletedWrite struct {
	Names         []string
	IsPrefix      bool // Names has the prefix of a purge.
	IsWholeBucket bool // It stands for every write to the bucket, and has no Names.
	Cluster       topology.Site
	// Configuration precedes the write.
	Configuration *control.Configuration
}

// AwaitReplication reports whether the other cluster has durably merged write. It returns false after
// replicationTimeout, and at once if that cluster is known to be unreachable or incomplete.
func (g *Gateway) AwaitReplication(ctx context.Context, bucket Bucket, write CompletedWrite) bool {
	if write.Configuration.ClusterVersion < release.VersionSettledKeys {
		return false
	}
	keysByShard := map[topology.ShardID][]object.Key{}
	if write.IsPrefix || write.IsWholeBucket {
		key := bucket.makeKey("")
		if write.IsPrefix {
			key = bucket.makeKey(write.Names[0]).MakePrefixKey()
		}
		for id := range topology.ShardID(g.shardCount) {
			keysByShard[id] = []object.Key{key}
		}
	} else {
		for _, name := range write.Names {
			id := topology.FindShard(bucket.makeKey(name), g.shardCount)
			keysByShard[id] = append(keysByShard[id], bucket.makeKey(name))
		}
	}
	ctx, cancel := context.WithTimeout(ctx, replicationTimeout)
	defer cancel()
	waits, ctx := errgroup.WithContext(ctx)
	for id, keys := range keysByShard {
		waits.Go(func() error {
			return g.awaitShard(ctx, shardrpc.Address{Cluster: write.Cluster, Shard: id}, keys, write.Configuration)
		})
	}
	return waits.Wait() == nil
}

func (g *Gateway) awaitShard(ctx context.Context, address shardrpc.Address, keys []object.Key, before *control.Configuration) error {
	peer := before.Clusters[address.Cluster.GetPeer()]
	if !peer.IsCompleteIncarnation(address.Shard, uint64(peer.GetShardIncarnation(address.Shard))) {
		return errPeerLacksWrite
	}
	incarnation, err := g.router.AwaitShipping(ctx, address, keys)
	if err != nil {
		return err
	}
	// A restored shard has an empty backlog even if it has lost the write.
	clusters := g.control.GetConfiguration().Clusters
	isRestored := clusters[address.Cluster].GetShardIncarnation(address.Shard) != before.Clusters[address.Cluster].GetShardIncarnation(address.Shard)
	if isRestored || !clusters[address.Cluster.GetPeer()].IsCompleteIncarnation(address.Shard, incarnation) {
		return errPeerLacksWrite
	}
	return nil
}
