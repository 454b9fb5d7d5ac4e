package shard

import (
	"maps"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// requireUsage finishes the count, and compares its result, read in pages of one bucket, with expected.
func (r *testReplica) requireUsage(expected map[object.BucketID]BucketUsage) {
	r.t.Helper()
	for {
		command, err := r.PlanCount()
		require.NoError(r.t, err)
		if command == nil {
			break
		}
		if page, err := r.ReadUsage(0, 1); page != nil || err != nil {
			r.t.Fatalf("ReadUsage returned %v and error %v before the count ended, expected nil", page, err)
		}
		r.run(command)
	}
	actual := map[object.BucketID]BucketUsage{}
	for from := object.BucketID(1); from != 0; {
		page, err := r.ReadUsage(from, 1)
		require.NoError(r.t, err)
		maps.Copy(actual, page.Usages)
		from = page.Next
	}
	if !maps.Equal(actual, expected) {
		r.t.Fatalf("the usage is %v, expected %v", actual, expected)
	}
}

func TestUsageIsExactHoweverCountAndWritesInterleave(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		replica, sizes := newTestReplica(t, topology.ClusterA), map[object.Key]int64{}
		var batch [][]byte
		for sequence := range uint64(60) {
			key := object.Key{Bucket: object.BucketID(rapid.IntRange(1, 2).Draw(t, "bucket")), Name: rapid.StringMatching("[a-d]").Draw(t, "name")}
			write := &Write{Request: RequestID{Node: 1, Session: 1, Sequence: sequence + 1}, Epoch: 1, Operation: OperationDelete, Key: key}
			switch rapid.SampledFrom([]string{"put", "put", "delete", "count", "restart"}).Draw(t, "step") {
			case "put":
				body := strings.Repeat("x", rapid.IntRange(0, 9).Draw(t, "size"))
				write.Operation, write.Record, sizes[key] = OperationPut, makeInlineRecord(body), int64(len(body))
				batch = append(batch, EncodeCommand(write, []byte(body)))
			case "delete":
				delete(sizes, key)
				batch = append(batch, EncodeCommand(write))
			case "count":
				batch = append(batch, EncodeCommand(&CountUsage{EndRowKey: makeRecordKey(key)}))
			case "restart":
				replica.runBatch(batch...)
				replica.reload()
				batch = nil
			}
		}
		replica.runBatch(batch...)
		expected := map[object.BucketID]BucketUsage{}
		for key, size := range sizes {
			expected[key.Bucket] = expected[key.Bucket].Add(BucketUsage{Objects: 1, Bytes: size})
		}
		replica.requireUsage(expected)
	})
}

func TestUsageCoversOldRecordsAndFollowsPrefixDelete(t *testing.T) {
	const objectCount = 2*maxCountLength + 1
	for _, stable := range []object.Version{{}, object.Epoch(1).GetEndVersion()} {
		replica := newTestReplica(t, topology.ClusterA)
		replica.put(testKey, "kept")
		for index := range objectCount {
			replica.put(object.Key{Bucket: 1, Name: "user/" + strconv.Itoa(index)}, "body")
		}
		replica.requireUsage(map[object.BucketID]BucketUsage{1: {Objects: objectCount + 1, Bytes: 4 * (objectCount + 1)}})

		replica.write(&Write{Operation: OperationDeletePrefix, Key: object.Key{Bucket: 1, Name: "user/"}})
		for {
			steps, err := replica.PlanSweep(object.Key{})
			require.NoError(t, err)
			if len(steps) == 0 {
				break
			}
			replica.run(&SweepPrefixes{Stable: stable, Steps: steps})
		}
		replica.requireUsage(map[object.BucketID]BucketUsage{1: {Objects: 1, Bytes: 4}})
	}
}
