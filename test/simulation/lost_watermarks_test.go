package simulation

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/placement"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// shipObjectAndWipeVoters ships the key "shipped", and then stops and wipes every machine except those of cluster a that are no control voters.
func (f bucketFixture) shipObjectAndWipeVoters() {
	f.putResource("shipped", "", "content")
	time.Sleep(pastLease)
	require.NoError(f.t, f.waitUntilReplicated())
	require.Value(f.operator.Submit(f.t.Context(), control.ChangeSettings{AutomaticFailover: new(true)}))
	time.Sleep(pastLease)
	wipeMachines(slices.Concat(f.listVoters(topology.ClusterA), f.listMachines(topology.ClusterB), f.listMachines(topology.Witness)))
}

// checkShippedObjectAfterRecovery recovers the control group, and returns an error if the primary then answers 404 for the key "shipped".
func (f bucketFixture) checkShippedObjectAfterRecovery() error {
	f.startStoppedMachines()
	time.Sleep(pastLease)
	require.NoError(f.t, f.recoverControlGroup())
	time.Sleep(4 * pastLease)
	return f.checkShippedObject()
}

// checkShippedObject returns an error if the primary answers 404 for the key "shipped".
func (f bucketFixture) checkShippedObject() error {
	primary := f.findPrimary()
	if status := f.sendToFirstNode(primary, s3client.Request{Method: http.MethodGet, Bucket: "simulation", Key: "shipped"}); status == http.StatusNotFound {
		return fmt.Errorf("a GET of a shipped object has status %d on the primary %s, expected %d or %d", status, primary, http.StatusOK, http.StatusServiceUnavailable)
	}
	return nil
}

func TestEmptyStandbyIsNotPromotedAfterTheLossOfAllWatermarks(t *testing.T) {
	runWithIdleVoters(t, 1, func(f bucketFixture) {
		f.shipObjectAndWipeVoters()
		require.NoError(f.t, f.checkShippedObjectAfterRecovery())
		f.waitForProblem(problem.DisksOutdated, true)
		require.Value(f.operator.Submit(f.t.Context(), control.ChangeSettings{AutomaticFailover: new(false)}))
		for _, site := range topology.Clusters {
			require.Value(f.operator.RestoreShards(newRecoveryContext(f.t), site, nil, true))
		}
		for _, site := range topology.Clusters {
			require.Value(f.operator.WaitUntilRestored(newRecoveryContext(f.t), site))
		}
		require.NoError(f.t, f.waitUntilDrained())
		require.Value(f.operator.Switchover(newRecoveryContext(f.t), topology.ClusterB))
		f.requireObjectStatus("shipped", http.StatusOK, "the object on the restored standby")
	})
}

// revertStandbyAndWipeVoters puts cluster b on a backup that lacks the key "shipped" and has the key "deleted", whose tombstone
// cluster a has collected. All other voters are wiped.
func (f bucketFixture) revertStandbyAndWipeVoters() {
	f.putResource("deleted", "", "content")
	time.Sleep(pastLease)
	backups := f.copyDisks(topology.ClusterB)
	f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodDelete, Key: "deleted"}, http.StatusNoContent, "a DELETE")
	time.Sleep(4 * pastLease)
	f.shipObjectAndWipeVoters()
	for m, disk := range backups {
		m.disk = disk
	}
}

// restorePrimaryAndSwitchOver checks that cluster b is not promoted before the restore of cluster a, and is complete after it.
func (f bucketFixture) restorePrimaryAndSwitchOver() {
	f.waitForProblem(problem.ClusterRebuilding, true)
	if _, err := f.operator.Failover(newRecoveryContext(f.t), topology.ClusterB); err == nil || f.findPrimary() != topology.ClusterA {
		f.t.Fatalf("the failover to the unreconciled standby returned %v, and the primary is %s; expected a refusal and a", err, f.findPrimary())
	}
	require.Value(f.operator.RestoreShards(newRecoveryContext(f.t), topology.ClusterA, nil, true))
	require.Value(f.operator.WaitUntilRestored(newRecoveryContext(f.t), topology.ClusterA))
	f.switchOverAndCheckObjects()
}

