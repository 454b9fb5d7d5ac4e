package simulation

import (
	"errors"
	"io/fs"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/node"
	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// copyHistoryPath stands in for the inode numbers, which a MemFS lacks. A CrashClone
// keeps its content, as a block snapshot does, and copyFiles changes it.
const copyHistoryPath = "/copy-history"

// makeFileIDGetter returns the node.Options.GetFileID of disk.
func makeFileIDGetter(disk *vfs.MemFS) func(string) (node.FileID, error) {
	return func(string) (node.FileID, error) {
		return node.FileID{Inode: 1 + uint64(len(readCopyHistory(disk)))}, nil
	}
}

// readCopyHistory returns one byte for each copyFiles from which disk descends.
func readCopyHistory(disk *vfs.MemFS) []byte {
	history, err := atomicfile.Read(disk, copyHistoryPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		panic(err)
	}
	return history
}

// copyFiles returns a disk with the files of disk, as cp or tar restores them.
func (d *deployment) copyFiles(disk *vfs.MemFS) *vfs.MemFS {
	copied := disk.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(d.t, atomicfile.Write(copied, copyHistoryPath, append(readCopyHistory(disk), 0)))
	return copied
}

// runWithNonVoters is runBucketTest with a node without a control vote in each cluster.
func runWithNonVoters(t *testing.T, test func(bucketFixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: 4, shardCount: 1, repairDelay: control.DefaultRepairDelay})
		d.newDriver(drawBodySize)
		test(bucketFixture{d, d.makeWorkloadOptions("", nil).Client})
	})
}

// runWithDetectableCopies runs test with each way in which a node learns that the disk of a stopped machine is a copy.
func runWithDetectableCopies(t *testing.T, test func(f bucketFixture, startAsRestored func(...*machine))) {
	for _, name := range []string{"files", "snapshot with --restored"} {
		t.Run(name, func(t *testing.T) {
			runWithNonVoters(t, func(f bucketFixture) {
				test(f, func(machines ...*machine) {
					for _, m := range machines {
						if m.hasRestoredFlag = name != "files"; !m.hasRestoredFlag {
							m.disk = f.copyFiles(m.disk)
						}
						m.start()
						m.hasRestoredFlag = false
					}
				})
			})
		})
	}
}

func (f bucketFixture) requireNoControlLeader() {
	f.t.Helper()
	time.Sleep(2 * pastLease)
	if configuration, err := f.newOperator(f.config.GetNodes()).DownloadCatalog(f.t.Context()); err == nil {
		f.t.Fatalf("the control group serves revision %d, expected no leader", configuration.Revision)
	}
}

func TestControlVotersOnBackupsWaitForStoppedNodes(t *testing.T) {
	runWithDetectableCopies(t, func(f bucketFixture, startAsRestored func(...*machine)) {
		voters, others := f.rollBackVoters()
		for _, m := range others {
			m.stop(0)
		}
		startAsRestored(voters...)
		f.requireNoControlLeader()
		for _, m := range voters { // This start lacks --restored.
			m.stop(0)
			m.start()
		}
		f.requireNoControlLeader()
		f.startStoppedMachines()
		f.requireNoControlLeader()
		require.NoError(f.t, f.recoverControlGroup())
		f.restoreBothClusters() // Two replicas of each are on voters.
		require.NoError(f.t, f.waitUntilReplicated())
		f.requireBucketStatus(topology.ClusterA, http.MethodHead, "late", http.StatusOK)
	})
}

// restoreBothClusters restores, with a write-off, the shards that have no leader. The restores of the two clusters wait for each other.
func (d *deployment) restoreBothClusters() {
	for _, site := range topology.Clusters {
		require.Value(d.operator.RestoreShards(newRecoveryContext(d.t), site, nil, true))
	}
	for _, site := range topology.Clusters {
		require.Value(d.operator.WaitUntilRestored(newRecoveryContext(d.t), site))
	}
}

func TestDeploymentOnCurrentCopiesServesOnceEveryMemberRuns(t *testing.T) {
	runWithDetectableCopies(t, func(f bucketFixture, startAsRestored func(...*machine)) {
		f.putResource("before", "", "content")
		time.Sleep(pastLease)
		members := slices.DeleteFunc(slices.Clone(f.machines), func(m *machine) bool { return m.process == nil })
		f.stopSites(topology.ClusterA, topology.ClusterB, topology.Witness)
		startAsRestored(members[1:]...)
		f.requireNoControlLeader()
		startAsRestored(members[0])
		f.waitForProblem(problem.DisksOutdated, true)
		f.restoreBothClusters()
		require.NoError(f.t, f.waitUntilReplicated())
		f.requireObjectStatus("before", http.StatusOK, "the object from before the copy")

		time.Sleep(pastLease)
		f.stopSites(topology.ClusterA, topology.ClusterB, topology.Witness)
		for _, m := range members[1:] {
			m.start()
		}
		time.Sleep(2 * pastLease)
		require.Value(f.newOperator(f.config.GetNodes()).DownloadCatalog(f.t.Context()))
	})
}

// forceWithoutWatermarks backs up cluster a, uploads the key "late", and forces cluster b, which gets no watermark that covers that upload.
func (f bucketFixture) forceWithoutWatermarks() (old, current clusterDisks) {
	witness := f.listMachines(topology.Witness)[0]
	f.putResource("shipped", "", "content")
	old, current = f.writeAfterBackup(f.listMachines(topology.ClusterB)...)
	witness.disk = vfs.NewCrashableMem()
	f.forceAlone(topology.ClusterB)
	witness.start()
	return old, current
}

