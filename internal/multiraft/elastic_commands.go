package multiraft

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/scheduler"
)

// A user's write waits for the commands ahead of it to be applied. So elastic commands are limited by the time that they take, not by their size.

const (
	// elasticApplyDivisor limits elastic commands to this fraction of the applier's time while users write.
	elasticApplyDivisor = 2
	// maxSliceApplyTime bounds the background commands that follow one entry of users' commands.
	maxSliceApplyTime = 8 * scheduler.SliceDuration
	// maxElasticCommands bounds the admitted commands of a class, so that the scheduler's slowdown takes effect at once.
	maxElasticCommands = 16
	// applyTimeSampleCount is about the number of batches over which the apply time of a command is averaged.
	applyTimeSampleCount = 4
)

// elasticGate admits a shard's elastic and urgent commands while its node has users.
type elasticGate struct {
	slots       [scheduler.ClassCount]chan struct{}
	applyBudget *rate.Limiter // In nanoseconds.
	applyTime   atomic.Int64  // Of a recent background command.
}

func (e *elasticGate) initialize() {
	for class := range e.slots {
		e.slots[class] = make(chan struct{}, maxElasticCommands)
	}
	e.applyBudget = rate.NewLimiter(rate.Limit(time.Second/elasticApplyDivisor), int(maxSliceApplyTime))
}

func (e *elasticGate) observeApplyTime(applyTime time.Duration) {
	e.applyTime.Add((int64(min(applyTime, maxSliceApplyTime)) - e.applyTime.Load()) / applyTimeSampleCount)
}

// admitCommand waits until a command in the class of ctx may be proposed. The caller calls release once it is applied.
// An urgent command bypasses the governor, but not the shard's limits: on a slow node it would otherwise saturate the applier.
func (e *elasticGate) admitCommand(ctx context.Context, admission *scheduler.Scheduler) (release func(), err error) {
	isUrgent := scheduler.GetClass(ctx) == scheduler.ClassUrgent && admission.HasUsers()
	if !isUrgent && !admission.MustYield(ctx) {
		return func() {}, nil
	}
	slots := e.slots[scheduler.GetClass(ctx)]
	if err := wait.AcquireSlot(ctx, slots); err != nil {
		return nil, err
	}
	if err = admission.AdmitCommand(ctx); err == nil {
		err = wait.Sleep(ctx, e.applyBudget.ReserveN(time.Now(), int(e.applyTime.Load())).Delay())
	}
	if err != nil {
		<-slots
		return nil, err
	}
	return func() { <-slots }, nil
}

// countSliceCommands returns the number of commands in a slice that starts elapsed after the previous one.
// So a shard whose followers answer late commits fewer and larger slices. The first merges follow cheap commands, so each counts as a whole SliceDuration.
func (e *elasticGate) countSliceCommands(elapsed time.Duration) int {
	return int(min(elapsed/elasticApplyDivisor, maxSliceApplyTime) / max(time.Duration(e.applyTime.Load()), scheduler.SliceDuration))
}
