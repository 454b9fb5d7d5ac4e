package shard

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

// A snapshot is a key edit with object.KeyEditIsSnapshot. It edits nothing, and keeps the tags and the ACL that a write overwrites for the
// earlier self-copies of that version. An object may have one for each version, so they have their own range of keys, and a merge reads few of them.
// CollectTombstones removes them.

// writeSnapshot precedes a write to row at the last version issued. It keeps writes of an earlier epoch, which a self-copy in one of the peer's
// epochs since then must inherit. During a drain that includes stable writes, because the offer of the copy may have been read before they
// arrived. It even includes an unedited version, because a key edit can reach it after the write, and be collected before the copy arrives.
// No self-copy of the peer lies between two writes of one epoch, so only the first write to each of registers needs a snapshot.
func (w *Write) writeSnapshot(tx *transaction, row *recordRow, registers object.Registers) error {
	record := row.Record
	record.RemoveDerivedEdits()
	if registers&^record.FindNewerRegisters(new(object.NewTombstone((w.Epoch-1).GetEndVersion()))) == 0 {
		return nil
	}
	versions, isUndrained := record.GetVersions(), tx.state.Stable.GetLastEndedEpoch()+1 < w.Epoch
	hasUnstableWrite := slices.ContainsFunc(versions[:], func(version object.Version) bool { return version.Epoch+1 < w.Epoch && version.After(tx.state.Stable) })
	if mayBeCopied := isUndrained && record.HasContent() && record.Content.GetOrigin().Epoch+1 < w.Epoch; !mayBeCopied && !hasUnstableWrite {
		return nil
	}
	snapshot := &keyEdit{
		KeyEdit: object.KeyEdit{Found: record.GetPosition(), Flags: object.KeyEditIsSnapshot, HasSnapshotPrefix: true},
		record:  object.Record{Content: object.Content{Deleted: true, MD5: record.Content.MD5}, Tags: record.Tags, ACL: record.ACL},
	}
	if row.key.IsObject() {
		snapshot.Flags |= object.KeyEditFoundNull
	}
	if record.Content.Upload != nil {
		snapshot.Flags |= object.KeyEditFoundMultipart
	}
	return w.writeKeyEdit(tx, snapshot, 0)
}

func isSnapshotKey(key object.Key) bool {
	edit, _ := key.ParseKeyEdit()
	return edit.Flags&object.KeyEditIsSnapshot != 0
}

// splitSnapshots reuses the memory of edits for others.
func (edits keyEdits) splitSnapshots() (others, snapshots keyEdits) {
	others = edits[:0]
	for _, edit := range edits {
		if edit.Flags&object.KeyEditIsSnapshot != 0 {
			snapshots = append(snapshots, edit)
		} else {
			others = append(others, edit)
		}
	}
	return others, snapshots
}

// appendSourceSnapshots appends to snapshots the stored ones from which a self-copy among edits can inherit, and sorts the result.
func (v view) appendSourceSnapshots(snapshots keyEdits, history keyHistory, edits keyEdits) (_ keyEdits, err error) {
	key := history.nullRow.key
	var prefixes [][]byte
	addSource := func(position object.VersionID, flags object.KeyEditFlags) {
		for epoch := range object.Epoch(2) { // One of each cluster.
			snapshot := object.KeyEdit{Version: object.Version{Epoch: epoch}, Found: position, Flags: object.KeyEditIsSnapshot | flags, HasSnapshotPrefix: true}
			if flags == object.KeyEditFoundNull { // That of a later null version ends the inheritance.
				prefixes = append(prefixes, makeRecordKey(snapshot.MakeGroupPrefix(key)))
			} else {
				prefixes = append(prefixes, makeRecordKey(snapshot.MakeFoundPrefix(key)))
			}
		}
	}
	for _, edit := range edits {
		if edit.isSelfCopy() {
			addSource(edit.Found, edit.Flags&object.KeyEditFoundNull)
			if position, found := history.findSibling(edit); found {
				addSource(position, 0)
			}
		}
	}
	if len(prefixes) == 0 {
		return snapshots, nil
	}
	slices.SortFunc(prefixes, bytes.Compare)
	rows, err := v.openKeyEditRows(decodeRecordKey(prefixes[0]), makePrefixEnd(key.MakeKeyEditPrefix()))
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, rows.Close()) }()
	isValid := rows.First()
	for _, prefix := range slices.CompactFunc(prefixes, bytes.Equal) {
		if isValid && bytes.Compare(rows.Key(), prefix) < 0 {
			isValid = rows.SeekGE(prefix)
		}
		for ; isValid && bytes.HasPrefix(rows.Key(), prefix); isValid = rows.Next() {
			var stored storedRecord
			if err := decodeValue(rows.Key(), rows.Row(), &stored); err != nil {
				return nil, err
			}
			snapshots = append(snapshots, newStoredKeyEdit(rows.Key(), &stored))
		}
	}
	slices.SortStableFunc(snapshots, compareKeyEdits)
	return snapshots, nil
}

// findLowestNullPosition returns the lowest null version that one of edits found, or zero.
func (edits keyEdits) findLowestNullPosition() (lowest object.VersionID) {
	for _, edit := range edits {
		if isNull := edit.Flags&object.KeyEditFoundNull != 0 && edit.Found != (object.VersionID{}); isNull && (lowest == object.VersionID{} || edit.Found.Compare(lowest) < 0) {
			lowest = edit.Found
		}
	}
	return lowest
}

// settleSnapshots merges the first stableCount of tree.edits into the later snapshots, for a self-copy that arrives after the removal of those edits.
// It may change their targets, so it must be the last use of tree.
func (tx *transaction) settleSnapshots(history keyHistory, tree *editTree, legacySnapshots keyEdits, stableCount int) error {
	if stableCount == 0 {
		return nil
	}
	key := history.nullRow.key
	snapshots, err := tx.getView().scanKeyEditRange(key.MakeSnapshotStart(), makePrefixEnd(key.MakeKeyEditPrefix()), math.MaxInt)
	if err != nil {
		return err
	}
	return tx.mergeIntoSnapshots(history, tree, append(snapshots, legacySnapshots...), stableCount)
}

// mergeIntoSnapshots is settleSnapshots for the given ones.
func (tx *transaction) mergeIntoSnapshots(history keyHistory, tree *editTree, snapshots keyEdits, stableCount int) error {
	key := history.nullRow.key
	if lowestNull := snapshots.findLowestNullPosition(); lowestNull != (object.VersionID{}) {
		for _, edit := range tree.edits { // As in assignTargets, the history may lack that version.
			edit.target = cmp.Or(edit.target, lowestNull)
		}
		tree = buildEditTree(tree.edits)
	}
	for _, snapshot := range snapshots {
		version := snapshot.makeFoundVersion()
		for _, past := range history.listVersionsAt(snapshot.Found) {
			if past.record.HasContent() { // A legacy snapshot lacks the MD5.
				version.Content = past.record.Content
			}
		}
		tree.applyEdits(&version, snapshot.Found, 0, stableCount)
		if snapshot.Version.After(tx.state.Stable) && snapshot.raiseInheritedRegisters(&version) {
			if err := tx.storeMetadata(snapshot.MakeKey(key), &snapshot.record); err != nil {
				return err
			}
		}
	}
	return nil
}
