package simulation

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// The wipe races the first commit of watermarks, so the test uses deploymentCount new deployments.
func TestPrimaryWipedBeforeItsFirstWatermarkServesNoEmptyStore(t *testing.T) {
	t.Parallel()
	const deploymentCount = 2
	for range deploymentCount {
		synctest.Test(t, func(t *testing.T) {
			d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, repairDelay: control.DefaultRepairDelay})
			d.newDriver(drawBodySize)
			f := bucketFixture{d, d.makeWorkloadOptions("", nil).Client}
			f.putResource("key", "", "content")
			wipeMachines(f.listMachines(topology.ClusterA))
			f.startStoppedMachines()
			time.Sleep(2 * pastLease)
			request := s3client.Request{Method: http.MethodGet, Bucket: "simulation", Key: "key"}
			if status := f.sendToFirstNode(topology.ClusterA, request); status == http.StatusNotFound && f.findPrimary() == topology.ClusterA {
				t.Errorf("a GET of an acknowledged object has status %d on the wiped primary, expected %d", status, http.StatusServiceUnavailable)
			}
		})
	}
}
