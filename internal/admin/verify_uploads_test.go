package admin

import (
	"context"
	"maps"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/transporttest"
	"github.com/epochstore/epochstore/internal/topology"
)

// keyedRecords is a shard with records of any namespace.
type keyedRecords map[object.Key]*object.Record

func (k keyedRecords) ScanRecords(from object.Key, visit func(object.Key, *object.Record) bool) error {
	for _, key := range slices.SortedFunc(maps.Keys(k), object.Key.Compare) {
		if key.Compare(from) >= 0 && !visit(key, k[key]) {
			break
		}
	}
	return nil
}

func handleStub[Input, Output any](server *transport.Transport, method transport.Method, handler func(context.Context, Input) (Output, error)) {
	transport.HandleJSON(server, method, transport.AccessAll, func(ctx context.Context, _ topology.NodeID, request shardRequest[Input]) (Output, error) {
		return handler(ctx, request.Input)
	})
}

func verifyRecords(t *testing.T, records [2]keyedRecords, hasLocalUploads bool, options VerifyOptions) *VerifyResult {
	network := transporttest.NewNetwork(t, topology.NewNodeID(topology.ClusterA, 0), topology.NewNodeID(topology.ClusterB, 0))
	clusters := map[topology.Site]*control.Cluster{topology.ClusterA: {}, topology.ClusterB: {}}
	report := nodeReport{
		Deployment: &deployment{ShardCount: 1, Nodes: network.Nodes, Clusters: clusters, ClusterVersion: release.VersionSettledKeys},
		Shards:     []ShardReport{{Status: shard.Status{Version: newVersion(2, 0), Shipped: newVersion(2, 0)}, HasLocalUploads: hasLocalUploads}},
	}
	for index, node := range network.Nodes {
		server, source := network.StartTransport(node.ID), records[index]
		transport.HandleJSON(server, methodGetReport, transport.AccessAll, func(context.Context, topology.NodeID, reportRequest) (nodeReport, error) { return report, nil })
		transport.HandleJSON(server, methodListBuckets, transport.AccessAll, func(context.Context, topology.NodeID, revision) (bucketNames, error) { return nil, nil })
		handleStub(server, methodDigestRange, func(ctx context.Context, keys keyRange) (*rangeDigest, error) { return digestRange(ctx, source, keys) })
		handleStub(server, methodListRange, func(ctx context.Context, request listRequest) ([]recordSummary, error) {
			return listRange(ctx, source, request)
		})
		handleStub(server, methodGetRecord, func(_ context.Context, key object.Key) (*object.Record, error) { return source[key], nil })
		handleStub(server, methodStartRecording, func(context.Context, struct{}) (string, error) { return "recording", nil })
		handleStub(server, methodListRecordedKeys, func(context.Context, recordingRequest) (recordedKeys, error) { return recordedKeys{IsValid: true}, nil })
		handleStub(server, methodFinishRecording, func(context.Context, recordingRequest) (recordingResult, error) {
			return recordingResult{IsValid: true}, nil
		})
	}
	return require.Value(NewClient(network.StartTransport(transport.Operator), network.Nodes).Verify(t.Context(), options))
}

func TestVerifyComparesOpenUploads(t *testing.T) { testOpenUploads(t, VerifyOptions{}) }

func TestQuickVerifyComparesOpenUploads(t *testing.T) {
	testOpenUploads(t, VerifyOptions{IsQuick: true})
}

func testOpenUploads(t *testing.T, options VerifyOptions) {
	upload := object.Key{Bucket: 1, Name: "video"}.MakeUploadKey(object.UploadID{1})
	part, record, laterAbort := upload.MakePartKey(1), newRecord(newVersion(1, 1)), new(object.NewTombstone(newVersion(2, 1)))
	complete := keyedRecords{upload: record, part: record}
	for name, test := range map[string]struct {
		records                 [2]keyedRecords
		hasLocalUploads         bool
		expectedDifferenceCount int
	}{
		"equal":                   {records: [2]keyedRecords{complete, complete}},
		"lost upload":             {records: [2]keyedRecords{complete, nil}, expectedDifferenceCount: 1},
		"lost part":               {records: [2]keyedRecords{complete, {upload: record}}, expectedDifferenceCount: 1},
		"aborted meanwhile":       {records: [2]keyedRecords{complete, {upload: laterAbort}}},
		"obsolete part":           {records: [2]keyedRecords{{part: record}, nil}},
		"upload of release 1.0.0": {hasLocalUploads: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			result := verifyRecords(t, test.records, test.hasLocalUploads, options)
			if isScanned := result.ScannedShardCount > 0; isScanned == options.IsQuick {
				t.Errorf("%s: %d shards were scanned with IsQuick = %t", name, result.ScannedShardCount, options.IsQuick)
			}
			shouldAgree := test.expectedDifferenceCount == 0 && !test.hasLocalUploads
			if result.Agree != shouldAgree || len(result.Differences) != test.expectedDifferenceCount || result.Objects[topology.ClusterB] != 0 {
				t.Errorf("%s: the result is %+v, expected Agree = %t, %d differences and no object", name, result, shouldAgree, test.expectedDifferenceCount)
			}
			for _, difference := range result.Differences {
				if difference.Key != "video" || difference.UploadID == "" {
					t.Errorf("%s: the difference is %+v, expected an upload of video", name, difference)
				}
			}
		})
	}
}
