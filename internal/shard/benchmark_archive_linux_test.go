package shard

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	testSequenceKey   = "benchmark/sequence"
	testArchiveOwner  = "4813494d137e1631bba301d5acab6e7bb7aa74ce1185d456565ef51d737677b2"
	testMergesPerPack = 17 // 256 MiB of photos.
	// An album has 50 photos, which spread over 80 shards.
	testAlbumSize, testAlbumShardCount = 50, 80
	// One in testUnorderedDivisor of the archive's keys is loaded last and in random order, which fills the upper levels of the index.
	testUnorderedDivisor = 10
)

func scatterNumber(number uint64) uint64 { return number * 0x9e3779b97f4a7c15 }

// countArchiveKeys returns the records that each shard starts with, besides the hot keys.
func countArchiveKeys() uint64 {
	return uint64(max(*testRecordCount/testShardCount-testHotKeyCount/testShardsPerCluster, testUnorderedDivisor))
}

func makeAlbumPrefix(position uint64) object.Key {
	album, _ := bits.Mul64(position, countArchiveKeys()*testAlbumShardCount/testAlbumSize)
	return object.Key{Bucket: 1, Name: fmt.Sprintf("users/%08d/%02d/", album/4, album%4)}
}

// makeTestKey returns keys whose albums ascend with position.
func makeTestKey(position uint64) object.Key {
	key := makeAlbumPrefix(position)
	key.Name = fmt.Sprintf("%s%08x.jpg", key.Name, uint32(position))
	return key
}

func makeArchiveKey(index uint64) object.Key {
	step := math.MaxUint64 / countArchiveKeys()
	return makeTestKey(index*step + scatterNumber(index)%step)
}

func (n *testNode) drawDigest() (digest [16]byte) {
	binary.LittleEndian.PutUint64(digest[:], n.random.Uint64())
	binary.LittleEndian.PutUint64(digest[8:], n.random.Uint64())
	return digest
}

// fillArchive loads most keys in ascending order, which takes a fraction of the compactions.
func (n *testNode) fillArchive() {
	for _, shard := range n.shards {
		n.apply(testBatch{shard, []multiraft.Command{n.encodeCommand(&CountUsage{EndRowKey: objectRowsEnd}, 0)}})
	}
	unorderedCount := countArchiveKeys() / testUnorderedDivisor
	n.mergePackedRecords(countArchiveKeys()-unorderedCount, func(number uint64) object.Key {
		return makeArchiveKey(number + number/(testUnorderedDivisor-1) + 1)
	})
	n.mergePackedRecords(unorderedCount, func(number uint64) object.Key {
		const prime = 1_000_000_007
		return makeArchiveKey(number * prime % unorderedCount * testUnorderedDivisor)
	})
}

// mergePackedRecords gives every shard count records whose bodies are in packs.
func (n *testNode) mergePackedRecords(count uint64, makeKey func(number uint64) object.Key) {
	merge := &Merge{Epoch: 1}
	applyToShards := func(command Command) any {
		n.encoded = n.encoded[:0]
		commands := []multiraft.Command{n.encodeCommand(command, 0)}
		for _, shard := range n.shards {
			n.apply(testBatch{shard, commands})
		}
		return commands[0].Result
	}
	firstSequence := n.sequence
	for number := uint64(0); number < count; {
		packNumber := applyToShards(&ReservePacks{Count: 1}).(PackResult).FirstNumber
		layout := pack.Layout{ID: MakePackID(0, packNumber), Revision: packNumber, DataCount: 7}
		for range 10 {
			layout.Fragments = append(layout.Fragments, pack.Fragment{Disk: topology.DiskID(1 + n.random.IntN(400)), Reservation: packNumber})
		}
		applyToShards(&CommitPack{Layout: layout})
		for range testMergesPerPack {
			for merge.Offers = merge.Offers[:0]; len(merge.Offers) < testOffersPerMerge && number < count; number++ {
				// Neighboring keys get unrelated versions and dates, so that the order does not flatter compression.
				n.sequence = firstSequence + n.random.Uint64N(count)
				offer := n.makeOffer(makeKey(number), OperationPut)
				extent := &pack.Extent{Pack: packNumber, Offset: n.random.Uint32N(256 << 20), Length: 1 + n.random.Uint32N(300_000), CRC: n.random.Uint32(), Key: n.drawDigest()}
				offer.HasBody, offer.Packed = false, extent
				offer.Record.Content.Size, offer.Record.Content.InlineCRC = int64(extent.Length), extent.CRC
				merge.Offers = append(merge.Offers, offer)
			}
			applyToShards(merge)
		}
		applyToShards(&ReleasePacks{Numbers: []uint64{packNumber}})
	}
	n.sequence = firstSequence + count
}

// runPageCacheEviction imitates an index that is far larger than memory, until ctx ends.
func (n *testNode) runPageCacheEviction(ctx context.Context) {
	for wait.Sleep(ctx, 100*time.Millisecond) == nil {
		n.evictionTime.Add(int64(n.measureThreadTime(func() { evictPageCache(n.storeOptions.Directory) })))
	}
}

// evictPageCache drops the clean pages of the sstables in directory.
func evictPageCache(directory string) {
	paths, _ := filepath.Glob(filepath.Join(directory, "*.sst"))
	for _, path := range paths {
		if file, err := os.Open(path); err == nil { // A compaction may have deleted it.
			_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
			_ = file.Close()
		}
	}
}

// BenchmarkListAlbum lists a random album in one shard, which holds one of its photos or none. Merges
// have filled half of level 0 before. One iteration is one "change".
func BenchmarkListAlbum(b *testing.B) {
	n := newTestNode(b)
	for range 8 {
		require.NoError(b, n.store.Flush())
		for range 20 {
			batches, _ := n.makeRound(testOffersPerMerge, (*testNode).makeMerge)
			for _, batch := range batches {
				n.apply(batch)
			}
		}
	}
	var latencies []time.Duration
	var durations [2]time.Duration // Of the empty listings, and of the others.
	var counts [2]int
	startTime := n.getCPUTime()
	for b.Loop() {
		start, prefix, kind := time.Now(), makeAlbumPrefix(n.random.Uint64()), 0
		cursor, err := n.shards[n.random.IntN(testShardCount/3)].NewCursor(prefix)
		require.NoError(b, err)
		for isValid := cursor.Seek(prefix); isValid; isValid = cursor.Next() {
			kind = 1
		}
		require.NoError(b, cursor.Close())
		elapsed := time.Since(start)
		latencies, durations[kind], counts[kind] = append(latencies, elapsed), durations[kind]+elapsed, counts[kind]+1
	}
	n.reportCost(n.getCPUTime()-startTime, len(latencies), latencies)
	b.ReportMetric(float64(durations[0])/float64(max(counts[0], 1)), "ns/empty")
	b.ReportMetric(float64(durations[1])/float64(max(counts[1], 1)), "ns/nonempty")
}

// BenchmarkScanRecords reads every record of one shard, as verify does. Use -benchtime 1x.
func BenchmarkScanRecords(b *testing.B) {
	n := newTestNode(b)
	start, startTime, recordCount := time.Now(), n.getCPUTime(), 0
	for b.Loop() {
		require.NoError(b, n.shards[0].ScanRecords(object.Key{}, func(object.Key, *object.Record) bool {
			recordCount++
			return true
		}))
	}
	n.reportCost(n.getCPUTime()-startTime, recordCount, []time.Duration{time.Since(start)})
}
