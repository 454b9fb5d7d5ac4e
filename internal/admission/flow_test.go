package admission

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/topology"
)

const ownCluster, peerCluster = topology.ClusterA, topology.ClusterB

// startScheduler returns a scheduler whose governors grant fixed rates. One without a rate is unavailable.
func startScheduler(t *testing.T, rates map[topology.Site]Rate) *Scheduler {
	s := New()
	go s.RunReports(t.Context(), ownCluster, func(_ context.Context, cluster topology.Site, report Report) (Grant, error) {
		if rates[cluster] == 0 {
			return Grant{}, errors.New("the governor is unavailable")
		}
		return Grant{Rates: slices.Repeat([]Rate{rates[cluster]}, len(report.Demands)), InitialRate: rates[cluster]}, nil
	})
	for _, cluster := range topology.Clusters {
		s.ObserveRequest(cluster, RequestWrite, time.Millisecond)
	}
	time.Sleep(2 * reportInterval)
	return s
}

func newShippingContext(t *testing.T, s *Scheduler, class Class) context.Context {
	return s.WithShippingFlow(WithClass(t.Context(), class), peerCluster, func() Cost { return 1 })
}

func TestShippingFollowsTheLowerGrant(t *testing.T) {
	const low, high, batchCount, batchLength = 32 << 20, 64 << 20, 1000, 16
	for name, test := range map[string]struct {
		class                       Class
		ownRate, peerRate, expected Rate
	}{
		"the receiver limits":  {ClassDrain, high, low, low},
		"the sender limits":    {ClassDrain, low, high, low},
		"no governor answers":  {ClassDrain, high, 0, fallbackRate},
		"ingest never waits":   {ClassIngest, low, low, Unlimited},
		"no cluster has users": {ClassDrain, Unlimited, Unlimited, Unlimited},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := startScheduler(t, map[topology.Site]Rate{ownCluster: test.ownRate, peerCluster: test.peerRate})
			ctx, path, start := newShippingContext(t, s, test.class), s.NewPath(peerCluster), time.Now()
			for range batchCount {
				require.NoError(t, s.RunSlice(ctx, func() error { return nil }))
				require.Value(path.Acquire(ctx, minWindow)).Cancel()
				require.NoError(t, AdmitBatch(ctx, batchLength, 0))
			}
			expected := test.expected.getDuration(batchCount * EstimateCost(batchLength, minWindow))
			if elapsed := time.Since(start); (elapsed - expected).Abs() > expected/50 {
				t.Errorf("%s: the batches took %v, expected %v", name, elapsed, expected)
			}
		})
	}
}

func TestSlicesAndCommandsOfMaintenanceShareOneRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate, stepCount, sliceDuration = Rate(16 << 20), 200, 3 * SliceDuration
		s := startScheduler(t, map[topology.Site]Rate{ownCluster: rate})
		ctx, start := WithClass(t.Context(), ClassMaintenance), time.Now()
		for range stepCount {
			require.NoError(t, s.RunSlice(ctx, func() error { time.Sleep(sliceDuration); return nil }))
			require.NoError(t, s.AdmitCommand(ctx))
		}
		expected := rate.getDuration(stepCount * (getProcessorCost(sliceDuration) + maintenanceCommandCost))
		if elapsed := time.Since(start); (elapsed - expected).Abs() > expected/50 {
			t.Errorf("the steps took %v, expected %v", elapsed, expected)
		}
	})
}

func TestEarlierJobEndsBeforeALaterOneAdvances(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startScheduler(t, map[topology.Site]Rate{ownCluster: Unlimited, peerCluster: 16 << 20})
		ctx, path, start := newShippingContext(t, s, ClassDrain), s.NewPath(peerCluster), time.Now()
		var durations [2]time.Duration
		var streams sync.WaitGroup
		for index := range durations {
			job := BeginJob(ctx)
			for stream := range 3 {
				streams.Go(func() {
					for range 50 {
						require.Value(path.Acquire(job, minWindow)).Cancel()
					}
					if stream == 0 {
						durations[index] = time.Since(start)
					}
				})
			}
			time.Sleep(time.Microsecond)
		}
		if streams.Wait(); durations[0] > durations[1]*6/10 {
			t.Errorf("the jobs ended after %v, expected the first after half of the time", durations)
		}
	})
}
