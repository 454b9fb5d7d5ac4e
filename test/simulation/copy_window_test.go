package simulation

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/placement"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// runCopyTest passes test a function that cuts the link and starts a restore or a rebuild of cluster b. The seed of the restore is b2.
func runCopyTest(t *testing.T, test func(f bucketFixture, startCopy func() (heal func()))) {
	t.Parallel()
	for name, startCopy := range map[string]func(bucketFixture) (heal func()){
		"restore": func(f bucketFixture) func() {
			wipeMachines(f.listMachines(topology.ClusterB)[:2])
			f.startStoppedMachines()
			heal := f.cutRoutes(isBetweenClusters)
			require.Value(f.operator.RestoreShards(newRecoveryContext(f.t), topology.ClusterB, nil, false))
			return heal
		},
		"rebuild": func(f bucketFixture) func() {
			wipeMachines(f.listMachines(topology.ClusterB))
			nodes := (&procedureRun{injector: &injector{deployment: f.deployment}}).startSpares(topology.ClusterB, placement.ReplicaCount)
			heal := f.cutRoutes(isBetweenClusters)
			require.NoError(f.t, f.operator.Rebuild(newRecoveryContext(f.t), topology.ClusterB, nodes, false))
			return heal
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				d := startDeploymentWithSpares(t)
				d.newDriver(drawBodySize)
				f := bucketFixture{d, d.makeWorkloadOptions("", nil).Client}
				require.Value(f.operator.Submit(t.Context(), control.ChangeSettings{AutomaticFailover: new(false)}))
				test(f, func() func() { return startCopy(f) })
			})
		})
	}
}

// waitForCopy waits until the restore or rebuild of cluster b has ended.
func (f bucketFixture) waitForCopy(timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	_, err := f.operator.WaitUntil(ctx, func(c *control.Configuration) bool { return !c.Clusters[topology.ClusterB].AwaitsCopy(0) })
	return err
}

// stallUploadsAfterScan starts a copy, and then uploads keys whose bodies cluster a cannot read. The copy must not end without them.
func (f bucketFixture) stallUploadsAfterScan(startCopy func() (heal func())) (bodies map[string]string) {
	f.putResource("empty", "", "") // Its entry keeps the copy incomplete while the link is cut.
	f.putResource("recreated", "", "deleted")
	require.NoError(f.t, f.waitUntilReplicated())
	time.Sleep(pastLease)
	f.listMachines(topology.ClusterB)[2].stop(0)
	f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodDelete, Key: "recreated"}, http.StatusNoContent, "a DELETE")
	time.Sleep(2 * pastLease) // The tombstone is collected.
	heal := startCopy()
	time.Sleep(pastLease)
	body := strings.Repeat("n", 2*object.ChunkSize)
	bodies = map[string]string{"recreated": body}
	for key := range bodies {
		f.putResource(key, "", body)
	}
	time.Sleep(pastLease)
	for _, m := range f.listMachines(topology.ClusterA) {
		m.failPackDisk(m.listPackDirectories()[0])
	}
	heal()
	if f.waitForCopy(4*pastLease) == nil {
		f.t.Fatal("the copy has ended without the uploads that followed its scan")
	}
	return bodies
}

func TestCopyWaitsForUploadsAfterItsScan(t *testing.T) {
	runCopyTest(t, func(f bucketFixture, startCopy func() (heal func())) {
		bodies := f.stallUploadsAfterScan(startCopy)
		f.crashAndRestart(f.listMachines(topology.ClusterA)) // That also ends the disk faults.
		require.NoError(f.t, f.waitForCopy(recoveryTimeout))
		f.requireBodies(topology.ClusterB, bodies)
	})
}

func TestWriteOffCoversUploadsAfterTheScanOfACopy(t *testing.T) {
	runCopyTest(t, func(f bucketFixture, startCopy func() (heal func())) {
		f.stallUploadsAfterScan(startCopy)
		require.Value(f.operator.Submit(f.t.Context(), control.WriteOffBodies{Cluster: topology.ClusterB, Shards: []topology.ShardID{0}}))
		require.NoError(f.t, f.waitForCopy(recoveryTimeout))
	})
}
