package simulation

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// clusterDisks holds one disk for each machine of a cluster.
type clusterDisks map[*machine]*vfs.MemFS

func (d *deployment) copyDisks(site topology.Site) clusterDisks {
	disks := clusterDisks{}
	for _, m := range d.listMachines(site) {
		disks[m] = m.disk.CrashClone(vfs.CrashCloneCfg{})
	}
	return disks
}

// restartMachines restarts the machines of site on disks, and waits until they have had time to drain.
func (d *deployment) restartMachines(site topology.Site, disks clusterDisks) {
	for _, m := range d.listMachines(site) {
		if m.process != nil {
			m.stop(0)
		}
	}
	for _, m := range d.listMachines(site) {
		m.disk = disks[m]
		m.start()
	}
	time.Sleep(20 * time.Second)
}

// writeAfterBackup backs up cluster a, uploads the key "late" while the machines in absent are cut off, and stops all others.
func (f bucketFixture) writeAfterBackup(absent ...*machine) (old, current clusterDisks) {
	time.Sleep(pastLease)
	heal := (&injector{deployment: f.deployment}).isolate(absent)
	defer heal()
	time.Sleep(pastLease)
	old = f.copyDisks(topology.ClusterA)
	f.putResource("late", "", "content")
	time.Sleep(pastLease)
	for _, m := range f.machines {
		if !slices.Contains(absent, m) {
			m.stop(0)
		}
	}
	return old, f.copyDisks(topology.ClusterA)
}

func (d *deployment) checkFirstEpochIsUndrained() error {
	if require.Value(d.operator.Refresh(d.t.Context())).Epochs[0].State != control.EpochUndrained {
		return errors.New("epoch 1 has drained from old disks that lack an acknowledged write")
	}
	return nil
}

func TestOldDisksThatReturnBeforeTheWitnessAreRejected(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		const a, b = topology.ClusterA, topology.ClusterB
		old, current := f.writeAfterBackup(f.listMachines(b)...)
		f.forceAlone(b)
		f.restartMachines(a, old)
		require.NoError(f.t, f.checkFirstEpochIsUndrained())
		f.waitForProblem(problem.WatermarksMissing, true)
		if _, err := f.operator.Submit(f.t.Context(), control.BeginEpoch{Cluster: a, Reason: control.ReasonFailover}); !errors.Is(err, control.ErrInvalid) {
			f.t.Errorf("the promotion returned %v, expected %v", err, control.ErrInvalid)
		}
		if _, err := f.operator.RestoreShards(newRecoveryContext(f.t), a, nil, true); err == nil {
			f.t.Error("the shards were restored before their watermarks were known")
		}

		f.startStoppedMachines()
		f.waitForProblem(problem.DisksOutdated, true)
		require.NoError(f.t, f.checkFirstEpochIsUndrained())
		f.restartMachines(a, current)
		require.NoError(f.t, f.waitUntilDrained())
		f.requireObjectStatus("late", http.StatusOK, "the acknowledged object")
	})
}

func TestEmptyWitnessReleasesTheReturningCluster(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.writeAfterBackup(f.listMachines(topology.ClusterB)...)
		f.listMachines(topology.Witness)[0].disk = vfs.NewCrashableMem()
		f.forceAlone(topology.ClusterB)
		f.startStoppedMachines()
		require.NoError(f.t, f.waitUntilDrained())
		f.requireObjectStatus("late", http.StatusOK, "the acknowledged object")
	})
}

// Outside cluster a, only b0 stores the last watermarks, and it misses the forced failover.
func TestOldDisksThatReturnBeforeTheOnlyCurrentVoterAreRejected(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		survivors, witness := f.listMachines(topology.ClusterB)[1:], f.listMachines(topology.Witness)[0]
		heal := f.isolateWitnessUntilItsVotesHaveMoved() // Otherwise every quorum without the witness has two nodes of b.
		old, _ := f.writeAfterBackup(survivors[0], survivors[1], witness)
		heal()
		f.forceFailover(topology.ClusterB)
		f.restartMachines(topology.ClusterA, old)
		require.NoError(f.t, f.checkFirstEpochIsUndrained())
		f.startStoppedMachines()
		f.waitForProblem(problem.DisksOutdated, true)
	})
}
