package shard

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

//msgp:ignore editKind editSeries

// A key edit is redundant if no version depends on it, whatever drains in. Each cluster removes such edits on its own, and both derive the same records.
//
// Between two key edits of one epoch lie only writes of their cluster. So both have the same target, or that of the first has been removed, and the second
// overwrites the first. An edit of the ACL also restricts the versions beneath its target, unless earlier edits have already restricted those as much.
// Both hold only within a run. A self-copy ends a run, because it inherits from the edits before it. So does a grant of another kind, for edits of the ACL.

// MaxKeyEditCount is the number of key edits from which an object admits no write that keeps further ones from becoming redundant.
const MaxKeyEditCount = 256

// editKind is equal for the key edits that treat each version alike, apart from the lowest one that they restrict.
type editKind struct {
	flags object.KeyEditFlags
	found object.VersionID // Zero unless the effect on the target depends on it.
}

func (e *keyEdit) getKind() editKind {
	if e.Flags&(object.KeyEditIsBound|object.KeyEditOnlyRestricts) != 0 {
		return editKind{flags: e.Flags, found: e.Found}
	}
	return editKind{flags: e.Flags &^ object.KeyEditFoundMultipart}
}

// getRunStart returns the version after which the run of e begins, or zero if e has none. A key edit has no other use for that field.
func (e *keyEdit) getRunStart() object.Version {
	if e.Flags&(object.KeyEditIsCopy|object.KeyEditIsSnapshot) != 0 {
		return object.Version{}
	}
	return e.record.Tags.BaseVersion
}

// followsInRun reports whether version precedes e in its run.
func (e *keyEdit) followsInRun(version object.Version) bool {
	return e.getRunStart() != object.Version{} && version.After(e.getRunStart()) && e.Version.After(version)
}

func (e *keyEdit) writesACL() bool { return e.record.ACL.Version == e.Version }

// addsRestriction reports whether one of the edits at versions may change another version than its target.
func (edits keyEdits) addsRestriction(versions []object.Version) bool {
	return slices.ContainsFunc(versions, func(version object.Version) bool {
		for index := edits.countThrough(version.GetPrevious()); index < edits.countThrough(version); index++ {
			if edits[index].writesACL() && !edits.isRestrictionImplied(index) {
				return true
			}
		}
		return false
	})
}

// isRestrictionImplied reports whether the earlier edits of its run remove every grant that edits[index] removes from the versions beneath its target.
func (edits keyEdits) isRestrictionImplied(index int) bool {
	edit := edits[index]
	var common object.Grants
	for hasEarlier := false; index > 0 && edit.followsInRun(edits[index-1].Version); index-- {
		earlier := edits[index-1]
		if !earlier.writesACL() || earlier.getKind() != edit.getKind() || earlier.Found.Compare(edit.Found) > 0 {
			continue
		}
		if hasEarlier {
			common = object.IntersectGrants(common, earlier.record.ACL.Grants)
		} else {
			common, hasEarlier = earlier.record.ACL.Grants, true
		}
		if slices.Equal(common, object.IntersectGrants(common, edit.record.ACL.Grants)) {
			return true
		}
	}
	return false
}

// isFoundEdited reports whether the version that edit found is stored here with that edit. Until then it would show neither edit nor a removed predecessor.
func (v view) isFoundEdited(key object.Key, edit *keyEdit) (bool, error) {
	if edit.Found == (object.VersionID{}) {
		return true, nil
	}
	if edit.Flags&object.KeyEditFoundNull == 0 {
		key = key.MakeVersionKey(edit.Found)
	}
	var row recordRow
	if err := row.load(v, key); err != nil || !row.Record.IsVisible() {
		return err == nil && isRemoval(key, &row.Record), err
	}
	row.Record.RemoveDerivedEdits()
	lacksEdit := row.Record.HasContent() && edit.IsStoredAt(edit.Found) && edit.record.FindNewerRegisters(&row.Record).Has(edit.getEditedRegisters())
	return row.Record.GetPosition() == edit.Found && !lacksEdit, nil
}

// editSeries is equal for the key edits of which a later one overwrites an earlier one in its run.
type editSeries struct {
	kind      editKind
	registers object.Registers
}

func (e *keyEdit) getSeries() editSeries { return editSeries{e.getKind(), e.getEditedRegisters()} }

