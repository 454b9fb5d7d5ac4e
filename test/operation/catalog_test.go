//go:build long

package operation

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/cors"
	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

var catalogSize = flag.Int("catalog-size", 1000, "`count` of buckets and of users that TestLargeCatalogDoesNotStopObjectWrites creates")

// repeatWhileWindowIsFull repeats change after the refusal, without effect, that protects leases from a queue of bucket changes.
// Whether that occurs depends on the machine's speed.
func repeatWhileWindowIsFull(change func() error) error {
	for deadline := time.Now().Add(testcluster.Timeout); ; {
		if err := change(); err == nil || !strings.Contains(err.Error(), "too many bucket changes are in progress") || time.Now().After(deadline) {
			return err
		}
	}
}

func TestLargeCatalogDoesNotStopObjectWrites(t *testing.T) {
	t.Parallel()
	const largeSettingsCount, workerCount = 160, 64
	cluster := testcluster.Start(t, devcluster.Options{})
	client := cluster.NewClient(cluster.GetEndpoints(a)[2])
	cluster.RequireNoError(client.MakeBucket(t.Context(), "photos", minio.MakeBucketOptions{}))
	users, err := operator.Dial(cluster.GetConfig())
	cluster.RequireNoError(err)
	defer users.Close()
	secretsKey, err := cluster.GetConfig().LoadSecretsKey()
	cluster.RequireNoError(err)

	// runPhase calls change count times. No upload may fail meanwhile.
	runPhase := func(name string, count int, change func(index int) error) {
		t.Helper()
		var changes, uploads errgroup.Group
		var isDone atomic.Bool
		startedAt, uploadCount, maxLatency := time.Now(), 0, time.Duration(0)
		uploads.Go(func() (err error) {
			for ; err == nil && (uploadCount == 0 || !isDone.Load()); uploadCount++ {
				sentAt := time.Now()
				_, err = client.PutObject(t.Context(), "photos", fmt.Sprint(rand.IntN(1000)), strings.NewReader("body"), 4, minio.PutObjectOptions{})
				maxLatency = max(maxLatency, time.Since(sentAt))
			}
			return err
		})
		changes.SetLimit(workerCount)
		for index := range count {
			changes.Go(func() error { return change(index) })
		}
		cluster.RequireNoError(changes.Wait())
		isDone.Store(true)
		cluster.RequireNoError(uploads.Wait())
		elapsed, peakBytes := time.Since(startedAt).Seconds(), uint64(0)
		for _, node := range runJSONCommand[admin.Status](cluster, "status").Nodes {
			peakBytes = max(peakBytes, node.PeakMemoryBytes)
		}
		t.Logf("%s: %d in %.1f s; %.0f sequential PUT/s, slowest %v; peak node memory %d MB",
			name, count, elapsed, float64(uploadCount)/elapsed, maxLatency.Round(time.Millisecond), peakBytes/1e6)
	}

	getName := func(index int) string { return fmt.Sprint("name-", index) }
	origin := "https://" + strings.Repeat("x", 60_000)
	runPhase("baseline", 1, func(int) error { time.Sleep(time.Second); return nil })
	runPhase("buckets", *catalogSize, func(index int) error {
		return client.MakeBucket(t.Context(), getName(index), minio.MakeBucketOptions{})
	})
	runPhase("CORS documents of 60 KB", largeSettingsCount, func(index int) error {
		return repeatWhileWindowIsFull(func() error { // The window has room for workerCount of the other phases' small changes.
			return client.SetBucketCors(t.Context(), getName(index), cors.NewConfig([]cors.Rule{{AllowedOrigin: []string{origin}, AllowedMethod: []string{"GET"}}}))
		})
	})
	runPhase("users", *catalogSize, func(index int) error {
		_, err := users.CreateUser(t.Context(), getName(index), secretsKey)
		return err
	})
	if count := len(runJSONCommand[[]struct{}](cluster, "user", "list")); count != *catalogSize+1 {
		t.Errorf("user list printed %d users, expected %d", count, *catalogSize+1)
	}

	startNode := func(id topology.NodeID, situation string) {
		startedAt, standby := time.Now(), cluster.NewClient(cluster.GetEndpoints(b)[id.GetIndex()])
		cluster.RequireNoError(cluster.StartNode(id))
		cluster.WaitUntil("the node serves the CORS rules", func() bool {
			rules, err := standby.GetBucketCors(t.Context(), getName(0))
			return err == nil && rules != nil && rules.CORSRules[0].AllowedOrigin[0] == origin
		})
		t.Logf("a %s serves after %.1f s", situation, time.Since(startedAt).Seconds())
		if buckets, err := standby.ListBuckets(t.Context()); len(buckets) != *catalogSize+1 {
			t.Errorf("the %s lists %d buckets (error: %v), expected %d", situation, len(buckets), err, *catalogSize+1)
		}
	}
	cluster.KillNode(topology.NewNodeID(b, 0))
	startNode(topology.NewNodeID(b, 0), "restarted voter")
	cluster.WaitUntilHealthy()
	cluster.RequireNoError(cluster.WipeNode(topology.NewNodeID(b, 2)))
	startNode(topology.NewNodeID(b, 2), "wiped node")
}
