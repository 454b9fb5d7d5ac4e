package shard

import (
	"maps"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// requireUploadUsage reads pages of one upload each, and omits bucket 2.
func (r *testReplica) requireUploadUsage(expected map[object.BucketID]BucketUsage) {
	r.t.Helper()
	actual := map[object.BucketID]BucketUsage{}
	for from := []byte{}; from != nil; {
		page := require.Value(r.ReadUploadUsage(from, 1, func(id object.BucketID) bool { return id != 2 }))
		for id, usage := range page.Usages {
			actual[id] = actual[id].Add(usage)
		}
		from = page.Next
	}
	if !maps.Equal(actual, expected) {
		r.t.Fatalf("the usage of open uploads is %v, expected %v", actual, expected)
	}
}

func TestUploadUsageCountsTheOpenUploadsOfMeasuredBuckets(t *testing.T) {
	link, first := startShippedUpload(t)
	second := link.a.uploadPart(2, 2)
	for index, bucket := range []object.BucketID{1, 2, 2, 3} {
		link.a.write(&Write{Operation: OperationCreateUpload, Key: object.Key{Bucket: bucket, Name: "video"}, UploadID: &object.UploadID{byte(index)}, Record: &object.Record{}})
	}
	link.a.requireUploadUsage(map[object.BucketID]BucketUsage{1: {Objects: 2, Bytes: first.Size + second.Size}, 3: {Objects: 1}})

	link.a.completeUpload(first)
	link.a.requireUploadUsage(map[object.BucketID]BucketUsage{1: {Objects: 1}, 3: {Objects: 1}})
	link.a.purgePrefix("v")
	link.a.requireUploadUsage(map[object.BucketID]BucketUsage{3: {Objects: 1}})
}
