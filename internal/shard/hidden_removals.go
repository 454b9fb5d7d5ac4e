package shard

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

// releaseHiddenRemovals follows deferChangesBeforeEdits, before which the offers had effects. It lets each removal merge that changes the target of none of edits:
// its version has not existed here at a later edit, or a higher version that stays has existed at each of those. The sender repeats every deferred offer
// with the lower versions, so a unit would otherwise grow with the object's history.
func (p *unitPlan) releaseHiddenRemovals(source view, effects []OfferEffect, edits []object.Version) error {
	var deferred []int
	for index := range p.offers {
		flags := p.rows[index].Record.Content.Flags | p.merged[index].Content.Flags
		if key := p.offers[index].Key; !p.effects[index].Outcome.IsSettled() && isRemoval(key, &p.merged[index]) && !flags.MayCoverVersions() {
			deferred = append(deferred, index)
		}
	}
	if len(deferred) == 0 || !source.state.hasLifetimeIndexes() {
		return nil
	}
	pending, err := source.loadPending(p.offers[0].Key)
	if err != nil {
		return err
	}
	isPending := make(map[object.Key]bool, len(pending.Offers))
	for index := range pending.Offers {
		isPending[pending.Offers[index].Key] = isPending[pending.Offers[index].Key] || pending.Offers[index].Record.IsVisible()
	}
	countBefore := func(version object.Version) int {
		count, _ := slices.BinarySearchFunc(edits, version, object.Version.Compare)
		return count
	}
	slices.SortFunc(deferred, func(x, y int) int { return p.offers[y].Key.GetVersionID().Compare(p.offers[x].Key.GetVersionID()) })
	var hiddenStart, hiddenEnd int // A higher version that stays has existed at edits[hiddenStart:hiddenEnd].
	for _, index := range deferred {
		key, row := p.offers[index].Key, &p.rows[index]
		start, end := countBefore(p.merged[index].Content.Version), 0
		if isPending[key] {
			end = len(edits)
		} else if row.exists {
			end = countBefore(getLifetimeEnd(key, &row.Record))
		}
		if effects[index].Outcome.IsSettled() && (start >= end || (start >= hiddenStart && end <= hiddenEnd)) {
			p.effects[index] = effects[index]
		} else if end > hiddenEnd && !isPending[key] {
			hiddenStart, hiddenEnd = countBefore(key.GetVersion()), end
		}
	}
	return nil
}
