package replication

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack/fragments"
	"github.com/epochstore/epochstore/internal/recovery/healing"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/replication/builder"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// bodiesPerPack attached bodies of the largest size fill a pack.
const bodiesPerPack = builder.PackSize / maxAttachedBodySize

// startDrain builds a backlog with upload while the link is cut, fails over and heals the link.
func (h *harness) startDrain(upload func()) {
	h.cutLink()
	upload()
	time.Sleep(2 * heartbeatTimeout)
	h.failOver()
	h.network.Heal()
}

// countPacks returns the packs that the nodes of site have written for the other cluster, and for their own.
func (h *harness) countPacks(site topology.Site) (remoteCount, localCount uint64) {
	for _, node := range h.nodes {
		if node.id.GetSite() == site {
			remoteCount, localCount = remoteCount+node.GetStatistics().BuiltPacks, localCount+node.packs.GetStatistics().WrittenPacks
		}
	}
	return remoteCount, localCount - remoteCount
}

func (h *harness) listUncheckedPacks() []uint64 {
	return require.Value(h.getWorker(clusterB).Shard.ListUncheckedPacks())
}

func TestStandbyBuildsThePacksOfItsBacklog(t *testing.T) {
	for name, versioning := range map[string]shard.Versioning{"unversioned": shard.VersioningOff, "versioned": shard.VersioningEnabled} {
		t.Run(name, func(t *testing.T) {
			runHarness(t, func(h *harness) {
				receiver, _ := h.findLeader(clusterB)
				h.startDrain(func() {
					for index := range 2 * bodiesPerPack {
						h.uploadWithVersioning(string(rune('a'+index/2)), maxAttachedBodySize, versioning)
					}
				})
				h.requireConvergence()
				builtCount, _ := h.countPacks(clusterA)
				_, receiverCount := h.countPacks(clusterB)
				if uncheckedCount := len(h.listUncheckedPacks()); builtCount == 0 || builtCount > 4 || receiverCount > 0 || uncheckedCount != int(builtCount) {
					t.Errorf("a has built %d packs and b %d, and %d are unchecked; expected 1 to 4, none, and all of a's", builtCount, receiverCount, uncheckedCount)
				}
				if logBytes := receiver.log.GetStatistics().WrittenBytes; logBytes > builder.PackSize/2 {
					t.Errorf("the receiver has logged %d bytes, expected only records", logBytes)
				}
				h.waitUntil("the packs are closed", func() bool {
					isOpen := false
					h.requireNoError(h.getWorker(clusterB).Shard.ScanPackUsages(0, func(usage *shard.PackUsage) bool {
						isOpen = usage.IsOpen
						return !isOpen
					}))
					return !isOpen
				})
			})
		})
	}
}

func TestPlainRouteTakesTheBodiesThatNoPackDelivers(t *testing.T) {
	for name, prepare := range map[string]func(*harness){
		"failed fragment writes": func(h *harness) {
			h.beforeRemoteWrite.Store(new(func(topology.NodeID, []byte) error { return errors.New("injected failure") }))
		},
		"an older cluster version": func(h *harness) {
			older := *h.configuration.Load()
			older.ClusterVersion = release.VersionKeyUnits
			h.configuration.Store(&older)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runHarness(t, func(h *harness) {
				prepare(h)
				h.startDrain(func() { h.uploadObjects("thumbnail", bodiesPerPack, maxAttachedBodySize) })
				h.requireConvergence()
				builtCount, _ := h.countPacks(clusterA)
				if _, receiverCount := h.countPacks(clusterB); builtCount > 0 || receiverCount == 0 {
					t.Errorf("a has built %d packs and b %d, expected only b's", builtCount, receiverCount)
				}
			})
		})
	}
}

func TestParityStaysOffAScarceLink(t *testing.T) {
	for name, test := range map[string]struct{ count, size int }{
		"thumbnails": {4 * bodiesPerPack, maxAttachedBodySize}, "photos": {128, photoSize}, "videos": {16, videoSize},
	} {
		t.Run(name, func(t *testing.T) {
			runHarness(t, func(h *harness) {
				h.linkRate.SetLimit(2 << 20)
				h.startDrain(func() { h.uploadObjects("body", test.count, test.size) })
				h.requireConvergence()
				h.requireLinkBytesBelow(test.count * test.size * 5 / 4) // Three copies are this cluster's code.
			})
		})
	}
}

