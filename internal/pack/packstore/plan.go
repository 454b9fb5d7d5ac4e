package packstore

import (
	"slices"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/topology"
)

// Condition is what a View knows about the fragments on a disk.
type Condition uint8

// The conditions.
const (
	ConditionSound       Condition = iota
	ConditionUnreachable           // The node is down, but not yet for the repair delay.
	ConditionEvacuating            // The fragments are readable, but belong elsewhere.
	ConditionLost
)

// NeedsReplacement reports whether fragments in condition c must be written elsewhere.
func (c Condition) NeedsReplacement() bool { return c == ConditionEvacuating || c == ConditionLost }

// GetCondition returns the condition of a disk.
func (v *View) GetCondition(id topology.DiskID) Condition {
	if v.isGone(id) {
		return ConditionLost
	}
	node := v.findNode(id.GetNode())
	switch isEvacuating := node.isLeaving || slices.Contains(v.retiringDisks, id); {
	case isEvacuating && node.isDown:
		return ConditionLost
	case isEvacuating:
		return ConditionEvacuating
	case node.isDown:
		return ConditionUnreachable
	}
	return ConditionSound
}

// isGone reports whether a disk is out of service, or its node has been down for the repair
// delay. That is a reason to rebuild its fragments, but no evidence that they are destroyed.
func (v *View) isGone(id topology.DiskID) bool {
	node := v.findNode(id.GetNode())
	return node == nil || node.isLost || (node.report != nil && node.report.findDisk(id) == nil)
}

// IsUnrecoverable reports whether the fragment at index can be neither moved nor rebuilt until a disk enters service.
func (v *View) IsUnrecoverable(layout *pack.Layout, index int) bool {
	if v.GetCondition(layout.Fragments[index].Disk) == ConditionLost {
		return v.CountSpareFragments(layout) < 0
	}
	if !v.isPackLost(layout) {
		return false
	}
	plan, _ := v.PlanRepair(layout)
	return !plan.isSalvage
}

// IsConfirmedComplete reports whether every fragment is intact, on a disk that has been compared with the pack tables of generation.
func (v *View) IsConfirmedComplete(layout *pack.Layout, generation uint64) bool {
	return v.CountSpareFragments(layout) == layout.GetParityCount() && !slices.ContainsFunc(layout.Fragments, func(fragment pack.Fragment) bool {
		report := v.findNode(fragment.Disk.GetNode()).report
		return report == nil || report.findDisk(fragment.Disk).InventoryGeneration != generation
	})
}

// ShouldAdopt reports whether the pack has too few intact fragments, and the file id is a later copy of one that it lacks.
func (v *View) ShouldAdopt(layout *pack.Layout, id pack.FragmentID) bool {
	if id.Encoding != layout.Encoding || int(id.Index) >= len(layout.Fragments) {
		return false
	}
	placed := layout.Fragments[id.Index]
	return id.Reservation > placed.Reservation && v.getFragmentCondition(placed) == ConditionLost && v.CountSpareFragments(layout) < 0
}

func (v *View) isPackLost(layout *pack.Layout) bool {
	lostCount := 0
	for _, fragment := range layout.Fragments {
		if fragment.IsDamaged || v.isGone(fragment.Disk) {
			lostCount++
		}
	}
	return lostCount > layout.GetParityCount()
}

func (r *nodeReport) findDisk(id topology.DiskID) *diskReport {
	if index := slices.IndexFunc(r.Disks, func(d diskReport) bool { return d.ID == id }); index >= 0 {
		return &r.Disks[index]
	}
	return nil
}

func (v *View) getFragmentCondition(fragment pack.Fragment) Condition {
	if fragment.IsMissing() || fragment.IsDamaged {
		return ConditionLost
	}
	return v.GetCondition(fragment.Disk)
}

// CountSpareFragments returns how many more fragments the pack can lose. It is the parity
// count at full strength, and negative if the pack cannot be decoded.
func (v *View) CountSpareFragments(layout *pack.Layout) int {
	spareCount := layout.GetParityCount()
	for _, fragment := range layout.Fragments {
		if condition := v.getFragmentCondition(fragment); condition == ConditionLost || condition == ConditionUnreachable {
			spareCount--
		}
	}
	return spareCount
}

