package admin

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"testing/synctest"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/testutil/transporttest"
	"github.com/epochstore/epochstore/internal/topology"
)

func newVersion(epoch object.Epoch, sequence uint64) object.Version {
	return object.Version{Epoch: epoch, Sequence: sequence}
}

func newRecord(version object.Version) *object.Record {
	record := new(object.Record)
	record.SetVersions(object.AllRegisters, version)
	return record
}

func TestClassifyDifference(t *testing.T) {
	bounds := map[topology.Site]versionBounds{
		topology.ClusterA: {started: newVersion(2, 0), shipped: newVersion(1, 10)},
		topology.ClusterB: {started: newVersion(2, 20), shipped: newVersion(2, 15)},
	}
	withTags := func(record *object.Record, version object.Version, value string) *object.Record {
		record.Tags = object.Tags{Version: version, Values: []object.Pair{{Name: "label", Value: value}}}
		return record
	}
	old, tombstone := newVersion(1, 1), new(object.NewTombstone(newVersion(1, 5)))
	for name, test := range map[string]struct {
		records  [2]*object.Record
		expected pairDifference
	}{
		"equal":               {[2]*object.Record{newRecord(old), newRecord(old)}, pairDifference{}},
		"collected tombstone": {[2]*object.Record{tombstone, nil}, pairDifference{}},
		"written meanwhile":   {[2]*object.Record{newRecord(old), newRecord(newVersion(2, 21))}, pairDifference{}},
		"later epoch":         {[2]*object.Record{newRecord(newVersion(3, 1)), nil}, pairDifference{}},
		"last unshipped":      {[2]*object.Record{nil, newRecord(newVersion(2, 20))}, pairDifference{kind: DifferenceUnshipped, registers: object.AllRegisters}},
		"first unshipped":     {[2]*object.Record{newRecord(newVersion(1, 11)), nil}, pairDifference{kind: DifferenceUnshipped, registers: object.AllRegisters}},
		"lost upload":         {[2]*object.Record{newRecord(newVersion(1, 10)), nil}, pairDifference{DifferenceMissing, object.AllRegisters, [2]bool{true, false}}},
		"lost by its issuer":  {[2]*object.Record{nil, newRecord(old)}, pairDifference{DifferenceMissing, object.AllRegisters, [2]bool{false, true}}},
		"lost delete":         {[2]*object.Record{tombstone, newRecord(old)}, pairDifference{DifferenceDiverged, object.AllRegisters, [2]bool{true, false}}},
		"lost in both directions": {
			[2]*object.Record{newRecord(newVersion(1, 2)), withTags(newRecord(old), newVersion(2, 1), "b")},
			pairDifference{DifferenceDiverged, object.AllRegisters, [2]bool{true, true}},
		},
		"bound edit awaits newer content": {
			[2]*object.Record{newRecord(newVersion(1, 11)), new(object.BindEdit(*newRecord(old), *withTags(new(object.Record), newVersion(2, 1), "b")))},
			pairDifference{kind: DifferenceUnshipped, registers: object.AllRegisters},
		},
		"one version with two values": {
			[2]*object.Record{withTags(newRecord(old), old, "a"), withTags(newRecord(old), old, "b")},
			pairDifference{kind: DifferenceConflicting, registers: object.TagsRegister},
		},
	} {
		var pair recordPair
		for index, record := range test.records {
			if record != nil {
				pair[index] = new(recordHasher).summarizeRecord(object.Key{Name: "key"}, record)
			}
		}
		if actual := pair.classifyDifference(bounds, pair); actual != test.expected {
			t.Errorf("%s: difference is %+v, expected %+v", name, actual, test.expected)
		}
	}
}

// memoryShard holds the records of bucket 1.
type memoryShard struct {
	names   []string // Sorted.
	records map[string]*object.Record
}

func (m *memoryShard) ScanRecords(from object.Key, visit func(object.Key, *object.Record) bool) error {
	for _, name := range m.names[sort.SearchStrings(m.names, from.Name):] {
		if !visit(object.Key{Bucket: 1, Name: name}, m.records[name]) {
			break
		}
	}
	return nil
}

