package shard

import (
	"errors"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// testPointReader counts lookups, and fails a test that opens an iterator.
type testPointReader struct {
	rowReader
	t           *testing.T
	foundCount  int
	absentCount int
}

func (r *testPointReader) Get(key []byte) (rowstore.Row, bool, error) {
	row, found, err := r.rowReader.Get(key)
	if found {
		r.foundCount++
	} else {
		r.absentCount++
	}
	return row, found, err
}

func (r *testPointReader) NewIterator(lower, upper []byte) (rowstore.Iterator, error) {
	r.t.Errorf("an iterator was opened at %q, expected only point lookups", lower)
	return r.rowReader.NewIterator(lower, upper)
}

func TestCurrentVersionNeedsOnlyPointLookups(t *testing.T) {
	replica := newTestReplica(t, topology.ClusterA)
	requireCurrent := func(expected object.Key, expectedFoundCount int) {
		t.Helper()
		source, row := replica.makeCursorSource(replica.getView()), new(recordRow)
		reader := &testPointReader{rowReader: source.rows, t: t}
		source.rows = reader
		require.NoError(t, replica.loadCurrentVersion(source, row, testKey))
		if row.key != expected || reader.foundCount != expectedFoundCount || reader.absentCount > 2 {
			t.Errorf("found %q with %d rows and %d misses, expected %q with %d rows and at most 2 misses", row.key.Name, reader.foundCount, reader.absentCount, expected.Name, expectedFoundCount)
		}
	}
	requireCurrent(testKey, 0)
	var versions []object.Key
	for range 2 * maxRecentRowCount {
		versions = append(versions, replica.putVersion(testKey, "body"))
	}
	for ; len(versions) > 0; versions = versions[:len(versions)-1] {
		requireCurrent(versions[len(versions)-1], 2)
		replica.removeVersion(versions[len(versions)-1], nil)
	}
	requireCurrent(testKey, 1)
}

func TestSummaryIsDeletedWithTheLastRowOfItsObject(t *testing.T) {
	link := newTestLink(t)
	for range 2 * maxRecentRowCount {
		link.a.putVersion(testKey, "body")
	}
	link.shipAll()
	link.a.purgePrefix(testKey.Name)
	link.finishMaintenance()
	link.finishMaintenance()
	for _, endpoint := range link.listEndpoints() {
		if _, found, err := endpoint.table.Load().Get(makeSummaryKey(testKey)); found || err != nil {
			t.Errorf("the lookup of the summary in cluster %v after a purge: found %t, error %v", endpoint.cluster, found, err)
		}
	}
}

func TestVersionsAreSummarizedAndDigestedBetweenWrites(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		replica := newUnsummarizedReplica(t, topology.ClusterA)
		var versions []object.Key
		runWrite := func() {
			switch name := rapid.SampledFrom(versionedNames).Draw(t, "name"); rapid.IntRange(0, 9).Draw(t, "operation") {
			case 0:
				replica.purgePrefix(name)
			case 1, 2, 3:
				if len(versions) > 0 {
					replica.removeVersion(rapid.SampledFrom(versions).Draw(t, "removed"), nil)
				}
			case 4:
				stable := replica.getStatus().Version
				replica.run(&SweepPrefixes{Stable: stable, Steps: require.Value(replica.PlanSweep(object.Key{}))})
				replica.run(&CollectTombstones{Stable: stable})
			default:
				versions = append(versions, replica.putVersion(makeNamedKey(name), name))
			}
		}
		for range 20 {
			runWrite()
		}
		for step := 0; step < 10 || require.Value(replica.PlanSummaries()) != nil; step++ {
			replica.run(&SummarizeVersions{RowLimit: 2})
			replica.run(&DigestRecords{RowLimit: 2})
			runWrite()
			replica.reload()
			replica.checkCurrentVersions()
			require.NoError(t, replica.CheckCounters())
		}
	})
}

