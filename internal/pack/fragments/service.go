// Package fragments keeps the files on a cluster's pack disks in step with the shards' pack tables.
//
// A shard's leader deletes the fragments of dropped packs, and repairs, re-encodes and rebalances
// the others. Each disk compares its files with the tables, deletes the orphans, and reports the
// fragments that are absent or damaged.
package fragments

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/maintenance"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/pack/packwriter"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

// taskInterval is the time between two runs of a task that has found nothing to do.
const taskInterval = time.Second

// Options configures a Service.
type Options struct {
	Transport *transport.Transport
	Router    *shardrpc.Router
	Server    *shardrpc.Server
	Host      *multiraft.Host
	Control   *controlrpc.Client
	Packs     *packstore.Store
	Disks     *disk.Set
	Scheduler *scheduler.Scheduler
	Logger    *slog.Logger
}

// Service maintains the packs of the shards that a node leads, and the files on its disks.
type Service struct {
	options Options
	site    topology.Site
	runner  *maintenance.Runner[*worker]
	// repairBudget and layoutBudget bound the bytes of the packs that are being repaired and improved.
	repairBudget, layoutBudget *semaphore.Weighted

	repairedPacks, repairedBytes, reencodedPacks, movedFragments, deletedOrphans atomic.Uint64

	stop       context.CancelFunc
	collectors sync.WaitGroup
}

// Statistics holds the counters of a Service.
type Statistics struct {
	RepairedPacks  uint64
	RepairedBytes  uint64 // The size of those packs, without parity.
	ReencodedPacks uint64
	MovedFragments uint64
	DeletedOrphans uint64
}

// Start registers the handlers and starts the tasks.
func Start(options Options) *Service {
	ctx, stop := context.WithCancel(scheduler.WithClass(context.Background(), scheduler.ClassMaintenance))
	s := &Service{
		options: options, site: options.Transport.GetSelf().GetSite(), stop: stop,
		repairBudget: semaphore.NewWeighted(maxRewriteBytes), layoutBudget: semaphore.NewWeighted(maxRewriteBytes),
	}
	s.registerHandlers()
	s.runner = maintenance.StartRunner(maintenance.RunnerOptions[*worker]{Host: options.Host, Logger: options.Logger, NewWorker: s.newWorker})
	s.collectors.Go(func() { s.runCollectors(ctx) })
	return s
}

// Close stops every task and waits for it.
func (s *Service) Close() {
	s.stop()
	s.runner.Close()
	s.collectors.Wait()
}

// GetStatistics returns the current counters.
func (s *Service) GetStatistics() Statistics {
	return Statistics{
		RepairedPacks: s.repairedPacks.Load(), RepairedBytes: s.repairedBytes.Load(), ReencodedPacks: s.reencodedPacks.Load(),
		MovedFragments: s.movedFragments.Load(), DeletedOrphans: s.deletedOrphans.Load(),
	}
}

func (s *Service) getCluster() *control.Cluster {
	return s.options.Control.GetConfiguration().Clusters[s.site]
}

func (s *Service) listShards() []topology.ShardID {
	ids := make([]topology.ShardID, s.options.Control.GetConfiguration().ShardCount)
	for index := range ids {
		ids[index] = topology.ShardID(index)
	}
	return ids
}

// worker maintains the packs of one shard during one term of leadership.
type worker struct {
	*Service
	*maintenance.Leader
	writer *packwriter.Writer
	counts atomic.Pointer[PackCounts] // Of the last scan for repairs.

	forgotten forgottenEncodings
}

func (s *Service) newWorker(leader *maintenance.Leader) *worker {
	return &worker{Service: s, Leader: leader, writer: leader.NewPackWriter(s.options.Packs, s.getCluster().GetShardIncarnation(leader.ID))}
}

// Run runs each task on a goroutine of its own.
func (w *worker) Run(ctx context.Context) {
	repairs := w.newRewriteGroup(w.repairBudget)
	defer repairs.running.Wait()
	var tasks sync.WaitGroup
	startTask := func(description string, class scheduler.Class, run func(context.Context) error) {
		tasks.Go(func() {
			w.RunPeriodically(scheduler.WithClass(ctx, class), maintenance.Task{Description: description, Interval: taskInterval, Run: func(ctx context.Context) error {
				if w.checkTable(w.Group) != nil {
					return nil
				}
				return run(ctx)
			}})
		})
	}
	tasks.Go(func() { // A restore may need the space of dropped packs.
		w.RunPeriodically(scheduler.WithClass(ctx, scheduler.ClassIngest), maintenance.Task{Description: "delete dropped packs", Interval: taskInterval, Run: w.deleteDroppedPacks})
	})
	startTask("repair packs", scheduler.ClassRepair, (&repairer{rewriteGroup: repairs}).repairPacks)
	startTask("re-encode and rebalance packs", scheduler.ClassMaintenance, (&layoutOptimizer{worker: w}).improveLayouts)
	if w.ID == 0 { // One node of the cluster suffices.
		startTask("register disks", scheduler.ClassRepair, w.registerDisks)
		startTask("finish the evacuation of disks", scheduler.ClassRepair, w.newEvacuationTask())
	}
	tasks.Wait()
}
