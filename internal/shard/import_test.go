package shard

import (
	"reflect"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// testUnitRowLimit is the limit of package replication.
const testUnitRowLimit = 32

// newImportWrite returns the import of a version and a delete marker above it.
func newImportWrite(key object.Key) *Write {
	return &Write{Operation: OperationImport, Key: key, Versioning: VersioningEnabled, Revision: 5, Imported: []object.Record{
		{Content: object.Content{Flags: object.ContentHasVersionID}, Headers: object.Headers{ModifiedAt: 1000}},
		{Content: object.Content{Flags: object.ContentHasVersionID | object.ContentIsDeleteMarker}, Headers: object.Headers{ModifiedAt: 2000}},
	}}
}

func TestImportStoresAllVersionsOrNone(t *testing.T) {
	replica, key := newTestLink(t).a, makeNamedKey("key")
	unsettled, incomplete := newImportWrite(key), newImportWrite(key)
	unsettled.IsKeyUnsettled = true
	incomplete.Imported = append(incomplete.Imported, object.Record{Content: object.Content{Size: 1, Parts: []object.Part{{Blob: object.BlobID{1}, Size: 1}}}})
	for expected, write := range map[WriteStatus]*Write{StatusKeyUnsettled: unsettled, StatusMissingChunks: incomplete} {
		if status := replica.write(write).Status; status != expected || require.Value(replica.ReadImportState(key, true)).HasRecord {
			t.Fatalf("the import has status %d or has left a record, expected status %d", status, expected)
		}
	}
	for _, expected := range []WriteStatus{StatusApplied, StatusPreconditionFailed} {
		status, state := replica.write(newImportWrite(key)).Status, require.Value(replica.ReadImportState(key, true))
		if status != expected || len(state.Versions) != 2 || state.Versions[0].ModifiedAt != 1000 || !state.Versions[1].Info.Flags.IsDeleteMarker() || state.HasUserChange {
			t.Fatalf("the import has status %d and leaves %+v, expected status %d and both versions", status, state, expected)
		}
	}
}

func TestImportNeverFollowsAUsersDelete(t *testing.T) {
	key := makeNamedKey("key")
	for name, deletion := range map[string]Write{
		"delete":          {Operation: OperationDelete, Key: key},
		"purge":           {Operation: OperationDeletePrefix, Key: makeNamedKey("k")},
		"version removal": {Operation: OperationDelete, Key: key.MakeVersionKey(object.VersionID{Version: object.Version{Epoch: 1, Sequence: 1}}), Versioning: VersioningExact},
	} {
		t.Run(name, func(t *testing.T) {
			link := newTestLink(t)
			replica := link.a
			replica.write(&Write{Operation: OperationPut, Key: key, Record: new(object.Record), Versioning: min(deletion.Versioning, VersioningEnabled)})
			replica.write(&deletion)
			link.shipAll()
			replica.run(&SweepPrefixes{Steps: require.Value(replica.PlanSweep(object.Key{})), Stable: replica.getStable()})
			importing := []object.BucketID{key.Bucket}
			replica.run(&CollectTombstones{Stable: replica.getStable(), ImportingBuckets: importing, ImportRevision: 5})
			if status := replica.write(newImportWrite(key)).Status; status != StatusPreconditionFailed || replica.GetTombstoneCount() != 0 {
				t.Fatalf("the import has status %d, and %d tombstones are queued; expected a refusal and none", status, replica.GetTombstoneCount())
			}
			if command := require.Value(replica.PlanRequeue(importing)); command != nil {
				t.Fatalf("PlanRequeue returns %+v while the import is open", command)
			}

			// The import is closed, and a delayed write follows the collection.
			replica.run(require.Value(replica.PlanRequeue(nil)))
			replica.run(&CollectTombstones{Stable: replica.getStable(), ImportRevision: 6})
			status := replica.write(newImportWrite(key)).Status
			if state := require.Value(replica.ReadImportState(key, true)); status != StatusBucketFenced || state.HasRecord || require.Value(replica.PlanRequeue(nil)) != nil {
				t.Errorf("the delayed import has status %d and finds %+v, expected a fence and no kept tombstone", status, state)
			}
		})
	}
}

func TestImportStateListsRemovalsByTheirSequenceNumbers(t *testing.T) {
	replica, key := newTestLink(t).a, makeNamedKey("key")
	write := newImportWrite(key)
	write.Imported = slices.Insert(write.Imported, 1, object.Record{Headers: object.Headers{ModifiedAt: 1500}}) // A null version.
	replica.write(write)
	versions := require.Value(replica.ReadImportState(key, true)).Versions
	if first, last := versions[0].Info.Version, versions[2].Info.Version; last.Sequence != first.Sequence+2 {
		t.Fatalf("three imported versions span %s to %s, expected consecutive sequence numbers", first, last)
	}
	for _, version := range versions[:2] {
		replica.write(&Write{Operation: OperationDelete, Key: key.MakeVersionKey(version.Info.GetID()), Versioning: VersioningExact, ClusterVersion: release.VersionRecoveryRules})
	}
	expected := &ImportRemovals{Versions: []object.Version{versions[1].Info.Version, versions[0].Info.Version}, Imported: versions[0].Info.Version, ReplacesNull: true, HasImported: true}
	if actual := require.Value(replica.ReadImportState(key, true)).Removals; !reflect.DeepEqual(actual, expected) {
		t.Errorf("the removals are %+v, expected %+v", actual, expected)
	}
}

func TestImportedVersionsOfOneSecondShareTheirDate(t *testing.T) {
	for _, clusterVersion := range []release.ClusterVersion{release.VersionSettledKeys, release.VersionRecoveryRules} {
		replica, key := newTestLink(t).a, makeNamedKey("key")
		write := &Write{Operation: OperationImport, Key: key, Versioning: VersioningEnabled, ClusterVersion: clusterVersion}
		for _, date := range []int64{1000, 2100, 2900} {
			write.Imported = append(write.Imported, object.Record{Content: object.Content{Flags: object.ContentHasVersionID}, Headers: object.Headers{ModifiedAt: date}})
		}
		replica.write(write)
		for index, version := range require.Value(replica.ReadImportState(key, true)).Versions {
			record, _ := replica.read(key.MakeVersionKey(version.Info.GetID()))
			expected := object.Date{Time: write.Imported[index].Headers.ModifiedAt, Epoch: 1, IsShared: index > 0 && clusterVersion >= release.VersionRecoveryRules}
			if date := record.GetDate(); date != expected {
				t.Errorf("version %d has date %+v under cluster version %d, expected %+v", index, date, clusterVersion, expected)
			}
		}
	}
}

func TestNoTombstoneMergesAheadOfAnImportedKey(t *testing.T) {
	for name, selectRemoved := range map[string]func(*testReplica, []ImportedVersion) object.Key{
		"null version":  func(*testReplica, []ImportedVersion) object.Key { return testKey },
		"named version": func(_ *testReplica, v []ImportedVersion) object.Key { return testKey.MakeVersionKey(v[1].Info.GetID()) },
		"user's upload": func(r *testReplica, _ []ImportedVersion) object.Key { return r.putVersion(testKey, "upload") },
	} {
		t.Run(name, func(t *testing.T) {
			sender, receiver := newTestReplica(t, topology.ClusterA), newTestReplica(t, topology.ClusterB)
			write := &Write{Operation: OperationImport, Key: testKey, Versioning: VersioningEnabled}
			for _, flags := range []object.ContentFlags{0, object.ContentHasVersionID, object.ContentHasVersionID} {
				record := makeInlineRecord("body")
				record.Content.Flags, record.Headers.ModifiedAt = flags, 1000
				write.Imported = append(write.Imported, *record)
			}
			sender.write(write, []byte("body"), []byte("body"), []byte("body"))
			removed := selectRemoved(sender, require.Value(sender.ReadImportState(testKey, true)).Versions)
			sender.removeVersion(removed, nil)

			source, release, err := sender.OpenUnitSource()
			require.NoError(t, err)
			defer release()
			merge := &Merge{Epoch: 1, HasUnits: true, TracksKnownChanges: true}
			require.NoError(t, source.AppendUnit(merge, UnitQuery{Key: testKey, Offers: []Offer{{Key: removed}}, RowLimit: testUnitRowLimit}))
			receiver.run(merge)
			if state := require.Value(receiver.ReadImportState(testKey, true)); state.HasRecord {
				t.Errorf("the peer has %+v after %d offers without bodies, expected no record", state, len(merge.Offers))
			}
		})
	}
}

// A user's version can reach the other cluster without the imported ones, so each of its records must show the import by itself.
func TestVersionAboveAnImportShowsThatItsKeyWasImported(t *testing.T) {
	for _, isImported := range []bool{false, true} {
		replica, key := newTestLink(t).a, makeNamedKey("key")
		if isImported {
			replica.write(newImportWrite(key))
		}
		write := func(operation Operation, key object.Key, versioning Versioning) object.Key {
			written := key.GetObjectKey().MakeVersionKey(replica.write(&Write{
				Operation: operation, Key: key, Record: new(object.Record), Versioning: versioning, IsImportOpen: true, ClusterVersion: release.VersionRecoveryRules,
			}).Target.GetID())
			var removals ImportRemovals
			if removals.addRecord(written, require.Value(replica.GetRecord(written))); removals.HasImported != isImported {
				t.Errorf("operation %d under versioning %d leaves HasImported=%t, expected %t", operation, versioning, removals.HasImported, isImported)
			}
			return written
		}
		upload := write(OperationPut, key, VersioningEnabled)
		write(OperationDelete, key, VersioningEnabled)
		write(OperationDelete, upload, VersioningExact)
		write(OperationPut, key, VersioningSuspended)
	}
}