func TestEpochOfAClusterOnRestoredDisksEndsOnlyByAWriteOff(t *testing.T) {
	runWithDetectableCopies(t, func(f bucketFixture, startAsRestored func(...*machine)) {
		const a = topology.ClusterA
		old, _ := f.forceWithoutWatermarks()
		for _, m := range f.listMachines(a) {
			m.disk = old[m]
		}
		startAsRestored(f.listMachines(a)...)
		f.waitForProblem(problem.DisksOutdated, true)
		time.Sleep(2 * pastLease)
		require.NoError(f.t, f.checkFirstEpochIsUndrained())
		if _, err := f.operator.RestoreShards(newRecoveryContext(f.t), a, nil, false); !errors.Is(err, control.ErrUndrained) {
			f.t.Fatalf("the restore without a write-off returned %v, expected %v", err, control.ErrUndrained)
		}
		require.Value(f.operator.RestoreShards(newRecoveryContext(f.t), a, nil, true))
		ended := require.Value(f.operator.WaitUntil(newRecoveryContext(f.t), func(c *control.Configuration) bool { return !c.HasUndrainedEpoch() }))
		if state := ended.Epochs[0].State; state != control.EpochAbandoned {
			f.t.Errorf("epoch 1 is %s, expected %s", state, control.EpochAbandoned)
		}
		f.requireObjectStatus("shipped", http.StatusOK, "the object from before the backup")
	})
}

func TestCurrentDisksDrainAfterRestoredOnesWereRefused(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		old, current := f.forceWithoutWatermarks()
		for m, disk := range old {
			old[m] = f.copyFiles(disk)
		}
		f.restartMachines(topology.ClusterA, old)
		require.NoError(f.t, f.checkFirstEpochIsUndrained())
		f.restartMachines(topology.ClusterA, current)
		require.NoError(f.t, f.waitUntilDrained())
		f.requireObjectStatus("late", http.StatusOK, "the acknowledged object")
	})
}

// No node can tell these copies from ones that lack the writes of the last second.
func TestClusterOnCurrentCopiesNeedsAWriteOffAfterAnOrdinaryFailover(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.putResource("before", "", "content")
		f.stopSites(topology.ClusterA)
		require.Value(f.operator.Failover(newRecoveryContext(f.t), topology.ClusterB))
		for _, m := range f.listMachines(topology.ClusterA) {
			m.disk = f.copyFiles(m.disk)
			m.start()
		}
		f.waitForProblem(problem.DisksOutdated, true)
		if _, err := f.operator.RestoreShards(newRecoveryContext(f.t), topology.ClusterA, nil, false); !errors.Is(err, control.ErrUndrained) {
			f.t.Fatalf("the restore without a write-off returned %v, expected %v", err, control.ErrUndrained)
		}
		f.restoreStaleShards(topology.ClusterA)
		require.NoError(f.t, f.waitUntilDrained())
		f.requireObjectStatus("before", http.StatusOK, "the acknowledged object")
	})
}

// The nodes get their watermarks while the epoch of the recovery is still pending.
func TestStandbyOnRestoredDisksDoesNotDrainAfterARecovery(t *testing.T) {
	runWithNonVoters(t, func(f bucketFixture) {
		time.Sleep(pastLease)
		f.stopSites(topology.ClusterA, topology.ClusterB, topology.Witness)
		absent := f.listMachines(topology.ClusterA)[3]
		for _, m := range slices.Concat(f.listMachines(topology.ClusterA)[:3], f.listMachines(topology.ClusterB), f.listMachines(topology.Witness)) {
			m.disk = f.copyFiles(m.disk)
			m.start()
		}
		f.requireNoControlLeader()
		require.NoError(f.t, f.recoverControlGroup(absent.id))
		absent.start()
		f.waitForProblem(problem.DisksOutdated, true)
		f.restoreBothClusters()
		ended := require.Value(f.operator.WaitUntil(newRecoveryContext(f.t), func(c *control.Configuration) bool { return !c.HasUndrainedEpoch() }))
		if skipped := ended.Epochs[1]; skipped.State != control.EpochAbandoned {
			f.t.Errorf("the skipped epoch is %+v, expected %s", skipped, control.EpochAbandoned)
		}
	})
}

// The votes of an empty witness would otherwise confirm the restored voter, whose vote completes a quorum without the bucket.
func TestRestoredVoterBesideAnEmptyWitnessWaitsForTheCurrentVoter(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		require.NoError(f.t, f.waitUntilWitnessIsWeighted())
		nodes := f.listMachines(topology.ClusterA)
		restored, current := nodes[0], nodes[1]
		backup := f.copyFiles(restored.disk)
		f.stopSites(topology.ClusterB)
		nodes[2].stop(0)
		time.Sleep(pastLease)
		f.requireBucketStatus(topology.ClusterA, http.MethodPut, "late", http.StatusOK)
		f.stopRunningMachines()
		restored.disk = backup
		wipeMachines(f.listMachines(topology.Witness))
		for _, m := range f.machines {
			if m != current {
				m.start()
			}
		}
		f.requireNoControlLeader()
		current.start()
		time.Sleep(2 * pastLease)
		f.requireBucketStatus(topology.ClusterA, http.MethodHead, "late", http.StatusOK)
	})
}
