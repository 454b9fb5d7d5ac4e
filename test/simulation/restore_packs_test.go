package simulation

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

// startPackingFixture returns a deployment whose packs hold two bodies each.
func startPackingFixture(t *testing.T, shape layout) packingFixture {
	shape.shardCount, shape.segmentSize, shape.repairDelay = 1, 2*packedBodySize, control.DefaultRepairDelay
	d := startDeployment(t, shape)
	return packingFixture{deployment: d, driver: d.newDriver(func(history.Value) int { return packedBodySize })}
}

// listReplicaMachines returns the machines of cluster a that store shard 0.
func (f packingFixture) listReplicaMachines() (machines []*machine) {
	for _, id := range require.Value(f.operator.Refresh(f.t.Context())).GetReplicas(topology.ClusterA, 0) {
		machines = append(machines, f.listMachines(topology.ClusterA)[id.GetIndex()])
	}
	return machines
}

// requireBodiesAfterRestore restores cluster a, and reads every key from it without the help of cluster b.
func (f packingFixture) requireBodiesAfterRestore() {
	f.t.Helper()
	require.Value(f.operator.RestoreShards(newRecoveryContext(f.t), topology.ClusterA, nil, true))
	if _, err := f.operator.WaitUntilRestored(newRecoveryContext(f.t), topology.ClusterA); err != nil {
		f.t.Fatalf("the restore did not finish: %v", err)
	}
	defer f.cutRoutes(isBetweenClusters)()
	time.Sleep(pastLease)
	f.driver.CloseIdleConnections()
	var unreadable []uint32
	for key := range uint32(packedKeyCount) {
		if f.driver.Execute(workload.Request{Kind: history.Get, Key: key, Cluster: topology.ClusterA}).Outcome != history.Succeeded {
			unreadable = append(unreadable, key)
		}
	}
	if len(unreadable) > 0 {
		f.t.Errorf("%d of %d keys are unreadable after the restore: %v", len(unreadable), packedKeyCount, unreadable)
	}
}

// reclaimWithoutReplica stops a replica that has unshipped packed bodies, and then deletes the odd keys and compacts.
func (f packingFixture) reclaimWithoutReplica(lagging *machine) (healLink func()) {
	healLink = f.cutRoutes(isBetweenClusters)
	f.writeKeys(history.Put, 0, 1)
	f.requirePackedBodies(packedKeyCount, "before the outage")
	lagging.stop(0)
	time.Sleep(pastLease)
	f.driver.CloseIdleConnections()
	f.writeKeys(history.Delete, 1, 2)
	if _, err := f.operator.Compact(f.t.Context()); err == nil {
		f.t.Error("Compact succeeded although a node is down")
	}
	return healLink
}

func TestRestoreFromLaggingSurvivorKeepsBodiesDespiteReclaiming(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startPackingFixture(t, layout{nodeCount: 5})
		replicas := f.listReplicaMachines()
		healLink := f.reclaimWithoutReplica(replicas[2])
		f.writeKeys(history.Put, 0, 4) // The shard drops the packs of these keys without a rewrite.
		for _, m := range f.listMachines(topology.ClusterA) {
			if m != replicas[2] { // Each disk looks for orphans when its node starts.
				f.crashAndRestart([]*machine{m})
			}
		}
		for _, m := range replicas[:2] {
			m.stop(0)
			m.disk = vfs.NewCrashableMem()
		}
		healLink()
		for _, m := range replicas {
			m.start()
		}
		f.requireBodiesAfterRestore()
	})
}

func TestReclaimingResumesOnceTheLaggingReplicasChangesHaveShipped(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startPackingFixture(t, layout{nodeCount: 5})
		lagging := f.listReplicaMachines()[2]
		f.reclaimWithoutReplica(lagging)()
		f.waitForPacks(topology.ClusterA, func(packs *admin.PackStatus) bool { return packs.BodyBytes <= packs.LiveBytes*5/4 })
		f.cutRoutes(isBetweenClusters) // The lagging replica has none of the later changes.
		f.writeKeys(history.Delete, 0, 2)
		for _, m := range f.listMachines(topology.ClusterA) {
			if m != lagging {
				packTest{deployment: f.deployment}.waitForFragmentCount(m, 0)
			}
		}
	})
}

func (m *machine) measureFragmentBytes() (byteCount uint64) {
	for _, path := range m.listFragmentFiles() {
		if info, err := m.disk.Stat(path); err == nil { // The node deletes files meanwhile.
			byteCount += uint64(info.Size())
		}
	}
	return byteCount
}

// limitFragmentBytes fails new fragments with ENOSPC if m would have more than capacity bytes of them.
func (m *machine) limitFragmentBytes(capacity uint64) {
	m.process.trap.Store(new(func(operation errorfs.Op) error {
		if !isFragmentSync(operation) {
			return nil
		}
		time.Sleep(time.Second) // Writing a pack takes longer than deleting one, as it does at real sizes.
		if info, err := m.disk.Stat(operation.Path); err == nil && m.measureFragmentBytes()+uint64(info.Size()) > capacity {
			return syscall.ENOSPC
		}
		return nil
	}))
}

func TestRestoreFreesTheSpaceThatItNeeds(t *testing.T) {
	for name, loseData := range map[string]func(f packingFixture, m *machine, isSurvivor bool){
		"every fragment is an orphan": func(f packingFixture, m *machine, _ bool) {
			require.NoError(f.t, m.disk.RemoveAll(m.getPath("replicas")))
		},
		"every pack is unreadable": func(_ packingFixture, m *machine, isSurvivor bool) {
			if !isSurvivor {
				m.disk = vfs.NewCrashableMem()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				d := startDeployment(t, layout{nodeCount: 4, shardCount: 1, segmentSize: 1 << 20, repairDelay: control.DefaultRepairDelay})
				const bodySize = 256 << 10
				f := packingFixture{deployment: d, driver: d.newDriver(func(history.Value) int { return bodySize })}
				for first := range uint32(packedKeyCount / 4) { // The keys of a pack are not adjacent.
					f.writeKeys(history.Put, first, packedKeyCount/4)
				}
				f.waitForPacks(topology.ClusterA, func(packs *admin.PackStatus) bool { return packs.LiveBytes == packedKeyCount*bodySize })
				require.Value(f.admin.Verify(t.Context(), admin.VerifyOptions{}))
				survivor, machines := f.listReplicaMachines()[0], f.listMachines(topology.ClusterA)
				capacity := survivor.measureFragmentBytes() * 4 / 3
				for _, m := range machines {
					m.stop(0)
					loseData(f, m, m == survivor)
				}
				for _, m := range machines {
					m.start()
					m.limitFragmentBytes(capacity)
				}
				f.requireBodiesAfterRestore()
			})
		})
	}
}
