package replication

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyConsecutiveReadFailuresCountTowardAWriteOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readError := fmt.Errorf("%w: injected", errBodyUnreadable)
		var timer readFailureTimer
		for index, attempt := range []struct {
			err            error
			expectsExpired bool
		}{{errDiskFull, false}, {errDiskFull, false}, {errWaiting, false}, {readError, false}, {errDiskFull, false}, {readError, false}, {readError, true}} {
			timer.recordAttempt(attempt.err)
			time.Sleep(maxShipmentBackoff)
			if isExpired := timer.getDuration() >= writeOffTimeout; isExpired != attempt.expectsExpired {
				t.Errorf("isExpired = %t after attempt %d (%v), expected %t", isExpired, index, attempt.err, attempt.expectsExpired)
			}
		}
	})
}
