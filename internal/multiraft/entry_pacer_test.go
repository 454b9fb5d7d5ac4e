package multiraft

import (
	"testing"
	"time"
)

func TestEntriesAreFurtherApartOnlyAtAHighSlowdownOfADrain(t *testing.T) {
	for slowdown, expected := range map[float64]time.Duration{1: 2 * time.Millisecond, 2.5: 2 * time.Millisecond, 4: 8 * time.Millisecond, 32: maxEntryInterval} {
		pacer := entryPacer{replicationTime: 4 * time.Millisecond, getDrainSlowdown: func() float64 { return slowdown }}
		if interval := pacer.getInterval(); interval != expected {
			t.Errorf("at a slowdown of %g the interval is %v, expected %v", slowdown, interval, expected)
		}
	}
}
