package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

// MethodCheckBodies takes a shard ID and a BodyCheckRequest, and returns the shard.BodyCheck of the node's replica. Package admin serves it.
const MethodCheckBodies transport.Method = 451

const (
	// bodyCheckTimeout bounds one call of MethodCheckBodies, in which several unreadable bodies can each cost a timeout.
	bodyCheckTimeout     = time.Minute
	sourceReadersPerNode = 2
)

// BodyCheckRequest holds the arguments of shard.Shard.CheckBodies.
type BodyCheckRequest struct {
	From           shard.BodyKey
	IncludesPacked bool
}

type shardBodyCheckRequest struct {
	Shard topology.ShardID
	Input BodyCheckRequest
}

// readSource returns ErrIncompleteSource unless the peer of cluster reads every body of shards.
// checkSource knows only of the damage that a read has found.
func (o *Operator) readSource(ctx context.Context, cluster topology.Site, shards []topology.ShardID) error {
	source := cluster.GetPeer()
	readers, readContext := errgroup.WithContext(ctx)
	readers.SetLimit(sourceReadersPerNode * len(o.GetConfiguration().ListNodeIDs(source)))
	for _, id := range shards {
		readers.Go(func() error {
			if err := o.readShardBodies(readContext, source, id); err != nil {
				return fmt.Errorf("%w: shard %d of cluster %s: %w, so cluster %s may hold the last copy of its objects; "+
					"start the nodes of that cluster on their disks, or give up what cannot be read with --write-off", ErrIncompleteSource, id, source, err, cluster)
			}
			return nil
		})
	}
	if err := readers.Wait(); err != nil && ctx.Err() == nil {
		return err
	}
	return ctx.Err()
}

// readShardBodies reads the bodies of one shard on its leader, because only the leader's layouts of packs are current.
// It repeats a failed page on the current leader, until bootTimeout has passed since that page first failed.
func (o *Operator) readShardBodies(ctx context.Context, cluster topology.Site, id topology.ShardID) error {
	request := shardBodyCheckRequest{Shard: id, Input: BodyCheckRequest{IncludesPacked: true}}
	leader := o.GetConfiguration().Clusters[cluster].Placement[id][0]
	var failedAt time.Time
	for {
		check, err := o.checkBodyPage(ctx, leader, request)
		switch {
		case err == nil && check.Next == nil:
			return nil
		case err == nil:
			request.Input.From, failedAt = check.Next, time.Time{}
			continue
		case failedAt.IsZero():
			failedAt = time.Now()
		case time.Since(failedAt) > bootTimeout:
			return err
		}
		if err := wait.Sleep(ctx, inventoryInterval); err != nil {
			return err
		}
		leader = o.findShardLeader(ctx, cluster, id, leader)
	}
}

// checkBodyPage fails unless node leads the shard before it reads, so that it has every committed body, and all bodies of the page are readable.
func (o *Operator) checkBodyPage(ctx context.Context, node topology.NodeID, request shardBodyCheckRequest) (check shard.BodyCheck, err error) {
	ctx, cancel := context.WithTimeout(ctx, bodyCheckTimeout)
	defer cancel()
	if !o.isShardLeader(ctx, node, request.Shard) {
		return check, errors.New("it has no reachable leader")
	}
	check, err = transport.CallJSON[shard.BodyCheck](ctx, o.transport, node, transport.LaneBulk, MethodCheckBodies, request)
	if err == nil && len(check.Unreadable) > 0 {
		err = fmt.Errorf("at least %d bodies are unreadable", len(check.Unreadable))
	}
	return check, err
}

func (o *Operator) isShardLeader(ctx context.Context, node topology.NodeID, id topology.ShardID) bool {
	ctx, cancel := context.WithTimeout(ctx, sourceReportTimeout)
	defer cancel()
	report, err := o.GetReport(ctx, node, 0)
	return err == nil && slices.ContainsFunc(report.Shards, func(led controlrpc.ShardReport) bool { return led.Shard == id })
}

// findShardLeader returns previous if no other node of cluster leads the shard.
func (o *Operator) findShardLeader(ctx context.Context, cluster topology.Site, id topology.ShardID, previous topology.NodeID) topology.NodeID {
	var leader atomic.Pointer[topology.NodeID]
	leader.Store(&previous)
	controlrpc.CallNodes(o.GetConfiguration().ListNodeIDs(cluster), func(node topology.NodeID) error {
		if node != previous && o.isShardLeader(ctx, node, id) {
			leader.Store(&node)
		}
		return nil
	})
	return *leader.Load()
}
