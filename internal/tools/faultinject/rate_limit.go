package faultinject

import (
	"sync/atomic"
	"time"
)

// rateLimit is a first-in, first-out queue that passes bytes at a fixed rate. The zero value has no limit.
type rateLimit struct {
	bytesPerSecond atomic.Int64
	idleAt         atomic.Int64 // Unix nanoseconds at which all reserved bytes have been sent.
}

func (l *rateLimit) setRate(bytesPerSecond int64) {
	l.bytesPerSecond.Store(bytesPerSecond)
	l.idleAt.Store(0)
}

// reserve queues byteCount bytes and returns the time at which the last one is sent.
func (l *rateLimit) reserve(byteCount int, now time.Time) time.Time {
	rate := l.bytesPerSecond.Load()
	if rate == 0 {
		return now
	}
	duration := int64(byteCount) * int64(time.Second) / rate
	for {
		idleAt := l.idleAt.Load()
		sentAt := max(idleAt, now.UnixNano()) + duration
		if l.idleAt.CompareAndSwap(idleAt, sentAt) {
			return time.Unix(0, sentAt)
		}
	}
}