// iterateRedundant yields each redundant one of edits with the edit that overwrites it, latest first.
func (edits keyEdits) iterateRedundant(yield func(edit, successor *keyEdit) bool) {
	successors := map[editSeries]*keyEdit{}
	for index, edit := range slices.Backward(edits) {
		successor := successors[edit.getSeries()]
		successors[edit.getSeries()] = edit
		isOverwritten := successor != nil && edit.getRunStart() != object.Version{} && successor.followsInRun(edit.Version)
		if isOverwritten && (!edit.writesACL() || edits.isRestrictionImplied(index)) && !yield(edit, successor) {
			return
		}
	}
}

// removeRedundantEdits removes the redundant ones of edits, which belong to the object key, and returns the others. An edit stays while it is in the dirty list.
// If isLastNew is set, the last of edits has no row yet. It then takes over an unclaimed entry, whose position is returned. For a deferred entry, see ListEditSuccessors.
func (tx *transaction) removeRedundantEdits(key object.Key, edits keyEdits, isLastNew bool) (_ keyEdits, dirtyPosition uint64, err error) {
	if !tx.state.hasLifetimeIndexes() || len(edits) < 2 {
		return edits, 0, nil
	}
	isRemoved := map[*keyEdit]bool{}
	for edit, successor := range edits.iterateRedundant {
		if successor.Found != edit.Found {
			if isEdited, err := tx.getView().isFoundEdited(key, successor); err != nil {
				return nil, 0, err
			} else if !isEdited {
				continue
			}
		}
		var row recordRow
		err := row.loadStored(tx.batch, edit.MakeKey(key))
		isInDirtyList := row.DirtyPosition >= tx.state.Dirty.Head
		if err == nil && isLastNew && successor == edits[len(edits)-1] && row.DirtyPosition >= tx.state.Claimed {
			isInDirtyList, dirtyPosition = false, row.DirtyPosition
			err = tx.rewriteDirty(dirtyPosition, func(entry *DirtyEntry) { entry.Key = successor.MakeKey(key) })
		}
		if err == nil && !isInDirtyList {
			isRemoved[edit], err = true, tx.removeKeyEdit(row.key)
			tx.buffers.editCache.discardRows()
		}
		if err != nil {
			return nil, 0, err
		}
	}
	return slices.DeleteFunc(edits, func(edit *keyEdit) bool { return isRemoved[edit] }), dirtyPosition, nil
}

// ListEditSuccessors returns the key edits that may have made the record of key redundant, if that is a key edit without a row.
// Its deferred entry is shipped once they are.
func (s *Shard) ListEditSuccessors(key object.Key) (successors []Offer, err error) {
	name, isKeyEdit := key.ParseKeyEdit()
	if !isKeyEdit {
		return nil, nil
	}
	source, release, err := s.openSnapshot()
	if err != nil {
		return nil, err
	}
	defer release()
	edits, _, err := source.listKeyEdits(key.GetObjectKey())
	kind, isListed := (&keyEdit{KeyEdit: name}).getKind(), map[editSeries]bool{}
	for _, edit := range slices.Backward(edits) {
		if edit.getKind() == kind && edit.followsInRun(name.Version) && !isListed[edit.getSeries()] {
			isListed[edit.getSeries()] = true
			successors = append(successors, Offer{Key: edit.MakeKey(key.GetObjectKey()), Record: edit.record})
		}
	}
	return successors, err
}

