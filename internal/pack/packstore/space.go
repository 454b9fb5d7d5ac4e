package packstore

import (
	"slices"

	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// replicaCount is the number of copies of a row, and the most bytes that a pack stores for one byte.
	replicaCount = 3
	// heldRowBytes estimates the space of one held copy in the index.
	heldRowBytes = 512
)

// SetSpaceReport replaces what this node tells its cluster about its garbage and its log.
func (s *Store) SetSpaceReport(report SpaceReport) { s.spaceReport.Store(&report) }

// ClusterSpace sums the latest reports of the reachable nodes.
type ClusterSpace struct {
	// freeBytes is the space above the reserves that packs can use. marginBytes is the sum of segmentlog.GetMarginBytes.
	freeBytes, marginBytes uint64
	// deficitBytes is what each node must free until enough of them have room for a pack.
	deficitBytes, nodeCount                  uint64
	garbageBytes, heldBytes, heldCopyCount   uint64
	hasFullSharedLog, hasThrottlingSharedLog bool
	stagedBytes, logGarbageBytes             uint64
	hasRefusedCopy                           bool
	cheapestCode                             code // Zero if too few nodes are reachable for a pack.
	reports                                  map[topology.NodeID]*SpaceReport
}

// GetClusterSpace needs no I/O.
func (s *Store) GetClusterSpace() ClusterSpace {
	space := ClusterSpace{reports: map[topology.NodeID]*SpaceReport{}}
	var freeSizes, deficits []uint64
	view := s.GetView()
	for _, node := range view.nodes {
		if node.report == nil || node.isDown {
			continue
		}
		report := &node.report.Space
		space.reports[node.id], space.nodeCount = report, space.nodeCount+1
		space.garbageBytes, space.heldBytes, space.heldCopyCount = space.garbageBytes+report.GarbageBytes, space.heldBytes+report.HeldBytes, space.heldCopyCount+report.HeldCopyCount
		space.hasFullSharedLog = space.hasFullSharedLog || (report.LogDisk != 0 && report.LogDeficitBytes > 0)
		space.hasThrottlingSharedLog = space.hasThrottlingSharedLog || report.IsLogThrottling
		space.stagedBytes, space.logGarbageBytes = space.stagedBytes+report.StagedBytes, space.logGarbageBytes+report.LogGarbageBytes
		space.hasRefusedCopy = space.hasRefusedCopy || report.HasRefusedCopy
		var diskDeficits []uint64
		for _, d := range node.report.Disks {
			if !d.IsRetiring && !node.isLeaving {
				space.marginBytes, diskDeficits = space.marginBytes+segmentlog.GetMarginBytes(d.TotalBytes), append(diskDeficits, d.DeficitBytes)
			}
		}
		if len(diskDeficits) > 0 {
			freeSizes, deficits = append(freeSizes, node.availableBytes), append(deficits, slices.Min(diskDeficits)*uint64(len(diskDeficits)))
		}
	}
	if len(freeSizes) < replicaCount { // No pack can be rewritten, so waiting frees nothing.
		space.marginBytes, space.garbageBytes = 0, 0
		return space
	}
	slices.Sort(freeSizes)
	for _, size := range freeSizes { // A pack needs room on replicaCount nodes.
		space.freeBytes += min(size, freeSizes[len(freeSizes)-replicaCount])
	}
	slices.Sort(deficits)
	space.deficitBytes = deficits[replicaCount-1]
	space.cheapestCode, _ = chooseCode(view.listCandidates(func(n *nodeView) bool { return !n.isLeaving }), maxFragmentCount)
	return space
}

// IsLow reports whether garbage could soon matter, and must therefore be measured.
func (c *ClusterSpace) IsLow() bool { return c.freeBytes < 4*c.marginBytes || c.hasFullSharedLog }

