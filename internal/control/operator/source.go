package operator

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/maintenance/fragments"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/scheduler/wait"
	"github.com/epochstore/epochstore/internal/topology"
)

// MethodGetNodeReport returns the shards whose leadership a quorum has just confirmed. Package admin serves it.
const MethodGetNodeReport transport.Method = 500

const sourceReportTimeout = 3 * time.Second

// ErrIncompleteSource refuses to discard replicas whose data the other cluster cannot supply.
var ErrIncompleteSource = errors.New("the source of the copy is incomplete")

// sourceReport is the part of the reply to MethodGetNodeReport that checkSource reads.
type sourceReport struct {
	Shards []struct {
		ID    topology.ShardID
		Packs struct{ Counts fragments.PackCounts }
	}
}

// checkSource returns ErrIncompleteSource unless, within bootTimeout, each of
// shards has a quorum and no unreadable pack in the peer of cluster.
func (o *Operator) checkSource(ctx context.Context, cluster topology.Site, shards []topology.ShardID) error {
	for deadline := time.Now().Add(bootTimeout); ; {
		packCounts := o.fetchPackCounts(ctx, cluster.GetPeer())
		var incomplete []topology.ShardID
		for _, shard := range shards {
			if counts, hasLeader := packCounts[shard]; !hasLeader || counts.UnreadablePacks > 0 {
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

// fetchPackCounts has an entry for each shard of cluster that has a reachable leader with a quorum.
func (o *Operator) fetchPackCounts(ctx context.Context, cluster topology.Site) map[topology.ShardID]fragments.PackCounts {
	ctx, cancel := context.WithTimeout(ctx, sourceReportTimeout)
	defer cancel()
	var mutex sync.Mutex
	packCounts := map[topology.ShardID]fragments.PackCounts{}
	controlrpc.CallNodes(o.GetConfiguration().ListNodeIDs(cluster), func(node topology.NodeID) error {
		report, err := transport.CallJSON[sourceReport](ctx, o.transport, node, transport.LaneControl, MethodGetNodeReport, struct{}{})
		mutex.Lock()
		defer mutex.Unlock()
		for _, shard := range report.Shards {
			packCounts[shard.ID] = shard.Packs.Counts
		}
		return err
	})
	return packCounts
}

func listShards(shardCount int) (shards []topology.ShardID) {
	for shard := range topology.ShardID(shardCount) {
		shards = append(shards, shard)
	}
	return shards
}
