package simulation

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/control/placement"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// checkRebuildAfterWipe starts a rebuild of cluster b after startDelay, and wipes the new nodes once they have
// acknowledged the only object. It returns an error if the rebuild ends and b, as the primary, lacks that object.
func (f bucketFixture) checkRebuildAfterWipe(startDelay time.Duration) error {
	const acknowledgementDelay = 50 * time.Millisecond
	f.putResource("key", "", "content")
	require.NoError(f.t, f.waitUntilReplicated())
	run := &procedureRun{injector: &injector{deployment: f.deployment}}
	run.discardMachines(f.listMachines(topology.ClusterB))
	nodes := run.startSpares(topology.ClusterB, placement.ReplicaCount)
	time.Sleep(startDelay)
	require.NoError(f.t, f.operator.Rebuild(newRecoveryContext(f.t), topology.ClusterB, nodes, false))
	for deadline := time.Now().Add(recoveryTimeout); f.sumCounter(topology.ClusterB, "replication_received_offers_total") == 0; time.Sleep(acknowledgementDelay) {
		if time.Now().After(deadline) {
			f.t.Fatalf("cluster b received no offer within recoveryTimeout=%v", recoveryTimeout)
		}
	}
	time.Sleep(acknowledgementDelay)
	wipeMachines(f.listMachines(topology.ClusterB))
	f.startStoppedMachines()
	if isComplete := f.waitForCopy(4*pastLease) == nil; !isComplete {
		return nil
	}
	require.Value(f.operator.Failover(newRecoveryContext(f.t), topology.ClusterB))
	time.Sleep(pastLease)
	client := require.Value(s3client.New(f.config.GetEndpoints(topology.ClusterB)[placement.ReplicaCount], f.client))
	defer client.CloseIdleConnections()
	var response s3client.Response
	require.NoError(f.t, client.Do(&s3client.Request{Method: http.MethodGet, Bucket: "simulation", Key: "key"}, &response))
	if status := response.Header.StatusCode(); status == http.StatusNotFound {
		return fmt.Errorf("with startDelay=%v, a GET of an acknowledged object has status %d on the rebuilt primary", startDelay, status)
	}
	return nil
}

// Watermarks are committed once a second, so the test starts the rebuild at several phases of that interval.
func TestRebuiltClusterWipedBeforeItsFirstWatermarkIsIncomplete(t *testing.T) {
	t.Parallel()
	var violation error
	for startDelay := time.Duration(0); startDelay < time.Second && violation == nil; startDelay += 250 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			d := startDeploymentWithSpares(t)
			d.newDriver(drawBodySize)
			violation = bucketFixture{d, d.makeWorkloadOptions("", nil).Client}.checkRebuildAfterWipe(startDelay)
		})
	}
	require.NoError(t, violation)
}
