package coordinator

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

// A replica is copied only to a disk that keeps headroomShare of its capacity free afterwards. The
// copy is canceled at half of that, so it never takes the space that users' uploads need.
const headroomShare = 0.1

// sampleDiskUsage keeps the latest result of measure, so that a stalled disk delays no lease renewal.
func (c *Coordinator) sampleDiskUsage(ctx context.Context, measure func() controlrpc.DiskUsage) *atomic.Pointer[controlrpc.DiskUsage] {
	var latest atomic.Pointer[controlrpc.DiskUsage]
	latest.Store(new(measure()))
	c.goroutines.Go(func() {
		for wait.Sleep(ctx, periodicTaskInterval) == nil {
			latest.Store(new(measure()))
		}
	})
	return &latest
}

func (v *view) getHeadroomBytes(node topology.NodeID) uint64 {
	disk := v.reports[node].Disk
	return uint64(headroomShare * float64(disk.ReplicaBytes+disk.FreeBytes))
}

// isNearlyFull reports whether copies to node must stop.
func (v *view) isNearlyFull(node topology.NodeID) bool {
	return v.isAlive(node) && v.reports[node].Disk.FreeBytes < v.getHeadroomBytes(node)/2
}

// listNodesWithoutSpace returns the live nodes of site that cannot take one more
// replica after those that are being copied to them.
func (v *view) listNodesWithoutSpace(site topology.Site) []topology.NodeID {
	storedCounts, incomingCounts := map[topology.NodeID]uint64{}, map[topology.NodeID]uint64{}
	reports := v.getShards(site)
	for shard, replicas := range v.configuration.Clusters[site].Placement {
		holders := replicas
		if report, found := reports[topology.ShardID(shard)]; found {
			holders = report.Voters
		}
		for _, node := range holders {
			storedCounts[node]++
		}
		for _, node := range replicas {
			if !slices.Contains(holders, node) {
				incomingCounts[node]++
			}
		}
	}
	alive := slices.DeleteFunc(v.configuration.ListNodeIDs(site), func(node topology.NodeID) bool { return !v.isAlive(node) })
	var totalBytes, totalCount uint64
	for _, node := range alive {
		if storedCounts[node] > 0 {
			totalBytes += v.reports[node].Disk.ReplicaBytes
			totalCount += storedCounts[node]
		}
	}
	replicaBytes := totalBytes / max(totalCount, 1) // Keys are hashed, so shards are about equal.
	return slices.DeleteFunc(alive, func(node topology.NodeID) bool {
		return v.reports[node].Disk.FreeBytes >= (incomingCounts[node]+1)*replicaBytes+v.getHeadroomBytes(node)
	})
}
