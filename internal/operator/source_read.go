package operator

import (
	"cmp"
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

var errNoSourceLeader = errors.New("the shard has no reachable leader")

// BodyCheckRequest holds the arguments of shard.Shard.CheckBodies.
type BodyCheckRequest struct {
	From           shard.BodyKey
	IncludesPacked bool
}

type shardBodyCheckRequest struct {
	Shard topology.ShardID
	Input BodyCheckRequest
}

// readSource reads every body of shards in cluster, and adds the shards that fail to state. The nodes report only the damage that a read has found.
func (o *Operator) readSource(ctx context.Context, cluster topology.Site, shards []topology.ShardID, state *sourceState) error {
	var readers errgroup.Group
	readers.SetLimit(sourceReadersPerNode * len(o.GetConfiguration().ListNodeIDs(cluster)))
	failures := make([]error, len(shards))
	for index, id := range shards {
		readers.Go(func() error {
			failures[index] = o.readShardBodies(ctx, cluster, id)
			return ctx.Err()
		})
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	for index, id := range shards {
		if err := failures[index]; errors.Is(err, errNoSourceLeader) {
			state.unavailable = append(state.unavailable, id)
		} else if err != nil {
			state.damaged, state.readError = append(state.damaged, id), fmt.Errorf("shard %d: %w", id, err)
		}
	}
	return nil
}

// readShardBodies reads the bodies of one shard on its leader, because only the leader's layouts of packs are current.
// It repeats a failed page on the current leader, until bootTimeout has passed since that page first failed.
func (o *Operator) readShardBodies(ctx context.Context, cluster topology.Site, id topology.ShardID) error {
	request := shardBodyCheckRequest{Shard: id, Input: BodyCheckRequest{IncludesPacked: true}}
	leader := o.GetConfiguration().Clusters[cluster].Placement[id][0]
	var failedAt time.Time
	var readError error // Set if the page has unreadable bodies, which a later loss of the leader must not hide.
	for {
		check, err := o.checkBodyPage(ctx, leader, request)
		if err == nil || len(check.Unreadable) > 0 {
			readError = err
		}
		switch {
		case err == nil && check.Next == nil:
			return nil
		case err == nil:
			request.Input.From, failedAt = check.Next, time.Time{}
			continue
		case failedAt.IsZero():
			failedAt = time.Now()
		case time.Since(failedAt) > bootTimeout:
			return cmp.Or(readError, err)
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
		return check, errNoSourceLeader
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
