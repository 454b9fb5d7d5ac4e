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

// delayUsers makes every node of b report that its users' writes take a hundred times their baseline, until end is called.
func (h *harness) delayUsers() (end func()) {
	ctx, cancel := context.WithCancel(h.t.Context())
	var goroutines sync.WaitGroup
	goroutines.Go(func() {
		for start := time.Now(); wait.Sleep(ctx, probeInterval) == nil; {
			latency := time.Millisecond
			if time.Since(start) > time.Second {
				latency *= 100
			}
			for _, node := range h.nodes {
				if node.id.GetSite() == clusterB {
					node.options.Scheduler.ObserveUserRequest()
					node.options.Scheduler.ObserveWriteLatency(latency, 1)
					node.options.Scheduler.EndInterval(scheduler.NodeState{})
				}
			}
		}
	})
	time.Sleep(2 * time.Second)
	return func() {
		cancel()
		goroutines.Wait()
	}
}

func TestDelayedUsersOfThePrimaryPaceTheSender(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.writeVersion = release.MaxClusterVersion
		objectCount := max(500*runtime.GOMAXPROCS(0), 2*maxSteadyRoundLength) // The rate follows the processors.
		resumeOffers := h.suspendOffers(clusterA)
		h.uploadObjects("backlog/", objectCount, 0)
		h.failOver()
		h.network.Heal()
		endDelay := h.delayUsers()
		resumeOffers()
		sentCount := &h.getWorker(clusterA).counters.offersSent
		for sentCount.Load() == 0 {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(roundInterval)
		if count := sentCount.Load(); count > uint64(objectCount/2) {
			t.Errorf("%d of %d offers were sent while the users were delayed, expected at most half", count, objectCount)
		}
		if interval := h.getWorker(clusterB).getRoundInterval(); interval != maxRoundIntervalFactor*roundInterval {
			t.Errorf("the rounds of the primary are %v apart, expected %v", interval, maxRoundIntervalFactor*roundInterval)
		}
		endDelay()
		h.finishDrain()
	})
}

func TestCorrectionsKeepTheirScheduleWhileTheSenderIsPaced(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.writeVersion = release.MaxClusterVersion
		resumeOffers, deletes := h.suspendOffers(clusterA), map[string]object.Version{}
		for index := range 32 * batchLength {
			name := strconv.Itoa(index)
			deletes[name] = h.deleteObject(name)
		}
		h.failOver()
		h.network.Heal()
		endDelay := h.delayUsers()
		ctx, cancel := context.WithCancel(scheduler.WithClass(h.t.Context(), scheduler.ClassRepair))
		defer cancel()
		go func() { // Another shard's batches each take a fifth of a second.
			batch, senderScheduler := scheduler.OfferBatch{OfferCount: 80 * runtime.GOMAXPROCS(0)}, h.getWorker(clusterA).options.Scheduler
			for wait.Sleep(ctx, time.Millisecond) == nil {
				_ = senderScheduler.AdmitOffers(ctx, batch) // It fails only when ctx ends.
			}
		}()
		resumeOffers()
		time.Sleep(correctionSchedule + time.Second)
		if count := h.countShipped(deletes); count < len(deletes) {
			t.Errorf("%d of %d deletes have shipped after the schedule, expected all", count, len(deletes))
		}
		endDelay()
		h.finishDrain()
	})
}
