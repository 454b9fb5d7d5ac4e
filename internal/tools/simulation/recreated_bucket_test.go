package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestDateOfDeletedBucketDoesNotValidate(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		for _, m := range f.listMachines(topology.ClusterA) {
			m.clockOffset.Store(int64(30 * time.Second))
		}
		f.putResource("key", "", "old")
		read := s3client.Request{Method: http.MethodGet, Key: "key"}
		date := f.requireStatus(topology.ClusterA, read, http.StatusOK, "the first read").Header.Peek("Last-Modified")
		f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodDelete, Key: "key"}, http.StatusNoContent, "DeleteObject")
		f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodDelete}, http.StatusNoContent, "DeleteBucket")
		require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
		f.putResource("", "", "")
		f.putResource("key", "", "new")
		require.NoError(t, f.waitForStatus(chaos.CheckDrained))
		read.Headers = []s3client.Header{{Name: "if-modified-since", Value: string(date)}}
		f.requireStatus(topology.ClusterB, read, http.StatusOK, "the revalidation of changed bytes")
	})
}
