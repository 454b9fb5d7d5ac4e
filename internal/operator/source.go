package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/pack/fragments"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// MethodGetNodeReport returns the shards whose leadership a quorum has just confirmed. Package admin serves it.
const MethodGetNodeReport transport.Method = 500

const sourceReportTimeout = 3 * time.Second

// ErrIncompleteSource refuses to discard replicas whose data the other cluster cannot supply.
var ErrIncompleteSource = errors.New("the source of the copy is incomplete")

// sourceReport is the part of the reply to MethodGetNodeReport that findIncompleteSources reads.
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

// checkLastCopies returns an error unless the peer of cluster can replace the replicas of shards, which command discards.
// It reads their bodies, unless isSourceRead is set.
func (o *Operator) checkLastCopies(ctx context.Context, command control.Command, cluster topology.Site, shards []topology.ShardID, isSourceRead bool) error {
	if err := o.checkSource(ctx, cluster, shards); err != nil {
		return err
	}
	configuration := o.GetConfiguration()
	if _, err := configuration.Apply(command, time.Now()); errors.Is(err, control.ErrUndrained) { // The control group would refuse, after the long read.
		return err
	}
	if !isSourceRead {
		if err := o.readSource(ctx, cluster, shards); err != nil {
			return err
		}
	}
	return configuration.CheckUnrecordedHolds(cluster, time.Now())
}

// checkSource returns ErrIncompleteSource unless, within bootTimeout, each of
// shards has a quorum, no unreadable pack and no lost body in the peer of cluster.
func (o *Operator) checkSource(ctx context.Context, cluster topology.Site, shards []topology.ShardID) error {
	for deadline := time.Now().Add(bootTimeout); ; {
		incomplete := o.findIncompleteSources(ctx, cluster.GetPeer(), shards)
		if len(incomplete) == 0 {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%w: shards %v of cluster %s have no reachable quorum, or have unreadable packs or lost bodies, so cluster %s may hold the last copy of their objects; "+
				"start the nodes of either cluster on their disks, or give those objects up with --write-off. "+
				"A node that restarted with lost bodies reports them for all its shards until its scrub ends, which needs no action: repeat the command later", ErrIncompleteSource, incomplete, cluster.GetPeer(), cluster)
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
	if shards = o.findIncompleteSources(ctx, cluster.GetPeer(), shards); len(shards) == 0 {
		return nil
	}
	if _, err := o.Submit(ctx, control.WriteOffBodies{Cluster: cluster, Shards: shards}); err != nil {
		return fmt.Errorf("the copy has started, but the unreadable bodies of shards %v are not written off; repeat the command: %w", shards, err)
	}
	return nil
}

// findIncompleteSources returns those of shards that, in cluster, lack a reachable leader that has a quorum and has scanned its packs,
// or have an unreadable pack or a lost body. Every replica counts, because only one that has read a body knows that it is lost.
func (o *Operator) findIncompleteSources(ctx context.Context, cluster topology.Site, shards []topology.ShardID) []topology.ShardID {
	ctx, cancel := context.WithTimeout(ctx, sourceReportTimeout)
	defer cancel()
	var mutex sync.Mutex
	hasReadablePacks, hasLostBodies := map[topology.ShardID]bool{}, map[topology.ShardID]bool{}
	controlrpc.CallNodes(o.GetConfiguration().ListNodeIDs(cluster), func(node topology.NodeID) error {
		report, err := transport.CallJSON[sourceReport](ctx, o.transport, node, transport.LaneControl, MethodGetNodeReport, struct{}{})
		mutex.Lock()
		defer mutex.Unlock()
		for _, shard := range report.Shards {
			hasReadablePacks[shard.ID] = !shard.Packs.IsUnscanned && shard.Packs.Counts.UnreadablePacks == 0
		}
		for _, shard := range shards {
			hasLostBodies[shard] = hasLostBodies[shard] || report.hasLostBodies(shard)
		}
		return err
	})
	return slices.DeleteFunc(slices.Clone(shards), func(shard topology.ShardID) bool { return hasReadablePacks[shard] && !hasLostBodies[shard] })
}

func listShards(shardCount int) (shards []topology.ShardID) {
	for shard := range topology.ShardID(shardCount) {
		shards = append(shards, shard)
	}
	return shards
}
