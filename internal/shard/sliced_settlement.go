package shard

import (
	"cmp"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

//msgp:vartuple settlementPass SettleKeySlice
//msgp:ignore rowSelection

// A command settles only the changed versions of a long history, its self-copies and the targets of its key edits. Two things affect
// the other rows: an edit of the ACL restricts each version between the one that it found and its target, and a stable edit must be merged
// into every version and snapshot before it is removed. A pass does both, in one SettleKeySlice after another.

// prefixSettlementPass is the row prefix of: bucket, name -> settlementPass.
const prefixSettlementPass = 'Y'

const (
	// settlementSliceLength is the number of versions or snapshots in one SettleKeySlice. It limits how long the command delays a user's write.
	settlementSliceLength = 128
	// maxDecidedMarkerCount is the number of the highest tombstones of null versions that precede each collection. See settlePastMarkers.
	maxDecidedMarkerCount = 16
)

// settlementPass is the progress of the pass over one object. It visits the visible versions, highest first, and then the snapshots.
type settlementPass struct {
	Last        object.Key     // Of the last row that it has visited, or zero.
	Stable      object.Version // At its start. It removes the key edits through this version at its end.
	NeedsRepeat bool           // A restriction has arrived since its first slice.
}

// rowSelection names rows of one object that a settlement must cover although they have not changed.
type rowSelection struct {
	positions []object.VersionID
	snapshots keyEdits
}

func makeSettlementPassKey(key object.Key) []byte {
	return appendObjectKey(nil, prefixSettlementPass, key)
}

// schedulePass starts a pass over the object key. If one has begun already, mustRepeat makes another follow it.
func (tx *transaction) schedulePass(key object.Key, mustRepeat bool) error {
	rowKey, pass := makeSettlementPassKey(key), settlementPass{Stable: tx.state.Stable}
	found, err := getValue(tx.batch, rowKey, &pass)
	if err != nil {
		return err
	}
	if !found {
		tx.state.SettlementPassCount++
	}
	pass.NeedsRepeat = pass.NeedsRepeat || (mustRepeat && pass.Last != object.Key{})
	tx.setValue(rowKey, &pass)
	return nil
}

// settleLongHistory is settleChanges for an object with a long history. It also settles the rows of selection.
// It returns the stable key edits, which stay until a pass has merged them.
func (tx *transaction) settleLongHistory(key object.Key, changes keyChanges, selection rowSelection) (stable keyEdits, err error) {
	source := tx.getView()
	edits, legacySnapshots, err := source.listKeyEdits(key)
	if err == nil && len(changes.editVersions) > 0 {
		edits, _, err = tx.removeRedundantEdits(key, edits, false)
	}
	pending := new(pendingUnit)
	if err == nil && tx.state.PendingCount > 0 {
		pending, err = source.loadPending(key)
	}
	if err != nil {
		return nil, err
	}
	mayRestrictAll := changes.mayRestrictAll || edits.addsRestriction(changes.editVersions)
	if changes.needsFullHistory && pending.isStored { // A pending revocation may have been added or discarded.
		mayRestrictAll = mayRestrictAll || changes.affectsEdits || len(pending.Offers) == 0
	}
	edits = source.addPendingRevocations(edits, pending.Offers)
	stableCount := edits.countThrough(tx.state.Stable)
	if mayRestrictAll || stableCount > 0 {
		if err := tx.schedulePass(key, mayRestrictAll); err != nil {
			return nil, err
		}
	}
	snapshots := selection.snapshots
	if len(snapshots) > 0 { // Each slice needs the lowest of them. See settleSnapshots.
		if snapshots, err = source.appendNullSnapshots(snapshots, key); err != nil {
			return nil, err
		}
	}
	for _, snapshot := range slices.Concat(snapshots, legacySnapshots) {
		selection.positions = append(selection.positions, snapshot.Found)
	}
	history, err := source.loadIndexedHistory(key, edits, changes.positions, selection.positions, nil, pending.Offers)
	if err != nil {
		return nil, err
	}
	tree, err := tx.settleHistory(history, edits, legacySnapshots, stableCount)
	if err == nil && stableCount > 0 {
		err = tx.mergeIntoSnapshots(history, tree, append(snapshots, legacySnapshots...), stableCount)
	}
	return edits[:stableCount], err
}

// appendNullSnapshots appends the snapshots of null versions of the object key that snapshots lacks. An epoch adds at most one for each register.
func (v view) appendNullSnapshots(snapshots keyEdits, key object.Key) (keyEdits, error) {
	for epoch := range object.Epoch(2) { // The group of each cluster.
		group := object.KeyEdit{Version: object.Version{Epoch: epoch}, Flags: object.KeyEditIsSnapshot | object.KeyEditFoundNull, HasSnapshotPrefix: true}
		stored, err := v.scanKeyEdits(group.MakeGroupPrefix(key), math.MaxInt)
		if err != nil {
			return nil, err
		}
		for _, added := range stored {
			if !slices.ContainsFunc(snapshots, func(other *keyEdit) bool { return other.KeyEdit == added.KeyEdit }) {
				snapshots = append(snapshots, added)
			}
		}
	}
	return snapshots, nil
}

// settleRecords is settleKey for the object of keys. Of a long history it settles only the records of keys.
func (tx *transaction) settleRecords(keys []object.Key) error {
	key, source := keys[0].GetObjectKey(), tx.getView()
	isLong, err := source.hasUnsettledLongHistory(key)
	if !isLong {
		return cmp.Or(err, tx.settleKey(key))
	}
	var selection rowSelection
	for _, recordKey := range keys {
		if recordKey.IsVersion() {
			selection.positions = append(selection.positions, recordKey.GetVersionID())
		} else if name, _ := recordKey.ParseKeyEdit(); name.HasSnapshotPrefix {
			var row recordRow
			if err := row.loadStored(tx.batch, recordKey); err != nil {
				return err
			}
			if row.exists {
				selection.snapshots = append(selection.snapshots, &keyEdit{KeyEdit: name, record: row.Record})
			}
		}
	}
	_, err = tx.settleLongHistory(key, keyChanges{needsFullHistory: slices.Contains(keys, key)}, selection)
	return err
}

func (v view) hasUnsettledLongHistory(key object.Key) (bool, error) {
	if isUnsettled, err := v.isUnsettled(key); !isUnsettled {
		return false, err
	}
	return v.hasLongHistory(key)
}

// discardKeyEdit removes edit from the object key without merging it. In a long history, no later settlement would know its target.
func (tx *transaction) discardKeyEdit(key object.Key, edit object.KeyEdit) error {
	source := tx.getView()
	isLong, err := source.hasLongHistory(key)
	if err := cmp.Or(err, tx.removeKeyEdit(edit.MakeKey(key))); err != nil || !isLong || edit.HasSnapshotPrefix {
		return err
	}
	history, err := source.loadIndexedHistory(key, keyEdits{{KeyEdit: edit}}, nil, nil, nil, nil)
	if err != nil {
		return err
	}
	var selection rowSelection
	for _, past := range history.versions {
		selection.positions = append(selection.positions, past.position)
	}
	_, err = tx.settleLongHistory(key, keyChanges{mayRestrictAll: true}, selection)
	return err
}

// settleBeforeCollection is settleKey for the object key, whose tombstones are about to be collected. It reports false if they must await a pass.
// hasOwnEntry says that the queue has reached an entry of key itself, which may remove its pending offers.
func (tx *transaction) settleBeforeCollection(key object.Key, hasOwnEntry bool) (mayCollect bool, err error) {
	source := tx.getView()
	isLong, err := source.hasUnsettledLongHistory(key)
	if !isLong {
		return true, cmp.Or(err, tx.settleKey(key))
	}
	nulls, err := source.listFirstNullTombstones(key, highestPosition, maxDecidedMarkerCount)
	if err != nil {
		return false, err
	}
	stable, err := tx.settleLongHistory(key, keyChanges{needsFullHistory: hasOwnEntry}, rowSelection{positions: nulls})
	return len(stable) == 0, err
}

// SettleKeySlice advances the pass over the object Key, if there is one. It has no result.
type SettleKeySlice struct {
	Key      object.Key
	RowLimit int // At most settlementSliceLength.
}

// GetClusterVersion implements release.VersionedCommand.
func (*SettleKeySlice) GetClusterVersion() release.ClusterVersion {
	return release.VersionRecoveryRules
}

func (c *SettleKeySlice) apply(tx *transaction) (any, error) {
	var pass settlementPass
	rowKey := makeSettlementPassKey(c.Key)
	if found, err := getValue(tx.batch, rowKey, &pass); !found || err != nil {
		return nil, err
	}
	isLong, err := tx.getView().hasLongHistory(c.Key)
	if err != nil {
		return nil, err
	}
	if !isLong { // A purge has removed every version.
		tx.deletePass(c.Key)
		return nil, tx.settleKey(c.Key)
	}
	selection, err := pass.selectNextRows(tx.getView(), c.Key, min(max(c.RowLimit, 1), settlementSliceLength))
	if err != nil {
		return nil, err
	}
	stable, err := tx.settleLongHistory(c.Key, keyChanges{}, selection)
	if len(selection.positions)+len(selection.snapshots) > 0 || err != nil {
		tx.setValue(rowKey, &pass)
		return nil, err
	}
	mergedCount := stable.countThrough(pass.Stable)
	for _, edit := range stable[:mergedCount] {
		if err := tx.removeKeyEdit(edit.MakeKey(c.Key)); err != nil {
			return nil, err
		}
	}
	if tx.deletePass(c.Key); pass.NeedsRepeat || mergedCount < len(stable) {
		return nil, tx.schedulePass(c.Key, false)
	}
	return nil, nil
}

func (tx *transaction) deletePass(key object.Key) {
	tx.batch.Delete(makeSettlementPassKey(key))
	tx.state.SettlementPassCount--
}

// selectNextRows advances p, a pass over the object key, by up to rowLimit rows. The result is empty at its end.
func (p *settlementPass) selectNextRows(source view, key object.Key, rowLimit int) (selection rowSelection, err error) {
	first := makeFollowingKey(p.Last)
	if p.Last.GetNamespace() != object.NamespaceKeyEdits {
		position, index := highestPosition, source.getLifetimeIndex(key)
		if p.Last.IsVersion() {
			position = p.Last.GetVersionID()
		}
		for len(selection.positions) < rowLimit {
			if position, err = index.findPosition(position, false, beforeHighestVersion); err != nil || position == (object.VersionID{}) {
				break
			}
			selection.positions, p.Last = append(selection.positions, position), key.MakeVersionKey(position)
		}
		if len(selection.positions) > 0 || err != nil {
			return selection, err
		}
		first = key.MakeSnapshotStart()
	}
	if edits, _, err := source.listKeyEdits(key); err != nil || edits.countThrough(p.Stable) == 0 { // Only a stable edit changes a snapshot.
		return selection, err
	}
	err = source.scanStoredKeyEdits(first, makePrefixEnd(key.MakeKeyEditPrefix()), func(rowKey []byte, stored *storedRecord) bool {
		selection.snapshots, p.Last = append(selection.snapshots, newStoredKeyEdit(rowKey, stored)), decodeRecordKey(rowKey)
		return len(selection.snapshots) < rowLimit
	})
	return selection, err
}

// PlanKeySlice returns the next command of the pass over the object key, or nil if there is no pass.
func (s *Shard) PlanKeySlice(key object.Key) (*SettleKeySlice, error) {
	if s.published.Load().SettlementPassCount == 0 {
		return nil, nil
	}
	if _, found, err := s.table.Load().Get(makeSettlementPassKey(key)); !found {
		return nil, err
	}
	return &SettleKeySlice{Key: key, RowLimit: settlementSliceLength}, nil
}

// PlanAnyKeySlice is PlanKeySlice for the first object that has a pass.
func (s *Shard) PlanAnyKeySlice() (command *SettleKeySlice, err error) {
	if s.published.Load().SettlementPassCount == 0 {
		return nil, nil
	}
	err = scanValues(s.table.Load(), []byte{prefixSettlementPass}, []byte{prefixSettlementPass + 1}, func(rowKey []byte, _ *settlementPass) bool {
		command = &SettleKeySlice{Key: decodeRecordKey(rowKey), RowLimit: settlementSliceLength}
		return false
	})
	return command, err
}
