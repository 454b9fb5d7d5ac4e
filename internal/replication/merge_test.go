package replication

import (
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/scheduler"
)

func TestDrainFloorRaisesOffersUpToMinDrainRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds = 20
		w := &worker{Service: &Service{drainFloor: rate.NewLimiter(control.DefaultMinDrainRate, control.DefaultMinDrainRate)}}
		ctx := scheduler.WithClass(t.Context(), scheduler.ClassDrain)
		for _, minRate := range []int{5 * control.DefaultMinDrainRate, control.DefaultMinDrainRate} {
			w.drainFloor.SetLimit(rate.Limit(minRate))
			raisedCount := 0
			for range seconds * time.Second / time.Millisecond {
				if scheduler.GetClass(w.applyDrainFloor(ctx, batchLength, 0)) == scheduler.ClassIngest {
					raisedCount += batchLength
				}
				time.Sleep(time.Millisecond)
			}
			if actual := raisedCount / seconds; actual < minRate*9/10 || actual > minRate*11/10 {
				t.Errorf("%d offers per second were raised, expected %d within 10%%", actual, minRate)
			}
		}
	})
}
