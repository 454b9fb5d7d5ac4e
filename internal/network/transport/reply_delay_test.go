package transport

import (
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"
)

func TestReplyDelayExcludesTheRouteAndTheClockOffset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const routeDelay, clockOffset = 20 * time.Millisecond, time.Hour
		var meter replyDelayMeter
		for _, expected := range []time.Duration{0, 30 * time.Millisecond, 0, 5 * time.Millisecond} {
			reply := binary.LittleEndian.AppendUint64(nil, binary.LittleEndian.Uint64(encodeCurrentTime())+uint64(clockOffset))
			time.Sleep(routeDelay + expected)
			if actual := meter.measureDelay(reply); (actual - expected).Abs() > time.Millisecond/10 {
				t.Errorf("the delay is %v, expected %v", actual, expected)
			}
		}
	})
}
