package packstore

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/topology"
)

// View is an immutable snapshot of what a node knows about the nodes and disks of its cluster.
type View struct {
	nodes         []nodeView
	retiringDisks []topology.DiskID
	minCellSize   int
	mayUseReserve bool
	keepsHeadroom bool
}

type nodeView struct {
	id     topology.NodeID
	domain string
	report *nodeReport // Nil if the node has never answered.

	isLeaving, isDown, isSlow bool
	isLost                    bool // Down for the repair delay.
	isFull                    bool // It has disks in service, and none has room.
	availableBytes            uint64
	reserveDisk               topology.DiskID // If not zero, availableBytes is a part of this disk's reserve.
}

// GetView returns the store's current view.
func (s *Store) GetView() *View { return s.newView(false) }

func (s *Store) newView(mayUseReserve bool) *View {
	t := &s.peers
	t.mutex.Lock()
	defer t.mutex.Unlock()
	v := &View{
		nodes: make([]nodeView, len(t.members.Nodes)), retiringDisks: t.members.RetiringDisks,
		minCellSize: s.options.MinCellSize, mayUseReserve: mayUseReserve,
	}
	for index, member := range t.members.Nodes {
		p := t.peers[member.ID]
		node := nodeView{
			id: member.ID, domain: member.FailureDomain, report: p.report,
			isLeaving: slices.Contains(t.members.Leaving, member.ID), isDown: !p.downSince.IsZero(),
			isSlow: slices.Contains(t.members.Slow, member.ID) || s.slowWriters.isSlow(stragglerKey{node: member.ID}),
		}
		node.isLost = node.isDown && time.Since(p.downSince) >= t.members.RepairDelay
		if p.report == nil {
			node.availableBytes = 1
		} else {
			for _, d := range p.report.Disks {
				if !d.IsRetiring {
					node.availableBytes += d.AvailableBytes
					node.isFull = node.availableBytes == 0
				}
			}
		}
		if node.isFull && mayUseReserve {
			node.isFull, node.availableBytes = false, 1
		}
		v.nodes[index] = node
	}
	return v
}

// ListDisks returns the directory of each disk that is in service on a reachable node.
func (v *View) ListDisks() map[topology.DiskID]string {
	directories := map[topology.DiskID]string{}
	for _, node := range v.nodes {
		if node.report != nil && !node.isDown {
			for _, d := range node.report.Disks {
				directories[d.ID] = d.Directory
			}
		}
	}
	return directories
}

// HasUnreachableFragment reports whether a fragment of layout is on a member that is down or has never answered.
func (v *View) HasUnreachableFragment(layout *pack.Layout) bool {
	return slices.ContainsFunc(layout.Fragments, func(fragment pack.Fragment) bool {
		node := v.findNode(fragment.Disk.GetNode())
		return node != nil && (node.isDown || node.report == nil)
	})
}

// findNode returns nil for a node that is not a member.
func (v *View) findNode(id topology.NodeID) *nodeView {
	for index := range v.nodes {
		if v.nodes[index].id == id {
			return &v.nodes[index]
		}
	}
	return nil
}

func (v *View) getMaxDataCount(packSize int64) int { return max(1, int(packSize)/v.minCellSize) }

// hasRoom reports whether the node would accept a fragment if it were reachable.
func (n *nodeView) hasRoom() bool { return !n.isLeaving && n.availableBytes > 0 }

func (n *nodeView) isWritable() bool { return n.hasRoom() && !n.isDown }

func (n *nodeView) isPreferred() bool { return n.isWritable() && !n.isSlow }

// listCandidates returns the nodes that isSelected accepts, in a random order that is weighted by free space.
func (v *View) listCandidates(isSelected func(*nodeView) bool) []candidate {
	candidates := make([]candidate, 0, len(v.nodes))
	for index := range v.nodes {
		if n := &v.nodes[index]; isSelected(n) {
			sortKey := rand.ExpFloat64() / float64(n.availableBytes+1)
			candidates = append(candidates, candidate{
				node: n.id, domain: n.domain, disk: n.reserveDisk, sortKey: sortKey, mayUseReserve: v.mayUseReserve || n.reserveDisk != 0, keepsHeadroom: v.keepsHeadroom,
			})
		}
	}
	slices.SortFunc(candidates, func(x, y candidate) int { return cmp.Compare(x.sortKey, y.sortKey) })
	return candidates
}
