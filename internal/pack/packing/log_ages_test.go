package packing

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestDrainPostponesPackingWithinABoundAndWithoutABurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const packAge = 100 * time.Second
		var ages logAges
		var endPosition uint64 // It grows by one a second.
		for index, phase := range []struct {
			isDraining  bool
			seconds     int
			expectedLag uint64
		}{{false, 200, 100}, {true, 60, 160}, {true, 1000, 400}, {false, 40, 390}, {false, 2000, 100}} {
			for range phase.seconds {
				time.Sleep(time.Second)
				endPosition++
				ages.advanceAgedPosition(endPosition, packAge, phase.isDraining)
			}
			if lag := endPosition - ages.agedPosition; lag != phase.expectedLag {
				t.Errorf("after phase %d, %d s of the log are too young to pack, expected %d", index, lag, phase.expectedLag)
			}
		}
	})
}
