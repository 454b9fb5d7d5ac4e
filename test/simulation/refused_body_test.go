package simulation

import (
	"bufio"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestLoadBalancerGetsARefusalOnlyAfterTheBody(t *testing.T) {
	const halfSize, pause, timeout = 1 << 20, time.Second, 10 * time.Second
	runBucketTest(t, func(f bucketFixture) {
		for name, test := range map[string]struct {
			header        string
			isStalled     bool
			expectedDelay time.Duration
		}{
			"direct":        {"X-Unrelated", false, 0},
			"load balancer": {"X-Epochstore-Repeats-503", false, pause},
			"stalled":       {"X-Epochstore-Repeats-503", true, timeout},
		} {
			connection := require.Value(f.dialS3(f.t.Context(), f.config.GetEndpoints(topology.ClusterA)[0][len("http://"):]))
			start, isSent := time.Now(), make(chan struct{})
			go func() { // A failed write shows in the response.
				defer close(isSent)
				_, _ = fmt.Fprintf(connection, "PUT /simulation/key HTTP/1.1\r\nHost: host\r\n%s: true\r\nContent-Length: %d\r\n\r\n%s", test.header, 2*halfSize, make([]byte, halfSize))
				if time.Sleep(pause); !test.isStalled {
					_, _ = connection.Write(make([]byte, halfSize))
				}
			}()
			response, err := http.ReadResponse(bufio.NewReader(connection), nil)
			require.NoError(f.t, err)
			if delay := time.Since(start).Truncate(pause); response.StatusCode != http.StatusForbidden || delay != test.expectedDelay {
				f.t.Errorf("%s: an anonymous upload got status %d after %v, expected 403 after %v", name, response.StatusCode, delay, test.expectedDelay)
			}
			require.NoError(f.t, response.Body.Close())
			require.NoError(f.t, connection.Close())
			<-isSent
		}
	})
}