// coalesceKeyEdit gives edit, which is about to be stored, its run, and removes the key edits that it makes redundant.
// It returns the position of a dirty entry that now stands for edit, or zero.
func (w *Write) coalesceKeyEdit(tx *transaction, edit *keyEdit) (dirtyPosition uint64, err error) {
	if w.ClusterVersion < release.VersionRecoveryRules || !tx.state.hasLifetimeIndexes() || edit.Flags&(object.KeyEditIsCopy|object.KeyEditIsSnapshot) != 0 {
		return 0, nil
	}
	const scanLimit = 2 * MaxKeyEditCount
	key, source := w.Key.GetObjectKey(), tx.getView()
	var summary versionSummary
	if _, err := source.loadSummary(key, &summary); err != nil || summary.head.GetOrigin().Epoch >= w.Epoch {
		return 0, err // In a bucket whose versioning is unknown, edit may follow an upload that the earlier edits precede.
	}
	edits, err := source.scanFirstKeyEdits(key, scanLimit)
	if err != nil || len(edits) == scanLimit {
		return 0, err
	}
	edits, _ = edits.splitSnapshots()
	start := object.Version{Epoch: w.Epoch}
	if edit.writesACL() && len(edits) > 0 {
		index, err := loadKeyEditIndex(tx.batch, makeKeyEditIndexKey(key))
		if err != nil {
			return 0, err
		}
		start = object.MaxVersion(start, index.lastGrant)
	}
	for _, earlier := range edits {
		switch {
		case earlier.getRunStart() == object.Version{}:
			start = object.MaxVersion(start, earlier.Version)
		case !earlier.writesACL() || !edit.writesACL():
		case earlier.getKind() == edit.getKind():
			start = object.MaxVersion(start, earlier.getRunStart())
		case len(earlier.record.ACL.Grants) > 0:
			start = object.MaxVersion(start, earlier.Version)
		}
	}
	edit.record.Tags.BaseVersion = start
	_, dirtyPosition, err = tx.removeRedundantEdits(key, append(edits, edit), true)
	return dirtyPosition, err
}

// grantsByVersionID reports whether w edits the ACL of a version that it names, and either grants something or depends on the ACL that it finds.
func (w *Write) grantsByVersionID() bool {
	acl := &w.Record.ACL
	return w.Versioning == VersioningExact && w.Registers.Has(object.ACLRegister) && (len(acl.Grants) > 0 || acl.Delegation != nil)
}

// endACLRun precedes w, an edit that stores no key edit. If w may grant what an earlier key edit has removed, it ends the run of that.
func (w *Write) endACLRun(tx *transaction) error {
	if !tx.state.hasLifetimeIndexes() || !tx.state.mayHaveSentinels() || !w.grantsByVersionID() {
		return nil
	}
	rowKey := makeKeyEditIndexKey(w.Key)
	index, err := loadKeyEditIndex(tx.batch, rowKey)
	if err == nil && index.rowCount > 0 {
		index.lastGrant = tx.state.Version
		tx.storeKeyEditIndex(rowKey, &index)
	}
	return err
}

// checkKeyEditCount refuses w, a write to the version in row, if its object has MaxKeyEditCount key edits of this epoch, and w keeps further ones from becoming redundant.
// That never holds for an upload, a delete marker, a revocation, or the owner's unconditional edit without a version ID.
func (w *Write) checkKeyEditCount(tx *transaction, row *recordRow) (WriteStatus, error) {
	var endsRun bool
	switch {
	case !tx.state.hasLifetimeIndexes() || !tx.state.mayHaveSentinels() || !w.mayBeStale(tx, &object.Record{}):
	case !row.Record.IsVisible() && (w.Operation != OperationEdit || !w.mayVersionArrive(tx, row)):
	case w.Operation == OperationDelete:
		endsRun = w.Versioning == VersioningExact
	case w.Operation != OperationEdit:
	case w.Versioning == VersioningExact:
		endsRun = w.grantsByVersionID() && len(w.Record.ACL.Grants) > 0
	default:
		endsRun = (w.EditFlags&EditBound != 0 || w.Record.ACL.Delegation != nil) && !w.IsRevocation()
	}
	if !endsRun {
		return StatusApplied, nil
	}
	key := w.Key.GetObjectKey()
	if index, err := loadKeyEditIndex(tx.batch, makeKeyEditIndexKey(key)); err != nil || index.rowCount < MaxKeyEditCount {
		return StatusApplied, err
	}
	if w.Operation == OperationDelete { // Only the removal of the current version changes what the next edit finds.
		var current recordRow
		if err := tx.loadCurrentVersion(tx.getCursorSource(), &current, key); err != nil || current.key != row.key || row.Record.Content.Version.Epoch >= w.Epoch {
			return StatusApplied, err
		}
	}
	edits, err := tx.getView().scanFirstKeyEdits(key, 2*MaxKeyEditCount)
	if err != nil || len(edits) == 2*MaxKeyEditCount || len(edits)-edits.countThrough(object.Version{Epoch: w.Epoch}) >= MaxKeyEditCount {
		return StatusTooManyKeyEdits, err
	}
	return StatusApplied, nil
}
