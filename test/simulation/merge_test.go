package simulation

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

const publicReadPolicy = `{"Statement": {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::simulation/*"}}`

func crossesClusterB(r route) bool {
	return (r.from.GetSite() == topology.ClusterB) != (r.to.GetSite() == topology.ClusterB)
}

// forceFailoverPast calls change while cluster b is cut off, stops the other sites and forces b, which stays cut off.
func (f bucketFixture) forceFailoverPast(change func()) (heal, startSites func()) {
	time.Sleep(time.Second)
	heal = f.cutRoutes(crossesClusterB)
	time.Sleep(pastLease)
	change()
	stopped := slices.Concat(f.listMachines(topology.ClusterA), f.listMachines(topology.Witness))
	for _, m := range stopped {
		m.stop(0)
	}
	f.forceFailover(topology.ClusterB)
	return heal, func() {
		for _, m := range stopped {
			m.start()
		}
	}
}

func TestDrainPublishesNoObjectUnderADeletedPolicy(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodPut, Query: "policy=", Body: []byte(publicReadPolicy)}, http.StatusNoContent, "a PUT")
		heal, startSites := f.forceFailoverPast(func() {
			f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodDelete, Query: "policy="}, http.StatusNoContent, "a DELETE")
			f.putResource("private", "", "content")
		})
		startSites() // The shards of cluster a have leaders before its nodes learn of the forced failover.
		time.Sleep(pastLease)
		f.setLinkDelay(100 * time.Millisecond)
		heal()
		for deadline := time.Now().Add(2 * pastLease); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
			f.requireAnonymousDenial(topology.ClusterB, "private")
		}
		require.NoError(f.t, f.waitUntilDrained())
		f.requireObjectStatus("private", http.StatusOK, "the drained object")
	})
}