func TestCheckCountersFindsAWrongSummary(t *testing.T) {
	for name, damage := range map[string]func(*versionSummary){
		"head":      func(s *versionSummary) { s.head.Version.Sequence-- },
		"highest":   func(s *versionSummary) { s.highest.Version.Sequence-- },
		"date":      func(s *versionSummary) { s.latestDate = -1 },
		"row count": func(s *versionSummary) { s.rowCount++ },
		"recent":    func(s *versionSummary) { s.recent[0].latest.Sequence++ },
		"gap":       func(s *versionSummary) { s.gap.high = s.highest },
		"others":    func(s *versionSummary) { s.latestOfOthers = object.Version{} },
	} {
		replica := newTestReplica(t, topology.ClusterA)
		replica.ignoresInvariants = true
		for range maxRecentRowCount + 1 {
			replica.putVersion(testKey, "body")
		}
		require.NoError(t, replica.CheckCounters())
		var summary versionSummary
		require.NoError(t, summary.loadRow(replica.table.Load(), makeSummaryKey(testKey)))
		damage(&summary)
		batch := replica.table.Load().NewBatch()
		batch.Set(makeSummaryKey(testKey), summary.appendEncoding(nil), rowstore.Body{})
		require.NoError(t, batch.Commit())
		if err := replica.CheckCounters(); !errors.Is(err, ErrCounterMismatch) {
			t.Errorf("CheckCounters with a wrong %s returned %v, expected ErrCounterMismatch", name, err)
		}
	}
}

func TestReadBetweenCommitAndPublishTakesASnapshot(t *testing.T) {
	replica := newTestReplica(t, topology.ClusterA)
	replica.putVersion(testKey, "body")
	batch := replica.table.Load().NewBatch()
	require.NoError(t, errors.Join(replica.Apply(batch, nil), batch.Commit()))
	if require.Value(replica.loadCurrentWithoutSnapshot(new(recordRow), testKey)) {
		t.Error("a read before Publish took no snapshot, although its state may be older than its rows")
	}
	if replica.Publish(); !require.Value(replica.loadCurrentWithoutSnapshot(new(recordRow), testKey)) {
		t.Error("a read after Publish needs a snapshot")
	}
}

func TestUploadGetsTheSameDateWithoutReadingAnOldHead(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		replicas := [2]*testReplica{newTestReplica(t, topology.ClusterA), newUnsummarizedReplica(t, topology.ClusterA)}
		var versions []object.Key
		now := int64(1 << 40)
		for range 12 {
			now += rapid.SampledFrom([]int64{0, 400, 1000, 2 * maxGatewayOffset, 3 * maxGatewayOffset, -3 * maxGatewayOffset, -2 * object.MaxDateLead}).Draw(t, "step")
			write := Write{
				Operation:  rapid.SampledFrom([]Operation{OperationPut, OperationPut, OperationDelete}).Draw(t, "operation"),
				Versioning: rapid.SampledFrom([]Versioning{VersioningEnabled, VersioningEnabled, VersioningSuspended}).Draw(t, "versioning"),
				Time:       now, leaderClock: object.ClockReading{Time: now + rapid.Int64Range(-maxGatewayOffset, maxGatewayOffset).Draw(t, "offset"), ClockID: 1},
			}
			if write.Operation == OperationDelete && len(versions) > 0 && rapid.Bool().Draw(t, "removes") {
				write.Key, write.Versioning = rapid.SampledFrom(versions).Draw(t, "removed"), VersioningExact
			}
			var records [2]*object.Record
			for index, replica := range replicas {
				sent := write
				sent.Record = makeInlineRecord("")
				key := testKey.MakeVersionKey(replica.write(&sent).Target.GetID())
				records[index], _ = replica.read(key)
				versions = append(versions, key)
			}
			if !reflect.DeepEqual(records[0], records[1]) {
				t.Fatalf("the record is %+v with summaries and %+v without", records[0], records[1])
			}
		}
	})
}
