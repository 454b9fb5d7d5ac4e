package shard

import (
	"cmp"
	"math"

	"github.com/epochstore/epochstore/internal/object"
)

// A sibling of a self-copy is an earlier copy of the same upload that its cluster had not received. It lies between the
// self-copy and the version that this found, so the self-copy inherits from the highest sibling that existed then.
//
// Which one that is can change until the self-copy is stable. So the registers of each are kept in a row of their own,
// a key edit with object.KeyEditIsSibling, which is raised, shipped and removed like that of the self-copy.

// isSelfCopy reports whether e is the key edit of a self-copy, and not the row of one of its siblings.
func (e *keyEdit) isSelfCopy() bool {
	return e.Flags&(object.KeyEditIsCopy|object.KeyEditIsSibling) == object.KeyEditIsCopy
}

// getCopyPosition returns the position of the self-copy whose key edit is e.
func (e *keyEdit) getCopyPosition() object.VersionID {
	position := object.VersionID{Version: e.Version.GetPrevious(), Source: e.Found.Source}
	if position.Source == (object.Version{}) {
		position.Source = e.Found.Version
	}
	return position
}

// makeSibling returns the row for the sibling at position. Its registers have the version of the upload until they are raised.
func (e *keyEdit) makeSibling(position object.VersionID) *keyEdit {
	sibling := &keyEdit{KeyEdit: object.KeyEdit{Version: e.Version, Found: position, Flags: object.KeyEditIsCopy | object.KeyEditIsSibling}}
	sibling.record.Content = e.record.Content
	sibling.record.SetVersions(object.TagsRegister|object.ACLRegister, position.Source)
	return sibling
}

// findSibling returns the position of the highest sibling that existed at the self-copy of edit.
func (h keyHistory) findSibling(edit *keyEdit) (position object.VersionID, found bool) {
	copyPosition := edit.getCopyPosition()
	for _, past := range h.versions[h.countAbove(copyPosition):] {
		if past.position.Compare(edit.Found) <= 0 {
			break
		}
		if past.position != copyPosition && past.existedAt(edit.Version) {
			return past.position, true
		}
	}
	return position, false
}

// deriveCopy is settleCopySource without the writes. It returns the row of the sibling from which the self-copy inherits, or nil.
func (h keyHistory) deriveCopy(tree *editTree, snapshots keyEdits, index, stableCount int, stable object.Version) *keyEdit {
	edit := tree.edits[index]
	h.deriveCopySource(edit, tree, snapshots, index, stableCount, stable)
	position, found := h.findSibling(edit)
	if !found {
		return nil
	}
	sibling := edit.makeSibling(position)
	for _, stored := range tree.edits[index:tree.edits.countThrough(edit.Version)] {
		if stored.KeyEdit == sibling.KeyEdit {
			sibling.record = stored.record
		}
	}
	h.deriveCopySource(sibling, tree, snapshots, index, stableCount, stable)
	source := &edit.source
	if tags := sibling.source.Tags; !position.Version.After(tags.Version) {
		if source.Tags.Version == edit.Version.GetPrevious() { // That is no edit. See endInheritance.
			source.Tags = object.Tags{}
		}
		source.Tags = mergeSiblingTags(source.Tags, tags, position.Version.Epoch)
		if edit.statesTagsConditionally() {
			edit.siblingTags = &tags
		}
	}
	if acl := sibling.source.ACL; !position.Version.After(acl.Version) {
		if source.ACL.Version.Epoch > position.Version.Epoch { // A revocation of the found version alone holds too.
			acl.Grants = object.IntersectGrants(acl.Grants, source.ACL.Grants)
		}
		source.ACL = acl
	}
	return sibling
}

// mergeSiblingTags returns the tags that a self-copy inherits. found are those of the version that it found, and sibling those of a copy from siblingEpoch.
// An edit that did not reach the sibling counts if it is not a grantee's, is from a later epoch, and is the later write.
func mergeSiblingTags(found, sibling object.Tags, siblingEpoch object.Epoch) object.Tags {
	if edited := cmp.Or(found.BaseVersion, found.Version); edited.Epoch <= siblingEpoch || !edited.After(sibling.Version) {
		return sibling
	}
	if edited := found; found.BaseVersion != (object.Version{}) { // The edit may not be valid for the sibling.
		found.Values, found.Alternatives = sibling.Values, sibling.Alternatives
		found.AddAlternatives(edited)
	}
	return found
}

// storeSibling merges sibling into its row among the key edits of the object key.
func (tx *transaction) storeSibling(key object.Key, sibling *keyEdit) error {
	var row recordRow
	offer := Offer{Key: sibling.MakeKey(key), Record: sibling.record}
	effect, merged, err := evaluateKeyEdit(tx.getView(), &row, sibling.KeyEdit, &offer)
	if err != nil || effect.Changed == 0 {
		return err
	}
	return tx.storeMetadata(offer.Key, &merged)
}

// recordSibling precedes a write to row. If that is a sibling, even one that has yet to arrive, it stores the row's registers for each local self-copy above it.
// A self-copy of the peer may arrive after the write, so it relies on writeSnapshot, which adds one row for all of them.
func (w *Write) recordSibling(tx *transaction, row *recordRow) error {
	if !row.key.IsVersion() {
		return nil
	}
	key, position := row.key.GetObjectKey(), row.key.GetVersionID()
	if position.Source == (object.Version{}) || position.Version.Epoch >= w.Epoch || isRemoval(row.key, &row.Record) || !tx.state.mayHaveSentinels() {
		return nil
	}
	record := row.Record
	record.RemoveDerivedEdits()
	edits, err := tx.getView().scanKeyEdits(key.MakeSelfCopyPrefix(), math.MaxInt)
	for index := 0; index < len(edits) && err == nil; index++ {
		edit := edits[index]
		if isLocal := edit.Version.Epoch%2 == w.Epoch%2; isLocal && edit.isSelfCopy() && position.Compare(edit.Found) > 0 && position.Compare(edit.getCopyPosition()) < 0 {
			sibling := edit.makeSibling(position)
			sibling.raiseInheritedRegisters(&record)
			err = tx.storeSibling(key, sibling)
		}
	}
	return err
}
