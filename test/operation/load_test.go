package operation

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

const a, b, witness = topology.ClusterA, topology.ClusterB, topology.Witness

// load runs clients that record their requests in a driver's history.
type load struct {
	*workload.Driver
	cluster *testcluster.Cluster
	stop    func()
}

// startLoad runs clients that choose each request's cluster and node with route.
func startLoad(t *testing.T, cluster *testcluster.Cluster, driver *workload.Driver, kinds []history.Kind, route func(*rand.Rand) (topology.Site, int)) *load {
	const clientCount, keyCount = 8, 200
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	for index := range uint64(clientCount) {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(1, index))
			for ctx.Err() == nil {
				request := workload.Request{Kind: workload.DrawKind(random), Key: random.Uint32N(keyCount)}
				if kinds != nil {
					request.Kind = kinds[random.IntN(len(kinds))]
				}
				request.Cluster, request.Node = route(random)
				driver.Execute(request)
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	l := &load{Driver: driver, cluster: cluster, stop: func() { cancel(); clients.Wait() }}
	t.Cleanup(l.stop)
	l.waitForWrites()
	return l
}

// routeAnywhere sends requests to every node of both clusters.
func routeAnywhere(random *rand.Rand) (topology.Site, int) {
	return topology.Clusters[random.IntN(2)], random.IntN(1 << 16)
}

// waitForWrites returns when a further 50 writes have been acknowledged.
func (l *load) waitForWrites() {
	first := l.GetHistory().Len()
	l.cluster.WaitUntil("writes are acknowledged", func() bool {
		count := 0
		for operation := range l.GetHistory().From(first) {
			if operation.IsAcknowledgedWrite() {
				count++
			}
		}
		return count >= 50
	})
}

// finish lets the load run on briefly and stops it.
func (l *load) finish() {
	l.waitForWrites()
	l.stop()
}

// expectNoFailure fails the test unless the primary answered every request so far.
func (l *load) expectNoFailure(t *testing.T) {
	t.Helper()
	var longest time.Duration
	for operation := range l.GetHistory().All() {
		hasLostRace := operation.Kind.IsBound() && operation.Status == http.StatusPreconditionFailed && l.overlapsContentWrite(operation)
		if !operation.Outcome.IsAnswer() && !hasLostRace {
			t.Fatalf("a request failed: %v", operation)
		}
		longest = max(longest, operation.GetLatency())
	}
	t.Logf("%d requests; the longest took %v", l.GetHistory().Len(), longest)
}

// overlapsContentWrite reports whether an acknowledged upload or delete of the same key was concurrent with edit.
func (l *load) overlapsContentWrite(edit *history.Operation) bool {
	for write := range l.GetHistory().All() {
		if write.Key == edit.Key && write.IsAcknowledgedWrite() && !write.Kind.IsEdit() && write.Start <= edit.End && edit.Start <= write.End {
			return true
		}
	}
	return false
}

func runJSONCommand[Output any](cluster *testcluster.Cluster, arguments ...string) (output Output) {
	cluster.RequireNoError(json.Unmarshal([]byte(cluster.RunCommand(append(arguments, "--json")...)), &output))
	return output
}
