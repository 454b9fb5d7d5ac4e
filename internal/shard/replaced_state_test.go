package shard

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

const testMergeTime = 1_800_000_000_000

var (
	testPublicGrants = object.Grants{{Grantee: object.AllUsers, Permission: object.PermissionRead}}
	testDigestHeader = object.Pair{Name: "x-amz-meta-md5chksum", Value: "seen"}
	namesNullVersion = RestatedState{Version: object.NullVersionID.Version}
)

// makeOldRecord returns an empty upload of epoch 1.
func makeOldRecord(sequence uint64, grants object.Grants, headers ...object.Pair) object.Record {
	record := object.Record{Content: object.Content{Owner: "owner", MD5: [16]byte{byte(sequence)}}, Headers: object.Headers{Values: headers}, ACL: object.ACL{Grants: grants}}
	record.SetVersions(object.AllRegisters, object.Version{Epoch: 1, Sequence: sequence})
	return record
}

// startReplacedKey returns a new primary on which the drain has replaced a public testKey at testMergeTime.
func startReplacedKey(t *testing.T) *testReplica {
	replica := newTestReplica(t, topology.ClusterB)
	replica.run(&Merge{Epoch: 1, HasUnits: true, Offers: []Offer{{Key: testKey, Record: makeOldRecord(1, testPublicGrants, testDigestHeader)}}})
	replica.run(&Merge{Epoch: 2, HasUnits: true, ReceivedAt: testMergeTime, Offers: []Offer{{Key: testKey, Record: makeOldRecord(2, nil)}}})
	return replica
}

func makeRestatingEdit(time int64) *Write {
	record := &object.Record{Headers: object.Headers{Values: []object.Pair{testDigestHeader}}}
	return &Write{Operation: OperationEdit, Time: time, Registers: object.HeadersRegister | object.ACLRegister, Record: record, Restated: new(RestatedState)}
}

func (r *testReplica) loadReplacedState(key object.Key) *replacedState {
	var row recordRow
	require.NoError(r.t, row.loadStored(r.table.Load(), key))
	return row.Replaced
}

func TestReplacedStateCountsWithinItsWindowOnEitherClock(t *testing.T) {
	window := ReplacedStateWindow.Milliseconds()
	for offset, expected := range map[int64]WriteStatus{
		0: StatusStateReplaced, window - 1: StatusStateReplaced, 1 - window: StatusStateReplaced, window: StatusApplied, -window: StatusApplied,
	} {
		replica := startReplacedKey(t)
		replica.reload()
		if status := replica.write(makeRestatingEdit(testMergeTime + offset)).Status; status != expected {
			t.Errorf("an edit %d ms after the merge has status %d, expected %d", offset, status, expected)
		}
	}
}

func TestLaterMergeKeepsTheFirstHashesAndRestartsTheWindow(t *testing.T) {
	replica, now := startReplacedKey(t), int64(testMergeTime)
	for sequence := range uint64(2 * maxReplacedStateCount) {
		now += ReplacedStateWindow.Milliseconds() - 1
		record := makeOldRecord(3+sequence, nil, object.Pair{Name: testDigestHeader.Name, Value: fmt.Sprint(sequence)})
		replica.run(&Merge{Epoch: 2, HasUnits: true, ReceivedAt: now, Offers: []Offer{{Key: testKey, Record: record}}})
	}
	if status := replica.write(makeRestatingEdit(now + 1)).Status; status != StatusStateReplaced {
		t.Errorf("the edit has status %d, expected StatusStateReplaced", status)
	}
	if count := len(replica.loadReplacedState(testKey).Hashes); count != maxReplacedStateCount {
		t.Errorf("the row has %d earlier states, expected %d", count, maxReplacedStateCount)
	}
}

func TestWriteOfAnEarlierClusterVersionIgnoresReplacedState(t *testing.T) {
	edit := makeRestatingEdit(testMergeTime)
	edit.ClusterVersion = release.VersionKeyUnits
	if status := startReplacedKey(t).write(edit).Status; status != StatusApplied {
		t.Errorf("the edit has status %d, expected StatusApplied, as on a replica of the earlier release", status)
	}
	if err := ValidateCommand(EncodeCommand(&Merge{ReceivedAt: testMergeTime}), release.VersionKeyUnits); err == nil {
		t.Error("a merge with ReceivedAt is valid before its cluster version")
	}
}

