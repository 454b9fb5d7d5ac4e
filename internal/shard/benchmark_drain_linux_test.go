package shard

import (
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/tools/require"
)

// In BenchmarkDrain the node's shards are the replicas of testGroupCount groups, so it does the work of an average node.
const (
	testReplicaCount = 3
	testGroupCount   = testShardCount / testReplicaCount
)

// drawBacklogChange draws fewer hot keys than drawChange, because a backlog lists each object once.
func (n *testNode) drawBacklogChange() (object.Key, Operation) {
	if n.random.IntN(100) < 60 {
		return makeTestKey(n.random.Uint64()), OperationPut
	}
	return n.drawChange()
}

// drawArchiveChange is drawBacklogChange with old objects, drawn uniformly, in place of hot ones.
func (n *testNode) drawArchiveChange() (object.Key, Operation) {
	if n.random.IntN(100) < 23 {
		return makeArchiveKey(n.random.Uint64N(countArchiveKeys())), OperationPut
	}
	return makeTestKey(n.random.Uint64()), OperationPut
}

// makeDrainRound returns encoded merges whose bodies are in the given pack. Each replica counts toward testRoundLength.
func (n *testNode) makeDrainRound(packNumber uint64, drawChange func(*testNode) (object.Key, Operation)) (merges [][]byte) {
	merge := &Merge{Epoch: 1, HasUnits: true, Offers: make([]Offer, testOffersPerMerge)}
	for range testRoundLength / testOffersPerMerge / testReplicaCount {
		for index := range merge.Offers {
			merge.Offers[index] = n.makeOffer(drawChange(n))
			n.packOffer(&merge.Offers[index], packNumber)
		}
		merges = append(merges, EncodeCommand(merge))
	}
	return merges
}

// prepareMerge does a leader's work on an encoded merge, and returns its proposal.
func prepareMerge(leader *Shard, encoded []byte) []byte {
	var merge Merge
	require.Value(merge.UnmarshalMsg(encoded[1:]))
	require.Value(0, leader.PrefetchRows(&merge))
	for index := range merge.Offers {
		require.Value(leader.EvaluateOffer(&merge, &merge.Offers[index]))
	}
	return EncodeCommand(&merge)
}

// BenchmarkDrain is BenchmarkApply for the receiver of a drain. 650 iterations are a node's share of 20 million changes.
func BenchmarkDrain(b *testing.B) {
	b.Run("hot", func(b *testing.B) { newTestNode(b).measureDrain((*testNode).drawBacklogChange) })
	b.Run("archive", func(b *testing.B) { newTestNode(b).measureDrain((*testNode).drawArchiveChange) })
}

func (n *testNode) measureDrain(drawChange func(*testNode) (object.Key, Operation)) {
	var latencies []time.Duration
	var merges [][]byte
	packNumber, start, excludedTime, changeCount := n.openPack(), time.Now(), n.getCPUTime(), 0
	for n.b.Loop() {
		excludedTime += n.measureThreadTime(func() { merges = n.makeDrainRound(packNumber, drawChange) })
		var requests sync.WaitGroup
		for index := range merges {
			requests.Go(func() { merges[index] = prepareMerge(n.shards[index%testGroupCount], merges[index]) })
		}
		requests.Wait()
		for index, encoded := range merges {
			for replica := index % testGroupCount; replica < testShardCount; replica += testGroupCount {
				batchStart := time.Now()
				n.apply(testBatch{n.shards[replica], []multiraft.Command{{Data: encoded, Location: segmentlog.Location{Length: uint32(len(encoded))}}}})
				latencies = append(latencies, time.Since(batchStart))
			}
		}
		changeCount += testRoundLength
		waitForSchedule(start, changeCount)
	}
	n.reportCost(n.getCPUTime()-excludedTime, changeCount, latencies)
}
