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
