package simulation

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

// The body is large enough to be replicated in a pack, and too small to fill one.
func TestSwitchoverDoesNotWaitForPackToFill(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, repairDelay: control.DefaultRepairDelay})
		driver := d.newDriver(func(history.Value) int { return 5 << 20 })
		if upload := driver.Execute(workload.Request{Kind: history.Put, Cluster: topology.ClusterA}); !upload.IsAcknowledgedWrite() {
			t.Fatalf("the upload failed: %v", &upload)
		}
		start := time.Now()
		_, err := d.operator.Submit(t.Context(), control.BeginEpoch{Cluster: topology.ClusterB, Reason: control.ReasonSwitchover})
		require.NoError(t, err)
		configuration, err := d.operator.WaitUntil(t.Context(), func(c *control.Configuration) bool { return c.Pending == nil })
		require.NoError(t, err)
		if elapsed := time.Since(start); elapsed > 400*time.Millisecond || configuration.HasUndrainedEpoch() {
			t.Fatalf("writes were held for %v, and the epochs are %v", elapsed, configuration.Epochs)
		}
	})
}

func TestWaitingSwitchoverDelaysEachLargeUploadOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, repairDelay: control.DefaultRepairDelay})
		driver := d.newDriver(func(history.Value) int { return 80 << 10 })
		expectLatency := func(kind history.Kind, low, high time.Duration) {
			t.Helper()
			write := driver.Execute(workload.Request{Kind: kind, Cluster: topology.ClusterA})
			if latency := write.GetLatency(); !write.IsAcknowledgedWrite() || latency < low || latency > high {
				t.Errorf("%v took %v, expected %v to %v", &write, latency, low, high)
			}
		}
		const maxCommitLatency = 100 * time.Millisecond
		defer d.cutRoutes(func(r route) bool { return transport.AreInOppositeClusters(r.from, r.to) })()
		expectLatency(history.Put, 0, maxCommitLatency)

		ctx, cancel := context.WithCancel(t.Context())
		ended := make(chan error, 1)
		go func() {
			_, err := d.operator.Switchover(ctx, topology.ClusterB)
			ended <- err
		}()
		time.Sleep(3 * time.Second) // Connecting to the standby has timed out.
		expectLatency(history.Put, 0, controlrpc.UploadHoldDuration+maxCommitLatency)
		expectLatency(history.Put, controlrpc.UploadHoldDuration/2, controlrpc.UploadHoldDuration+maxCommitLatency)
		expectLatency(history.PutTags, 0, maxCommitLatency)

		if cancel(); <-ended == nil {
			t.Fatal("the switchover succeeded without a link")
		}
		time.Sleep(controlrpc.UploadHoldDuration)
		expectLatency(history.Put, 0, maxCommitLatency)
	})
}
