package builder

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestFastLinkBecomesScarceOnlyIfItStaysSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter LinkMeter
		waitForLink := func(duration time.Duration, bytesPerSecond int64) {
			for start := time.Now(); time.Since(start) < duration; {
				meter.recordChange(0, 1, 0)
				time.Sleep(time.Second / 10)
				meter.recordChange(0, -1, bytesPerSecond/10)
			}
		}
		waitForLink(2*meterPeriod, 2*ampleRate)
		if waitForLink(3*meterPeriod, ampleRate/4); meter.GetState() != LinkAmple {
			t.Errorf("the state after three slow periods is %d, expected LinkAmple", meter.GetState())
		}
		if waitForLink(stateLifetime, ampleRate/4); meter.GetState() != LinkScarce {
			t.Errorf("the state after a further %v is %d, expected LinkScarce", stateLifetime, meter.GetState())
		}
	})
}

func TestBusyProcessorsOnAShortLinkAreNoScarceLink(t *testing.T) {
	const shortest = 200 * time.Microsecond
	for _, test := range []struct {
		name        string
		lowestDelay time.Duration // Of one piece in eight. The others wait 10 ms.
		expected    LinkState
	}{{"busy processors", time.Millisecond, LinkAmple}, {"a queue", 3 * time.Millisecond, LinkScarce}} {
		synctest.Test(t, func(t *testing.T) {
			var meter LinkMeter
			meter.observeRoundTrip(shortest)
			for index := range 400 {
				delay := 10 * time.Millisecond
				if index%8 == 0 {
					delay = test.lowestDelay
				}
				meter.recordChange(0, 1, 0)
				time.Sleep(delay)
				meter.recordChange(0, -1, 64<<10)
				meter.observeRoundTrip(shortest + delay)
			}
			if state := meter.GetState(); state != test.expected {
				t.Errorf("with %s the state is %d, expected %d", test.name, state, test.expected)
			}
		})
	}
}
