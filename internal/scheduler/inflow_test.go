package scheduler

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// countGrants returns the grants that are used in one second by writers of class, each of which takes initialWriteTime.
// Only every usedInterval-th grant is used.
func countGrants(s *Scheduler, class Class, usedInterval int64) int64 {
	inflow := s.NewInflow(func() int { return 1 })
	ctx, cancel := context.WithTimeout(WithClass(context.Background(), class), time.Second)
	defer cancel()
	var grantCount atomic.Int64
	var writers sync.WaitGroup
	for range 32 {
		writers.Go(func() {
			for ctx.Err() == nil {
				grant, err := inflow.Acquire(ctx, 1<<20)
				if err != nil {
					return
				}
				if time.Sleep(initialWriteTime); grantCount.Add(1)%usedInterval == 0 {
					grant.Release(initialWriteTime, true)
				} else {
					grant.Release(0, false)
				}
			}
		})
	}
	writers.Wait()
	return grantCount.Load() / usedInterval
}

func TestInflowFollowsTheSlowdownAndRefundsUnusedGrants(t *testing.T) {
	const slowdown, slowDepth = 5, 1
	for name, test := range map[string]struct {
		class                       Class
		usedInterval, expectedDepth int64
	}{
		"elastic":             {ClassDrain, 1, slowDepth},
		"half of them unused": {ClassDrain, 2, slowDepth},
		"not elastic":         {ClassIngest, 1, maxInflowDepth},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := New()
				s.ObserveUserRequest()
				s.syncGovernor.slowdown.Store(math.Float64bits(slowdown))
				expected := test.expectedDepth * int64(time.Second/initialWriteTime)
				if count := countGrants(s, test.class, test.usedInterval); count < expected*9/10 || count > expected*11/10 {
					t.Errorf("%d grants were used in a second, expected about %d", count, expected)
				}
			})
		})
	}
}
