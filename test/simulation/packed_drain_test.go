package simulation

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

// packedBacklogCount bodies of about 8 KiB fill a pack, and part of a second.
const packedBacklogCount = 1200

// packedDrain is a deployment whose cluster a is about to build the packs of its backlog on the disks of b.
type packedDrain struct {
	*deployment
	driver   *workload.Driver
	healLink func()
}

// drawBacklogBodySize returns mostly bodies that are attached to their offers, and a few of the content pipeline.
func drawBacklogBodySize(write history.Value) int {
	switch random := rand.New(rand.NewPCG(uint64(write), 0)); random.IntN(400) {
	case 0:
		return object.ChunkSize + 1
	case 1, 2, 3:
		return 64 << 10
	default:
		return 8<<10 - random.IntN(512)
	}
}

func startPackedDrain(t *testing.T, shape layout, getBodySize func(history.Value) int) packedDrain {
	shape.shardCount, shape.segmentSize, shape.hasAutomaticFailover = 1, 1<<20, false
	d := startDeployment(t, shape)
	driver := d.newDriver(getBodySize)
	p := packedDrain{d, driver, d.cutRoutes(isBetweenClusters)}
	p.requireEveryKey(history.Put, topology.ClusterA)
	require.Value(d.operator.Failover(t.Context(), topology.ClusterB))
	return p
}

func (p packedDrain) requireEveryKey(kind history.Kind, site topology.Site) {
	const clientCount = 24
	var clients sync.WaitGroup
	for client := range uint32(clientCount) {
		clients.Go(func() {
			for key := client; key < packedBacklogCount; key += clientCount {
				if operation := p.driver.Execute(workload.Request{Kind: kind, Key: key, Cluster: site}); operation.Outcome != history.Succeeded {
					p.t.Errorf("a request for a body of the backlog failed: %v", &operation)
					return
				}
			}
		})
	}
	clients.Wait()
}

// delayFragments delays every sync and read of a fragment on cluster b. The result is closed when count syncs have begun.
func (p packedDrain) delayFragments(delay time.Duration, count int32) <-chan struct{} {
	var begunCount atomic.Int32
	begun := make(chan struct{})
	for _, m := range p.listMachines(topology.ClusterB) {
		running := m.process
		running.trap.Store(new(func(operation errorfs.Op) error {
			if isFragmentSync(operation) || (operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, disk.FragmentDirectory)) {
				if isFragmentSync(operation) && begunCount.Add(1) == count {
					close(begun)
				}
				select {
				case <-time.After(delay):
				case <-running.crashed:
				}
			}
			return nil
		}))
	}
	return begun
}

func TestDrainedPacksSurvivePowerLossAndAreChecked(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		p := startPackedDrain(t, layout{nodeCount: 5, repairDelay: time.Hour}, func(history.Value) int { return 8 << 10 })
		time.Sleep(4 * pastLease) // The connections time out. One that stalls after the cut would make the link appear scarce.
		p.delayFragments(5*time.Second, 0)
		p.healLink()
		// Waiting for full strength too would give cluster b the time to replace a lost pack.
		require.NoError(t, p.waitForStatus(func(status *admin.Status) error {
			if packs := status.Clusters[topology.ClusterB].Packs; len(status.UndrainedEpochs) > 0 || packs == nil || packs.PackCount == 0 || packs.UncheckedPacks != packs.PackCount {
				return fmt.Errorf("epochs %v are undrained and the packs of b are %+v, expected no epoch and only unchecked packs", status.UndrainedEpochs, packs)
			}
			return nil
		}))
		healLink := p.cutRoutes(isBetweenClusters) // No body can be healed from cluster a.
		receivers := p.listMachines(topology.ClusterB)
		for _, m := range receivers {
			m.process.crash(0)
		}
		for _, m := range receivers {
			m.stop(0)
			m.start()
		}
		time.Sleep(pastLease)
		p.driver.CloseIdleConnections()
		p.requireEveryKey(history.Get, topology.ClusterB)
		p.waitForPacks(topology.ClusterB, func(packs *admin.PackStatus) bool { return packs.UncheckedPacks == 0 && packs.IsAtFullStrength })
		healLink()
		p.checkHistory(p.driver)
	})
}

func (i *injector) restartSomeNodesOf(site topology.Site) {
	machines := i.listMachines(site)
	i.random.Shuffle(len(machines), func(x, y int) { machines[x], machines[y] = machines[y], machines[x] })
	i.restart(machines[:1+i.random.IntN(len(machines))])
}

// TestSeededFaultsDuringAPackedDrain starts one fault of each kind while fragments, their commits or their records are in flight.
func TestSeededFaultsDuringAPackedDrain(t *testing.T) {
	machineFaults := []fault{
		func(i *injector) { i.restartSomeNodesOf(topology.ClusterA) },
		func(i *injector) { i.restartSomeNodesOf(topology.ClusterB) },
		func(i *injector) { i.restart(i.machines) },
		func(i *injector) {
			m := i.listMachines(topology.ClusterB)[i.random.IntN(i.shape.nodeCount)]
			m.failPackDisk(m.listPackDirectories()[0])
			i.sleepRandomly()
			m.process.trap.Store(nil)
		},
	}
	otherFaults := []fault{(*injector).failOver, (*injector).resetConnections, (*injector).isolateNodes, (*injector).cutClusterLink, (*injector).sleepRandomly}
	runSeeds(t, max(uint64(len(machineFaults)), *seedCount/3), func(t *testing.T, shape layout, random *rand.Rand) {
		p := startPackedDrain(t, shape, drawBacklogBodySize)
		stopClients := startClients(p.driver, random)
		begun := p.delayFragments(drawDuration(random, 0, 300*time.Millisecond), 1+random.Int32N(3))
		p.healLink()
		select {
		case <-begun:
		case <-time.After(recoveryTimeout):
			t.Error("cluster b has written no fragment")
		}
		var tracks sync.WaitGroup
		for _, faults := range [][]fault{machineFaults, otherFaults} {
			i := &injector{deployment: p.deployment, shape: shape, random: rand.New(rand.NewPCG(random.Uint64(), 0))}
			tracks.Go(func() {
				i.sleepUpTo(500 * time.Millisecond)
				faults[shape.diskSeed%uint64(len(faults))](i)
			})
		}
		tracks.Wait()
		time.Sleep(2 * time.Second)
		stopClients()
		p.checkHistory(p.driver)
	})
}
