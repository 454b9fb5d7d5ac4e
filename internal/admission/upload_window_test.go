package admission

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestUploadWindowBoundsDelayAndKeepsTargetBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const operationCount, serviceTime = 1000, 10 * time.Millisecond
		window := UploadWindow{MinBytes: 1, InitialBytes: 4, MaxBytes: 1000, MaxDelay: 10 * serviceTime}
		target, start := make(chan struct{}, 1), time.Now()
		var operations sync.WaitGroup
		for range operationCount {
			operations.Go(func() {
				release, _ := window.Acquire(t.Context(), 1)
				defer release()
				admittedAt := time.Now()
				time.Sleep(5 * serviceTime) // The network.
				target <- struct{}{}
				time.Sleep(serviceTime)
				<-target
				if delay := time.Since(admittedAt); delay > window.MaxDelay*3/2 {
					t.Errorf("an admitted operation took %v, expected about %v", delay, window.MaxDelay)
				}
			})
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), serviceTime)
		defer cancel()
		if _, err := window.Acquire(ctx, 1); err == nil {
			t.Error("an operation overtook those that waited")
		}
		operations.Wait()
		if elapsed := time.Since(start); elapsed > operationCount*serviceTime*21/20 || window.GetByteCount() != 0 {
			t.Errorf("the operations took %v and left %d bytes", elapsed, window.GetByteCount())
		}
	})
}

// uploadModel sends operations of one byte through a window to a target that completes 100 a second.
type uploadModel struct {
	window UploadWindow
	target chan struct{}

	mutex                      sync.Mutex
	successCount, refusalCount int
	maxLatency                 time.Duration
}

func newUploadModel() *uploadModel {
	return &uploadModel{window: UploadWindow{MinBytes: 1, InitialBytes: 8, MaxBytes: 100, MaxDelay: 150 * time.Millisecond}, target: make(chan struct{}, 1)}
}

func (m *uploadModel) occupyTarget(duration time.Duration) {
	m.target <- struct{}{}
	time.Sleep(duration)
	<-m.target
}

func (m *uploadModel) sendOperation() {
	start, isRefused := time.Now(), m.window.ShouldRefuse()
	if !isRefused {
		release, err := m.window.Acquire(context.Background(), 1)
		if isRefused = err != nil; !isRefused {
			m.occupyTarget(10 * time.Millisecond)
			release()
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.maxLatency = max(m.maxLatency, time.Since(start)); isRefused {
		m.refusalCount++
	} else {
		m.successCount++
	}
}

// runOpenLoop resets the results and starts rate operations a second for duration.
func (m *uploadModel) runOpenLoop(operations *sync.WaitGroup, rate int, duration time.Duration) {
	synctest.Wait()
	m.successCount, m.refusalCount, m.maxLatency = 0, 0, 0
	for start := time.Now(); time.Since(start) < duration; time.Sleep(time.Second / time.Duration(rate)) {
		operations.Go(m.sendOperation)
	}
	synctest.Wait()
}

func TestLastingUploadOverloadIsRefusedAtAShortQueue(t *testing.T) {
	for _, rate := range []int{120, 300} {
		synctest.Test(t, func(t *testing.T) {
			var operations sync.WaitGroup
			defer operations.Wait()
			m := newUploadModel()
			m.runOpenLoop(&operations, rate, 10*time.Second)
			if m.runOpenLoop(&operations, rate, 30*time.Second); m.successCount < 2970 || m.maxLatency > 400*time.Millisecond {
				t.Errorf("at %d a second, %d operations succeeded within %v, expected 3,000 within 400ms", rate, m.successCount, m.maxLatency)
			}
			m.runOpenLoop(&operations, 95, time.Second)
			if m.runOpenLoop(&operations, 95, 10*time.Second); m.refusalCount > 0 {
				t.Errorf("%d operations were refused after the overload", m.refusalCount)
			}
		})
	}
}

func TestStallsAndClosedLoopClientsAreNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var operations sync.WaitGroup
		m := newUploadModel()
		for range 3 {
			operations.Go(func() { m.occupyTarget(1500 * time.Millisecond) })
			if m.runOpenLoop(&operations, 40, 5*time.Second); m.refusalCount > 0 {
				t.Errorf("a stall caused %d refusals", m.refusalCount)
			}
		}
		for range 100 {
			operations.Go(func() {
				for range 20 {
					m.sendOperation()
				}
			})
		}
		if operations.Wait(); m.refusalCount > 0 {
			t.Errorf("100 closed-loop clients got %d refusals", m.refusalCount)
		}
	})
}

func TestUploadWindowOpensAfterFewLargeOperations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const packSize = 8 << 20
		window := UploadWindow{InitialBytes: 1 << 20, MaxBytes: 64 << 20, MaxDelay: 300 * time.Millisecond}
		for range 2 {
			release := window.Charge(packSize)
			time.Sleep(20 * time.Millisecond)
			release()
		}
		if window.Charge(packSize); window.IsFull() {
			t.Error("a target that takes 20 ms for a pack is still limited to one at a time")
		}
	})
}
