package simulation

import (
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// copyAfterShutdown shuts the deployment down, and returns a function that gives sites the copies of that moment.
func (d *deployment) copyAfterShutdown() (useCopies func(sites ...topology.Site)) {
	var shutdowns sync.WaitGroup
	for _, m := range d.machines {
		if m.process != nil {
			shutdowns.Go(func() {
				if err := m.process.node.Shutdown(d.t.Context()); err != nil {
					d.t.Errorf("shut down %s: %v", m.id, err)
				}
			})
		}
	}
	shutdowns.Wait()
	d.stopRunningMachines()
	copies := clusterDisks{}
	for _, site := range topology.Clusters {
		for _, m := range d.listMachines(site) {
			copies[m] = d.copyFiles(m.disk)
		}
	}
	return func(sites ...topology.Site) {
		for m, disk := range copies {
			if slices.Contains(sites, m.id.GetSite()) {
				m.disk = disk
			}
		}
	}
}

func TestMovedDeploymentServesWithoutARestore(t *testing.T) {
	t.Run("move", func(t *testing.T) {
		runBucketTest(t, func(f bucketFixture) {
			f.putResource("key", "", "content")
			f.copyAfterShutdown()(topology.Clusters[:]...)
			f.startStoppedMachines()
			require.NoError(t, f.waitUntilReplicated())
			f.requireObjectStatus("key", http.StatusOK, "the moved object")
		})
	})
	t.Run("backup with --restored", func(t *testing.T) {
		runBucketTest(t, func(f bucketFixture) {
			f.putResource("key", "", "content")
			f.copyAfterShutdown()(topology.Clusters[:]...)
			for _, m := range f.machines {
				m.hasRestoredFlag = m.id.GetSite() != topology.Witness
			}
			f.startStoppedMachines()
			f.waitForProblem(problem.DisksOutdated, true)
		})
	})
	t.Run("backup whose originals ran on", func(t *testing.T) {
		runBucketTest(t, func(f bucketFixture) {
			f.putResource("key", "", "content")
			useCopies := f.copyAfterShutdown()
			f.startStoppedMachines()
			require.NoError(t, f.waitUntilReplicated())
			time.Sleep(pastLease)
			f.stopSites(topology.ClusterB)
			useCopies(topology.ClusterB)
			f.startStoppedMachines()
			f.waitForProblem(problem.DisksOutdated, true)
		})
	})
}

// Without the control group, the replicas confirm each other before any watermark can show that their quorum is restored.
func TestGracefulRestartDoesNotTurnABackupIntoAMove(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		const a, b = topology.ClusterA, topology.ClusterB
		f.putResource("before", "", "content")
		restoreFiles := f.backUpFiles(b)
		upload := makeRequest(http.MethodPut, "last", "x-epochstore-durability=both-clusters", "content")
		f.requireResponseHeaders(a, upload, http.StatusOK, replicationStatusHeader, "COMPLETED")
		restoreFiles()
		f.stopRunningMachines()
		for _, m := range f.listMachines(b) {
			m.start()
		}
		time.Sleep(2 * pastLease)
		f.copyAfterShutdown()
		f.startStoppedMachines()
		f.restoreStaleShards(b)
		require.Value(f.operator.Switchover(newRecoveryContext(f.t), b))
		require.NoError(f.t, f.checkStatusAfterDrain("last", http.StatusOK))
	})
}