func TestLargeBodiesTakeThePackedRouteOnAnAmpleLink(t *testing.T) {
	for name, test := range map[string]struct{ count, size int }{"photos": {256, photoSize}, "videos": {32, videoSize}} {
		t.Run(name, func(t *testing.T) {
			runHarness(t, func(h *harness) {
				h.beforePackWrite.Store(new(func() error { // The receiver limits the plain route.
					time.Sleep(2 * time.Second)
					return nil
				}))
				h.startDrain(func() { h.uploadObjects("body", test.count, test.size) })
				h.requireConvergence()
				if builtCount, _ := h.countPacks(clusterA); builtCount == 0 {
					t.Error("a has built no pack")
				}
			})
		})
	}
}

func TestReplicasBuildThePacksOfASlowLeader(t *testing.T) {
	runHarness(t, func(h *harness) {
		const packCount = 14
		leader, _ := h.findLeader(clusterA)
		h.beforeRemoteWrite.Store(new(func(node topology.NodeID, _ []byte) error {
			if node == leader.id {
				time.Sleep(2 * time.Second)
			}
			return nil
		}))
		h.startDrain(func() { h.uploadObjects("thumbnail", packCount*bodiesPerPack, maxAttachedBodySize) })
		h.requireConvergence()
		if builtCount, _ := h.countPacks(clusterA); leader.GetStatistics().BuiltPacks > builtCount/2 {
			t.Errorf("the slow leader has built %d of %d packs, expected at most half", leader.GetStatistics().BuiltPacks, builtCount)
		}
	})
}

type zeroPackCounter struct{}

func (zeroPackCounter) GetPackCounts(topology.ShardID) (fragments.PackCounts, bool) {
	return fragments.PackCounts{}, true
}

func TestCheckReplacesAPackThatItsBuilderHasCorrupted(t *testing.T) {
	runHarness(t, func(h *harness) {
		var hasCorrupted atomic.Bool
		h.beforeRemoteWrite.Store(new(func(_ topology.NodeID, data []byte) error {
			if !hasCorrupted.Swap(true) {
				data[len(data)/2]++
			}
			return nil
		}))
		var names []string
		h.startDrain(func() { names = h.uploadObjects("thumbnail", 2*bodiesPerPack, maxAttachedBodySize) })
		h.waitUntil("the backlog has drained", func() bool { return h.getBacklog(clusterA) == 0 })
		if len(h.listUncheckedPacks()) < 2 {
			t.Fatalf("the unchecked packs are %v, expected two or more", h.listUncheckedPacks())
		}
		receiver, _ := h.findLeader(clusterB)
		defer healing.Start(healing.Options{
			Cluster: clusterB, Router: receiver.options.Router, Host: receiver.host, Rows: receiver.rows, Packs: receiver.packs, Fragments: zeroPackCounter{},
			Scheduler: receiver.options.Scheduler, GetConfiguration: h.configuration.Load, Delay: time.Second, Logger: slog.New(slog.DiscardHandler),
		}).Close()
		h.waitUntil("no pack is unchecked", func() bool { return len(h.listUncheckedPacks()) == 0 })
		for _, name := range names {
			_, _, err := h.getWorker(clusterB).Shard.ReadObject(h.t.Context(), makeKey(name), func(*object.Record) bool { return true })
			h.requireNoError(err)
		}
		h.requireConvergence()
	})
}

