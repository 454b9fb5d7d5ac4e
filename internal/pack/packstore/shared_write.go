package packstore

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/storage/disk"
	"github.com/epochstore/epochstore/internal/topology"
)

// minReplicaSpaceShare is the least free space, relative to the mean, at which a node gets a fragment for being a replica.
const minReplicaSpaceShare = 0.5

// Replicas are the other nodes that already store the bodies of a pack. Each builds
// a data fragment from its own copies, so that this fragment does not cross the network.
type Replicas struct {
	Nodes []topology.NodeID
	// BuildFragment makes node store cell, which starts at offset in the pack, as the fragment id.
	BuildFragment func(ctx context.Context, node topology.NodeID, id pack.FragmentID, offset int64, cell []byte) (topology.DiskID, error)
}

// WriteShared is Write at full redundancy, with a fragment on this node and on each of replicas if the placement permits it.
func (s *Store) WriteShared(ctx context.Context, id pack.ID, data []byte, replicas Replicas) (pack.Layout, error) {
	return s.writePack(ctx, id, data, writeOptions{reservation: id.Number, replicas: replicas})
}

// WriteLocalFragment stores a fragment on one of this node's disks. See disk.Disk.Write for the last arguments.
func (s *Store) WriteLocalFragment(ctx context.Context, id pack.FragmentID, allocation disk.Allocation, receivePiece func() ([]byte, error), damagedOffsets ...int64) (topology.DiskID, error) {
	d, release, err := s.options.Disks.Allocate(allocation)
	if err != nil {
		return 0, translateDiskError(err)
	}
	defer release()
	diskID := d.GetID()
	return diskID, translateDiskError(d.Write(ctx, id, int64(allocation.Size), receivePiece, damagedOffsets...))
}

// preferNodes makes those of nodes that are spares of placed, and not short of space, receive its first fragments in their order.
func (v *View) preferNodes(placed *placement, nodes []topology.NodeID) {
	meanBytes := 0.0
	for _, spare := range placed.spares {
		meanBytes += float64(v.findNode(spare.node).availableBytes) / float64(len(placed.spares))
	}
	getRank := func(spare candidate) int {
		if index := slices.Index(nodes, spare.node); index >= 0 && float64(v.findNode(spare.node).availableBytes) >= minReplicaSpaceShare*meanBytes {
			return index
		}
		return len(nodes)
	}
	slices.SortStableFunc(placed.spares, func(x, y candidate) int { return getRank(x) - getRank(y) })
}

// storeFragment makes the fragment at index durable on target.
func (d *distribution) storeFragment(ctx context.Context, target candidate, id pack.FragmentID, index int) (topology.DiskID, error) {
	dataIndex := index
	if d.layout.DataCount == 1 { // Every parity cell equals the data.
		dataIndex = 0
	}
	if dataIndex >= int(d.layout.DataCount) || !slices.Contains(d.replicas.Nodes, target.node) {
		return d.store.sendFragment(ctx, target, id, d.cells[index], d.damagedOffsets[index], len(d.cells))
	}
	ctx, cancel := context.WithTimeout(ctx, streamTimeout)
	defer cancel()
	return d.replicas.BuildFragment(ctx, target.node, id, int64(dataIndex)*d.layout.CellSize, d.cells[index])
}

// getMedianRank returns how many of fragmentCount fragments are durable once the median of those that
// cross the network is. The others finish much earlier, and would make all of these look late.
func (d *distribution) getMedianRank(fragmentCount int) int {
	if len(d.replicas.Nodes) == 0 {
		return (fragmentCount + 1) / 2
	}
	localCount := len(d.replicas.Nodes) + 1
	return min((fragmentCount+localCount+1)/2, fragmentCount-1)
}
