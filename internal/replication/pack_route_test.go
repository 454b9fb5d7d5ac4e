package replication

import (
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/fragments"
	"github.com/epochstore/epochstore/internal/replication/healing"
	"github.com/epochstore/epochstore/internal/shard/packtable"
	"github.com/epochstore/epochstore/internal/storage/disk"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// buildBacklog fails over to b after upload, and returns when the drain starts.
func (h *harness) buildBacklog(upload func()) {
	h.cutLink()
	upload()
	h.failOver()
	time.Sleep(2 * epochInterval)
	h.linkByteCount.Store(0)
	h.network.Heal()
	h.waitUntil("the drain runs", func() bool { return h.linkByteCount.Load() > 4*packetSize })
}

// warmLink shows the leader of a that the link is not the limit.
func (h *harness) warmLink() {
	for range 16 {
		h.uploadObject("warm", mediumBodySize)
		time.Sleep(time.Second)
	}
}

// countPacks returns the packs that a has built for each route, and the number of its nodes that took part.
func (h *harness) countPacks() (directCount, relayedCount, builderCount uint64) {
	for _, node := range h.nodes[:replicaCount] {
		statistics := node.GetStatistics()
		directCount, relayedCount = directCount+statistics.DirectPacks, relayedCount+statistics.RelayedPacks
		builderCount += min(statistics.DirectPacks+statistics.RelayedPacks, 1)
	}
	return directCount, relayedCount, builderCount
}

func TestFragmentsCrossAFastLink(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.warmLink()
		h.buildBacklog(func() {
			h.uploadObjects("thumbnail", 500, smallBodySize)
			h.uploadObjects("video", 3, largeBodySize)
		})
		h.requireConvergence()
		for _, node := range h.nodes[replicaCount:] {
			if count := node.packs.GetStatistics().WrittenPacks; count > 0 {
				h.t.Errorf("node %s of the new primary has encoded %d packs", node.id, count)
			}
		}
		receiver := h.getWorker(clusterB).Shard
		directCount, _, _ := h.countPacks()
		if unchecked := require.Value(receiver.GetPackTable().ListUnchecked()); directCount == 0 || len(unchecked) != int(directCount) {
			h.t.Errorf("the packs %v are unchecked, expected %d", unchecked, directCount)
		}
		time.Sleep(time.Second)
		h.requireNoError(receiver.GetPackTable().ScanUsages(0, func(usage *packtable.Usage) bool {
			if usage.IsOpen {
				h.t.Errorf("pack %d is still open", usage.Number)
			}
			return true
		}))
	})
}

func (h *harness) limitNodeRates(bytesPerSecond rate.Limit) {
	for _, node := range h.nodes {
		node.linkRate.SetLimit(bytesPerSecond)
	}
}

func TestOneLargeBodyUsesEachNodesShareOfTheLink(t *testing.T) {
	runHarness(t, func(h *harness) {
		const size, nodeRate = 72 * object.ChunkSize, 2 * object.ChunkSize
		h.limitNodeRates(nodeRate)
		h.buildBacklog(func() { h.uploadObject("video", size) })
		start := time.Now()
		h.waitUntil("a has drained", func() bool { return h.getBacklog(clusterA) == 0 })
		if ratio := time.Since(start).Seconds() * replicaCount * nodeRate / size; ratio > 1.25 {
			h.t.Errorf("the drain took %.2f times as long as its bytes need on the link", ratio)
		}
		h.requireLinkBytesBelow(size + size/50)
		h.requireConvergence()
	})
}

func TestChangesWithoutBodiesDoNotWaitForAPack(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.uploadObjects("shipped", 2, smallBodySize)
		h.requireConvergence()
		resumed := make(chan struct{})
		h.beforePackWrite.Store(new(func() error { <-resumed; return nil }))
		var deletion, revocation, upload object.Version
		h.buildBacklog(func() {
			h.uploadObjects("first", 20, smallBodySize)
			deletion, upload, revocation = h.deleteObject("shipped0"), h.uploadObject("key", smallBodySize), h.revokeGrants("shipped1")
			h.uploadObjects("video", 2, largeBodySize)
		})
		h.requireShippedWithin(time.Second, "shipped0", deletion)
		h.requireShippedWithin(time.Second, "shipped1", revocation)
		if h.hasVersion(clusterB, "key", upload) {
			h.t.Error("an upload is visible before its pack is durable")
		}
		close(resumed)
		h.requireConvergence()
	})
}

// overwriteFragment replaces the last fragment of layout by an intact file of zeros.
func (h *harness) overwriteFragment(layout *pack.Layout) {
	index := len(layout.Fragments) - 1
	for _, node := range h.nodes {
		if d := node.disks.Find(layout.Fragments[index].Disk); d != nil {
			remaining := layout.CellSize
			h.requireNoError(d.Delete(h.t.Context(), layout.GetFragmentID(index)))
			h.requireNoError(d.Write(h.t.Context(), layout.GetFragmentID(index), layout.CellSize, func() ([]byte, error) {
				piece := make([]byte, min(remaining, disk.PieceSize))
				remaining -= int64(len(piece))
				return piece, nil
			}))
		}
	}
}

type emptyPackCounter struct{}

func (emptyPackCounter) GetPackCounts(topology.ShardID) fragments.PackCounts {
	return fragments.PackCounts{}
}

func TestPackThatFailsItsCheckIsHealed(t *testing.T) {
	for name, getWrongOffset := range map[string]func(size int) int{
		"body":     func(int) int { return 0 },
		"manifest": func(size int) int { return size - 1 },
		"parity":   nil,
	} {
		t.Run(name, func(t *testing.T) {
			runHarness(t, func(h *harness) {
				if h.warmLink(); getWrongOffset != nil {
					h.corruptPack.Store(new(func(data []byte) { data[getWrongOffset(len(data))]++ }))
				}
				h.buildBacklog(func() { h.uploadObjects("photo", 20, mediumBodySize) })
				h.waitUntil("a has drained", func() bool { return h.getBacklog(clusterA) == 0 })
				node, receiver := h.findLeader(clusterB)
				number := require.Value(receiver.Shard.GetPackTable().ListUnchecked())[0]
				if getWrongOffset == nil {
					h.overwriteFragment(require.Value(receiver.Shard.GetPackTable().GetLayout(number)))
				}
				options := node.Options
				defer healing.Start(healing.Options{
					Cluster: clusterB, ShardClient: options.ShardClient, Host: options.Host, Rows: node.rows, Packs: node.packs, Fragments: emptyPackCounter{},
					Scheduler: options.Scheduler, GetConfiguration: options.GetConfiguration, Delay: time.Minute, Logger: options.Logger,
				}).Close()
				h.waitUntil("no pack is unchecked", func() bool { return len(require.Value(receiver.Shard.GetPackTable().ListUnchecked())) == 0 })
				if require.Value(receiver.Shard.GetPackTable().GetLayout(number)) != nil {
					h.t.Errorf("pack %d has passed its check", number)
				}
				h.requireConvergence()
			})
		})
	}
}
