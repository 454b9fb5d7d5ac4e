package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/tools/require"
)

//msgp:ignore hotKeyWorkload

// hotKeyWorkload has the writes to testKey that each cluster repeats around a failover from a to b.
type hotKeyWorkload struct {
	name                             string
	writeOldPrimary, writeNewPrimary func(*testEndpoint)
}

var hotKeyWorkloads = []hotKeyWorkload{
	{"uploads", addPublicVersion, addPublicVersion},
	{"markers", func(e *testEndpoint) { addDeleteMarker(e); addPublicVersion(e) }, addDeleteMarker},
	{"tag-edits", addPublicVersion, func(e *testEndpoint) { e.editKey(2, object.TagsRegister) }},
	{"acl-edits", addPublicVersion, func(e *testEndpoint) { e.editKey(2, object.ACLRegister) }},
	{"self-copies", addPublicVersion, copyCurrentVersion},
	{"removals", addAndRemoveVersion, func(e *testEndpoint) { e.editKey(2, object.TagsRegister) }},
}

func makePublicRecord() *object.Record {
	return &object.Record{ACL: object.ACL{Grants: object.Grants{{Grantee: object.AllUsers, Permission: object.PermissionRead}}}}
}

func addPublicVersion(e *testEndpoint) {
	e.write(&Write{HasKeyUnits: true, Operation: OperationPut, Versioning: VersioningEnabled, Record: makePublicRecord()})
}

func addDeleteMarker(e *testEndpoint) {
	e.write(&Write{HasKeyUnits: true, Operation: OperationDelete, Versioning: VersioningEnabled})
}

func addAndRemoveVersion(e *testEndpoint) {
	e.write(&Write{HasKeyUnits: true, Operation: OperationDelete, Versioning: VersioningExact, Key: e.addKeyVersion()})
}

func copyCurrentVersion(e *testEndpoint) {
	current, _ := e.read(testKey.MakeVersionKey(object.CurrentVersionID))
	record := makePublicRecord()
	record.Content.Source = new(current.Content.GetOrigin())
	e.write(&Write{HasKeyUnits: true, Operation: OperationPut, Versioning: VersioningEnabled, Record: record, Registers: object.HeadersRegister | object.ACLRegister})
}

// prepareDrain repeats the writes writeCount times, after one key edit on the new primary. It returns
// that cluster and the merges of the drain, each of which has one unit with up to dueCount due records.
func (w hotKeyWorkload) prepareDrain(t testingT, writeCount, dueCount int) (receiver *testEndpoint, merges []*Merge) {
	link := newTestLink(t)
	addPublicVersion(link.a)
	link.finishMaintenance()
	link.b.editKey(2, object.TagsRegister)
	for range writeCount {
		w.writeOldPrimary(link.a)
		w.writeNewPrimary(link.b)
	}
	source, release, err := link.a.OpenUnitSource()
	require.NoError(t, err)
	defer release()
	for entries := range slices.Chunk(link.a.listBacklog(), dueCount) {
		merge, query := &Merge{Epoch: 1, HasUnits: true}, UnitQuery{Key: testKey, Shipped: link.a.getStatus().Shipped, RowLimit: 32}
		for _, entry := range entries {
			query.Offers = append(query.Offers, Offer{Key: entry.Key})
		}
		require.NoError(t, source.AppendUnit(merge, query))
		merges = append(merges, merge)
	}
	return link.b, merges
}

// mergeAllOffers applies merge, and fails unless that settles every offer.
func (e *testEndpoint) mergeAllOffers(merge *Merge) {
	for index, outcome := range e.run(merge).([]Outcome) {
		if !outcome.IsSettled() {
			e.t.Fatalf("offer %d has outcome %d, expected a settled one", index, outcome)
		}
	}
}

func TestMergeScansAHotKeyOncePerUnit(t *testing.T) {
	const writeCount, maxRowsPerOffer = 300, 4 * (maxReportedKeyEdits + 2) // An offer is evaluated twice, and reads edits and the versions between them.
	for _, workload := range hotKeyWorkloads {
		t.Run(workload.name, func(t *testing.T) {
			receiver, merges := workload.prepareDrain(t, writeCount, 16)
			for index, merge := range merges {
				before := receiver.store.GetStatistics().ScannedRowCount
				receiver.mergeAllOffers(merge)
				rowCount := int(receiver.store.GetStatistics().ScannedRowCount - before)
				if limit := len(receiver.listStoredKeys()) + maxRowsPerOffer*len(merge.Offers); rowCount == 0 || rowCount > limit {
					t.Fatalf("merge %d scanned %d rows for %d offers, expected 1 to %d", index, rowCount, len(merge.Offers), limit)
				}
			}
		})
	}
}

// BenchmarkDrainHotKey applies the drain of a key with 3,000 writes in each cluster. The longest merge is the delay of the shard's other writes.
func BenchmarkDrainHotKey(b *testing.B) {
	for _, workload := range hotKeyWorkloads {
		b.Run(workload.name, func(b *testing.B) {
			var longest time.Duration
			for range b.N {
				b.StopTimer()
				receiver, merges := workload.prepareDrain(b, 3000, 128)
				b.StartTimer()
				for _, merge := range merges {
					start := time.Now()
					receiver.mergeAllOffers(merge)
					longest = max(longest, time.Since(start))
				}
			}
			b.ReportMetric(longest.Seconds()*1000, "max-ms/merge")
		})
	}
}
