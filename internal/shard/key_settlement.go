package shard

import (
	"bytes"
	"slices"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

// The target of a key edit, and whether a plain delete is a delete marker, depend on all earlier writes to the key.
// Each cluster derives both anew whenever it has merged some. The result is final once the edit or delete is stable.

// makeKeyEditSentinel returns the key of a tombstone that exists while the object has key edits, or an implicit delete marker
// that is not stable. It precedes the key edits, is local to the cluster, and lets a merge rule them out without an iterator.
func makeKeyEditSentinel(key object.Key) object.Key { return key.MakeKeyEditKey(object.HighestVersion) }

// markUnsettled keeps the sentinel of an object until record is stable. That is an implicit marker, or key is in object.NamespaceKeyEdits.
func (tx *transaction) markUnsettled(key object.Key, record *object.Record) error {
	if key == makeKeyEditSentinel(key.GetObjectKey()) {
		return nil
	}
	if _, isKeyEdit := key.ParseKeyEdit(); !isKeyEdit && !key.IsObjectOrVersion() {
		return tx.activateLegacyKeyEdit(key, record)
	}
	err := tx.writeSentinel(key.GetObjectKey(), record.Content.Version)
	tx.state.SentinelsEnd = tx.state.Tombstones.Tail
	return err
}

func (tx *transaction) writeSentinel(key object.Key, version object.Version) error {
	tx.buffers.editCache.discardRows()
	tx.state.LatestKeyEdit = object.MaxVersion(tx.state.LatestKeyEdit, version)
	return tx.storeMetadata(makeKeyEditSentinel(key), new(object.NewTombstone(tx.state.LatestKeyEdit)))
}

func (s *state) mayHaveSentinels() bool { return s.Tombstones.Head < s.SentinelsEnd }

// isUnsettled reports whether the object of key has a sentinel. In normal operation it reads no row.
func (v view) isUnsettled(key object.Key) (bool, error) {
	if !v.state.mayHaveSentinels() {
		return false, nil
	}
	return v.getEditCache(key.GetObjectKey()).findSentinel(v)
}

// MayHaveKeyEdits reports false if the object of key has no key edit.
func (s *Shard) MayHaveKeyEdits(key object.Key) (bool, error) { return s.getView().isUnsettled(key) }

// manyKeyEdits is the number of key edits for which settleKey takes about 0.1 ms.
const manyKeyEdits = 64

// HasManyKeyEdits reports whether merge is slow to apply, because an object of its units has at least manyKeyEdits.
func (s *Shard) HasManyKeyEdits(merge *Merge) (bool, error) {
	source := s.getFilteredView()
	for _, unit := range merge.Units {
		if unit.Start == unit.End {
			continue
		}
		if hasMany, err := source.hasManyKeyEdits(merge.Offers[unit.Start].Key.GetObjectKey()); hasMany || err != nil {
			return hasMany, err
		}
	}
	return false, nil
}

func (v view) hasManyKeyEdits(key object.Key) (bool, error) {
	if !v.state.mayHaveSentinels() || !v.sparseRows.mayHaveRow(sparseSentinel, key) {
		return false, nil
	}
	if v.state.hasSummaries() { // The count includes snapshots, so it is only a bound.
		if edits, err := loadKeyEditIndex(v.rows, makeKeyEditIndexKey(key)); err != nil || edits.rowCount < manyKeyEdits {
			return false, err
		}
	}
	if isUnsettled, err := v.isUnsettled(key); !isUnsettled {
		return false, err
	}
	edits, err := v.scanFirstKeyEdits(key, manyKeyEdits)
	return len(edits) == manyKeyEdits && err == nil, err
}

// storeMetadata replaces the record of key by one with the same body, and does not mark it dirty.
func (tx *transaction) storeMetadata(key object.Key, record *object.Record) error {
	var row recordRow
	if err := row.loadStored(tx.batch, key); err != nil {
		return err
	}
	return tx.replaceRecord(&row, record, rowstore.Body{})
}

// storeIfChanged is storeMetadata unless record equals stored.
func (tx *transaction) storeIfChanged(key object.Key, stored, record *object.Record) error {
	encoded := codec.Append(tx.buffers.comparison[:0], stored)
	tx.buffers.comparison = codec.Append(encoded, record)
	if bytes.Equal(encoded, tx.buffers.comparison[len(encoded):]) {
		return nil
	}
	return tx.storeMetadata(key, record)
}

// settleKey derives the effect of an object's key edits and implicit delete marker. It merges the stable edits into the versions, and removes them.
func (tx *transaction) settleKey(key object.Key) error {
	return tx.settleChanges(key, keyChanges{needsFullHistory: true, mayRestrictAll: true}, nil)
}

// settleChanges is settleKey for an object that has had only the given changes. It skips the versions that they cannot affect.
// It empties cache, which may be nil.
func (tx *transaction) settleChanges(key object.Key, changes keyChanges, cache *keyEditCache) error {
	source, cached := tx.getView(), tx.getView()
	cached.editCache = cache
	if isUnsettled, err := cached.isUnsettled(key); err != nil || !isUnsettled {
		return err
	}
	if isLong, err := source.hasLongHistory(key); isLong || err != nil {
		if cached.getEditCache(key).discardRows(); err == nil {
			_, err = tx.settleLongHistory(key, changes, rowSelection{})
		}
		return err
	}
	edits, legacySnapshots, err := cached.getEditCache(key).takeKeyEdits(source)
	if err == nil && len(changes.editVersions) > 0 {
		edits, _, err = tx.removeRedundantEdits(key, edits, false)
	}
	pending := new(pendingUnit)
	if err == nil && tx.state.PendingCount > 0 {
		pending, err = source.loadPending(key)
	}
	if err != nil {
		return err
	}
	edits = source.addPendingRevocations(edits, pending.Offers)
	stableCount, _ := slices.BinarySearchFunc(edits, tx.state.Stable, func(edit *keyEdit, stable object.Version) int { return edit.Version.GetPrevious().Compare(stable) })
	hasDiscardedOffers := pending.isStored && len(pending.Offers) == 0 // Those of a retired sender may include a revocation.
	changes.needsFullHistory = changes.needsFullHistory || stableCount > 0 || hasDiscardedOffers
	if isSettled, err := tx.settleHiddenChanges(key, edits, changes); isSettled || err != nil {
		return err
	}
	history, err := source.loadAffectedHistory(key, edits, changes, pending.Offers)
	if err != nil {
		return err
	}
	tree, err := tx.settleHistory(history, edits, legacySnapshots, stableCount)
	if err != nil {
		return err
	}
	if err := tx.settleSnapshots(history, tree, legacySnapshots, stableCount); err != nil {
		return err
	}
	for index := range stableCount {
		if err := tx.removeKeyEdit(edits[index].MakeKey(key)); err != nil {
			return err
		}
	}
	return nil
}

// settleHistory derives the effect of edits on the versions in history, and merges the first stableCount into them. It returns the tree of edits.
func (tx *transaction) settleHistory(history keyHistory, edits, legacySnapshots keyEdits, stableCount int) (*editTree, error) {
	for _, past := range history.orderNullVersions() {
		if err := tx.storeMetadata(past.key, &past.record); err != nil {
			return nil, err
		}
	}
	if err := tx.settlePastMarkers(history); err != nil {
		return nil, err
	}
	if err := tx.settleImplicitMarker(history); err != nil {
		return nil, err
	}
	history.assignTargets(edits, tx.state.Stable)
	snapshots, err := tx.getView().appendSourceSnapshots(slices.Clone(legacySnapshots), history, edits)
	if err != nil {
		return nil, err
	}
	tree := buildEditTree(edits)
	for index, edit := range edits {
		if edit.isSelfCopy() {
			if err := tx.settleCopySource(history, tree, snapshots, index, min(stableCount, index)); err != nil {
				return nil, err
			}
		}
	}
	for _, past := range history.versions {
		if err := tx.settleVersion(past, tree, stableCount); err != nil {
			return nil, err
		}
	}
	return tree, nil
}

// settleKeys calls settleRecords once for each run of keys that belong to one object.
func (tx *transaction) settleKeys(keys []object.Key) error {
	for start, end := 0, 1; end <= len(keys); end++ {
		if end == len(keys) || keys[end].GetObjectKey() != keys[start].GetObjectKey() {
			if err := tx.settleRecords(keys[start:end]); err != nil {
				return err
			}
			start = end
		}
	}
	return nil
}

// settleStableEdits must precede the collection of entries, because an edit's target depends on the tombstones that are later than the edit.
// It returns the entries before the first whose object awaits a settlementPass.
func (tx *transaction) settleStableEdits(entries []tombstoneEntry) ([]tombstoneEntry, error) {
	if !tx.state.mayHaveSentinels() {
		return entries, nil
	}
	isSettled := map[object.Key]bool{}
	for index, entry := range entries {
		if key := entry.Key.GetObjectKey(); !isSettled[key] && !entry.Version.After(tx.state.Stable) {
			hasOwnEntry := slices.ContainsFunc(entries[index:], func(other tombstoneEntry) bool { return other.Key == key })
			if mayCollect, err := tx.settleBeforeCollection(key, hasOwnEntry); err != nil || !mayCollect {
				return entries[:index], err
			}
			isSettled[key] = true
		}
	}
	return entries, nil
}

// settleVersion merges the first stableCount of edits into a version, and derives the others.
func (tx *transaction) settleVersion(past *pastVersion, tree *editTree, stableCount int) error {
	if !past.record.HasContent() {
		return nil
	}
	record := past.record
	record.RemoveDerivedEdits()
	isCancelled := tree.hasWithdrawnAuthority(&record, past.position)
	if isCancelled {
		record.CancelDelegation()
		// The peer may have settled the key edit before the grantee's edit arrived.
		if err := tx.enqueueDirty(DirtyEntry{Key: past.key}); err != nil {
			return err
		}
	}
	tree.applyEdits(&record, past.position, 0, stableCount)
	derived := record
	tree.applyEdits(&derived, past.position, stableCount, len(tree.edits))
	if record.SetDerivedEdits(&derived); record.Underived == nil && past.record.Underived == nil && stableCount == 0 && !isCancelled {
		return nil
	}
	return tx.storeIfChanged(past.key, &past.record, &record)
}

// hasWithdrawnAuthority reports whether a grantee's edit of version relied on one of t.edits, which has since found another target.
func (t *editTree) hasWithdrawnAuthority(version *object.Record, position object.VersionID) bool {
	stored := version.ACL.Delegation
	if stored == nil || stored.IsCancelled {
		return false
	}
	authorities := t.edits[t.edits.countThrough(stored.Found.GetPrevious()):t.edits.countThrough(stored.Found)]
	mayBeCoalesced := slices.ContainsFunc(t.edits, func(edit *keyEdit) bool { return edit.writesACL() && edit.followsInRun(stored.Found) })
	if !mayBeCoalesced && !slices.ContainsFunc(authorities, func(edit *keyEdit) bool { return !edit.isPending }) {
		return false
	}
	edited := *version
	t.applyEdits(&edited, position, 0, len(t.edits))
	derived := edited.ACL.Delegation
	return derived != nil && derived.Found.After(derived.Base.Version)
}

// settleCopySource sets the source of tree.edits[index]. The edit's row keeps what is final of it, because the source may be removed.
func (tx *transaction) settleCopySource(history keyHistory, tree *editTree, snapshots keyEdits, index, stableCount int) error {
	edit, stored := tree.edits[index], tree.edits[index].record
	if sibling := history.deriveCopy(tree, snapshots, index, stableCount, tx.state.Stable); sibling != nil {
		if err := tx.storeSibling(history.nullRow.key, sibling); err != nil {
			return err
		}
	}
	return tx.storeIfChanged(edit.MakeKey(history.nullRow.key), &stored, &edit.record)
}

// deriveCopySource sets the source of edit, which is tree.edits[index] or one of its siblings.
func (h keyHistory) deriveCopySource(edit *keyEdit, tree *editTree, snapshots keyEdits, index, stableCount int, stable object.Version) {
	for _, past := range h.listCopySources(edit.Found) {
		record := past.record
		record.RemoveDerivedEdits()
		edit.inheritRegisters(past.key, &record)
	}
	for _, snapshot := range snapshots[snapshots.countThrough(edit.Version):] {
		edit.inheritFromPosition(snapshot.Found, snapshot.Flags&object.KeyEditFoundNull != 0, &snapshot.record)
	}
	// A later write to the null version does not show whether the source had lasted until then.
	isOverwritten := edit.Flags&object.KeyEditFoundNull != 0 && h.nullRow.position.Version.After(edit.Version)
	if !isOverwritten && h.wasFoundRemoved(edit, stable) {
		edit.endInheritance()
	}
	source := edit.makeFoundVersion()
	tree.applyEdits(&source, edit.Found, 0, stableCount)
	edit.raiseInheritedRegisters(&source)
	tree.applyEdits(&source, edit.Found, stableCount, index)
	edit.source = source
}

// settlePastMarkers is settleImplicitMarker for the deletes that have been replaced. One that was no marker ends where it began.
func (tx *transaction) settlePastMarkers(history keyHistory) error {
	for _, past := range history.versions {
		if past.key.IsObject() || past.record.Content.Flags&object.ContentIsImplicitMarker == 0 {
			continue
		}
		if !history.hadNamedVersionAt(past.position.Version) {
			past.record.SetVersions(object.AllRegisters, past.position.Version)
		}
		if !past.position.Version.After(tx.state.Stable) {
			past.record.Content.Flags &^= object.ContentIsImplicitMarker
			if err := tx.storeMetadata(past.key, &past.record); err != nil {
				return err
			}
		}
	}
	return nil
}

// settleImplicitMarker makes a delete with object.ContentIsImplicitMarker a delete marker exactly if a version existed beneath it.
func (tx *transaction) settleImplicitMarker(history keyHistory) error {
	null := history.nullRow
	content, stored := &null.record.Content, null.record
	if content.Flags&object.ContentIsImplicitMarker == 0 {
		return nil
	}
	switch {
	case history.hadNamedVersionAt(content.Version):
		content.Deleted, content.Flags = false, content.Flags|object.ContentIsDeleteMarker
	case !content.Version.After(tx.state.Stable): // The tombstone of the version beneath it may have been collected.
	case slices.ContainsFunc(history.versions, func(past *pastVersion) bool { return !past.isNull() && content.Version.After(past.position.Version) }):
		content.Deleted, content.Flags = true, content.Flags&^object.ContentIsDeleteMarker
	}
	return tx.storeIfChanged(null.key, &stored, &null.record)
}
