package shard

import (
	"maps"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

const testMarkerText = "(marker)"

// requireHeld checks the inline bodies of what ListHeld returns for epoch 1, in the order of their rows.
func (r *testReplica) requireHeld(expected ...string) {
	r.t.Helper()
	page, err := r.ListHeld(1, 1, makeNamedKey(""), nil)
	require.NoError(r.t, err)
	var bodies []string
	for _, held := range page.Keys {
		record, body, _, err := r.LocateHeld(held.Key.MakeVersionKey(held.Version.GetID()), held.Version.Version, nil)
		if require.NoError(r.t, err); !record.HasContent() {
			body = []byte(testMarkerText)
		}
		bodies = append(bodies, string(body))
	}
	if !slices.Equal(bodies, expected) {
		r.t.Fatalf("the held copies are %q, expected %q", bodies, expected)
	}
}

func (r *testReplica) requireHeldUsage(expected BucketUsage) {
	r.t.Helper()
	usages, err := r.ReadHeldUsage(1)
	require.NoError(r.t, err)
	var total BucketUsage
	for _, hold := range r.ListHolds() {
		total = total.Add(BucketUsage{Objects: hold.CopyCount, Bytes: hold.ByteCount})
	}
	hasEmptyRow := slices.Contains(slices.Collect(maps.Values(usages)), BucketUsage{})
	if usages[testKey.Bucket] != expected || total != expected || hasEmptyRow {
		r.t.Fatalf("the held usage is %+v with the total %+v, expected %+v", usages, total, expected)
	}
}

func (r *testReplica) releaseHeld(template ReleaseHeld) {
	for from, hasMore := []byte(nil), true; hasMore; hasMore = from != nil {
		command, next, err := r.PlanHeldRelease(template, from)
		require.NoError(r.t, err)
		r.run(command)
		from = next
	}
}

// removeWithHold runs a delete in epoch 2, during the hold period of epoch 1.
func (r *testReplica) removeWithHold(key object.Key, versioning Versioning) WriteResult {
	return r.write(&Write{Epoch: 2, HoldEpoch: 1, Operation: OperationDelete, Key: key, Versioning: versioning})
}

func (e *testEndpoint) shipWithHold(key object.Key, isCompleteCopy bool) {
	offer := e.readOffer(key)
	offer.merge.HoldEpoch, offer.merge.IsCompleteCopy = 1, isCompleteCopy
	offer.deliver()
	offer.acknowledge()
}

func TestWritesHoldOnlyContentFromBeforeTheFailover(t *testing.T) {
	replica := newTestReplica(t, topology.ClusterB)
	for _, name := range []string{"deleted", "edited", "late", "overwritten"} {
		replica.put(makeNamedKey(name), name)
	}
	replica.removeWithHold(makeNamedKey("deleted"), VersioningOff)
	replica.write(&Write{HoldEpoch: 1, Operation: OperationEdit, Key: makeNamedKey("edited"), Record: new(object.Record), Registers: object.TagsRegister})
	for range 2 {
		replica.write(&Write{HoldEpoch: 1, Operation: OperationPut, Key: makeNamedKey("overwritten"), Record: makeInlineRecord("new")}, []byte("new"))
	}
	replica.write(&Write{Operation: OperationDelete, Key: makeNamedKey("late")})
	replica.reload()
	replica.requireHeld("deleted", "overwritten")
	replica.requireHeldUsage(BucketUsage{Objects: 2, Bytes: int64(len("deleted" + "overwritten"))})
	if count := replica.CountRetainedCopies(); count != 0 {
		t.Errorf("%d copies would need a write-off, expected 0", count)
	}
}

func TestMergedDeleteIsHeldAfterItsTombstoneIsCollected(t *testing.T) {
	link := newTestLink(t)
	link.a.put(testKey, "pack")
	link.a.shipKey(testKey)
	link.a.write(&Write{Operation: OperationDelete})
	link.b.run(&AdvanceEpoch{Epoch: 2})
	link.a.shipWithHold(testKey, false)
	link.finishMaintenance()
	link.b.requireHeld("pack")
}

func TestRemovedVersionAndDeleteMarkerAreHeld(t *testing.T) {
	replica := newTestReplica(t, topology.ClusterB)
	version := replica.write(&Write{Operation: OperationPut, Versioning: VersioningEnabled, Record: makeInlineRecord("first")}, []byte("first")).Target
	replica.removeWithHold(testKey, VersioningEnabled)
	replica.requireHeld(testMarkerText)
	replica.removeWithHold(testKey.MakeVersionKey(version.GetID()), VersioningExact)
	replica.requireHeld("first", testMarkerText)
}

func TestCompleteCopyHoldsNoDeleteMarker(t *testing.T) {
	for isCompleteCopy, expected := range map[bool][]string{true: nil, false: {testMarkerText}} {
		link := newTestLink(t)
		marker := link.a.write(&Write{Operation: OperationDelete, Versioning: VersioningEnabled}).Target
		link.a.shipWithHold(testKey.MakeVersionKey(marker.GetID()), isCompleteCopy)
		link.b.requireHeld(expected...)
	}
}

func TestPurgeErasesHeldCopiesAndHoldsNothing(t *testing.T) {
	b := newTestLink(t).b
	b.put(makeNamedKey("photo/held"), "held")
	b.put(makeNamedKey("photo/live"), "live")
	b.removeWithHold(makeNamedKey("photo/held"), VersioningOff)
	b.purgePrefix("photo/")
	b.removeWithHold(makeNamedKey("photo/live"), VersioningOff)
	b.requireHeld()
	b.sweepPrefixes()
	b.requireHeldUsage(BucketUsage{})
	if count := b.countRows(prefixRetained); count != 0 {
		t.Errorf("%d retained rows outlived the purge, expected 0", count)
	}
}

func TestHeldAndSupersededCopiesShareABodyAndEndSeparately(t *testing.T) {
	for _, isEvictedFirst := range []bool{true, false} {
		link := newSupersedingLink(t)
		link.a.put(testKey, "unshipped")
		link.b.shipWithHold(testKey, false)
		if isEvictedFirst {
			link.a.releaseHeld(ReleaseHeld{Epoch: 1, Below: 1, EvictedAt: 1})
			link.a.requireRetained(1, "unshipped")
		} else {
			link.a.expireEpoch(1)
		}
		link.a.requireHeld("unshipped")
		link.a.expireEpoch(1)
		link.a.releaseHeld(ReleaseHeld{Epoch: 1, Below: 1})
		if count, holds := link.a.countRows(prefixRetained), link.a.ListHolds(); count != 0 || len(holds) != 0 {
			t.Errorf("%d retained rows and the holds %+v remain, expected none", count, holds)
		}
	}
}

func TestEvictionFollowsTheOrderOfRemovalsAndReleasesBlobs(t *testing.T) {
	replica := newTestReplica(t, topology.ClusterB)
	blob, chunk := object.BlobID{1}, []byte("chunk")
	replica.run(&StageChunk{Blob: blob, Anchor: blob, CRC: object.ComputeCRC(chunk)}, chunk)
	replica.write(&Write{Operation: OperationPut, Key: makeNamedKey("video"), Record: &object.Record{Content: object.Content{Size: 5, Parts: []object.Part{{Blob: blob, Size: 5}}}}})
	replica.put(testKey, "photo")
	replica.removeWithHold(makeNamedKey("video"), VersioningOff)
	replica.removeWithHold(testKey, VersioningOff)
	if blobs := require.Value(replica.ListUnreferencedBlobs()); len(blobs) != 0 {
		t.Fatalf("the blobs %+v of a held copy are unreferenced", blobs)
	}
	for range 2 {
		replica.releaseHeld(ReleaseHeld{Epoch: 1, Below: 1, EvictedAt: 7})
	}
	replica.requireHeld("photo")
	expected := []Hold{{Epoch: 1, CopyCount: 1, ByteCount: 5, NextSequence: 2, EvictedBelow: 1, EvictedCount: 1, EvictedBytes: 5, EvictedAt: 7}}
	if holds, blobs := replica.ListHolds(), require.Value(replica.ListUnreferencedBlobs()); !slices.Equal(holds, expected) || len(blobs) != 1 {
		t.Errorf("the holds are %+v with %d unreferenced blobs, expected %+v and 1", holds, len(blobs), expected)
	}
}

func TestContentThatARepairBroughtBackIsHeldOnce(t *testing.T) {
	link := newTestLink(t)
	link.a.put(testKey, "photo")
	repair := link.a.readOffer(testKey)
	link.a.shipKey(testKey)
	link.b.removeWithHold(testKey, VersioningOff)
	link.finishMaintenance()
	repair.merge.RestoreMissing = true
	repair.deliver()
	if record, _ := link.b.read(testKey); record == nil || !record.HasContent() {
		t.Fatalf("the repair left the record %+v, expected the content", record)
	}
	link.b.removeWithHold(testKey, VersioningOff)
	link.b.requireHeld("photo")
	link.b.requireHeldUsage(BucketUsage{Objects: 1, Bytes: int64(len("photo"))})
}

func TestContentIsNotWrittenBackAfterItsPurge(t *testing.T) {
	link := newTestLink(t)
	key := makeNamedKey("photo/held")
	origin := link.a.put(key, "photo").Version
	link.a.shipKey(key)
	writeBack := func(origin object.Version) WriteStatus {
		return link.a.write(&Write{Operation: OperationPut, Key: key, Record: makeInlineRecord("photo"), Condition: &Condition{IfNotPurgedAfter: &origin}}, []byte("photo")).Status
	}
	link.a.purgePrefix("photo/")
	if status := writeBack(origin); status != StatusNoSuchKey {
		t.Errorf("beneath the prefix tombstone the status is %v, expected StatusNoSuchKey", status)
	}
	link.a.shipKey(makeNamedKey("photo/").MakePrefixKey())
	link.a.sweepPrefixes()
	link.b.sweepPrefixes()
	link.finishMaintenance()
	if purge := require.Value(link.a.FindPurgeVersion(key)); purge != (object.Version{}) {
		t.Fatalf("the prefix tombstone %v remains, expected its collection", purge)
	}
	if status := writeBack(origin); status != StatusNoSuchKey {
		t.Errorf("after the collection the status is %v, expected StatusNoSuchKey", status)
	}
	if status := writeBack(link.a.put(key, "later").Version); status != StatusApplied {
		t.Errorf("for content from after the purge the status is %v, expected StatusApplied", status)
	}
}
