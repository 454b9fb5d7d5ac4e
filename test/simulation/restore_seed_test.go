package simulation

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/topology"
)

// runWithOneSurvivor leaves one node of cluster a with the only copy of an unshipped write, which must survive the restore.
func runWithOneSurvivor(t *testing.T, interrupt func(f bucketFixture, survivor *machine)) {
	runBucketTest(t, func(f bucketFixture) {
		p := packTest{f.deployment, f.newDriver(drawBodySize), f.listMachines(topology.ClusterA)}
		heal := f.cutRoutes(isBetweenClusters)
		p.expectSuccess(history.Put, 1)
		time.Sleep(pastLease)
		wipeMachines(p.nodes[:2])
		f.startStoppedMachines()
		heal()
		time.Sleep(pastLease)
		interrupt(f, p.nodes[2])
		f.startStoppedMachines()
		require.Value(f.operator.RestoreShards(newRecoveryContext(f.t), topology.ClusterA, nil, true))
		require.Value(f.operator.WaitUntilRestored(newRecoveryContext(f.t), topology.ClusterA))
		f.checkHistory(p.driver)
	})
}

func TestRestoreKeepsASurvivorThatStopsDuringTheCommand(t *testing.T) {
	runWithOneSurvivor(t, func(f bucketFixture, survivor *machine) {
		stopped := make(chan struct{})
		time.AfterFunc(pastLease, func() {
			survivor.stop(0)
			close(stopped)
		})
		_, _ = f.operator.RestoreShards(newRecoveryContext(f.t), topology.ClusterA, nil, true) // It may refuse.
		<-stopped
	})
}

func TestRepeatedRestoreKeepsASeedThatHasStopped(t *testing.T) {
	runWithOneSurvivor(t, func(f bucketFixture, survivor *machine) {
		require.Value(f.operator.RestoreShards(newRecoveryContext(f.t), topology.ClusterA, nil, true))
		survivor.stop(0)
		_, _ = f.operator.RestoreShards(newRecoveryContext(f.t), topology.ClusterA, nil, true) // It may refuse.
	})
}

func TestFullDiskKeepsQuarantinedFilesWhileTheShardHasNoQuorum(t *testing.T) {
	runWithOneSurvivor(t, func(f bucketFixture, _ *machine) {
		m := f.machines[0]
		require.NoError(f.t, segmentlog.CreateDirectory(m.disk, m.getPath("corrupt-files")))
		require.NoError(f.t, atomicfile.Write(m.disk, m.getPath("corrupt-files/1.log"), nil))
		m.stop(0)
		m.start()
		m.setAvailableBytes(0)
		time.Sleep(pastLease)
		if len(m.listFiles("corrupt-files", ".log")) == 0 {
			f.t.Error("the node deleted its quarantined files")
		}
		m.setAvailableBytes(diskBytes / 2)
	})
}

// wipeReplicas is wipeMachines that keeps the control configuration, without which isolated nodes create no replicas.
func wipeReplicas(machines []*machine) {
	for _, m := range machines {
		m.stop(0)
		m.removeDurably(m.getPath("replicas"))
	}
}

func TestRestoreDoesNotTrustALeaderWithoutWatermarks(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.putResource("key", "", "content")
		time.Sleep(pastLease)
		standby := f.listMachines(topology.ClusterB)
		wipeReplicas(standby)
		(&injector{deployment: f.deployment}).isolate(standby)
		f.startStoppedMachines()
		if restored, err := f.operator.RestoreShards(newRecoveryContext(f.t), topology.ClusterB, nil, false); err == nil {
			f.t.Errorf("the restored shards are %v, expected an error", restored)
		}
	})
}

func TestRestorePrefersACurrentDiskToOldOnesThatHeldElections(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		p := packTest{f.deployment, f.newDriver(drawBodySize), f.listMachines(topology.ClusterA)}
		healLink := f.cutRoutes(isBetweenClusters)
		p.expectSuccess(history.Put, 1)
		time.Sleep(pastLease)
		survivor, heal := p.nodes[2], (&injector{deployment: f.deployment}).isolate(p.nodes)
		current := survivor.disk.CrashClone(vfs.CrashCloneCfg{})
		wipeReplicas(p.nodes)
		for range 2 { // The second election's term is above that of the current disk.
			f.startStoppedMachines()
			time.Sleep(2 * pastLease)
			for _, m := range p.nodes {
				m.stop(0)
			}
		}
		survivor.disk = current
		heal()
		healLink()
		f.startStoppedMachines()
		require.Value(f.operator.RestoreShards(newRecoveryContext(f.t), topology.ClusterA, nil, true))
		require.Value(f.operator.WaitUntilRestored(newRecoveryContext(f.t), topology.ClusterA))
		f.checkHistory(p.driver)
	})
}