// The batches of abandoned packs become ready together. Only those at the head of a round can be acknowledged.
func TestBodiesOfAbandonedPacksShipInOrder(t *testing.T) {
	runHarness(t, func(h *harness) {
		const overwriteCount, newCount = bodiesPerPack, 5 * bodiesPerPack
		h.writeVersion = release.MaxClusterVersion
		names := h.uploadObjects("old/", overwriteCount, 8)
		h.requireConvergence()
		h.linkRate.SetLimit(2 << 20)
		overwrites, newKeys := map[string]object.Version{}, map[string]object.Version{}
		h.cutLink()
		time.Sleep(2 * heartbeatTimeout)
		h.startDrain(func() {
			for index := range newCount {
				name := fmt.Sprint("new/", index)
				newKeys[name] = h.uploadObject(name, maxAttachedBodySize)
			}
			for _, name := range names {
				overwrites[name] = h.uploadObject(name, maxAttachedBodySize)
			}
		})
		h.waitUntil("the overwrites are acknowledged", func() bool { return h.getBacklog(clusterA) <= newCount })
		if count := h.countShipped(newKeys); count > newCount/3 {
			t.Errorf("%d of %d new keys have shipped before the overwrites were acknowledged, expected at most a third", count, newCount)
		}
		h.waitUntil("a third of the new keys are acknowledged", func() bool { return h.getBacklog(clusterA) <= newCount*2/3 })
		if count := h.countShipped(newKeys); count > newCount*3/4 {
			t.Errorf("%d of %d new keys have shipped before a third were acknowledged, expected at most three quarters", count, newCount)
		}
		h.requireConvergence()
	})
}

func TestStallingReceiversAreNoScarceLink(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.startDrain(func() { h.uploadObjects("thumbnail", 4*bodiesPerPack, maxAttachedBodySize) })
		for step := 0; h.getBacklog(clusterA) > 0 && step < int(waitTimeout/linkRoundTrip); step++ {
			for index, receiver := range listReplicas(clusterB) {
				for _, sender := range listReplicas(clusterA) {
					stall := []time.Duration{0, 0, 0, 0, 0, 3 * linkRoundTrip}[(step+2*index)%6]
					h.network.SetDelay(receiver, sender, linkRoundTrip/2+stall)
				}
			}
			time.Sleep(linkRoundTrip)
		}
		h.requireConvergence()
		if _, receiverCount := h.countPacks(clusterB); receiverCount > 0 {
			t.Errorf("b has built %d packs, expected none", receiverCount)
		}
	})
}

// Stolen processor time delays almost every answer a little, and few of them not at all.
func TestReceiversWithRandomStallsAreNoScarceLink(t *testing.T) {
	runHarness(t, func(h *harness) {
		const meanStall, step = linkRoundTrip / 2, linkRoundTrip / 4
		h.startDrain(func() { h.uploadObjects("thumbnail", 6*bodiesPerPack, maxAttachedBodySize) })
		random := rand.New(rand.NewPCG(0, 0))
		for start := time.Now(); h.getBacklog(clusterA) > 0 && time.Since(start) < waitTimeout; time.Sleep(step) {
			for _, receiver := range listReplicas(clusterB) {
				stall := time.Duration(random.ExpFloat64() * float64(meanStall))
				for _, sender := range listReplicas(clusterA) {
					h.network.SetDelay(receiver, sender, linkRoundTrip/2+stall)
				}
			}
		}
		h.requireConvergence()
		if _, receiverCount := h.countPacks(clusterB); receiverCount > 0 {
			t.Errorf("b has built %d packs, expected none", receiverCount)
		}
	})
}

func TestAnotherReplicaBuildsThePackOfAHelperThatFails(t *testing.T) {
	for name, prepare := range map[string]func(*harness, *testNode){
		"failed writes": func(h *harness, helper *testNode) {
			h.beforeRemoteWrite.Store(new(func(node topology.NodeID, _ []byte) error {
				if node == helper.id {
					return errors.New("injected failure")
				}
				return nil
			}))
		},
		"a scarce link": func(h *harness, helper *testNode) { h.nodeLinkRates[helper.id].SetLimit(2 << 20) },
	} {
		t.Run(name, func(t *testing.T) {
			runHarness(t, func(h *harness) {
				leader, _ := h.findLeader(clusterA)
				helperIndex := slices.IndexFunc(h.nodes, func(node *testNode) bool { return node.id.GetSite() == clusterA && node != leader })
				prepare(h, h.nodes[helperIndex])
				h.startDrain(func() { h.uploadObjects("thumbnail", 12*bodiesPerPack, maxAttachedBodySize) })
				h.requireConvergence()
				if _, receiverCount := h.countPacks(clusterB); receiverCount > 0 {
					t.Errorf("b has built %d packs, expected none", receiverCount)
				}
			})
		})
	}
}
