package shard

import (
	"cmp"
	"encoding/binary"
	"errors"
	"flag"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/encryptedfs"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

var (
	testRecordCount = flag.Int("record-count", 750_000, "records that a benchmark's node starts with")
	testChangeRate  = flag.Float64("change-rate", 25_000, "changes a second in a benchmark")
	testMemoryBytes = flag.Int("memory-bytes", 0, "rowstore.Options.MemoryBytes in a benchmark")
	testDirectory   = flag.String("store-directory", "", "directory that keeps a benchmark's store for further runs with the same -record-count")
	testHoldEpoch   = flag.Uint("hold-epoch", 0, "1 makes a benchmark's writes and merges hold the content that they remove")
	testHasFeed     = flag.Bool("feed", false, "enable the change feed of the bucket in a benchmark")
	testIsUncached  = flag.Bool("uncached", false, "evict the index from the page cache ten times a second in a benchmark")
)

const (
	testShardCount = 6
	// The hot set has a million keys, of which a shard owns one in 40.
	testHotKeyCount, testShardsPerCluster = 1_000_000, 40
	testRoundLength                       = 1200
	testOffersPerMerge                    = 100
	testWritesPerAcknowledgement          = 400
	testIdleTimeout                       = 5 * time.Second
	testChangesPerCheckpoint              = 128 << 10
)

// testNode is the shards of one node on a real disk, with the failback benchmark's traffic and without Raft.
type testNode struct {
	b            *testing.B
	log          *segmentlog.Log
	store        *rowstore.Store
	storeOptions rowstore.Options
	shards       [testShardCount]*Shard
	nextShard    *Shard // For which makeRound is making commands.
	logIndex     uint64
	random       *rand.Rand
	body         []byte
	sequence     uint64 // The number of changes generated.
	record       object.Record
	encoded      []byte        // The commands of the current round.
	openTime     time.Duration // The CPU time of the latest openStore.
	openDuration time.Duration
	evictionTime atomic.Int64 // The CPU time of evictPageCache, which getCPUTime excludes.
}

// testBatch is one call of Apply.
type testBatch struct {
	shard    *Shard
	commands []multiraft.Command
}

// openTestNode returns a node with empty shards, or with those of -store-directory.
func openTestNode(b *testing.B) *testNode {
	directory, onFatal := cmp.Or(*testDirectory, b.TempDir()), func(err error) { b.Error(err) }
	n := &testNode{b: b, random: rand.New(rand.NewPCG(1, 0)), body: make([]byte, 1)}
	keys, err := encryptedfs.ParseKeyring(make([]byte, len(encryptedfs.Keyring{}.WithNewKey().Encode()))) // Constant, for -store-directory.
	require.NoError(b, err)
	files := encryptedfs.New(vfs.Default, keys)
	n.log, err = segmentlog.Open(segmentlog.Options{FS: files, Directory: filepath.Join(directory, "log"), OnFatal: onFatal})
	require.NoError(b, err)
	n.storeOptions = rowstore.Options{FS: files, Directory: filepath.Join(directory, "rows"), Log: n.log, OnFatal: onFatal, MemoryBytes: *testMemoryBytes}
	n.openStore()
	b.Cleanup(func() { require.NoError(b, errors.Join(n.store.Close(), n.log.Close())) })
	return n
}

func newTestNode(b *testing.B) *testNode {
	n := openTestNode(b)
	if n.shards[0].GetEpoch() == 0 {
		n.fillArchive()
	}
	n.sequence = countArchiveKeys()
	if stored, found := n.store.GetMetadata(testSequenceKey); found {
		n.sequence = binary.BigEndian.Uint64(stored)
	}
	n.random = rand.New(rand.NewPCG(1, n.sequence))
	// Like the failback benchmark, this loads the hot keys last.
	n.mergePackedRecords(testHotKeyCount/testShardsPerCluster, func(number uint64) object.Key { return makeTestKey(scatterNumber(number)) })
	for index := 0; *testHasFeed && index < testShardCount; index++ {
		n.apply(testBatch{n.shards[index], []multiraft.Command{n.encodeCommand(&SetFeed{Bucket: makeTestKey(0).Bucket, ID: 1, Owner: testArchiveOwner}, 0)}})
	}
	n.waitUntilIdle()
	b.Cleanup(func() {
		n.store.SetMetadata(testSequenceKey, binary.BigEndian.AppendUint64(nil, n.sequence))
		require.NoError(b, n.store.Flush())
	})
	if *testIsUncached {
		go n.runPageCacheEviction(b.Context())
	}
	return n
}

func (n *testNode) openStore() {
	start, startTime := time.Now(), n.getCPUTime()
	defer func() { n.openDuration, n.openTime = time.Since(start), n.getCPUTime()-startTime }()
	var err error
	n.store, err = rowstore.Open(n.storeOptions)
	require.NoError(n.b, err)
	for index := range n.shards {
		n.shards[index] = New(topology.GetOwner(1))
		require.NoError(n.b, n.shards[index].Load(n.store.OpenTable(uint32(index))))
	}
}

// waitUntilIdle flushes the store and gives its compactions up to testIdleTimeout to end.
func (n *testNode) waitUntilIdle() {
	require.NoError(n.b, n.store.Flush())
	deadline := time.Now().Add(testIdleTimeout)
	for previous := time.Duration(0); n.getCPUTime()-previous > 20*time.Millisecond && time.Now().Before(deadline); time.Sleep(time.Second) {
		previous = n.getCPUTime()
	}
}

// drawChange follows workload.Mix. A hot key's rank is log-uniform, which approximates Zipf 0.99.
func (n *testNode) drawChange() (object.Key, Operation) {
	key := makeTestKey(scatterNumber(uint64(math.Pow(testHotKeyCount, n.random.Float64())) / testShardsPerCluster))
	switch percent := n.random.IntN(100); {
	case percent < 42:
		return makeTestKey(n.random.Uint64()), OperationPut
	case percent < 55:
		return key, OperationPut
	case percent < 65:
		return key, OperationDelete
	}
	return key, OperationEdit
}

func (n *testNode) makeRecord() *object.Record {
	n.sequence++
	number := strconv.FormatUint(n.sequence, 10)
	checksum := object.Checksum{Algorithm: "CRC32", Digest: binary.BigEndian.AppendUint32(nil, n.random.Uint32())}
	n.record = object.Record{
		Content: object.Content{Size: int64(len(n.body)), MD5: n.drawDigest(), Checksum: checksum, InlineCRC: object.ComputeCRC(n.body), Owner: testArchiveOwner},
		Headers: object.Headers{
			ModifiedAt: 1<<40 + int64(n.sequence)*1000,
			Values:     []object.Pair{{Name: "content-type", Value: "image/jpeg"}, {Name: "x-amz-meta-write", Value: number}},
		},
		Tags: object.Tags{Values: []object.Pair{{Name: "write", Value: number}}},
	}
	return &n.record
}

func (n *testNode) makeOffer(key object.Key, operation Operation) Offer {
	offer := Offer{Key: key, Record: *n.makeRecord(), HasBody: operation != OperationDelete}
	if operation == OperationDelete {
		offer.Record = object.NewTombstone(object.Version{})
	}
	offer.Record.SetVersions(object.AllRegisters, object.Version{Epoch: 1, Sequence: n.sequence})
	return offer
}

// encodeCommand appends the command to the log only if it has real bodies, because Apply reads none.
func (n *testNode) encodeCommand(command Command, bodyCount int) multiraft.Command {
	start := len(n.encoded)
	n.encoded = codec.Append(append(n.encoded, byte(command.getKind())), command)
	for range bodyCount {
		n.encoded = append(n.encoded, n.body...)
	}
	data := n.encoded[start:]
	if len(n.body) > 1 {
		return multiraft.Command{Data: data, Location: n.log.Append(1, data)}
	}
	return multiraft.Command{Data: data, Location: segmentlog.Location{Segment: 1, Length: uint32(len(data))}}
}

func (n *testNode) makeWrites(count int) (commands []multiraft.Command) {
	for range count {
		write := Write{Epoch: 2, Time: 1 << 40, Record: n.makeRecord(), Registers: object.TagsRegister, HoldEpoch: object.Epoch(*testHoldEpoch)}
		write.Request = RequestID{Node: topology.NodeID(1 + n.random.IntN(20)), Session: 1 << 63, Sequence: n.sequence, OldestPending: n.sequence}
		write.Key, write.Operation = n.drawChange()
		bodyCount := 0
		if write.Operation == OperationPut {
			bodyCount = 1
		}
		commands = append(commands, n.encodeCommand(&write, bodyCount))
	}
	return commands
}

// makeMerge draws fewer hot keys than makeWrites, because a backlog lists each object once.
func (n *testNode) makeMerge(count int) []multiraft.Command {
	merge := &Merge{Epoch: 1, Offers: make([]Offer, count), HoldEpoch: object.Epoch(*testHoldEpoch)}
	for index := range merge.Offers {
		key, operation := n.drawChange()
		if n.random.IntN(100) < 60 {
			key, operation = makeTestKey(n.random.Uint64()), OperationPut
		}
		merge.Offers[index] = n.makeOffer(key, operation)
	}
	return []multiraft.Command{n.encodeCommand(merge, count)}
}

// makeArchiveMerge is makeMerge for a backlog that changes old objects, drawn uniformly, in place of hot ones.
func (n *testNode) makeArchiveMerge(count int) []multiraft.Command {
	return []multiraft.Command{n.encodeCommand(n.drawArchiveMerge(count), count)}
}

// makeHintedMerge is makeArchiveMerge as a follower gets it. The leader's lookups are not timed.
func (n *testNode) makeHintedMerge(count int) []multiraft.Command {
	merge := n.drawArchiveMerge(count)
	merge.Hints = require.Value(n.nextShard.table.Load().ReadHints(merge.makeRowKeys()))
	return []multiraft.Command{n.encodeCommand(merge, count)}
}

func (n *testNode) drawArchiveMerge(count int) *Merge {
	merge := &Merge{Epoch: 1, Offers: make([]Offer, count), HoldEpoch: object.Epoch(*testHoldEpoch)}
	for index := range merge.Offers {
		key := makeTestKey(n.random.Uint64())
		if n.random.IntN(100) < 23 {
			key = makeArchiveKey(n.random.Uint64N(countArchiveKeys()))
		}
		merge.Offers[index] = n.makeOffer(key, OperationPut)
	}
	return merge
}

func (n *testNode) apply(applied testBatch) {
	batch := applied.shard.table.Load().NewBatch()
	n.logIndex++
	batch.SetLogIndex(n.logIndex)
	if err := applied.shard.Apply(batch, applied.commands); err != nil {
		batch.Abort() // Close would wait for it.
		n.b.Fatal(err)
	}
	batch.Set([]byte("\x00applied"), make([]byte, 16), rowstore.Body{})
	require.NoError(n.b, batch.Commit())
	applied.shard.Publish()
}

func (n *testNode) getCPUTime() time.Duration {
	var usage unix.Rusage
	require.NoError(n.b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano() - n.evictionTime.Load())
}

// makeRound returns the batches of testRoundLength changes, and the CPU time that making them took.
func (n *testNode) makeRound(batchLength int, makeCommands func(*testNode, int) []multiraft.Command) ([]testBatch, time.Duration) {
	n.encoded = n.encoded[:0]
	batches := make([]testBatch, testRoundLength/batchLength)
	return batches, n.measureThreadTime(func() {
		for index := range batches {
			n.nextShard = n.shards[n.random.IntN(testShardCount)]
			batches[index] = testBatch{n.nextShard, makeCommands(n, batchLength)}
		}
	})
}

// waitForSchedule sleeps until changeCount changes are due.
func waitForSchedule(start time.Time, changeCount int) {
	time.Sleep(time.Until(start.Add(time.Duration(float64(changeCount) / *testChangeRate * float64(time.Second)))))
}

func (n *testNode) reportCost(cpuTime time.Duration, changeCount int, latencies []time.Duration) {
	process, err := procfs.Self()
	require.NoError(n.b, err)
	status, err := process.NewStatus()
	require.NoError(n.b, err)
	slices.Sort(latencies)
	n.b.ReportMetric(0, "ns/op")
	n.b.ReportMetric(float64(cpuTime)/float64(changeCount), "cpu-ns/change")
	n.b.ReportMetric(float64(latencies[len(latencies)*999/1000].Microseconds()), "p99.9-µs/batch")
	n.b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-µs/batch")
	n.b.ReportMetric(float64(status.VmHWM>>20), "peak-MiB")
	n.b.ReportMetric(float64(n.store.GetStatistics().IndexSizeBytes>>20), "index-MiB")
	n.b.ReportMetric(float64(n.openDuration.Milliseconds()), "open-ms")
	n.b.ReportMetric(float64(n.openTime.Milliseconds()), "open-cpu-ms")
}

// BenchmarkApply measures the CPU time of the whole process per change, flushes and
// compactions included. One iteration is testRoundLength changes. Run several processes
// at once for cold caches, with a fixed -benchtime such as 500x.
func BenchmarkApply(b *testing.B) {
	for _, test := range []struct {
		name         string
		batchLength  int
		makeCommands func(*testNode, int) []multiraft.Command
	}{
		{"leader", 4, (*testNode).makeWrites},
		{"follower", 40, (*testNode).makeWrites},
		{"merge", testOffersPerMerge, (*testNode).makeMerge},
		{"archive", testOffersPerMerge, (*testNode).makeArchiveMerge},
		{"hinted", testOffersPerMerge, (*testNode).makeHintedMerge},
	} {
		b.Run(test.name, func(b *testing.B) {
			n := newTestNode(b)
			var latencies []time.Duration
			start, excludedTime, changeCount := time.Now(), n.getCPUTime(), 0
			for b.Loop() {
				batches, generationTime := n.makeRound(test.batchLength, test.makeCommands)
				excludedTime += generationTime
				for _, batch := range batches {
					if head, claimed, tail := batch.shard.GetDirtyRange(); tail-claimed >= testWritesPerAcknowledgement {
						batch.commands = append(batch.commands, n.encodeCommand(&Acknowledge{From: head, To: claimed}, 0))
					}
					batchStart := time.Now()
					n.apply(batch)
					latencies = append(latencies, time.Since(batchStart))
				}
				if changeCount += testRoundLength; changeCount%testChangesPerCheckpoint < testRoundLength {
					require.NoError(b, n.store.Flush())
				}
				waitForSchedule(start, changeCount)
			}
			n.reportCost(n.getCPUTime()-excludedTime, changeCount, latencies)
		})
	}
}

// BenchmarkReadBacklog reads the records and 1 KiB bodies of a third of the node's
// backlog, as the leader of two shards does after a restart. Use -benchtime 1x.
func BenchmarkReadBacklog(b *testing.B) {
	const batchLength, backlogChangeCount = 128, 600_000
	n := newTestNode(b)
	n.body = make([]byte, 1<<10)
	for range backlogChangeCount / testRoundLength {
		batches, _ := n.makeRound(4, (*testNode).makeWrites)
		for _, batch := range batches {
			n.apply(batch)
		}
		require.NoError(b, n.log.WaitDurable())
	}
	n.waitUntilIdle()
	require.NoError(b, n.store.Close())
	n.openStore()

	var latencies []time.Duration
	start, startTime, objectCount := time.Now(), n.getCPUTime(), 0
	for b.Loop() {
		for _, shard := range n.shards[:testShardCount/3] {
			from, _, tail := shard.GetDirtyRange()
			for reader := shard.NewDirtyReader(from, tail, func(_ *DirtyEntry, record *object.Record) bool { return record.Content.Version.Epoch == 2 }); from < tail; {
				batchStart := time.Now()
				objects, err := reader.Read(batchLength, 96<<10)
				require.NoError(b, err)
				reader.LoadBodies(b.Context(), objects)
				latencies, objectCount, from = append(latencies, time.Since(batchStart)), objectCount+len(objects), from+uint64(len(objects))
				waitForSchedule(start, objectCount)
			}
		}
	}
	n.reportCost(n.getCPUTime()-startTime, objectCount, latencies)
}
