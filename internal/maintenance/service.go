// Package maintenance runs the background work that a shard's leader does within its own cluster.
package maintenance

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/topology"
)

// Options configures a Service.
type Options struct {
	Host             *multiraft.Host
	Control          Control
	GetConfiguration func() *control.Configuration
	// GetStableVersion returns a version through which both clusters have shipped a shard.
	GetStableVersion func(topology.ShardID) (object.Version, error)
	ArePackDisksFull func() bool
	// IsFreeingUrgent reports whether garbage is about to fill the disks.
	IsFreeingUrgent func() bool
	// NeedsEviction reports whether a shard's disks are full without garbage, and deleting held copies can change that.
	NeedsEviction func(*multiraft.Group) bool
	Scheduler     *scheduler.Scheduler
	Now           func() time.Time // The wall clock.
	Logger        *slog.Logger
}

// Service is the maintenance of the shards that one node leads.
type Service struct {
	options   Options
	runner    *Runner[*worker]
	lifecycle lifecycleCounters
}

// Start runs the tasks of each shard that the node leads.
func Start(options Options) *Service {
	s := &Service{options: options}
	s.runner = StartRunner(RunnerOptions[*worker]{Host: options.Host, Logger: options.Logger, NewWorker: s.newWorker})
	return s
}

// Close stops every task and waits for it.
func (s *Service) Close() { s.runner.Close() }

// NotifyLeadershipChange makes the tasks follow the node's leaderships. It does not block.
func (s *Service) NotifyLeadershipChange() { s.runner.NotifyLeadershipChange() }

// IsLeading reports whether the node leads shard id.
func (s *Service) IsLeading(id topology.ShardID) bool { return s.runner.GetWorker(id) != nil }

// worker maintains one shard during one term of leadership.
type worker struct {
	*Service
	*Leader

	hasStoredStable atomic.Bool // See storeStableVersion.
	deferralStart   time.Time   // See defersTombstones.
}

func (s *Service) newWorker(leader *Leader) *worker { return &worker{Service: s, Leader: leader} }

// isFull reports whether the shard's disks refuse some uploads.
func (w *worker) isFull() bool {
	return w.Group.GetShortage() != segmentlog.ShortageNone || w.options.ArePackDisksFull()
}

// Run runs each task on a goroutine of its own.
func (w *worker) Run(ctx context.Context) {
	// A restored shard has forgotten which versions of its logged epoch it issued, and some tasks issue versions.
	for !w.Shard.IsReconciled(w.Group.GetStatus().GetIncarnation()) && w.AdvanceEpoch(ctx, w.options.GetConfiguration().Epoch) != nil {
		if wait.Sleep(ctx, readIndexRetryDelay) != nil {
			return
		}
	}
	var tasks sync.WaitGroup
	for _, task := range w.listTasks() {
		tasks.Go(func() { w.RunPeriodically(ctx, task) })
	}
	tasks.Wait()
}

// commitPlannedCommands runs plan in a slice of the scheduler and commits its result, until that is nil.
func commitPlannedCommands[Command interface {
	shard.Command
	comparable
}](ctx context.Context, w *worker, plan func() (Command, error)) error {
	for {
		var command, none Command
		err := w.options.Scheduler.RunSlice(ctx, func() (err error) {
			command, err = plan()
			return err
		})
		if err != nil || command == none {
			return err
		}
		if err := w.Commit(ctx, command); err != nil {
			return err
		}
	}
}