// switchOverAndCheckObjects promotes cluster b once it is reconciled, and checks the keys of revertStandbyAndWipeVoters.
func (f bucketFixture) switchOverAndCheckObjects() {
	f.waitForProblem(problem.ClusterRebuilding, false)
	require.NoError(f.t, f.waitUntilDrained())
	require.Value(f.operator.Switchover(newRecoveryContext(f.t), topology.ClusterB))
	f.requireObjectStatus("shipped", http.StatusOK, "the shipped object")
	f.requireObjectStatus("deleted", http.StatusNotFound, "the deleted object")
}

func TestOldStandbyIsNotPromotedAfterTheLossOfAllWatermarks(t *testing.T) {
	runWithIdleVoters(t, 1, func(f bucketFixture) {
		f.revertStandbyAndWipeVoters()
		require.NoError(f.t, f.checkShippedObjectAfterRecovery())
		f.restorePrimaryAndSwitchOver()
	})
}

// forcePrimaryAndStartMachines starts cluster a, forces it, and then starts all other machines.
func (f bucketFixture) forcePrimaryAndStartMachines() {
	for _, m := range f.listVoters(topology.ClusterA) {
		m.start()
	}
	time.Sleep(pastLease)
	f.forceFailover(topology.ClusterA)
	f.startStoppedMachines()
	time.Sleep(4 * pastLease)
}

func TestOldStandbyIsReconciledAfterAForcedFailoverWithoutWatermarks(t *testing.T) {
	runWithIdleVoters(t, 2, func(f bucketFixture) {
		f.revertStandbyAndWipeVoters()
		f.forcePrimaryAndStartMachines()
		f.switchOverAndCheckObjects()
	})
}

func TestIntactStandbyDrainsAfterAForcedFailoverWithoutWatermarks(t *testing.T) {
	runWithIdleVoters(t, 2, func(f bucketFixture) {
		f.putResource("shipped", "", "content")
		time.Sleep(pastLease)
		heal := f.cutRoutes(isBetweenClusters)
		require.Value(f.operator.Failover(newRecoveryContext(f.t), topology.ClusterB))
		f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodPut, Key: "unshipped", Body: []byte("content")}, http.StatusOK, "a PUT")
		f.stopSites(topology.ClusterB, topology.Witness)
		wipeMachines(f.listVoters(topology.ClusterA))
		heal()
		f.forcePrimaryAndStartMachines()
		f.waitForProblem(problem.ClusterRebuilding, false)
		require.NoError(f.t, f.waitUntilDrained())
		f.requireObjectStatus("shipped", http.StatusOK, "the shipped object")
		f.requireObjectStatus("unshipped", http.StatusOK, "the unshipped object")
	})
}

func TestForcedFailoverPromotesAnUnreconciledStandby(t *testing.T) {
	runWithIdleVoters(t, 1, func(f bucketFixture) {
		f.revertStandbyAndWipeVoters()
		require.NoError(f.t, f.checkShippedObjectAfterRecovery())
		f.stopSites(topology.ClusterA)
		f.forceFailover(topology.ClusterB)
		f.putResource("later", "", "content")
		f.startStoppedMachines()
		time.Sleep(pastLease)
		require.Value(f.operator.RestoreShards(newRecoveryContext(f.t), topology.ClusterA, nil, true))
		require.Value(f.operator.WaitUntilRestored(newRecoveryContext(f.t), topology.ClusterA))
		require.NoError(f.t, f.waitUntilDrained())
		f.requireObjectStatus("shipped", http.StatusOK, "the shipped object")
		f.requireObjectStatus("later", http.StatusOK, "the object from after the promotion")
	})
}

func TestRestoreOfTheStandbyEndsAfterTheLossOfAllWatermarks(t *testing.T) {
	runWithIdleVoters(t, 1, func(f bucketFixture) {
		f.putResource("shipped", "", "content")
		time.Sleep(pastLease)
		heal := f.cutRoutes(isBetweenClusters)
		wipeMachines(f.listMachines(topology.ClusterB)[:2])
		f.startStoppedMachines()
		time.Sleep(pastLease)
		require.Value(f.operator.RestoreShards(newRecoveryContext(f.t), topology.ClusterB, nil, true))
		time.Sleep(pastLease)
		f.stopSites(topology.ClusterB)
		wipeMachines(slices.Concat(f.listVoters(topology.ClusterA), f.listMachines(topology.Witness)))
		heal()
		require.NoError(f.t, f.checkShippedObjectAfterRecovery())
		f.restorePrimaryAndSwitchOver()
	})
}

