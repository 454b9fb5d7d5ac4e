package scheduler

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestBacklogBoundsDelayAndKeepsTargetBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const operationCount, serviceTime = 1000, 10 * time.Millisecond
		backlog := Backlog{MinBytes: 1, InitialBytes: 4, MaxBytes: 1000, MaxDelay: 10 * serviceTime}
		target, start := make(chan struct{}, 1), time.Now()
		var operations sync.WaitGroup
		for range operationCount {
			operations.Go(func() {
				release, _ := backlog.Acquire(t.Context(), 1)
				defer release()
				admittedAt := time.Now()
				time.Sleep(5 * serviceTime) // The network.
				target <- struct{}{}
				time.Sleep(serviceTime)
				<-target
				if delay := time.Since(admittedAt); delay > backlog.MaxDelay*3/2 {
					t.Errorf("an admitted operation took %v, expected about %v", delay, backlog.MaxDelay)
				}
			})
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), serviceTime)
		defer cancel()
		if _, err := backlog.Acquire(ctx, 1); err == nil {
			t.Error("an operation overtook those that waited")
		}
		operations.Wait()
		if elapsed := time.Since(start); elapsed > operationCount*serviceTime*21/20 || backlog.GetByteCount() != 0 {
			t.Errorf("the operations took %v and left %d bytes", elapsed, backlog.GetByteCount())
		}
	})
}
