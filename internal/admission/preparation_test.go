package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestPreparationPausesOnlyWhileItIsAhead(t *testing.T) {
	const rate, stepCount = 32 << 20, 100
	for name, test := range map[string]struct {
		class                   Class
		stallDuration, expected time.Duration
	}{
		"a drain":            {ClassDrain, 0, time.Second / preparationRateFactor},
		"after a slow read":  {ClassDrain, time.Second, time.Second},
		"steady replication": {ClassIngest, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := startScheduler(t, map[topology.Site]Rate{ownCluster: Unlimited, peerCluster: rate})
			ctx, start := newShippingContext(t, s, test.class), time.Now()
			var pacer PreparationPacer
			for step := range stepCount {
				if require.NoError(t, pacer.PauseAfter(ctx, rate/stepCount)); step == 0 {
					time.Sleep(test.stallDuration)
				}
			}
			if elapsed := time.Since(start); (elapsed - test.expected).Abs() > test.expected/50 {
				t.Errorf("%s: the steps took %v, expected %v", name, elapsed, test.expected)
			}
		})
	}
}

func TestPreparationResumesWhenTheRateRises(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startScheduler(t, map[topology.Site]Rate{ownCluster: Unlimited, peerCluster: fallbackRate})
		ctx, start := newShippingContext(t, s, ClassDrain), time.Now()
		time.AfterFunc(reportInterval/2, func() { getShippingFlow(ctx).setRate(peerCluster, Unlimited) })
		var pacer PreparationPacer
		require.NoError(t, pacer.PauseAfter(ctx, 2*Cost(fallbackRate)))
		if elapsed := time.Since(start); elapsed > reportInterval {
			t.Errorf("the pause took %v, expected at most %v", elapsed, reportInterval)
		}
	})
}
