package simulation

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/feed"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// backUpFiles copies the files of the cluster at site. restoreFiles stops its machines and gives them the copies, which they detect as restored.
func (d *deployment) backUpFiles(site topology.Site) (restoreFiles func()) {
	time.Sleep(pastLease)
	backups := clusterDisks{}
	for _, m := range d.listMachines(site) {
		backups[m] = d.copyFiles(m.disk)
	}
	return func() {
		for _, m := range d.listMachines(site) {
			if m.process != nil {
				m.stop(0)
			}
			m.disk = backups[m]
		}
	}
}

// restoreStaleShards restores, with a write-off, those shards of the cluster at site that have no leader.
func (d *deployment) restoreStaleShards(site topology.Site) {
	time.Sleep(pastLease)
	restorer := d.newOperator(d.config.GetNodes())
	require.Value(restorer.RestoreShards(newRecoveryContext(d.t), site, nil, true))
	require.Value(restorer.WaitUntilRestored(newRecoveryContext(d.t), site))
}

func TestStandbyOnBackupsGetsTheWritesOfItsLastSecond(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		const a, b = topology.ClusterA, topology.ClusterB
		f.putResource("before", "", "content")
		restoreFiles := f.backUpFiles(b)
		upload := makeRequest(http.MethodPut, "last", "x-epochstore-durability=both-clusters", "content")
		f.requireResponseHeaders(a, upload, http.StatusOK, replicationStatusHeader, "COMPLETED")
		restoreFiles()
		f.startStoppedMachines()
		f.restoreStaleShards(b)
		require.Value(f.operator.Switchover(newRecoveryContext(f.t), b))
		require.NoError(f.t, f.checkStatusAfterDrain("last", http.StatusOK))
	})
}

// The watermarks of the restored witness are as old as the logs of cluster a, and cluster b has missed the upload.
func TestPrimaryAndWitnessOnBackupsServeNothingWithoutAWriteOff(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.putResource("before", "", "content")
		restorePrimary, restoreWitness := f.backUpFiles(topology.ClusterA), f.backUpFiles(topology.Witness)
		f.stopSites(topology.ClusterB)
		f.putResource("late", "", "content")
		restorePrimary()
		restoreWitness()
		f.startStoppedMachines()
		time.Sleep(2 * pastLease)
		if err := f.recoverControlGroup(); !errors.Is(err, operator.ErrHasQuorum) {
			require.NoError(f.t, err)
		}
		f.waitForProblem(problem.DisksOutdated, true)
		if _, err := f.operator.RestoreShards(newRecoveryContext(f.t), topology.ClusterA, nil, false); !errors.Is(err, control.ErrUndrained) {
			f.t.Fatalf("the restore without a write-off returned %v, expected %v", err, control.ErrUndrained)
		}
	})
}

func TestRestoredShardErasesPurgedNamesFromItsFeed(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		const a, b = topology.ClusterA, topology.ClusterB
		reader := bucketFixture{f.deployment, f.makeWorkloadOptions("", nil).Client}
		f.setFeed("simulation", true)
		purged, kept := f.putObject("alice/diagnosis.pdf", 10), f.putObject("bob/photo.jpg", 10)
		hasPurgedName := func() bool {
			return slices.ContainsFunc(reader.readChanges(b).Events, func(event feed.Event) bool { return event.Key == purged.name })
		}
		restoreFiles := f.backUpFiles(b)
		f.sendRequest(a, s3client.Request{Method: http.MethodDelete, Key: "alice/", Query: "purge="})
		time.Sleep(pastLease) // Both clusters collect the prefix tombstone.
		f.runCompact()
		if hasPurgedName() {
			f.t.Fatalf("the feed of cluster b has key %q before the restore, expected its erasure", purged.name)
		}
		later := f.putObject("alice/later.pdf", 10)
		restoreFiles()
		f.startAndRestoreShards(b)
		require.NoError(f.t, f.waitUntilReplicated())
		f.runCompact()
		if hasPurgedName() {
			f.t.Errorf("the feed of cluster b has the purged key %q after compact, expected its erasure", purged.name)
		}
		// The marker stands for the erased delete.
		reader.requireEvents(b, "", "reconcile", "put "+kept.name+" replication", "put "+later.name+" replication")
	})
}

// forceStandbyOnBackups forces cluster b on backups that precede change, uploads the key "forced", and starts the other sites.
func (f bucketFixture) forceStandbyOnBackups(change func()) {
	f.putResource("before", "", "content")
	restoreFiles := f.backUpFiles(topology.ClusterB)
	change()
	require.NoError(f.t, f.waitUntilReplicated())
	time.Sleep(pastLease)
	f.stopRunningMachines()
	restoreFiles()
	f.forceAlone(topology.ClusterB)
	f.requireStatus(topology.ClusterB, makeRequest(http.MethodPut, "forced", "", "content"), http.StatusOK, "a PUT")
	f.startStoppedMachines()
	time.Sleep(2 * pastLease)
}

func TestMergeOfAnEarlierShardRestoreKeepsTheWritesOfTheForcedCluster(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.forceStandbyOnBackups(func() {
			require.NoError(f.t, f.wipeAndRestore(f.listMachines(topology.ClusterB)[1:]))
		})
		f.restoreStaleShards(topology.ClusterB)
		require.NoError(f.t, f.checkStatusAfterDrain("forced", http.StatusOK))
	})
}

func TestClusterForcedOnBackupsFromBeforeARecoveryKeepsItsNewKeys(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.forceStandbyOnBackups(func() {
			wipeMachines(f.listVoterMajority())
			f.startStoppedMachines()
			f.waitForProblem(problem.ControlUnavailable, true)
			require.NoError(f.t, f.recoverControlGroup())
			// The collection of this tombstone stores a stable version of the recovered epoch.
			f.requireStatus(topology.ClusterA, makeRequest(http.MethodDelete, "unrelated", "", ""), http.StatusNoContent, "a DELETE")
		})
		if err := f.recoverControlGroup(); !errors.Is(err, operator.ErrHasQuorum) {
			require.NoError(f.t, err)
		}
		f.restoreStaleShards(topology.ClusterB)
		require.NoError(f.t, f.waitUntilReplicated())
		require.NoError(f.t, f.checkStatusAfterDrain("forced", http.StatusOK))
	})
}

// One forced failover on restored disks would use as many generations as this one.
func TestClusterForcedOnBackupsFromBeforeManyGenerationsKeepsItsNewKeys(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.forceStandbyOnBackups(func() {
			f.stopRunningMachines()
			f.restartAlone(topology.ClusterA)
			options := operator.ForkOptions{Unused: f.listSpareIDs(), AfterGeneration: control.RestoredGenerationGap + 2}
			require.NoError(f.t, runAcceptingState(options, func(options operator.ForkOptions) error {
				_, err := f.newOperator(f.config.GetNodes()).ForceFailover(newRecoveryContext(f.t), topology.ClusterA, options)
				return err
			}))
			f.startStoppedMachines()
			require.NoError(f.t, f.waitUntilDrained())
			f.requireStatus(topology.ClusterA, makeRequest(http.MethodDelete, "unrelated", "", ""), http.StatusNoContent, "a DELETE")
		})
		if err := f.recoverControlGroup(); !errors.Is(err, operator.ErrHasQuorum) {
			require.NoError(f.t, err)
		}
		f.restoreStaleShards(topology.ClusterB)
		require.NoError(f.t, f.waitUntilReplicated())
		knownbug.ExpectFailure(f.t, "operator11-04-generations", f.checkStatusAfterDrain("forced", http.StatusOK))
	})
}
