package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/maintenance/fragments"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/scheduler/wait"
	"github.com/epochstore/epochstore/internal/topology"
)

// MethodGetNodeReport returns the shards whose leadership a quorum has just confirmed. Package admin serves it.
const MethodGetNodeReport transport.Method = 500

const sourceReportTimeout = 3 * time.Second

// ErrIncompleteSource refuses to discard replicas whose data the other cluster cannot supply.
var ErrIncompleteSource = errors.New("the source of the copy is incomplete")

// sourceReport is the part of the reply to MethodGetNodeReport that fetchSourceStates reads.
type sourceReport struct {
	Usage struct {
		LostBodies int `json:"lost_bodies"`
	}
	Shards []struct {
		ID    topology.ShardID
		Packs struct{ Counts fragments.PackCounts }
	}
}

// sourceState describes a shard as the source of a copy. It is zero unless the shard has a reachable leader with a quorum.
type sourceState struct {
	isComplete    bool // It has no unreadable pack.
	hasLostBodies bool // Its leader's log has some, possibly of another shard.
}

// checkSource returns ErrIncompleteSource unless, within bootTimeout, each of
// shards has a quorum and no unreadable pack in the peer of cluster.
func (o *Operator) checkSource(ctx context.Context, cluster topology.Site, shards []topology.ShardID) error {
	for deadline := time.Now().Add(bootTimeout); ; {
		states := o.fetchSourceStates(ctx, cluster.GetPeer())
		var incomplete []topology.ShardID
		for _, shard := range shards {
			if !states[shard].isComplete {
				incomplete = append(incomplete, shard)
			}
		}
		if len(incomplete) == 0 {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%w: shards %v of cluster %s have no reachable quorum or have unreadable packs, so cluster %s may hold the last copy of their objects; "+
				"start the nodes of either cluster on their disks, or give those objects up with --write-off", ErrIncompleteSource, incomplete, cluster.GetPeer(), cluster)
		}
		if err := wait.Sleep(ctx, inventoryInterval); err != nil {
			return err
		}
	}
}

// writeOffBodies lets the copies to shards of cluster end without the bodies that its peer cannot read. Nil selects every
// shard. It omits those whose source is intact now, so that their copies wait out a later outage of some disks.
func (o *Operator) writeOffBodies(ctx context.Context, cluster topology.Site, shards []topology.ShardID) error {
	configuration := o.GetConfiguration()
	if shards == nil {
		shards = listShards(configuration.ShardCount)
	}
	shards = slices.DeleteFunc(slices.Clone(shards), func(shard topology.ShardID) bool { return !configuration.Clusters[cluster].AwaitsCopy(shard) })
	if len(shards) == 0 || configuration.ClusterVersion < release.VersionKeyUnits {
		return nil
	}
	states := o.fetchSourceStates(ctx, cluster.GetPeer())
	if shards = slices.DeleteFunc(shards, func(shard topology.ShardID) bool { return states[shard].isComplete && !states[shard].hasLostBodies }); len(shards) == 0 {
		return nil
	}
	if _, err := o.Submit(ctx, control.WriteOffBodies{Cluster: cluster, Shards: shards}); err != nil {
		return fmt.Errorf("the copy has started, but the unreadable bodies of shards %v are not written off; repeat the command: %w", shards, err)
	}
	return nil
}

func (o *Operator) fetchSourceStates(ctx context.Context, cluster topology.Site) map[topology.ShardID]sourceState {
	ctx, cancel := context.WithTimeout(ctx, sourceReportTimeout)
	defer cancel()
	var mutex sync.Mutex
	states := map[topology.ShardID]sourceState{}
	controlrpc.CallNodes(o.GetConfiguration().ListNodeIDs(cluster), func(node topology.NodeID) error {
		report, err := transport.CallJSON[sourceReport](ctx, o.transport, node, transport.LaneControl, MethodGetNodeReport, struct{}{})
		mutex.Lock()
		defer mutex.Unlock()
		for _, shard := range report.Shards {
			states[shard.ID] = sourceState{isComplete: shard.Packs.Counts.UnreadablePacks == 0, hasLostBodies: report.Usage.LostBodies > 0}
		}
		return err
	})
	return states
}

func listShards(shardCount int) (shards []topology.ShardID) {
	for shard := range topology.ShardID(shardCount) {
		shards = append(shards, shard)
	}
	return shards
}
