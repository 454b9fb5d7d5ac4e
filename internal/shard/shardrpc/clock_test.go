package shardrpc

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestClockIDChangesOnlyWithAStepOfTheWallClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var offset time.Duration
		clock := newWallClock(func() time.Time { return time.Now().Add(offset) })
		for _, step := range []time.Duration{0, -30 * time.Second, 0, clockStepResolution} {
			before := clock.takeReading()
			time.Sleep(30 * time.Second)
			offset += step
			if after := clock.takeReading(); (after.ClockID == before.ClockID) != (step == 0) {
				t.Errorf("the readings around a step of %v are %+v and %+v", step, before, after)
			}
		}
	})
}
