package scenario

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	hotKeyCount = 500
	clientCount = 16
)

// traffic sends the archive's mix of requests, none of which may fail.
type traffic struct {
	driver *workload.Driver
	mix    *workload.Mix
}

// preloadHotKeys returns traffic whose hot keys exist on both clusters.
func (f *fixture) preloadHotKeys() traffic {
	f.t.Helper()
	result := traffic{f.NewDriver(clusterA), workload.NewMix(workload.MixOptions{
		Partition: workload.Partition{Count: 1}, HotKeyCount: hotKeyCount, FirstNewKey: hotKeyCount, Seed: 1,
	})}
	f.RequireNoError(result.sendRequests(f.t.Context(), clusterA, workload.EnumerateKeys(0, hotKeyCount)))
	f.WaitUntilDrained()
	return result
}

func (r traffic) sendRequests(ctx context.Context, site topology.Site, next func() (workload.Request, bool)) error {
	return workload.RunClosedLoop(ctx, clientCount, next, func(request workload.Request) error {
		request.Cluster, request.Node = site, r.driver.GetHistory().Len()
		operation := r.driver.Execute(request)
		r.mix.ObserveReply(&operation)
		if !operation.Outcome.IsAnswer() {
			return fmt.Errorf("a request failed: %v", &operation)
		}
		return nil
	})
}

// sendMix sends requestCount requests of the mix to site.
func (r traffic) sendMix(ctx context.Context, site topology.Site, requestCount int) error {
	return r.sendRequests(ctx, site, func() (workload.Request, bool) {
		requestCount--
		request, _ := r.mix.Draw(workload.WritesAndReads)
		return request, requestCount >= 0
	})
}

// runInBackground repeats step until stop, which returns the first error of a step.
func runInBackground(t *testing.T, step func() error) (stop func() error) {
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() {
		var err error
		for err == nil && ctx.Err() == nil {
			err = step()
		}
		result <- err
	}()
	stop = sync.OnceValue(func() error {
		cancel()
		return <-result
	})
	t.Cleanup(func() { _ = stop() })
	return stop
}

// The old primary's backlog drains while users write the same hot keys.
func TestBacklogDrainsUnderLoadOnHotKeys(t *testing.T) {
	runInBothOrders(t, func(t *testing.T, isDrainFirst bool) {
		f := startFixture(t)
		traffic := f.preloadHotKeys()
		checkMirror := f.StartMirror(testcluster.WorkloadBucket)
		f.CutLink()
		f.RequireNoError(traffic.sendMix(t.Context(), clusterA, 5000))
		if backlog := f.waitForKnownBacklog(clusterA); backlog < hotKeyCount {
			t.Fatalf("the backlog of a is %d, expected at least %d", backlog, hotKeyCount)
		}
		f.StopCluster(clusterA)
		f.FailOver(clusterB)
		traffic.mix.ResetDeletes()

		if isDrainFirst {
			f.restoreClusterA()
			f.WaitUntilDrained()
		}
		f.RequireNoError(traffic.sendMix(t.Context(), clusterB, 2000))
		stopLoad := runInBackground(t, func() error { return traffic.sendMix(t.Context(), clusterB, 100) })
		f.restoreClusterA()
		f.WaitUntil("epoch 1 is drained", func() bool { return len(f.GetStatus().UndrainedEpochs) == 0 })
		f.RequireNoError(stopLoad())
		f.CheckHistory(traffic.driver)
		checkMirror()
	})
}

// The primary answers every request while the standby is down, also across its own restart, and
// its backlog is bounded by the number of keys.
func TestStandbyOutageDoesNotBlockPrimary(t *testing.T) {
	f := startFixture(t)
	traffic := f.preloadHotKeys()
	f.StopCluster(clusterB)
	for range 2 {
		f.RequireNoError(traffic.sendMix(t.Context(), clusterA, 10000))
		f.StopCluster(clusterA)
		f.BootCluster(clusterA)
		f.RequireNoError(f.WaitUntilWritable(f.NewContext(), clusterA))
		traffic.driver.CloseIdleConnections()
	}
	writtenKeys := map[uint32]bool{}
	for operation := range traffic.driver.GetHistory().From(hotKeyCount) {
		if operation.IsAcknowledgedWrite() {
			writtenKeys[operation.Key] = true
		}
	}
	f.requireBacklog(clusterA, len(writtenKeys))
	f.BootCluster(clusterB)
	f.CheckHistory(traffic.driver)
}
