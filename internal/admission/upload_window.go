package admission

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

// journal/upload-admission.md gives the reasons for these values.
const (
	// backlogSampleWeight is the weight of one operation in the estimate of the rate.
	backlogSampleWeight = 1.0 / 16

	// An overload begins when the first of overloadWaiterCount operations has waited overloadWaitTime, and the queue
	// has been long for overloadDuration. That outlasts an election, and the detection of a slow node.
	overloadWaiterCount = 32
	overloadWaitTime    = time.Second
	overloadDuration    = 4 * time.Second
	// It ends after overloadMemory without a refusal.
	overloadMemory = 3 * time.Second
	// A queue is long if it exceeds both the window and shortQueueLength, the connections of a default client.
	shortQueueLength = 10
)

// UploadWindow hands out credits for the large bodies of users. Unlike a Resource it aims at throughput:
// it measures the rate at which their target takes bytes, and admits as many as pass in MaxDelay.
// It is safe for concurrent use.
type UploadWindow struct {
	// MinBytes are always admitted. With less in flight, a round trip reflects the latency and not the rate.
	MinBytes int64
	// MinCount operations are admitted whatever their delay.
	MinCount int
	// InitialBytes are admitted before the rate is known, and MaxBytes at most.
	InitialBytes, MaxBytes int64
	MaxDelay               time.Duration

	mutex                   sync.Mutex
	waiters                 []*backlogWaiter
	inFlight, waitingBytes  int64
	completedBytes          int64
	inFlightCount           int
	secondsPerByte          float64
	queueShortAt, refusedAt time.Time
}

type backlogWaiter struct {
	byteCount int64
	queuedAt  time.Time
	admitted  chan func() // Closed by a refusal.
}

// IsFull reports whether Acquire would wait.
func (w *UploadWindow) IsFull() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.isFullLocked()
}

func (w *UploadWindow) isFullLocked() bool {
	return w.inFlight >= w.MaxBytes || w.inFlight >= w.MinBytes && w.inFlightCount >= w.MinCount && float64(w.inFlight)*w.secondsPerByte > w.MaxDelay.Seconds()
}

// ShouldRefuse reports whether to refuse an operation instead of passing it to Acquire. Only a lasting overload
// causes refusals, and they then keep the queue short, because a longer one would add delay and no throughput.
// A refusal also fails the calls of Acquire beyond shortQueueLength.
func (w *UploadWindow) ShouldRefuse() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := time.Now()
	if len(w.waiters) < shortQueueLength || w.waitingBytes <= w.inFlight {
		w.queueShortAt = now
		return false
	}
	isOverloaded := now.Sub(w.refusedAt) < overloadMemory ||
		len(w.waiters) >= overloadWaiterCount && now.Sub(w.waiters[0].queuedAt) >= overloadWaitTime && now.Sub(w.queueShortAt) >= overloadDuration
	if isOverloaded {
		for _, refused := range w.waiters[shortQueueLength:] {
			w.waitingBytes -= refused.byteCount
			close(refused.admitted)
		}
		w.waiters, w.refusedAt = w.waiters[:shortQueueLength], now
	}
	return isOverloaded
}

// GetByteCount returns the bytes that are in flight or waiting.
func (w *UploadWindow) GetByteCount() int64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.inFlight + w.waitingBytes
}

// Acquire waits, first come first served, until the window is not full, and then counts byteCount bytes until release is called.
func (w *UploadWindow) Acquire(ctx context.Context, byteCount int64) (release func(), err error) {
	queued := &backlogWaiter{byteCount: byteCount, queuedAt: time.Now(), admitted: make(chan func(), 1)}
	w.mutex.Lock()
	w.waiters, w.waitingBytes = append(w.waiters, queued), w.waitingBytes+byteCount
	w.admitWaitersLocked()
	w.mutex.Unlock()
	select {
	case release = <-queued.admitted:
		return checkAdmission(release)
	case <-ctx.Done():
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	index := slices.Index(w.waiters, queued)
	if index < 0 {
		return checkAdmission(<-queued.admitted)
	}
	w.waiters, w.waitingBytes = slices.Delete(w.waiters, index, index+1), w.waitingBytes-byteCount
	return nil, ctx.Err()
}

func checkAdmission(release func()) (func(), error) {
	if release == nil {
		return nil, errors.New("the queue of uploads is overloaded")
	}
	return release, nil
}

// Charge is Acquire for an operation that must not wait.
func (w *UploadWindow) Charge(byteCount int64) (release func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.chargeLocked(byteCount)
}

func (w *UploadWindow) chargeLocked(byteCount int64) (release func()) {
	if w.secondsPerByte == 0 {
		w.secondsPerByte = w.MaxDelay.Seconds() / float64(w.InitialBytes)
	}
	w.inFlight += byteCount
	w.inFlightCount++
	start, sharedBytes := time.Now(), max(w.inFlight, w.MinBytes)
	return func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.inFlight -= byteCount
		w.inFlightCount--
		// The initial estimate counts as a sample of InitialBytes, so the window first grows by the bytes that pass.
		w.completedBytes += byteCount
		weight := max(backlogSampleWeight, float64(byteCount)/(float64(w.InitialBytes)+float64(w.completedBytes)))
		w.secondsPerByte += weight * (time.Since(start).Seconds()/float64(sharedBytes) - w.secondsPerByte)
		w.admitWaitersLocked()
	}
}

func (w *UploadWindow) admitWaitersLocked() {
	for ; len(w.waiters) > 0 && !w.isFullLocked(); w.waiters = w.waiters[1:] {
		w.waitingBytes -= w.waiters[0].byteCount
		w.waiters[0].admitted <- w.chargeLocked(w.waiters[0].byteCount)
	}
}
