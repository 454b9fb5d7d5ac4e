package shard

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

// deriveKeyEdits gives record, a version of the object of p, the metadata that settleKey will derive once every offer of p has merged.
// Those are its pending offers. It stores nothing.
func (p *unitPlan) deriveKeyEdits(source view, record *object.Record) error {
	key, position := p.offers[0].Key.GetObjectKey(), record.GetPosition()
	edits, snapshots, err := p.listMergedKeyEdits(source, key)
	if err != nil || len(edits) == 0 {
		return err
	}
	removals := map[object.Key]object.Version{}
	for index := range p.offers {
		if offer := &p.offers[index]; p.changesContent(index) && offer.mayRemoveVersion() {
			removals[offer.Key] = p.merged[index].Content.Version
		}
	}
	var history keyHistory
	isLong, err := source.hasLongHistory(key)
	if isLong {
		history, err = source.loadIndexedHistory(key, edits, nil, []object.VersionID{position}, removals, p.offers)
	} else if err == nil {
		history, err = source.loadHistory(key, edits, removals, p.offers)
	}
	if err != nil {
		return err
	}
	history.orderNullVersions() // settleChanges may not have read them.
	history.assignTargets(edits, source.state.Stable)
	tree := buildEditTree(edits)
	if last := edits.countThrough(position.Version); last < len(edits) && edits[last].isSelfCopy() {
		if snapshots, err = source.appendSourceSnapshots(snapshots, history, edits[:last+1]); err != nil {
			return err
		}
		for index, edit := range edits[:last+1] { // The source of a self-copy may be an earlier one.
			if edit.isSelfCopy() {
				history.deriveCopy(tree, snapshots, index, 0, source.state.Stable)
			}
		}
	}
	if record.RemoveDerivedEdits(); tree.hasWithdrawnAuthority(record, position) {
		record.CancelDelegation()
	}
	tree.applyEdits(record, position, 0, len(edits))
	return nil
}

// listMergedKeyEdits returns the key edits that the object will have once every offer of p has merged, and the offered and the legacy snapshots.
func (p *unitPlan) listMergedKeyEdits(source view, key object.Key) (edits, snapshots keyEdits, err error) {
	for index := range p.offers {
		if name, isKeyEdit := p.offers[index].Key.ParseKeyEdit(); isKeyEdit && p.effects[index].Changed != 0 {
			edits = append(edits, &keyEdit{KeyEdit: name, record: p.merged[index]})
		}
	}
	stored, legacySnapshots, err := source.listKeyEdits(key)
	edits = slices.Concat(edits, stored, legacySnapshots)
	slices.SortStableFunc(edits, compareKeyEdits)
	edits, snapshots = slices.CompactFunc(edits, func(x, y *keyEdit) bool { return x.KeyEdit == y.KeyEdit }).splitSnapshots()
	return edits, snapshots, err
}
