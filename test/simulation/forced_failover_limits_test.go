package simulation

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func (d *deployment) stopRunningMachines() {
	for _, m := range d.machines {
		if m.process != nil {
			m.stop(0)
		}
	}
}

// restartAlone stops every machine, and then starts the cluster at site.
func (d *deployment) restartAlone(site topology.Site) {
	d.stopRunningMachines()
	for _, m := range d.listMachines(site) {
		m.start()
	}
}

func (d *deployment) forceAlone(site topology.Site) {
	d.restartAlone(site)
	d.forceFailover(site)
}

// checkStatusAfterDrain returns an error unless a GET of key on cluster b has the expected status after the drain.
func (f bucketFixture) checkStatusAfterDrain(key string, expected int) error {
	require.NoError(f.t, f.waitUntilDrained())
	client := require.Value(s3client.New(f.config.GetEndpoints(topology.ClusterB)[0], f.makeWorkloadOptions("", nil).Client))
	defer client.CloseIdleConnections()
	var response s3client.Response
	require.NoError(f.t, client.Do(&s3client.Request{Method: http.MethodGet, Bucket: "simulation", Key: key}, &response))
	if status := response.Header.StatusCode(); status != expected {
		return fmt.Errorf("a GET of %q has status %d after the drain, expected %d", key, status, expected)
	}
	return nil
}

func TestDeleteOnAnUnfencedOldPrimaryIsNotUndone(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		heal, startSites := f.forceFailoverPast(func() {
			require.Value(f.operator.Submit(f.t.Context(), control.ChangeSettings{RepairDelay: new(5 * time.Second)}))
			time.Sleep(20 * time.Second) // The votes leave cluster b.
		})
		f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodPut, Key: "key"}, http.StatusOK, "a PUT")
		startSites()
		time.Sleep(pastLease)
		f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodDelete, Key: "key"}, http.StatusServiceUnavailable, "a DELETE")
		heal()
		time.Sleep(pastLease)
		require.NoError(f.t, f.checkStatusAfterDrain("key", http.StatusOK))
	})
}

func TestDeleteAfterTheSecondOfTwoForcedFailoversIsNotUndone(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.forceAlone(topology.ClusterA)
		f.putResource("key", "", "content")
		generation := require.Value(f.admin.GetStatus(f.t.Context())).ControlGeneration
		f.restartAlone(topology.ClusterB)
		f.forceFailoverWithOptions(topology.ClusterB, operator.ForkOptions{AfterGeneration: generation})
		f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodDelete, Key: "key"}, http.StatusNoContent, "a DELETE")
		f.startStoppedMachines()
		time.Sleep(pastLease)
		require.NoError(f.t, f.checkStatusAfterDrain("key", http.StatusNotFound))
	})
}

// Without --after-generation, nothing orders the two. The delete loses, and the operator is told where to find it.
func TestUnorderedForcedFailoversAreReportedWithTheSupersededWrites(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.forceAlone(topology.ClusterA)
		f.putResource("key", "", "content")
		f.restartAlone(topology.ClusterB)
		if _, isRefusal := errors.AsType[*operator.StateNotAcceptedError](f.forceStandbyWithFile(f.config.GetNodes())); !isRefusal {
			f.t.Fatal("the second forced failover did not ask for the date of its state")
		}
		f.forceFailover(topology.ClusterB)
		forcedEpoch := require.Value(f.newOperator(f.config.GetNodes()).Refresh(f.t.Context())).Epoch
		f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodDelete, Key: "key"}, http.StatusNoContent, "a DELETE")
		f.startStoppedMachines()
		f.waitForProblem(problem.BothClustersForced, true)
		require.NoError(f.t, f.waitUntilDrained())
		conflicts := require.Value(f.admin.GetStatus(f.t.Context())).ForcedConflicts
		if len(conflicts) != 1 || conflicts[0].LosingEpoch != forcedEpoch {
			f.t.Fatalf("the conflicts are %+v, expected one that epoch %d has lost", conflicts, forcedEpoch)
		}
		if keys := require.Value(f.admin.GetDrainReport(f.t.Context(), forcedEpoch, 10)).SupersededKeys; len(keys) != 1 || keys[0].Key != "key" {
			f.t.Errorf("the superseded keys are %+v, expected the deleted one", keys)
		}
	})
}

func TestClusterForcedFromABackupGetsTheShippedObjectsAgain(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		deleteObject := func(key string) {
			f.requireStatus(f.findPrimary(), s3client.Request{Method: http.MethodDelete, Key: key}, http.StatusNoContent, "a DELETE")
		}
		f.putResource("kept", "", "content")
		f.putResource("deleted-on-a", "", "content")
		time.Sleep(pastLease)
		backups := map[*machine]*vfs.MemFS{}
		for _, m := range f.listMachines(topology.ClusterB) {
			backups[m] = m.disk.CrashClone(vfs.CrashCloneCfg{})
		}
		f.putResource("shipped", "", "content")
		f.putResource("deleted-on-b", "", "content")
		deleteObject("deleted-on-a")
		time.Sleep(time.Minute) // The tombstone is collected.
		f.stopRunningMachines()
		for m, backup := range backups {
			m.disk = backup
		}
		f.forceAlone(topology.ClusterB)
		deleteObject("deleted-on-b")
		f.putResource("written-on-b", "", "content")
		f.startStoppedMachines()
		require.NoError(f.t, f.waitUntilDrained())
		time.Sleep(pastLease) // Every node learns that the drain has ended, so no read pulls its object.
		for key, expected := range map[string]int{
			"kept": http.StatusOK, "shipped": http.StatusOK, "written-on-b": http.StatusOK,
			"deleted-on-a": http.StatusNotFound, "deleted-on-b": http.StatusNotFound,
		} {
			f.requireObjectStatus(key, expected, "a GET of "+key)
		}
	})
}
