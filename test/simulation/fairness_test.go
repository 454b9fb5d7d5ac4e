package simulation

import (
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// The users have different gateways, so they meet only in the queues of the shard's leader.
func TestHeavyUserDoesNotDelayTheUserOfAnotherGateway(t *testing.T) {
	const clientCount, metadataSize, bytesPerSecond = 400, 2000, 512 << 10
	const warmUp, duration = 12 * time.Second, 8 * time.Second
	const maxMedianLatency, maxLatency = 400 * time.Millisecond, 800 * time.Millisecond // The disk needs 1.7 s for all clients.
	runBucketTest(t, func(f bucketFixture) {
		endpoints, key := f.config.GetEndpoints(topology.ClusterA), control.GenerateAccessKey()
		require.Value(f.operator.Submit(f.t.Context(), control.CreateUser{Name: "light", Key: key}))
		f.client.Timeout = time.Minute
		lightOptions := f.client
		lightOptions.Credentials = s3client.Credentials{AccessKeyID: key.ID, SecretAccessKey: string(key.Secret)}
		heavy, light := require.Value(s3client.New(endpoints[0], f.client)), require.Value(s3client.New(endpoints[1], lightOptions))
		defer heavy.CloseIdleConnections()
		defer light.CloseIdleConnections()
		isAccepted := func(client *s3client.Client, request s3client.Request) bool {
			var response s3client.Response
			request.Method = http.MethodPut
			return client.Do(&request, &response) == nil && response.Header.StatusCode() == http.StatusOK
		}
		if !isAccepted(light, s3client.Request{Bucket: "light"}) {
			f.t.Fatal("the light user cannot create its bucket")
		}
		for _, m := range f.listMachines(topology.ClusterA) {
			m.diskFaults.SetWriteRate(bytesPerSecond)
			defer m.diskFaults.SetWriteRate(0)
		}

		// Only the log may use the disk: packing would write a body again, and the index would write many keys.
		metadata := []s3client.Header{{Name: "x-amz-meta-padding", Value: strings.Repeat("x", metadataSize)}}
		countHeavyWrites := func(clientCount int, warmUp time.Duration) int64 {
			var clients sync.WaitGroup
			var acceptedCount atomic.Int64
			start := time.Now()
			for range clientCount {
				clients.Go(func() {
					for time.Since(start) < warmUp+duration {
						if !isAccepted(heavy, s3client.Request{Bucket: "simulation", Key: "key", Headers: metadata}) {
							time.Sleep(200 * time.Millisecond)
						} else if elapsed := time.Since(start); elapsed > warmUp && elapsed < warmUp+duration {
							acceptedCount.Add(1)
						}
					}
				})
			}
			clients.Wait()
			return acceptedCount.Load()
		}
		capacity := countHeavyWrites(32, time.Second)

		var lightLoad sync.WaitGroup
		var latencies []time.Duration
		lightLoad.Go(func() {
			for start := time.Now(); time.Since(start) < warmUp+duration; time.Sleep(200 * time.Millisecond) {
				sentAt := time.Now()
				if !isAccepted(light, s3client.Request{Bucket: "light", Key: "key"}) {
					f.t.Errorf("the light user's write after %v failed", sentAt.Sub(start))
				} else if sentAt.Sub(start) > warmUp {
					latencies = append(latencies, time.Since(sentAt))
				}
			}
		})
		if goodput := countHeavyWrites(clientCount, warmUp); goodput < capacity*85/100 {
			f.t.Errorf("%d writes succeeded under overload, expected 85%% of the capacity of %d", goodput, capacity)
		}
		lightLoad.Wait()
		if slices.Sort(latencies); len(latencies) == 0 || latencies[len(latencies)/2] > maxMedianLatency || slices.Max(latencies) > maxLatency {
			f.t.Errorf("the light user's latencies are %v, expected a median within %v and all within %v", latencies, maxMedianLatency, maxLatency)
		}
	})
}
