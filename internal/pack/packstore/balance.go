package packstore

import (
	"math/rand/v2"
	"slices"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/topology"
)

// balanceTolerance is how far the used share of a disk may lie from the cluster's without any move.
const balanceTolerance = 0.05

// balancer plans moves from disks that are fuller than their cluster to disks that are emptier.
type balancer struct {
	// excess is, for each writable disk, its used share minus that of the cluster.
	excess  map[topology.DiskID]float64
	targets []candidate
}

// newBalancer returns nil if every disk is within balanceTolerance.
func (v *View) newBalancer() *balancer {
	var disks []diskReport
	var totalBytes, availableBytes float64
	for _, node := range v.nodes {
		if node.report == nil || node.isDown || node.isLeaving {
			continue
		}
		for _, d := range node.report.Disks {
			if !d.IsRetiring {
				disks = append(disks, d)
				totalBytes, availableBytes = totalBytes+float64(d.TotalBytes), availableBytes+float64(d.AvailableBytes)
			}
		}
	}
	b, isUneven := &balancer{excess: map[topology.DiskID]float64{}}, false
	for _, d := range disks {
		excess := availableBytes/totalBytes - float64(d.AvailableBytes)/float64(d.TotalBytes)
		b.excess[d.ID], isUneven = excess, isUneven || max(excess, -excess) > balanceTolerance
		if node := v.findNode(d.ID.GetNode()); excess < 0 && !node.isSlow {
			b.targets = append(b.targets, candidate{node: node.id, domain: node.domain, disk: d.ID})
		}
	}
	if !isUneven {
		return nil
	}
	return b
}

// PlanMove plans to move one fragment, where its source or its target is outside balanceTolerance.
func (v *View) PlanMove(layout *pack.Layout) (Plan, bool) {
	b := v.newBalancer()
	if b == nil {
		return Plan{}, false
	}
	rand.Shuffle(len(b.targets), func(x, y int) { b.targets[x], b.targets[y] = b.targets[y], b.targets[x] })
	var best Plan
	bestExcess := 0.0
	for index, fragment := range layout.Fragments {
		excess := b.excess[fragment.Disk]
		if excess <= bestExcess {
			continue
		}
		placed := v.placeReplacements(layout, []int{index}, nil)
		targetIndex := slices.IndexFunc(b.targets, func(target candidate) bool {
			return max(excess, -b.excess[target.disk]) > balanceTolerance && placed.isPermitted(index, target)
		})
		if targetIndex >= 0 {
			placed.spares = []candidate{b.targets[targetIndex]}
			best, bestExcess = Plan{indexes: []int{index}, placement: placed}, excess
		}
	}
	return best, best.placement != nil
}
