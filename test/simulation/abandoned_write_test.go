package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestSwitchoverDropsAbandonedWrite(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.putResource("key", "", "content")
		options := f.makeWorkloadOptions("", nil).Client
		options.Timeout = 200 * time.Millisecond
		client := require.Value(s3client.New(f.config.GetEndpoints(topology.ClusterA)[0], options))
		defer client.CloseIdleConnections()
		deleteObject := func(key string) error {
			return client.Do(&s3client.Request{Method: http.MethodDelete, Bucket: "simulation", Key: key}, new(s3client.Response))
		}
		f.setLinkDelay(200 * time.Millisecond) // It lengthens the hold.
		switchover := make(chan error, 1)
		go func() {
			_, err := f.operator.Switchover(f.t.Context(), topology.ClusterB)
			switchover <- err
		}()
		for deleteObject("probe") == nil && len(switchover) == 0 {
			time.Sleep(20 * time.Millisecond)
		}
		if deleteObject("key") == nil {
			f.t.Error("the delete ended within its timeout, expected the switchover to hold it")
		}
		require.NoError(f.t, <-switchover)
		time.Sleep(pastLease)
		f.requireObjectStatus("key", http.StatusOK, "the object of an abandoned delete")
	})
}
