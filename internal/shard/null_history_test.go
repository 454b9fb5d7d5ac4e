package shard

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// testHistoryRows maps the version that created each row to its record.
type testHistoryRows map[object.Version]object.Record

func makeVersion(epoch object.Epoch, sequence uint64) object.Version {
	return object.Version{Epoch: epoch, Sequence: sequence}
}

// addNamedVersions adds count versions, starting at first.
func (rows testHistoryRows) addNamedVersions(first object.Version, count int) {
	for version := first; count > 0; version.Sequence, count = version.Sequence+1, count-1 {
		record := object.Record{Content: object.Content{Flags: object.ContentHasVersionID}}
		record.SetVersions(object.AllRegisters, version)
		rows[version] = record
	}
}

// addRemovedNull adds the tombstone that recordNullRemoval stores.
func (rows testHistoryRows) addRemovedNull(created, removed object.Version, flags object.ContentFlags) {
	tombstone := object.NewTombstone(removed)
	tombstone.Content.Flags = object.ContentMayCoverVersions | flags
	rows[created] = tombstone
}

// loadAffectedHistory returns what a merge of the version changed reads of rows, after orderNullVersions.
func (rows testHistoryRows) loadAffectedHistory(t *testing.T, edit *keyEdit, changed object.Version) keyHistory {
	replica := newTestLink(t).a
	scratch := New(replica.cluster)
	require.NoError(t, scratch.Load(replica.table.Load()))
	tx := transaction{Shard: scratch, batch: replica.table.Load().NewBatch()}
	defer tx.batch.Abort()
	for version, record := range rows {
		require.NoError(t, tx.storeMetadata(testKey.MakeVersionKey(object.VersionID{Version: version}), &record))
	}
	history, err := tx.getView().loadAffectedHistory(testKey, keyEdits{edit}, keyChanges{positions: []object.VersionID{{Version: changed}}}, nil)
	require.NoError(t, err)
	history.orderNullVersions()
	return history
}

// makeEditOfNull returns a key edit at version 3.2 that found the null version of 1.100.
func makeEditOfNull(flags object.KeyEditFlags) *keyEdit {
	return &keyEdit{KeyEdit: object.KeyEdit{Version: makeVersion(3, 2), Found: object.VersionID{Version: makeVersion(1, 100)}, Flags: object.KeyEditFoundNull | flags}}
}

// makeReplacedNullRows returns 40 versions beneath the null version of 1.100, whose tombstone ends at 4.1. Another null version has replaced it at 2.1.
func makeReplacedNullRows() testHistoryRows {
	rows := testHistoryRows{}
	rows.addNamedVersions(makeVersion(1, 1), 40)
	rows.addRemovedNull(makeVersion(1, 100), makeVersion(4, 1), 0)
	rows.addRemovedNull(makeVersion(2, 1), makeVersion(2, 2), 0)
	rows.addNamedVersions(makeVersion(4, 2), 1)
	return rows
}

const affectedRowLimit = 8

func checkAffectedRowCount(history keyHistory) error {
	if len(history.versions) > affectedRowLimit {
		return fmt.Errorf("a merge reads %d rows, expected at most %d", len(history.versions), affectedRowLimit)
	}
	return nil
}

func TestMergeReadsTargetBeneathReplacedNullVersion(t *testing.T) {
	edit := makeEditOfNull(0)
	history := makeReplacedNullRows().loadAffectedHistory(t, edit, makeVersion(4, 2))
	if history.assignTargets(keyEdits{edit}, object.Version{}); edit.target.Version != makeVersion(1, 40) {
		t.Errorf("the target of the edit is %v, expected 1.40", edit.target.Version)
	}
	require.NoError(t, checkAffectedRowCount(history))
}

func TestMergeReadsReplacementOfCopiedNullVersion(t *testing.T) {
	rows, edit := makeReplacedNullRows(), makeEditOfNull(object.KeyEditIsCopy)
	rows.addNamedVersions(makeVersion(2, 3), 1)
	history := rows.loadAffectedHistory(t, edit, makeVersion(4, 2))
	if !history.wasFoundRemoved(edit, object.Version{}) {
		t.Error("the source of the self-copy existed at 3.2, expected its replacement at 2.1")
	}
	require.NoError(t, checkAffectedRowCount(history))
}

func TestMergeReadsVersionBeneathPastImplicitMarker(t *testing.T) {
	rows, marker := testHistoryRows{}, makeVersion(2, 1)
	rows.addNamedVersions(makeVersion(1, 1), 40)
	rows.addRemovedNull(marker, makeVersion(4, 1), object.ContentIsImplicitMarker)
	rows.addNamedVersions(makeVersion(2, 3), 1)
	history := rows.loadAffectedHistory(t, makeEditOfNull(0), makeVersion(2, 2)) // 2.2 has no row, so its range ends at the marker.
	if !history.hadNamedVersionAt(marker) {
		t.Errorf("the history has no version beneath the marker %v, expected 1.40", marker)
	}
	require.NoError(t, checkAffectedRowCount(history))
}

func TestMergeReadsFewVersionsAboveCopiedNullVersion(t *testing.T) {
	rows := testHistoryRows{}
	rows.addRemovedNull(makeVersion(1, 100), makeVersion(4, 1), 0)
	rows.addNamedVersions(makeVersion(2, 1), 40)
	rows.addRemovedNull(makeVersion(2, 50), makeVersion(2, 51), 0)
	rows.addNamedVersions(makeVersion(2, 60), 40)
	edit := makeEditOfNull(object.KeyEditIsCopy)
	history := rows.loadAffectedHistory(t, edit, makeVersion(2, 99))
	if !history.wasFoundRemoved(edit, object.Version{}) {
		t.Error("the source of the self-copy existed at 3.2, expected its replacement at 2.50")
	}
	require.NoError(t, checkAffectedRowCount(history))
}

func TestDeletesOfANullVersionShareTheirBacklogEntries(t *testing.T) {
	const deleteCount = 20
	k := newTestDatedKey(t, 0, VersioningOff, true)
	k.sendWrite(Write{Operation: OperationPut})()
	k.drainBacklogs()
	k.failOver()
	for range deleteCount {
		k.sendWrite(Write{Operation: OperationDelete, Versioning: VersioningExact, Key: testKey})()
	}
	if entryCount := len(k.getPrimary().listBacklog()); entryCount > 3 {
		t.Errorf("%d deletes of one null version have %d backlog entries, expected those of the key, the removed version and the first delete", deleteCount, entryCount)
	}
}

func TestRemovedNullVersionsShareTheirBacklogEntries(t *testing.T) {
	const uploadCount = 20
	replica := newTestLink(t).a
	for range uploadCount {
		replica.write(&Write{Operation: OperationPut, Versioning: VersioningSuspended, Record: new(object.Record)})
		replica.deleteVersionByID(testKey)
	}
	var violation error
	if entryCount := len(replica.listBacklog()); entryCount > 3 {
		violation = fmt.Errorf("%d removed null versions of one key have %d backlog entries, expected at most 3", uploadCount, entryCount)
	}
	knownbug.ExpectFailure(t, "fix25-03", violation)
}
