package simulation

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// The node has lost its record of the forced failover. A DELETE in the old epoch would be undone by the earlier PUT.
func TestNodeOnAnEmptyOrRestoredDiskDoesNotResumeTheReplacedControlGroup(t *testing.T) {
	for name, makeDisk := range map[string]func(bucketFixture, *machine) *vfs.MemFS{
		"empty": func(bucketFixture, *machine) *vfs.MemFS { return vfs.NewCrashableMem() },
		"restored": func(f bucketFixture, m *machine) *vfs.MemFS {
			return f.copyFiles(m.disk.CrashClone(vfs.CrashCloneCfg{}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runBucketTest(t, func(f bucketFixture) {
				f.stopStandbyUntilVotesMove()
				m := f.listMachines(topology.ClusterB)[2]
				disk := makeDisk(f, m)
				f.forceAlone(topology.ClusterB)
				f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodPut, Key: "key"}, http.StatusOK, "a PUT")
				f.restartAlone(topology.ClusterA)
				f.listMachines(topology.Witness)[0].start()
				m.disk = disk
				for range 2 { // At its second start, the node has the Configuration of the replaced group.
					m.start()
					time.Sleep(2 * pastLease)
					f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodDelete, Key: "key"}, http.StatusServiceUnavailable, "a DELETE")
					m.stop(0)
				}
			})
		})
	}
}

func TestRestartedControlGroupServesOnceEveryNodeOfAnEmptyStandbyAnswers(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.stopStandbyUntilVotesMove()
		f.restartSites(topology.ClusterA, topology.Witness)
		for _, m := range f.listMachines(topology.ClusterB) {
			m.disk = vfs.NewCrashableMem()
			m.start()
		}
		time.Sleep(2 * pastLease)
		f.putResource("key", "", "content")
	})
}

func TestStatusNamesAWorkingCommandIfTwoVotersStayDownAfterAPowerLoss(t *testing.T) {
	a2, b1, b2 := topology.NewNodeID(topology.ClusterA, 2), topology.NewNodeID(topology.ClusterB, 1), topology.NewNodeID(topology.ClusterB, 2)
	startWithout := func(f bucketFixture, stopped ...topology.NodeID) {
		time.Sleep(pastLease)
		f.stopRunningMachines()
		for _, m := range f.machines {
			if !slices.Contains(stopped, m.id) {
				m.start()
			}
		}
		time.Sleep(2 * pastLease)
	}
	t.Run("recover", func(t *testing.T) {
		runBucketTest(t, func(f bucketFixture) {
			startWithout(f, a2, b2)
			f.waitForAwaitedStep(`"epochstore control recover --confirm-stopped a2,b2"`)
			require.NoError(f.t, f.recoverControlGroup(a2, b2))
			f.putResource("key", "", "content")
		})
	})
	t.Run("force", func(t *testing.T) {
		runBucketTest(t, func(f bucketFixture) {
			startWithout(f, b1, b2)
			f.waitForAwaitedStep(`"epochstore failover --to a --force --confirm-stopped b"`)
			f.listMachines(topology.ClusterB)[0].stop(0)
			f.forceFailover(topology.ClusterA)
			f.putResource("key", "", "content")
		})
	})
}

// The empty voter takes the state of the replaced group, which it cannot merge before the new group has a leader.
func TestStatusNamesTheRecoveryIfAnEmptyVoterOfAForcedClusterReachesTheOldGroupFirst(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.stopStandbyUntilVotesMove()
		f.forceAlone(topology.ClusterB)
		f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodPut, Key: "key"}, http.StatusOK, "a PUT")
		f.restartAlone(topology.ClusterA)
		m := f.listMachines(topology.ClusterB)[2]
		m.disk = vfs.NewCrashableMem()
		m.start()
		time.Sleep(pastLease)
		f.startStoppedMachines()
		time.Sleep(2 * pastLease)
		f.waitForAwaitedStep(`"epochstore control recover"`)
		require.NoError(f.t, f.recoverControlGroup())
		require.NoError(f.t, f.checkStatusAfterDrain("key", http.StatusOK))
	})
}

// The replicas confirm each other without the control group, so they soon look like intact ones. Only the fourth node knows of the forced failover.
func TestEmptyReplicasOfAWholeShardDoNotResumeTheReplacedControlGroup(t *testing.T) {
	runWithNonVoters(t, func(f bucketFixture) {
		replicas := require.Value(f.operator.Refresh(f.t.Context())).Clusters[topology.ClusterB].Placement[0]
		wiped := slices.DeleteFunc(f.listMachines(topology.ClusterB), func(m *machine) bool { return !slices.Contains(replicas, m.id) })
		time.Sleep(pastLease)
		f.forceAlone(topology.ClusterB)
		f.restartAlone(topology.ClusterA)
		f.listMachines(topology.Witness)[0].start()
		wipeMachines(wiped)
		for range 2 {
			for _, m := range wiped {
				m.stop(0)
				m.start()
			}
			time.Sleep(2 * pastLease)
			f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodDelete, Key: "key"}, http.StatusServiceUnavailable, "a DELETE")
		}
	})
}

// The witness awaited cluster b as a voter of the replaced group, and has no vote in the forced one.
func TestStatusNamesTheRecoveryIfRestoredVotersOfAForcedClusterStartFirst(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		time.Sleep(pastLease)
		backups := clusterDisks{}
		for _, m := range f.listMachines(topology.ClusterB)[:2] {
			backups[m] = f.copyFiles(m.disk)
		}
		f.forceAlone(topology.ClusterB)
		f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodPut, Key: "key"}, http.StatusOK, "a PUT")
		f.restartAlone(topology.ClusterA)
		f.listMachines(topology.Witness)[0].start()
		for _, m := range f.listMachines(topology.ClusterB)[:2] {
			m.disk = backups[m]
			m.start()
		}
		time.Sleep(2 * pastLease)
		f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodDelete, Key: "key"}, http.StatusServiceUnavailable, "a DELETE")
		f.startStoppedMachines()
		time.Sleep(2 * pastLease)
		f.waitForAwaitedStep(`"epochstore control recover"`)
		require.NoError(f.t, f.recoverControlGroup())
		f.restoreStaleShards(topology.ClusterB) // Two of its replicas are restored.
		require.NoError(f.t, f.checkStatusAfterDrain("key", http.StatusOK))
	})
}
