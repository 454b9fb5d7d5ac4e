package simulation

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestCreateBucketBesideDeleteBucketIsNeverNotFound(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		endpoints, deadline := f.config.GetEndpoints(topology.ClusterA), time.Now().Add(3*time.Second)
		var clients sync.WaitGroup
		for index, method := range []string{http.MethodDelete, http.MethodPut, http.MethodPut, http.MethodPut, http.MethodPut} {
			client := require.Value(s3client.New(endpoints[index%len(endpoints)], f.client))
			clients.Go(func() {
				defer client.CloseIdleConnections()
				for ; time.Now().Before(deadline) && !f.t.Failed(); time.Sleep(time.Millisecond) {
					var response s3client.Response
					err := client.Do(&s3client.Request{Method: method, Bucket: "contended"}, &response)
					if status := response.Header.StatusCode(); err != nil || (method == http.MethodPut && status != http.StatusOK && status != http.StatusServiceUnavailable) {
						f.t.Errorf("%s has status %d and error %v, expected 200 or 503: %s", method, status, err, response.Body)
					}
				}
			})
		}
		clients.Wait()
	})
}