func TestRecoveryWithARunningVoterRequestsNoCopyToTheStandby(t *testing.T) {
	runWithIdleVoters(t, 1, func(f bucketFixture) {
		time.Sleep(pastLease)
		wipeMachines(slices.Concat(f.listVoters(topology.ClusterA), f.listVoters(topology.ClusterB)))
		f.startStoppedMachines()
		time.Sleep(pastLease)
		require.NoError(f.t, f.recoverControlGroup())
		if standby := require.Value(f.operator.Refresh(f.t.Context())).Clusters[topology.ClusterB]; standby.Reconciling || standby.ForcedIncarnation != 0 {
			f.t.Errorf("the standby has Reconciling %t and ForcedIncarnation %d, expected false and 0", standby.Reconciling, standby.ForcedIncarnation)
		}
	})
}

func TestOldStandbyIsReconciledAfterAForcedFailoverWithOldWatermarks(t *testing.T) {
	runWithIdleVoters(t, 2, func(f bucketFixture) {
		time.Sleep(pastLease)
		backups := f.copyDisks(topology.ClusterB)
		maps.Copy(backups, f.copyDisks(topology.Witness))
		f.shipObjectAndWipeVoters()
		for m, disk := range backups {
			m.disk = disk
		}
		f.listMachines(topology.Witness)[0].start()
		f.forcePrimaryAndStartMachines()
		require.Value(f.operator.Failover(newRecoveryContext(f.t), topology.ClusterB))
		f.requireObjectStatus("shipped", http.StatusOK, "the shipped object")
	})
}

func TestForcedFailoverWithARunningWitnessRequestsNoCopyToTheStandby(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		time.Sleep(pastLease)
		f.stopSites(topology.ClusterA, topology.ClusterB)
		f.cutRoutes(route.isBetweenSites)
		for _, m := range f.listMachines(topology.ClusterB) {
			m.start()
		}
		if standby := require.Value(f.newOperator(f.config.GetNodes()).ForceFailover(newRecoveryContext(f.t), topology.ClusterB, operator.ForkOptions{})).Clusters[topology.ClusterA]; standby.Reconciling {
			f.t.Errorf("the standby is %+v, expected no reconciliation", standby)
		}
	})
}

// The copy ends while the control group has no quorum, so neither the end of the rebuild nor a later watermark is recorded.
func TestRebuildRestartsAfterAForcedFailoverWithOldWatermarks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: 6, spareCount: placement.ReplicaCount, shardCount: 2, repairDelay: control.DefaultRepairDelay})
		d.newDriver(drawBodySize)
		f, retired := bucketFixture{d, d.makeWorkloadOptions("", nil).Client}, d.listMachines(topology.ClusterB)
		f.putResource("shipped", "", "content")
		f.stopSites(topology.ClusterB)
		run := &procedureRun{injector: &injector{deployment: d}}
		successors := run.startSpares(topology.ClusterB, placement.ReplicaCount)
		heal := f.cutRoutes(isBetweenClusters)
		require.NoError(t, f.operator.Rebuild(newRecoveryContext(t), topology.ClusterB, successors, true))
		run.discardMachines(retired)
		time.Sleep(2 * pastLease)
		for _, m := range slices.Concat(f.listMachines(topology.ClusterA)[:2], f.listMachines(topology.Witness)) {
			m.stop(0)
		}
		backups := f.copyDisks(topology.ClusterB)
		heal()
		time.Sleep(4 * pastLease)
		f.restartAlone(topology.ClusterA)
		for m, disk := range backups {
			m.disk = disk
		}
		f.forceFailoverWithOptions(topology.ClusterA, operator.ForkOptions{Unused: d.listSpareIDs()})
		f.startStoppedMachines()
		require.Value(f.operator.WaitUntilRebuilt(newRecoveryContext(t), topology.ClusterB))
		require.NoError(t, f.waitUntilDrained())
		require.Value(f.operator.Switchover(newRecoveryContext(t), topology.ClusterB))
		client := require.Value(s3client.New(f.config.GetEndpoints(topology.ClusterB)[len(retired)], f.client))
		defer client.CloseIdleConnections()
		var response s3client.Response
		require.NoError(t, client.Do(&s3client.Request{Method: http.MethodGet, Bucket: "simulation", Key: "shipped"}, &response))
		if status := response.Header.StatusCode(); status != http.StatusOK {
			t.Errorf("a GET on the rebuilt cluster has status %d, expected %d", status, http.StatusOK)
		}
	})
}
