package shard

import (
	"testing"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// testBucket is a bucket of a testNode with -record-count keys in the first shard.
type testBucket struct {
	*testNode
	id         object.BucketID
	versioning Versioning
	keyCount   uint64
}

func (b *testBucket) makeKey(number uint64) object.Key {
	return object.Key{Bucket: b.id, Name: makeTestKey(scatterNumber(number)).Name}
}

// makeUploads returns a batch of uploads, after an acknowledgement of the previous one.
func (b *testBucket) makeUploads(drawNumber func() uint64) testBatch {
	const batchLength = 40
	b.encoded = b.encoded[:0]
	head, claimed, _ := b.shards[0].GetDirtyRange()
	commands := []multiraft.Command{b.encodeCommand(&Acknowledge{From: head, To: claimed}, 0)}
	for range batchLength {
		write := Write{Operation: OperationPut, Epoch: 3, Record: b.makeRecord(), Key: b.makeKey(drawNumber()), Versioning: b.versioning, ClusterVersion: release.MaxClusterVersion}
		write.Time, write.Request = write.Record.Headers.ModifiedAt, RequestID{Node: 1, Session: 1 << 63, Sequence: b.sequence, OldestPending: b.sequence}
		commands = append(commands, b.encodeCommand(&write, 1))
	}
	return testBatch{b.shards[0], commands}
}

func (b *testBucket) measureReads(benchmark *testing.B, drawNumber func() uint64) {
	keys := make([]object.Key, benchmark.N)
	for index := range keys {
		keys[index] = (&Write{Key: b.makeKey(drawNumber()), Versioning: b.versioning}).GetReadKey()
	}
	benchmark.ResetTimer()
	for _, key := range keys {
		require.Value(b.shards[0].GetRecord(key))
	}
}

func (b *testBucket) measureUploads(benchmark *testing.B, drawNumber func() uint64) {
	require.NoError(benchmark, b.store.Flush())
	uploadCount, excludedTime := 0, b.getCPUTime()
	for uploadCount < benchmark.N {
		var batch testBatch
		excludedTime += b.measureThreadTime(func() { batch = b.makeUploads(drawNumber) })
		b.apply(batch)
		uploadCount += len(batch.commands) - 1
	}
	require.NoError(benchmark, b.store.Flush())
	benchmark.ReportMetric(float64(b.getCPUTime()-excludedTime)/float64(uploadCount), "ns/op") // CPU time, with flushes and compactions.
}

// BenchmarkVersioning compares the reads and uploads of a versioned bucket with those of an unversioned one. Use a fixed -benchtime such as 200000x.
func BenchmarkVersioning(b *testing.B) {
	const hotKeyCount = 1000
	for _, test := range []struct {
		name       string
		versioning Versioning
	}{{"unversioned", VersioningOff}, {"versioned", VersioningEnabled}} {
		b.Run(test.name, func(b *testing.B) {
			bucket := &testBucket{testNode: openTestNode(b), id: 1, versioning: test.versioning}
			bucket.apply(testBatch{bucket.shards[0], []multiraft.Command{bucket.encodeCommand(&SummarizeVersions{}, 0), bucket.encodeCommand(&DigestRecords{}, 0)}})
			drawNew := func() uint64 { bucket.keyCount++; return bucket.keyCount - 1 }
			for bucket.keyCount < uint64(*testRecordCount) {
				bucket.apply(bucket.makeUploads(drawNew))
			}
			bucket.waitUntilIdle()
			drawHot, drawOld := func() uint64 { return bucket.random.Uint64N(hotKeyCount) }, func() uint64 { return bucket.random.Uint64N(uint64(*testRecordCount)) }
			b.Run("read/hot", func(b *testing.B) { bucket.measureReads(b, drawHot) })
			b.Run("read/uniform", func(b *testing.B) { bucket.measureReads(b, drawOld) })
			b.Run("read/absent", func(b *testing.B) { bucket.measureReads(b, func() uint64 { return 1<<40 + drawOld() }) })
			b.Run("upload/uniform", func(b *testing.B) { bucket.measureUploads(b, drawOld) })
			b.Run("upload/new", func(b *testing.B) { bucket.measureUploads(b, drawNew) })
			b.Run("upload/hot", func(b *testing.B) { bucket.measureUploads(b, drawHot) })
		})
	}
}
