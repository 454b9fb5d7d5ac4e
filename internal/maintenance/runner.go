package maintenance

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// reconcileInterval bounds the delay before an outdated worker is replaced.
	reconcileInterval   = 500 * time.Millisecond
	readIndexRetryDelay = 100 * time.Millisecond
)

// Worker is the background work of one shard during one term of leadership.
type Worker interface {
	// Run starts once the commands of earlier leaders are applied, and returns when ctx is canceled.
	Run(ctx context.Context)
}

// RunnerOptions configures a Runner.
type RunnerOptions[W Worker] struct {
	Host      *multiraft.Host
	Logger    *slog.Logger
	NewWorker func(*Leader) W
	// IsOutdated, if set, reports that a worker must be replaced within its term.
	IsOutdated func(W) bool
}

// Runner keeps one worker for each shard that the node leads.
type Runner[W Worker] struct {
	options    RunnerOptions[W]
	context    context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	wake       chan struct{}

	mutex   sync.RWMutex
	workers map[topology.ShardID]runningWorker[W]
}

type runningWorker[W Worker] struct {
	worker W
	leader *Leader
	cancel context.CancelFunc
}

// StartRunner returns a runner that follows the node's leaderships until Close.
func StartRunner[W Worker](options RunnerOptions[W]) *Runner[W] {
	ctx, cancel := context.WithCancel(context.Background())
	r := &Runner[W]{options: options, context: ctx, cancel: cancel, wake: make(chan struct{}, 1), workers: map[topology.ShardID]runningWorker[W]{}}
	r.goroutines.Go(r.run)
	return r
}

// Close stops every worker and waits for it.
func (r *Runner[W]) Close() {
	r.mutex.Lock()
	r.cancel()
	r.mutex.Unlock()
	r.goroutines.Wait()
}

// NotifyLeadershipChange makes the workers follow the node's leaderships. It does not block.
func (r *Runner[W]) NotifyLeadershipChange() { wait.Notify(r.wake) }

// GetWorker returns the worker of a shard, or the zero value if the node does not lead it.
func (r *Runner[W]) GetWorker(id topology.ShardID) W {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.workers[id].worker
}

// GetOrStartWorker is GetWorker, but first starts the worker of a term that has just begun.
func (r *Runner[W]) GetOrStartWorker(id topology.ShardID) W {
	r.mutex.RLock()
	running, exists := r.workers[id]
	r.mutex.RUnlock()
	if exists && running.leader.Group.GetStatus().Term == running.leader.Term {
		return running.worker
	}
	r.reconcileWorkers()
	return r.GetWorker(id)
}

func (r *Runner[W]) run() {
	ticker := time.NewTicker(reconcileInterval)
	defer ticker.Stop()
	for {
		r.reconcileWorkers()
		select {
		case <-r.context.Done():
			return
		case <-r.wake:
		case <-ticker.C:
		}
	}
}

func (r *Runner[W]) reconcileWorkers() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.context.Err() != nil {
		return
	}
	for id, running := range r.workers {
		status := running.leader.Group.GetStatus()
		if !status.IsLeader || status.Term != running.leader.Term || (r.options.IsOutdated != nil && r.options.IsOutdated(running.worker)) {
			running.cancel()
			delete(r.workers, id)
		}
	}
	for _, group := range r.options.Host.ListGroups() {
		if status := group.GetStatus(); status.IsLeader && !group.GetID().IsControl() {
			r.startWorkerLocked(group, status.Term)
		}
	}
}

// startWorkerLocked starts a worker for group, unless it has one.
func (r *Runner[W]) startWorkerLocked(group *multiraft.Group, term uint64) {
	if _, exists := r.workers[topology.ShardID(group.GetID())]; exists {
		return
	}
	leader := newLeader(group, term, r.options.Logger)
	worker := r.options.NewWorker(leader)
	ctx, cancel := context.WithCancel(r.context)
	r.workers[leader.ID] = runningWorker[W]{worker: worker, leader: leader, cancel: cancel}
	r.goroutines.Go(func() {
		for leader.WaitForReadIndex(ctx) != nil {
			if wait.Sleep(ctx, readIndexRetryDelay) != nil {
				return
			}
		}
		worker.Run(ctx)
	})
}
