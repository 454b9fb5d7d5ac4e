package scheduler

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestSlicesAndCommandsShareTheElasticProcessors(t *testing.T) {
	const batchCount, sliceCost, commandCost = 500, SliceDuration, 3 * SliceDuration
	for name, test := range map[string]struct {
		class             Class
		hasUsers, isPaced bool
	}{
		"drain beside users":  {ClassDrain, true, true},
		"drain alone":         {ClassDrain, false, false},
		"ingest beside users": {ClassIngest, true, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, start, ctx := New(), time.Now(), WithClass(t.Context(), test.class)
			if test.hasUsers {
				s.idleAt.Store(int64(time.Hour))
			}
			for range batchCount {
				s.ObserveCommandCost(test.class, commandCost)
			}
			var batches sync.WaitGroup
			for range batchCount {
				batches.Go(func() {
					require.NoError(t, s.RunSlice(ctx, func() error { time.Sleep(sliceCost); return nil }))
					require.NoError(t, s.AdmitCommand(ctx))
				})
			}
			batches.Wait()
			expected := sliceCost
			if test.isPaced {
				expected = time.Duration(float64(batchCount*(sliceCost+commandCost)) / s.getElasticProcessorCount())
			}
			if elapsed := time.Since(start); (elapsed - expected).Abs() > expected/10 {
				t.Errorf("%s: the batches took %v, expected %v", name, elapsed, expected)
			}
		})
	}
}
