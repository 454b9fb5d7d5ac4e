package simulation

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	drainedKeyCount = 48
	drainLinkDelay  = 20 * time.Millisecond
	// drainStepCount is the number of link delays that the drain of startPackedDrain takes at most.
	drainStepCount = 64
)

// startPackedDrain returns when cluster a starts to ship small bodies, photos and chunks to the new primary
// in packs. A sender whose link has been idle writes the fragments itself, and any other uses a relay.
func startPackedDrain(t *testing.T, random *rand.Rand, isDirect bool) (*injector, *workload.Driver) {
	const warmKeyCount = 8
	shape := layout{nodeCount: 3 + 2*random.IntN(2), shardCount: 1, diskCount: 1, repairDelay: shortRepairDelay}
	i := &injector{deployment: startDeployment(t, shape), shape: shape, random: random}
	i.setLinkDelay(drainLinkDelay)
	sizes := []int{8 << 10, 8 << 10, 8 << 10, 8 << 10, object.ChunkSize / 4, object.ChunkSize / 4, object.ChunkSize + 1}
	p := packTest{deployment: i.deployment, driver: i.newDriver(func(value history.Value) int { return sizes[int(value)%len(sizes)] })}
	for key := uint32(0); isDirect && key < 3*warmKeyCount; key++ {
		p.expectSuccess(history.Put, key%warmKeyCount)
		time.Sleep(time.Second / 4)
	}
	require.NoError(t, i.waitForStatus(chaos.CheckDrained))
	heal := i.cutRoutes(isBetweenClusters)
	for key := range uint32(drainedKeyCount) {
		p.expectSuccess(history.Put, key)
	}
	p.expectSuccess(history.Delete, 0, 1)
	_, err := i.operator.Failover(newRecoveryContext(t), topology.ClusterB)
	require.NoError(t, err)
	countSentBytes := func() (byteCount int64) {
		for _, m := range i.listMachines(topology.ClusterA) {
			byteCount += m.process.sentBytes.Load()
		}
		return byteCount
	}
	heal()
	for before := countSentBytes(); countSentBytes() < before+64<<10; {
		time.Sleep(time.Millisecond)
	}
	return i, p.driver
}

func TestPacksOfTheSenderAreCheckedAfterTheDrain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		i, driver := startPackedDrain(t, rand.New(rand.NewPCG(1, 1)), true)
		require.NoError(t, i.waitForStatus(chaos.CheckDrained))
		i.waitForPacks(topology.ClusterB, func(packs *admin.PackStatus) bool { return packs.UncheckedPacks > 0 })
		i.waitForPacks(topology.ClusterB, func(packs *admin.PackStatus) bool { return packs.UncheckedPacks == 0 })
		i.checkHistory(driver)
	})
}

func TestPackThatIsDroppedDuringItsCheckIsNoFailure(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var logOutput fmt.Stringer
		t.Cleanup(func() { // It runs after the nodes have stopped.
			if line := regexp.MustCompile(`.*packs? from the other cluster.*`).FindString(fmt.Sprint(logOutput)); line != "" {
				t.Errorf("a node logged %s", line)
			}
		})
		i, driver := startPackedDrain(t, rand.New(rand.NewPCG(1, 1)), true)
		logOutput = &i.logOutput
		var pausedPath atomic.Pointer[string]
		machines := i.listMachines(topology.ClusterB)
		paused, resumeReads := context.WithCancel(t.Context())
		for _, m := range machines {
			m.process.trap.Store(new(func(operation errorfs.Op) error {
				if _, err := pack.ParseFragmentID(path.Base(operation.Path)); err == nil && operation.Kind == errorfs.OpOpen {
					pausedPath.Store(&operation.Path)
					<-paused.Done()
				}
				return nil
			}))
		}
		i.waitForPacks(topology.ClusterB, func(*admin.PackStatus) bool { return pausedPath.Load() != nil })
		for key := range uint32(drainedKeyCount) {
			driver.Execute(workload.Request{Kind: history.Delete, Key: key, Cluster: topology.ClusterB})
		}
		i.waitForPacks(topology.ClusterB, func(*admin.PackStatus) bool {
			return !slices.ContainsFunc(machines, func(m *machine) bool { return slices.Contains(m.listFragmentFiles(), *pausedPath.Load()) })
		})
		resumeReads()
		time.Sleep(time.Second)
	})
}

