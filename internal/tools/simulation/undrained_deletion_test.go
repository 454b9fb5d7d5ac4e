package simulation

import (
	"net/http"
	"testing"

	"github.com/epochstore/epochstore/internal/tools/knownbug"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestEmptyBucketCanBeDeletedDuringAnOutage(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.cutRoutes(isBetweenClusters)
		require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
		client, response := require.Value(s3client.New(f.config.GetEndpoints(topology.ClusterB)[0], f.client)), new(s3client.Response)
		defer client.CloseIdleConnections()
		require.NoError(f.t, client.Do(&s3client.Request{Method: http.MethodDelete, Bucket: "simulation"}, response))
		knownbug.ExpectFailure(f.t, "C-3", response.CheckStatus())
	})
}
