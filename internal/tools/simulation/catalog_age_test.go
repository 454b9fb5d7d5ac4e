package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestIsolatedNodeRefusesReadsAtMaxCatalogAge(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		expectStatus := func(description string, expected int) {
			t.Helper()
			status, header := f.sendAnonymousGet(f.config.GetEndpoints(topology.ClusterA)[0] + "/simulation/key")
			if primary := header.Get("x-epochstore-primary"); status != expected || primary != "" {
				t.Errorf("a read %s returned status %d and x-epochstore-primary %q, expected %d and none", description, status, primary, expected)
			}
		}
		f.putResource("key", "", "body")
		policy := []byte(`{"Statement": {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::simulation/*"}}`)
		f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodPut, Query: "policy=", Body: policy}, http.StatusNoContent, "the policy")
		time.Sleep(time.Second)
		f.cutRoutes(func(r route) bool {
			return (r.from.GetSite() == topology.ClusterA) != (r.to.GetSite() == topology.ClusterA)
		})
		deadline := time.Now().Add(controlrpc.MaxCatalogAge)
		require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
		time.Sleep(time.Until(deadline) - 5*time.Second)
		expectStatus("before the limit", http.StatusOK)
		time.Sleep(time.Until(deadline))
		expectStatus("after the limit", http.StatusServiceUnavailable)
		require.Value(f.operator.AllowClusterStaleReads(f.t.Context(), topology.ClusterA))
		expectStatus("with the operator's exemption", http.StatusOK)
	})
}
