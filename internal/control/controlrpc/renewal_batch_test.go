package controlrpc

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// recordingReader answers each ReadIndex after a round trip, with the time at which it started.
type recordingReader struct {
	mutex     sync.Mutex
	readCount int
}

type readStartError struct{ time.Time }

func (e readStartError) Error() string { return "the read started at " + e.String() }

func (r *recordingReader) ReadIndex(done func(error)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.readCount++
	start := time.Now()
	time.AfterFunc(40*time.Millisecond, func() { done(readStartError{start}) })
}

func TestRenewalsShareAReadIndexThatStartsAfterTheirArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const renewalCount, spacing = 300, 3 * time.Millisecond
		var batcher renewalBatcher
		var reader recordingReader
		var renewals sync.WaitGroup
		for range renewalCount {
			renewals.Go(func() {
				arrival := time.Now()
				start, _ := errors.AsType[readStartError](batcher.confirmLeader(t.Context(), &reader))
				if delay := start.Sub(arrival); delay < 0 || delay > renewalBatchInterval {
					t.Errorf("the ReadIndex started %v after the renewal, expected 0 to %v", delay, renewalBatchInterval)
				}
			})
			time.Sleep(spacing)
		}
		renewals.Wait()
		if limit := int(renewalCount*spacing/renewalBatchInterval) + 1; reader.readCount > limit {
			t.Errorf("%d renewals needed %d calls of ReadIndex, expected at most %d", renewalCount, reader.readCount, limit)
		}
	})
}
