package shard

import (
	"runtime"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// testEvictionBytes exceeds a processor's private caches.
const testEvictionBytes = 2 << 20

// measureThreadTime returns the CPU time of work, which must not start goroutines.
func (n *testNode) measureThreadTime(work func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var start, end unix.Timespec
	require.NoError(n.b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start))
	work()
	require.NoError(n.b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end))
	return time.Duration(end.Nano() - start.Nano())
}

// evictProcessorCache stands for a node's other work between two batches. It returns its own CPU time.
func (n *testNode) evictProcessorCache(buffer []byte) time.Duration {
	return n.measureThreadTime(func() {
		for index := 0; index < len(buffer); index += 64 {
			buffer[index]++
		}
	})
}

// makeReplicatedWrites returns the merge with which a standby follows the primary's writes.
func (n *testNode) makeReplicatedWrites(count int) []multiraft.Command {
	merge := &Merge{Epoch: 1, Offers: make([]Offer, count)}
	for index := range merge.Offers {
		merge.Offers[index] = n.makeOffer(n.drawChange())
	}
	return []multiraft.Command{n.encodeCommand(merge, count)}
}

// applyChanges applies changeCount changes at full speed, which adds sstables to level 0.
func (n *testNode) applyChanges(changeCount int) {
	for range changeCount / testRoundLength {
		batches, _ := n.makeRound(4, (*testNode).makeReplicatedWrites)
		for _, batch := range batches {
			n.apply(batch)
		}
	}
	require.NoError(n.b, n.store.Flush())
}

// BenchmarkRestart is BenchmarkApply for a store that has just been opened, which is counted too, and with a cold
// processor cache. A third of the shards evaluate each offer first, as leaders do. With -record-count 150000,
// the store has 15 sstables in level 0, like the old primary in the failback benchmark. Use -benchtime 120x.
func BenchmarkRestart(b *testing.B) {
	for _, batchLength := range []int{4, 75} {
		b.Run(strconv.Itoa(batchLength), func(b *testing.B) {
			n, evictionBuffer := newTestNode(b), make([]byte, testEvictionBytes)
			n.applyChanges(400_000)
			require.NoError(b, n.store.Close())
			n.openStore()
			var latencies []time.Duration
			excludedTime := n.getCPUTime() - n.openTime
			for b.Loop() {
				batches, generationTime := n.makeRound(batchLength, (*testNode).makeReplicatedWrites)
				excludedTime += generationTime
				for _, batch := range batches {
					excludedTime += n.evictProcessorCache(evictionBuffer)
					start := time.Now()
					if batch.shard == n.shards[0] || batch.shard == n.shards[1] {
						n.evaluateOffers(batch)
					}
					n.apply(batch)
					latencies = append(latencies, time.Since(start))
				}
			}
			n.reportCost(n.getCPUTime()-excludedTime, b.N*testRoundLength, latencies)
		})
	}
}

func (n *testNode) evaluateOffers(batch testBatch) {
	var merge Merge
	_, err := merge.UnmarshalMsg(batch.commands[0].Data[1:])
	require.NoError(n.b, err)
	for index := range merge.Offers {
		_, err := batch.shard.EvaluateOffer(&merge, &merge.Offers[index])
		require.NoError(n.b, err)
	}
}

// BenchmarkGetOldRecord reads records that are below level 0, with a cold processor cache. One iteration is one "change".
func BenchmarkGetOldRecord(b *testing.B) {
	n, evictionBuffer := newTestNode(b), make([]byte, testEvictionBytes)
	n.applyChanges(400_000)
	n.waitUntilIdle()
	var latencies []time.Duration
	excludedTime := n.getCPUTime()
	for b.Loop() {
		excludedTime += n.evictProcessorCache(evictionBuffer)
		key, start := makeArchiveKey(n.random.Uint64N(countArchiveKeys())), time.Now()
		if record, err := n.shards[n.random.IntN(testShardCount)].GetRecord(key); record == nil {
			b.Fatalf("GetRecord(%v) = nil, %v", key, err)
		}
		latencies = append(latencies, time.Since(start))
	}
	n.reportCost(n.getCPUTime()-excludedTime, b.N, latencies)
}
