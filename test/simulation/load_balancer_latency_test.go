package simulation

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestShutdownKeepsIdleConnectionsForADistantLoadBalancer(t *testing.T) {
	// At a round trip of 490 ms, two health checks and the delivery of a request take 9 round trips and 500 ms.
	const lastArrivalDelay = 9*490*time.Millisecond + 500*time.Millisecond
	for header, expectsResponse := range map[string]bool{"X-Epochstore-Repeats-503": true, "X-Unrelated": false} {
		t.Run(header, func(t *testing.T) {
			runBucketTest(t, func(f bucketFixture) {
				connection := require.Value(f.dialS3(f.t.Context(), f.config.GetEndpoints(topology.ClusterA)[0][len("http://"):]))
				defer connection.Close()
				reader := bufio.NewReader(connection)
				sendRequest := func() error {
					if _, err := io.WriteString(connection, "HEAD /simulation/key HTTP/1.1\r\nHost: host\r\n"+header+": true\r\n\r\n"); err != nil {
						return err
					}
					response, err := http.ReadResponse(reader, &http.Request{Method: http.MethodHead})
					if err != nil {
						return err
					}
					return response.Body.Close()
				}
				require.NoError(f.t, sendRequest())
				var shutdown sync.WaitGroup
				defer shutdown.Wait()
				shutdown.Go(func() { f.listMachines(topology.ClusterA)[0].process.node.FinishRequests(f.t.Context()) })
				time.Sleep(lastArrivalDelay)
				if err := sendRequest(); (err == nil) != expectsResponse {
					f.t.Errorf("a request %s after the start of the shutdown returned error %v, expected a response: %t", lastArrivalDelay, err, expectsResponse)
				}
			})
		})
	}
}

func TestSwitchoverForwardsTheLastUploadOfADistantLoadBalancer(t *testing.T) {
	// At a round trip of 499 ms, one health check and the delivery of a request take 6 round trips and 250 ms.
	const lastArrivalDelay = 6*499*time.Millisecond + 250*time.Millisecond
	var violation error
	runBucketTest(t, func(f bucketFixture) {
		var switchover sync.WaitGroup
		defer switchover.Wait()
		switchover.Go(func() { require.Value(f.operator.Switchover(f.t.Context(), topology.ClusterB)) })
		for f.passesHealthCheck(f.config.GetEndpoints(topology.ClusterA)[0]) {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(lastArrivalDelay)
		if status := f.sendToFirstNode(topology.ClusterA, s3client.Request{Method: http.MethodPut, Bucket: "simulation", Key: "key"}); status != http.StatusOK {
			violation = fmt.Errorf("an upload %s after the first failed health check has status %d, expected 200", lastArrivalDelay, status)
		}
	})
	knownbug.ExpectFailure(t, "fix24-01-longest-round-trip", violation)
}
