package simulation

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestForwardedReadOutlastsSlowShipping(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		require.Value(f.operator.Submit(f.t.Context(), control.BeginEpoch{Cluster: topology.ClusterB, Reason: control.ReasonSwitchover}))
		require.Value(f.operator.WaitUntil(f.t.Context(), func(c *control.Configuration) bool { return c.Forwarding }))
		time.Sleep(500 * time.Millisecond)               // Every node has adopted the epoch.
		f.setDiskLatency(topology.ClusterA, time.Minute) // It stands for a body that needs long on the link.
		defer f.setDiskLatency(topology.ClusterA, 0)
		f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodPut, Key: "key", Body: []byte("content")}, http.StatusOK, "a PUT")

		options := f.client
		options.Timeout = time.Minute
		client := require.Value(s3client.New(f.config.GetEndpoints(topology.ClusterA)[0], options))
		defer client.CloseIdleConnections()
		var response s3client.Response
		require.NoError(f.t, client.Do(&s3client.Request{Method: http.MethodGet, Bucket: "simulation", Key: "key"}, &response))
		var violation error
		if status := response.Header.StatusCode(); status != http.StatusOK {
			violation = fmt.Errorf("the forwarded read has status %d, expected 200: %s", status, response.Body)
		}
		knownbug.ExpectFailure(f.t, "record-16", violation)
	})
}