func (i *injector) interruptMachines(machines ...*machine) {
	for _, m := range machines {
		m.process.crash(0)
	}
	for _, m := range machines {
		m.stop(0)
	}
	i.sleepUpTo(3 * time.Second)
	for _, m := range machines {
		m.start()
	}
}

// drainFaults interrupt a drain from a to b.
var drainFaults = map[string]func(i *injector, a, b []*machine){
	"sending node":      func(i *injector, a, _ []*machine) { i.interruptMachines(a[0]) },
	"receiving node":    func(i *injector, _, b []*machine) { i.interruptMachines(b[0]) },
	"sending cluster":   func(i *injector, a, _ []*machine) { i.interruptMachines(a...) },
	"receiving cluster": func(i *injector, _, b []*machine) { i.interruptMachines(b...) },
	"pack disk": func(i *injector, _, b []*machine) {
		directory := b[0].listPackDirectories()[0]
		b[0].failPackDisk(directory)
		time.Sleep(3 * time.Second)
		require.NoError(i.t, b[0].replacePackDisk(directory))
	},
	"link": func(i *injector, _, _ []*machine) {
		defer i.cutRoutes(isBetweenClusters)()
		i.sleepUpTo(10 * time.Second)
	},
	"route to one disk": func(i *injector, _, b []*machine) {
		defer i.cutRoutes(func(r route) bool { return isBetweenClusters(r) && r.to == b[0].id })()
		i.sleepUpTo(10 * time.Second)
	},
	"failover": func(i *injector, _, _ []*machine) {
		_, err := i.operator.Failover(newRecoveryContext(i.t), topology.ClusterA)
		require.NoError(i.t, err)
	},
	"shard restore": func(i *injector, _, b []*machine) {
		for _, m := range b[1:] {
			m.stop(0)
			m.disk = vfs.NewCrashableMem()
			m.start()
		}
		time.Sleep(pastLease)
		i.restoreShards(topology.ClusterB, true)
	},
}

// Consecutive seeds inject each fault on both routes, and then move on to other steps.
func TestSeededFaultsDuringPackedDrain(t *testing.T) {
	runSeeds(t, max(min(*seedCount*3/2, uint64(2*len(drainFaults))), *seedCount/2), func(t *testing.T, shape layout, random *rand.Rand) {
		seed, names := int(shape.diskSeed), slices.Sorted(maps.Keys(drainFaults))
		name, isDirect, step := names[seed%len(names)], seed%2 == 0, (7*(seed/(2*len(names)))+seed%len(names))%drainStepCount
		i, driver := startPackedDrain(t, random, isDirect)
		time.Sleep(time.Duration(step) * drainLinkDelay)
		shuffleMachines := func(site topology.Site) []*machine {
			machines := i.listMachines(site)
			random.Shuffle(len(machines), func(x, y int) { machines[x], machines[y] = machines[y], machines[x] })
			return machines
		}
		i.logEvent("inject the fault %q at step %d", name, step)
		drainFaults[name](i, shuffleMachines(topology.ClusterA), shuffleMachines(topology.ClusterB))
		i.checkHistory(driver)
		result, err := i.admin.Verify(t.Context(), admin.VerifyOptions{Bodies: true, ShippingTimeout: recoveryTimeout})
		if err != nil || !result.Agree || result.Bodies.UnreadableCount > 0 {
			t.Errorf("Verify returned %+v and %v, expected agreement and readable bodies", result, err)
		}
	})
}
