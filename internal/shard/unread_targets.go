package shard

import (
	"cmp"
	"slices"
	"sort"

	"github.com/epochstore/epochstore/internal/object"
)

// Beneath Unit.Floor the sender may have versions and removals that the receiver lacks. They can change the
// target of a key edit, so an offer that depends on such a target gets OutcomeNeedEditTarget.

// deferUnreadTargets defers the offers that could let a key edit reach a version beneath floor that is not its target.
// edits holds the versions of the stored and the offered key edits, in ascending order.
func (p *unitPlan) deferUnreadTargets(source view, floor object.VersionID, edits []object.Version) error {
	effects := slices.Clone(p.effects)
	if err := p.deferChangesBeforeEdits(source, floor, edits); err != nil {
		return err
	}
	if err := p.releaseHiddenRemovals(source, effects, edits); err != nil {
		return err
	}
	firstKnown, err := p.findFirstEditWithKnownTarget(source, floor, edits)
	if err != nil {
		return err
	}
	for index := range p.offers {
		name, isKeyEdit := p.offers[index].Key.ParseKeyEdit()
		if !isKeyEdit || p.effects[index].Changed == 0 || name.Found.Compare(floor) >= 0 || !firstKnown.After(name.Version) {
			continue
		}
		if edit := (keyEdit{KeyEdit: name, record: p.offers[index].Record}); edit.getEditedRegisters() == 0 || edit.isRevocation() {
			continue
		}
		// The sender may have removed a version above the one that the edit found.
		through := object.MinVersion(name.Version.GetPrevious(), floor.Version)
		earliest, err := source.findEarliestAbove(p.offers[index].Key.GetObjectKey(), name.Found, through, through)
		if err != nil {
			return err
		}
		if earliest == object.HighestVersion {
			continue
		}
		if copyIndex := p.findCopy(name); copyIndex >= 0 && p.effects[copyIndex].Outcome.IsSettled() {
			if !p.changesContent(copyIndex) || p.merged[copyIndex].GetPosition().Compare(floor) >= 0 {
				continue
			}
			p.effects[copyIndex] = OfferEffect{Outcome: OutcomeNeedEditTarget}
		}
		p.effects[index] = OfferEffect{Outcome: OutcomeNeedEditTarget}
	}
	p.deferCurrentChanges()
	return nil
}

// findFirstEditWithKnownTarget returns the first of edits from which on no target is beneath floor, or object.HighestVersion.
func (p *unitPlan) findFirstEditWithKnownTarget(source view, floor object.VersionID, edits []object.Version) (_ object.Version, err error) {
	index := sort.Search(len(edits), func(index int) bool {
		target, readError := p.findKnownTarget(source, floor, edits[index])
		err = cmp.Or(err, readError)
		return target.Compare(floor) >= 0
	})
	if index == len(edits) {
		return object.HighestVersion, err
	}
	return edits[index], err
}

// deferCurrentChanges defers every offer that would move the current version now, if a change of content has OutcomeNeedEditTarget.
// Without that change, they could uncover a version that was never current.
func (p *unitPlan) deferCurrentChanges() {
	isDeferred := false
	for index, effect := range p.effects {
		isDeferred = isDeferred || (effect.Outcome == OutcomeNeedEditTarget && p.changesContent(index))
	}
	for index, effect := range p.effects {
		if isDeferred && effect.Outcome.IsSettled() && p.changesContent(index) && p.movesCurrent(index) {
			p.effects[index] = OfferEffect{Outcome: OutcomeNeedEditTarget}
		}
	}
}

// deferChangesBeforeEdits defers each addition or removal of a version that a key edit of a later epoch follows, if the
// edit's target may be beneath floor and no stored version lies between the two. An edit has seen the changes of its own epoch.
func (p *unitPlan) deferChangesBeforeEdits(source view, floor object.VersionID, edits []object.Version) (err error) {
	knownTargets := map[object.Version]object.VersionID{}
	for index := range p.offers {
		key, merged, outcome := p.offers[index].Key, &p.merged[index], p.effects[index].Outcome
		if !p.changesContent(index) || (!outcome.IsSettled() && !outcome.NeedsContent()) {
			continue
		}
		first, _ := slices.BinarySearchFunc(edits, object.Version{Epoch: merged.Content.Version.Epoch + 1}, object.Version.Compare)
		if first == len(edits) {
			continue
		}
		target, isCached := knownTargets[edits[first]]
		if !isCached {
			if target, err = p.findKnownTarget(source, floor, edits[first]); err != nil {
				return err
			}
			knownTargets[edits[first]] = target
		}
		position := merged.GetPosition()
		if key.IsVersion() {
			position = key.GetVersionID()
		}
		if target.Compare(floor) < 0 && target.Compare(position) <= 0 {
			p.effects[index] = OfferEffect{Outcome: OutcomeNeedEditTarget}
		}
	}
	return nil
}

// findKnownTarget returns the position of a version that precedes edit and survives the unit: an
// offered one that is not beneath floor, or else the highest stored one. It is zero if there is none.
func (p *unitPlan) findKnownTarget(source view, floor object.VersionID, edit object.Version) (target object.VersionID, err error) {
	isRemoved := map[object.Key]bool{}
	for index := range p.offers {
		merged := &p.merged[index]
		if merged.IsVisible() && edit.After(merged.Content.Version) && merged.GetPosition().Compare(floor) >= 0 {
			return merged.GetPosition(), nil
		}
		isRemoved[p.offers[index].Key] = !merged.IsVisible()
	}
	key := p.offers[0].Key.GetObjectKey()
	rows, err := source.openVisibleRows(key, object.VersionID{Version: edit}, object.CurrentVersionID)
	if err != nil {
		return target, err
	}
	err = scanIterator(rows, func(rowKey []byte, stored *storedRecord) bool {
		if stored.Record.IsVisible() && edit.After(stored.Record.Content.Version) && !isRemoved[decodeRecordKey(rowKey)] {
			target = stored.Record.GetPosition()
		}
		return target == object.VersionID{}
	})
	return target, err
}
