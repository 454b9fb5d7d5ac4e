package replication

import (
	"context"
	"runtime"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/scheduler"
)

// blockElasticWork gives the leader of b users, and occupies its slices until resume is called.
func (h *harness) blockElasticWork() (resume func()) {
	ctx, cancel := context.WithCancel(scheduler.WithClass(h.t.Context(), scheduler.ClassDrain))
	nodeScheduler := h.getWorker(clusterB).options.Scheduler
	nodeScheduler.ObserveUserRequest()
	var goroutines sync.WaitGroup
	goroutines.Go(func() {
		for wait.Sleep(ctx, roundInterval) == nil {
			nodeScheduler.ObserveUserRequest()
		}
	})
	for range runtime.GOMAXPROCS(0) {
		goroutines.Go(func() { _ = nodeScheduler.RunSlice(ctx, func() error { return wait.Sleep(ctx, waitTimeout) }) })
	}
	return func() {
		cancel()
		goroutines.Wait()
	}
}

func TestCorrectionsKeepTheirScheduleWhileThePrimaryAdmitsNoElasticWork(t *testing.T) {
	runHarness(t, func(h *harness) {
		const elasticCount = maxElasticCorrectionBatches * batchLength
		const deleteCount = 4 * elasticCount
		h.writeVersion = release.MaxClusterVersion
		resumeOffers, deletes := h.suspendOffers(clusterA), map[string]object.Version{}
		for index := range deleteCount {
			name := strconv.Itoa(index)
			deletes[name] = h.deleteObject(name)
		}
		h.failOver()
		resumeElasticWork := h.blockElasticWork()
		h.network.Heal()
		resumeOffers()
		time.Sleep(correctionSchedule / 3)
		if count := h.countShipped(deletes); count > deleteCount/2 {
			t.Errorf("%d of %d deletes have shipped after a third of the schedule, expected at most half", count, deleteCount)
		}
		time.Sleep(correctionSchedule)
		if count := h.countShipped(deletes); count < deleteCount-elasticCount {
			t.Errorf("%d of %d deletes have shipped after the schedule, expected all but %d", count, deleteCount, elasticCount)
		}
		resumeElasticWork()
		h.finishDrain()
	})
}