func TestReplacedStateGoesWithTheContent(t *testing.T) {
	tombstone := object.NewTombstone(object.Version{Epoch: 1, Sequence: 3})
	for name, change := range map[string]func(*testReplica){
		"upload": func(r *testReplica) { r.put(testKey, "new") },
		"delete": func(r *testReplica) { r.write(&Write{Operation: OperationDelete}) },
		"drained delete": func(r *testReplica) {
			r.run(&Merge{Epoch: 2, HasUnits: true, ReceivedAt: testMergeTime, Offers: []Offer{{Key: testKey, Record: tombstone}}})
		},
	} {
		replica := startReplacedKey(t)
		if change(replica); replica.loadReplacedState(testKey) != nil {
			t.Errorf("after the %s, the row has the hashes %+v", name, replica.loadReplacedState(testKey))
		}
	}
	replica, newKey := startReplacedKey(t), object.Key{Bucket: testKey.Bucket, Name: "new"}
	replica.run(&Merge{Epoch: 2, HasUnits: true, ReceivedAt: testMergeTime, Offers: []Offer{{Key: testKey, Record: makeOldRecord(3, nil)}, {Key: newKey, Record: makeOldRecord(4, nil)}}})
	if replaced := replica.loadReplacedState(newKey); replaced != nil {
		t.Errorf("a key that replaced nothing has the state %+v", replaced)
	}
}

func TestCheckAgainstPullProtectsWhatThePullReplaced(t *testing.T) {
	makeVersion := func(sequence uint64, grants object.Grants) object.Record {
		record := makeOldRecord(sequence, grants)
		record.Content.Flags = object.ContentHasVersionID
		return record
	}
	public, private, publicVersion, privateVersion := makeOldRecord(1, testPublicGrants), makeOldRecord(2, nil), makeVersion(1, testPublicGrants), makeVersion(2, nil)
	revoked := public
	revoked.ACL = private.ACL
	for name, test := range map[string]struct {
		before, after object.Record
		restated      RestatedState
		expected      WriteStatus
		keepsGrants   bool
	}{
		"no change":                 {before: public, after: public, restated: namesNullVersion, keepsGrants: true},
		"revocation":                {before: public, after: revoked, restated: RestatedState{NamesContent: true}},
		"private upload":            {before: public, after: private},
		"ETag of the pulled upload": {before: public, after: private, restated: RestatedState{NamesContent: true}, keepsGrants: true},
		"ID of the pulled version":  {before: publicVersion, after: privateVersion, restated: RestatedState{Version: privateVersion.Content.Version}, keepsGrants: true},
		"replaced null version":     {before: public, after: private, restated: namesNullVersion, expected: StatusStateReplaced},
		"noncurrent null version":   {before: publicVersion, after: private, restated: namesNullVersion, expected: StatusStateReplaced},
		"covered version":           {before: publicVersion, after: privateVersion, restated: RestatedState{Version: publicVersion.Content.Version}, expected: StatusStateReplaced},
	} {
		write := Write{Operation: OperationPut, Record: &object.Record{ACL: object.ACL{Grants: testPublicGrants}}, Restated: &test.restated}
		status := write.CheckAgainstPull(&test.before, &test.after)
		if hasGrants := len(write.Record.ACL.Grants) > 0; status != test.expected || (status == StatusApplied && hasGrants != test.keepsGrants) {
			t.Errorf("%s: the status is %d and the grants are %v, expected %d and grants: %t", name, status, write.Record.ACL.Grants, test.expected, test.keepsGrants)
		}
	}
}

// BenchmarkMergeOverwrites measures the cost of a replacedState to a merge that overwrites keys which are in memory.
func BenchmarkMergeOverwrites(b *testing.B) {
	const offerCount = 256
	for _, kind := range []string{"private", "shared"} {
		for _, receivedAt := range []int64{0, testMergeTime} {
			b.Run(fmt.Sprintf("%s/primary=%t", kind, receivedAt != 0), func(b *testing.B) {
				replica, sequence := newTestReplica(b, topology.ClusterB), uint64(0)
				merge := Merge{Epoch: 2, HasUnits: true, ReceivedAt: receivedAt, Offers: make([]Offer, offerCount)}
				for index := range merge.Offers {
					merge.Offers[index].Key = object.Key{Bucket: 1, Name: fmt.Sprint("albums/2026/photo-", index)}
				}
				for b.Loop() {
					sequence++
					record := makeOldRecord(sequence, nil, object.Pair{Name: "content-type", Value: "image/jpeg"})
					if kind == "shared" {
						record = makeOldRecord(sequence, testPublicGrants, object.Pair{Name: testDigestHeader.Name, Value: fmt.Sprint(sequence)})
					}
					for index := range merge.Offers {
						merge.Offers[index].Record = record
					}
					replica.runBatch(EncodeCommand(&merge))
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*offerCount), "ns/record")
			})
		}
	}
}
