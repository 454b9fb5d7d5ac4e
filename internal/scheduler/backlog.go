package scheduler

import (
	"context"
	"slices"
	"sync"
	"time"
)

// backlogSampleWeight is the weight of one operation in the estimate of the rate.
const backlogSampleWeight = 1.0 / 16

// Backlog hands out credits for the large bodies of users. Unlike a Resource it aims at throughput:
// it measures the rate at which their target takes bytes, and admits as many as pass in MaxDelay.
// It is safe for concurrent use.
type Backlog struct {
	// MinBytes are always admitted. With less in flight, a round trip reflects the latency and not the rate.
	MinBytes int64
	// MinCount operations are admitted whatever their delay.
	MinCount int
	// InitialBytes are admitted before the rate is known, and MaxBytes at most.
	InitialBytes, MaxBytes int64
	MaxDelay               time.Duration

	mutex                  sync.Mutex
	waiters                []*backlogWaiter
	inFlight, waitingBytes int64
	inFlightCount          int
	secondsPerByte         float64
}

type backlogWaiter struct {
	byteCount int64
	admitted  chan func()
}

// IsFull reports whether Acquire would wait.
func (b *Backlog) IsFull() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.isFullLocked()
}

func (b *Backlog) isFullLocked() bool {
	return b.inFlight >= b.MaxBytes || (b.inFlight >= b.MinBytes && b.inFlightCount >= b.MinCount && float64(b.inFlight)*b.secondsPerByte > b.MaxDelay.Seconds())
}

// GetByteCount returns the bytes that are in flight or waiting.
func (b *Backlog) GetByteCount() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.inFlight + b.waitingBytes
}

// Acquire waits, first come first served, until the backlog is not full, and then counts byteCount bytes until release is called.
func (b *Backlog) Acquire(ctx context.Context, byteCount int64) (release func(), err error) {
	queued := &backlogWaiter{byteCount: byteCount, admitted: make(chan func(), 1)}
	b.mutex.Lock()
	b.waiters, b.waitingBytes = append(b.waiters, queued), b.waitingBytes+byteCount
	b.admitWaitersLocked()
	b.mutex.Unlock()
	select {
	case release = <-queued.admitted:
		return release, nil
	case <-ctx.Done():
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	index := slices.Index(b.waiters, queued)
	if index < 0 {
		return <-queued.admitted, nil
	}
	b.waiters, b.waitingBytes = slices.Delete(b.waiters, index, index+1), b.waitingBytes-byteCount
	return nil, ctx.Err()
}

// Charge is Acquire for an operation that must not wait.
func (b *Backlog) Charge(byteCount int64) (release func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.chargeLocked(byteCount)
}

func (b *Backlog) chargeLocked(byteCount int64) (release func()) {
	if b.secondsPerByte == 0 {
		b.secondsPerByte = b.MaxDelay.Seconds() / float64(b.InitialBytes)
	}
	b.inFlight += byteCount
	b.inFlightCount++
	start, sharedBytes := time.Now(), max(b.inFlight, b.MinBytes)
	return func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.inFlight -= byteCount
		b.inFlightCount--
		b.secondsPerByte += backlogSampleWeight * (time.Since(start).Seconds()/float64(sharedBytes) - b.secondsPerByte)
		b.admitWaitersLocked()
	}
}

func (b *Backlog) admitWaitersLocked() {
	for ; len(b.waiters) > 0 && !b.isFullLocked(); b.waiters = b.waiters[1:] {
		b.waitingBytes -= b.waiters[0].byteCount
		b.waiters[0].admitted <- b.chargeLocked(b.waiters[0].byteCount)
	}
}
