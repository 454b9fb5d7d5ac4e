package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/pack/fragments"
	"github.com/epochstore/epochstore/internal/topology"
)

// MethodGetNodeReport returns the shards whose leadership a quorum has just confirmed. Package admin serves it.
const MethodGetNodeReport transport.Method = 500

const sourceReportTimeout = 3 * time.Second

// ErrIncompleteSource refuses to discard replicas whose data the other cluster cannot supply.
var ErrIncompleteSource = errors.New("the source of the copy is incomplete")

// sourceReport is the part of the reply to MethodGetNodeReport that fetchSourceState reads.
type sourceReport struct {
	Usage struct {
		LostBodies int `json:"lost_bodies"`
	}
	LostBodyGroups []uint32
	Shards         []struct {
		ID    topology.ShardID
		Packs struct {
			Counts      fragments.PackCounts
			IsUnscanned bool
		}
	}
}

// hasLostBodies reports whether the node's replica of shard may have lost bodies. Release 1.1.0 reports only their total.
func (r *sourceReport) hasLostBodies(shard topology.ShardID) bool {
	return slices.Contains(r.LostBodyGroups, uint32(shard)) || (r.Usage.LostBodies > 0 && len(r.LostBodyGroups) == 0)
}

// sourceState lists the shards whose bodies the source of a copy cannot supply. No shard is in both lists.
type sourceState struct {
	damaged     []topology.ShardID // They have an unreadable pack or body.
	unavailable []topology.ShardID // They lack a reachable leader that has a quorum and has scanned its packs.
	readError   error              // The failure of one shard of damaged, if a read has found any.
}

func (s *sourceState) listIncompleteShards() []topology.ShardID {
	return slices.Sorted(slices.Values(slices.Concat(s.damaged, s.unavailable)))
}

// getBodyLoss returns ErrIncompleteSource, or nil if the peer of cluster can supply every body.
func (s *sourceState) getBodyLoss(cluster topology.Site) error {
	var reasons []string
	if len(s.damaged) > 0 {
		detail := "as their nodes report; one that restarted with lost bodies reports them for all its shards until its scrub ends, in which case repeat the command later"
		if s.readError != nil {
			detail = s.readError.Error()
		}
		reasons = append(reasons, fmt.Sprintf("shards %v of cluster %s have unreadable packs or bodies (%s)", slices.Sorted(slices.Values(s.damaged)), cluster.GetPeer(), detail))
	}
	if len(s.unavailable) > 0 {
		reasons = append(reasons, fmt.Sprintf("shards %v of cluster %s have no reachable quorum, or have not scanned their packs", slices.Sorted(slices.Values(s.unavailable)), cluster.GetPeer()))
	}
	if len(reasons) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %s, so cluster %s may hold the last copy of their objects", ErrIncompleteSource, strings.Join(reasons, ", and "), cluster)
}

// inspectSource finds those of shards that the peer of cluster cannot supply, from the reports of its nodes and by a read of every body.
// previous is the result of an earlier call for at least these shards, or nil. Its findings stand, and no body is read again.
func (o *Operator) inspectSource(ctx context.Context, cluster topology.Site, shards []topology.ShardID, previous *sourceState) (*sourceState, error) {
	state := &sourceState{}
	if previous != nil {
		isOmitted := func(shard topology.ShardID) bool { return !slices.Contains(shards, shard) }
		state = &sourceState{slices.DeleteFunc(previous.damaged, isOmitted), slices.DeleteFunc(previous.unavailable, isOmitted), previous.readError}
	}
	shards = subtractShards(shards, state.listIncompleteShards())
	reported, err := o.waitForSource(ctx, cluster.GetPeer(), shards)
	if err != nil {
		return nil, err
	}
	state.damaged, state.unavailable = append(state.damaged, reported.damaged...), append(state.unavailable, reported.unavailable...)
	if previous == nil {
		err = o.readSource(ctx, cluster.GetPeer(), subtractShards(shards, reported.listIncompleteShards()), state)
	}
	return state, err
}

// waitForSource returns the reported state of shards in cluster once all are complete, or after bootTimeout.
func (o *Operator) waitForSource(ctx context.Context, cluster topology.Site, shards []topology.ShardID) (*sourceState, error) {
	for deadline := time.Now().Add(bootTimeout); ; {
		if state := o.fetchSourceState(ctx, cluster, shards); len(state.listIncompleteShards()) == 0 || time.Now().After(deadline) {
			return state, nil
		}
		if err := wait.Sleep(ctx, inventoryInterval); err != nil {
			return nil, err
		}
	}
}

// fetchSourceState returns the state of shards that the nodes of cluster report. Every replica counts, because only one that has read a body knows that it is lost.
func (o *Operator) fetchSourceState(ctx context.Context, cluster topology.Site, shards []topology.ShardID) *sourceState {
	state := &sourceState{}
	if len(shards) == 0 {
		return state
	}
	ctx, cancel := context.WithTimeout(ctx, sourceReportTimeout)
	defer cancel()
	var mutex sync.Mutex
	isScanned, isDamaged := map[topology.ShardID]bool{}, map[topology.ShardID]bool{}
	controlrpc.CallNodes(o.GetConfiguration().ListNodeIDs(cluster), func(node topology.NodeID) error {
		report, err := transport.CallJSON[sourceReport](ctx, o.transport, node, transport.LaneControl, MethodGetNodeReport, struct{}{})
		mutex.Lock()
		defer mutex.Unlock()
		for _, shard := range report.Shards {
			isScanned[shard.ID] = !shard.Packs.IsUnscanned
			isDamaged[shard.ID] = isDamaged[shard.ID] || shard.Packs.Counts.UnreadablePacks > 0
		}
		for _, shard := range shards {
			isDamaged[shard] = isDamaged[shard] || report.hasLostBodies(shard)
		}
		return err
	})
	for _, shard := range shards {
		if isDamaged[shard] {
			state.damaged = append(state.damaged, shard)
		} else if !isScanned[shard] {
			state.unavailable = append(state.unavailable, shard)
		}
	}
	return state
}

func subtractShards(shards, omitted []topology.ShardID) []topology.ShardID {
	return slices.DeleteFunc(slices.Clone(shards), func(shard topology.ShardID) bool { return slices.Contains(omitted, shard) })
}

func listShards(shardCount int) (shards []topology.ShardID) {
	for shard := range topology.ShardID(shardCount) {
		shards = append(shards, shard)
	}
	return shards
}
