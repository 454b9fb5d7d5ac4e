package coordinator

import (
	"fmt"
	"io/fs"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"
)

// starvedThreads holds two threads that run for a fifth of the first second, wait for the rest of it, and then sleep.
type starvedThreads struct{ start time.Time }

func (s starvedThreads) Open(name string) (fs.File, error) {
	elapsed := min(time.Since(s.start), time.Second)
	file := &fstest.MapFile{Data: fmt.Appendf(nil, "%d %d 7\n", time.Hour+elapsed/5, elapsed*4/5)}
	return fstest.MapFS{"1/schedstat": file, "2/schedstat": file, "3/exited": {}}.Open(name)
}

func TestRunQueueWaitIsRelativeToRecentProcessorTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter runQueueMeter
		go meter.run(t.Context(), starvedThreads{time.Now()})
		for _, expected := range []time.Duration{4 * time.Millisecond, 0} {
			if time.Sleep(900 * time.Millisecond); meter.getWait() != expected {
				t.Errorf("the run queue wait is %v, expected %v", meter.getWait(), expected)
			}
		}
	})
}