// Plan is a change to the layout of a pack. It can be passed to Store.Repair once.
type Plan struct {
	indexes   []int // The fragments to replace. If there are none, the pack is encoded anew.
	placement *placement
	isSalvage bool // The pack is lost, so the fragments move with whatever damage they have.

	keepsHeadroom bool // Of a new encoding. The candidates of placement have their own.
}

// PlanRepair plans to replace the fragments that are lost or belong elsewhere. If the cluster has
// become too small for the pack's code, it plans a narrower one. It reports false if there is
// nothing to replace or, for now, no node to replace it on. The loss of a disk or node never uses the others' headroom.
func (v *View) PlanRepair(layout *pack.Layout) (Plan, bool) {
	var indexes []int
	reachableCount := 0
	for index, fragment := range layout.Fragments {
		if node := v.findNode(fragment.Disk.GetNode()); node != nil && !node.isDown {
			reachableCount++ // Even a damaged fragment or a failed disk may have the blocks that the others lack.
		}
		if v.getFragmentCondition(fragment).NeedsReplacement() {
			indexes = append(indexes, index)
		}
	}
	if plan, found := v.planSalvage(layout, indexes); found {
		return plan, true
	}
	if len(indexes) == 0 || reachableCount < int(layout.DataCount) {
		return Plan{}, false
	}
	if v.hasGoneDisk(layout) {
		v = v.subtractHeadroom(layout.Size)
	}
	if v.countPlaceable(layout, indexes, indexes, func(n *nodeView) bool { return n.hasRoom() && !n.isLost }) < len(indexes) && v.canHoldCode((*nodeView).isWritable) {
		return Plan{keepsHeadroom: v.keepsHeadroom}, true
	}
	slowCandidates := v.listCandidates(func(n *nodeView) bool { return n.isWritable() && n.isSlow })
	candidates := append(v.listCandidates((*nodeView).isPreferred), slowCandidates...)
	return Plan{indexes: indexes, placement: v.placeReplacements(layout, indexes, candidates)}, v.countPlaceable(layout, indexes, indexes, (*nodeView).isWritable) > 0
}

// countPlaceable returns how many of the fragments at written fit on the nodes that isSelected accepts, once those at replaced are ignored.
func (v *View) countPlaceable(layout *pack.Layout, written, replaced []int, isSelected func(*nodeView) bool) (count int) {
	trial := v.placeReplacements(layout, replaced, v.listCandidates(isSelected))
	for _, index := range written {
		if _, found := trial.assignSpare(index); found {
			count++
		}
	}
	return count
}

// planSalvage plans to move the fragments of a lost pack off evacuating disks, which needs no decoding. They
// are kept, even if damaged, because the other disks may yet return. indexes lists all that need a replacement.
func (v *View) planSalvage(layout *pack.Layout, indexes []int) (Plan, bool) {
	evacuating := slices.DeleteFunc(slices.Clone(indexes), func(index int) bool {
		return v.GetCondition(layout.Fragments[index].Disk) != ConditionEvacuating
	})
	if !v.isPackLost(layout) || v.countPlaceable(layout, evacuating, indexes, (*nodeView).isWritable) == 0 {
		return Plan{}, false
	}
	return Plan{indexes: evacuating, placement: v.placeReplacements(layout, indexes, v.listCandidates((*nodeView).isWritable)), isSalvage: true}, true
}

// PlanEncoding plans to encode the pack anew if the cluster now permits a cheaper code.
func (v *View) PlanEncoding(layout *pack.Layout) (Plan, bool) {
	best, found := chooseCode(v.listCandidates((*nodeView).isPreferred), v.getMaxDataCount(layout.Size))
	return Plan{}, found && best.isCheaperThan(getCode(layout))
}

// placeReplacements returns a placement in which the fragments outside indexes keep their nodes.
func (v *View) placeReplacements(layout *pack.Layout, indexes []int, candidates []candidate) *placement {
	placed := newPlacement(getCode(layout), candidates)
	for index, fragment := range layout.Fragments {
		if node := v.findNode(fragment.Disk.GetNode()); node != nil && !slices.Contains(indexes, index) {
			placed.holders[index] = []candidate{{node: node.id, domain: node.domain}}
		}
	}
	return placed
}