// IsFreeingUrgent reports whether garbage must be freed at once. Up to toleratedBytes of it are ignored.
func (c *ClusterSpace) IsFreeingUrgent(toleratedBytes uint64) bool {
	return c.garbageBytes > toleratedBytes && (c.hasFullSharedLog || (c.freeBytes < 2*c.marginBytes && c.garbageBytes > c.freeBytes/2))
}

// IsThrottling reports whether uploads must wait until garbage has been freed. With its parity, garbage then takes about twice the free space.
func (c *ClusterSpace) IsThrottling(toleratedBytes uint64) bool {
	return c.freeBytes < c.marginBytes && c.garbageBytes > toleratedBytes+c.freeBytes
}

// HasThrottlingSharedLog reports whether the garbage of a log takes the space of a pack disk.
func (c *ClusterSpace) HasThrottlingSharedLog() bool { return c.hasThrottlingSharedLog }

// CanFitContent reports false if missingBytes exceed the free space, the garbage, the held copies and all other incomplete
// content together. stagedBytes of that content are already stored. In doubt it reports true, since only an attempt can tell.
func (c *ClusterSpace) CanFitContent(missingBytes, stagedBytes uint64) bool {
	if c.cheapestCode.dataCount == 0 {
		return true
	}
	freeBytes := (c.freeBytes + c.logGarbageBytes) / uint64(c.cheapestCode.getFragmentCount()) * uint64(c.cheapestCode.dataCount)
	return missingBytes <= freeBytes+c.garbageBytes+c.heldBytes+c.stagedBytes-min(c.stagedBytes, stagedBytes)
}

// HasRefusedCopy reports whether the partial copy of content that cannot fit still takes space.
func (c *ClusterSpace) HasRefusedCopy() bool { return c.hasRefusedCopy }

// CanEvictionFreePacks reports whether deleting every held copy could give full pack disks room.
func (c *ClusterSpace) CanEvictionFreePacks() bool {
	return c.heldCopyCount > 0 && c.getNodeShare(c.heldBytes) >= c.deficitBytes
}

// CanEvictionFreeLogs reports whether deleting every held copy could end the shortage on the log disks of nodes.
func (c *ClusterSpace) CanEvictionFreeLogs(nodes []topology.NodeID) bool {
	return c.heldCopyCount > 0 && !slices.ContainsFunc(nodes, func(node topology.NodeID) bool {
		report, byteCount := c.reports[node], c.heldCopyCount*heldRowBytes
		if report != nil && (report.LogDisk != 0 || !report.CanPack) {
			byteCount += c.heldBytes
		}
		return report != nil && c.getNodeShare(byteCount) < report.LogDeficitBytes
	})
}

// getNodeShare returns the most space that byteCount bytes take on an average node.
func (c *ClusterSpace) getNodeShare(byteCount uint64) uint64 {
	return byteCount * replicaCount / max(c.nodeCount, replicaCount)
}

// CanPackIntoReserve reports whether WriteShared with Replicas.MayUseReserve would store fewer bytes than it frees in the logs.
func (s *Store) CanPackIntoReserve(packSize int64) bool {
	view := s.GetView()
	view.addPackingBudgets()
	chosen, _ := chooseCode(view.listCandidates((*nodeView).isWritable), view.getMaxDataCount(packSize))
	return chosen.isCheaperThan(replicationCode)
}

// addPackingBudgets gives each full node the room that it offers to packs of logs on the file system of its own log.
func (v *View) addPackingBudgets() {
	for index := range v.nodes {
		if node := &v.nodes[index]; node.isFull && node.report.Space.PackingBytes > 0 {
			node.isFull, node.availableBytes, node.reserveDisk = false, node.report.Space.PackingBytes, node.report.Space.LogDisk
		}
	}
}

// isLow reports whether a disk of the node is within its margin.
func (r *nodeReport) isLow() bool {
	return slices.ContainsFunc(r.Disks, func(d diskReport) bool { return d.AvailableBytes < segmentlog.GetMarginBytes(d.TotalBytes) })
}
