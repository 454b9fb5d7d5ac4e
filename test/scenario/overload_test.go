//go:build long

package scenario

import (
	"bytes"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// TestOverloadCausesOnlySlowDown sends thousands of uploads at once to a node with
// one thread. Each must succeed or be refused, in bounded memory and with no failover.
func TestOverloadCausesOnlySlowDown(t *testing.T) {
	const (
		requestsPerClient = 4
		maxNodeMemory     = 1 << 30
	)
	for name, test := range map[string]struct{ clientCount, bodySize int }{
		"small bodies": {6000, 1 << 10},
		"large bodies": {900, 1 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := testcluster.Start(t, devcluster.Options{Environment: []string{"GOMAXPROCS=1"}})
			cluster.NewDriver(topology.ClusterA)
			root := cluster.GetConfig().Root
			client, err := s3client.New(cluster.GetEndpoints(topology.ClusterA)[0], s3client.Options{
				Credentials: s3client.Credentials{AccessKeyID: root.AccessKey, SecretAccessKey: root.SecretKey}, Timeout: testcluster.Timeout,
			})
			cluster.RequireNoError(err)
			defer client.CloseIdleConnections()

			body := make([]byte, test.bodySize)
			latencies := map[string][]time.Duration{} // By error code.
			var mutex sync.Mutex
			var clients sync.WaitGroup
			for index := range test.clientCount {
				clients.Go(func() {
					for range requestsPerClient {
						request := s3client.Request{Method: http.MethodPut, Bucket: "workload", Key: strconv.Itoa(index), Stream: bytes.NewReader(body), StreamSize: int64(len(body))}
						var response s3client.Response
						start := time.Now()
						err := client.Do(&request, &response)
						code := response.GetErrorCode()
						if err != nil {
							code = err.Error()
						}
						mutex.Lock()
						latencies[code] = append(latencies[code], time.Since(start))
						mutex.Unlock()
					}
				})
			}
			clients.Wait()

			for code, values := range latencies {
				slices.Sort(values)
				t.Logf("%d replies with code %q: median %v, maximum %v", len(values), code, values[len(values)/2], values[len(values)-1])
				if code != "" && code != "SlowDown" {
					t.Errorf("%d requests failed with %s, expected only SlowDown", len(values), code)
				}
			}
			operator, err := admin.Dial(cluster.GetConfig())
			cluster.RequireNoError(err)
			defer operator.Close()
			status, err := operator.GetStatus(cluster.NewContext())
			cluster.RequireNoError(err)
			if status.Epoch != 1 || status.Pending != nil || len(latencies[""]) == 0 {
				t.Errorf("the epoch is %d after %d successful uploads, expected epoch 1 and some uploads", status.Epoch, len(latencies[""]))
			}
			for _, node := range status.Nodes {
				t.Logf("node %s peaked at %d MiB", node.ID, node.PeakMemoryBytes>>20)
				if node.PeakMemoryBytes > maxNodeMemory {
					t.Errorf("node %s exceeded %d MiB", node.ID, maxNodeMemory>>20)
				}
			}
		})
	}
}