// startMemoryClusters serves one drained shard per cluster from records.
func startMemoryClusters(t *testing.T, records [2]map[string]*object.Record) *Client {
	network := transporttest.NewNetwork(t, topology.NewNodeID(topology.ClusterA, 0), topology.NewNodeID(topology.ClusterB, 0))
	report := nodeReport{
		Deployment: &deployment{ShardCount: 1, Nodes: network.Nodes, Clusters: map[topology.Site]*control.Cluster{topology.ClusterA: {}, topology.ClusterB: {}}},
		Shards:     []ShardReport{{Status: shard.Status{Version: newVersion(2, 0), Shipped: newVersion(2, 0)}}},
	}
	for index, node := range network.Nodes {
		server := network.StartTransport(node.ID)
		source := &memoryShard{names: slices.Sorted(maps.Keys(records[index])), records: records[index]}
		transport.HandleJSON(server, methodGetReport, transport.AccessAll, func(context.Context, topology.NodeID, reportRequest) (nodeReport, error) {
			return report, nil
		})
		transport.HandleJSON(server, methodListBuckets, transport.AccessAll, func(context.Context, topology.NodeID, revision) (bucketNames, error) {
			return nil, nil
		})
		transport.HandleJSON(server, methodDigestRange, transport.AccessAll, func(ctx context.Context, _ topology.NodeID, request shardRequest[keyRange]) (*rangeDigest, error) {
			return digestRange(ctx, source, request.Input)
		})
		transport.HandleJSON(server, methodListRange, transport.AccessAll, func(ctx context.Context, _ topology.NodeID, request shardRequest[listRequest]) ([]recordSummary, error) {
			return listRange(ctx, source, request.Input)
		})
	}
	return NewClient(network.StartTransport(transport.Operator), network.Nodes)
}

// The clusters hold different tombstones, so their ranges end at different keys.
func TestVerifyNamesEveryDifferenceAcrossRanges(t *testing.T) {
	const keyCount = 4 * maxRangeRecords
	random := rand.New(rand.NewPCG(1, 1))
	records := [2]map[string]*object.Record{{}, {}}
	shared, newer, tombstone := newRecord(newVersion(1, 1)), newRecord(newVersion(1, 2)), new(object.NewTombstone(newVersion(1, 3)))
	var expected []string
	var sharedCount int64
	for index := range keyCount {
		name, side := fmt.Sprintf("key%06d", index), random.IntN(2)
		switch draw := random.IntN(1000); {
		case draw == 0 || index == keyCount-1:
			records[side][name], records[1-side][name] = newer, shared
			expected = append(expected, name)
			sharedCount++
		case draw < 300:
			records[2*index/keyCount][name] = tombstone
		default:
			records[0][name], records[1][name] = shared, shared
			sharedCount++
		}
	}

	synctest.Test(t, func(t *testing.T) {
		var steps []VerifyProgress
		result, err := startMemoryClusters(t, records).Verify(t.Context(), VerifyOptions{OnProgress: func(step VerifyProgress) { steps = append(steps, step) }})
		if err != nil {
			t.Fatal(err)
		}
		if first, last := steps[0], steps[len(steps)-1]; first.ObjectCount > maxRangeRecords || last.ObjectCount != sharedCount || last.FinishedShardCount != last.ShardCount {
			t.Errorf("progress went from %+v to %+v, expected steps of one range up to %d objects", first, last, sharedCount)
		}
		var actual []string
		for _, difference := range result.Differences {
			actual = append(actual, difference.Key)
		}
		if result.Agree || !slices.Equal(actual, expected) {
			t.Errorf("Agree is %v with differences %v, expected %v", result.Agree, actual, expected)
		}
		if result.Objects[topology.ClusterA] != sharedCount || result.Objects[topology.ClusterB] != sharedCount {
			t.Errorf("object counts are %v, expected %d each", result.Objects, sharedCount)
		}
	})
}

// After a start from old disks, the other cluster holds versions that their issuer has yet to reach.
func TestVerifyExcusesOnlyLaterVersionsThatTheirIssuerHolds(t *testing.T) {
	earlier, later := newRecord(newVersion(1, 1)), newRecord(newVersion(3, 1))
	behind, ahead := map[string]*object.Record{"replaced": earlier}, map[string]*object.Record{"replaced": later, "added": later}
	for name, test := range map[string]struct {
		records                 [2]map[string]*object.Record
		expectedDifferenceCount int64
		expectedObjectCounts    [2]int64
	}{
		"lost by the issuer":            {[2]map[string]*object.Record{behind, ahead}, 2, [2]int64{1, 2}},
		"written during the comparison": {[2]map[string]*object.Record{ahead, behind}, 0, [2]int64{2, 2}},
	} {
		synctest.Test(t, func(t *testing.T) {
			result, err := startMemoryClusters(t, test.records).Verify(t.Context(), VerifyOptions{})
			if err != nil {
				t.Fatal(err)
			}
			objectCounts := [2]int64{result.Objects[topology.ClusterA], result.Objects[topology.ClusterB]}
			if result.Agree != (test.expectedDifferenceCount == 0) || result.DifferenceCount != test.expectedDifferenceCount || objectCounts != test.expectedObjectCounts {
				t.Errorf("%s: the result is %+v, expected %d differences and %v objects", name, result, test.expectedDifferenceCount, test.expectedObjectCounts)
			}
		})
	}
}
