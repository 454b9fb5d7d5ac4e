// Package erasure rewrites a node's log and index periodically, so that its files keep
// nothing of a deleted row for longer than the erasure deadline.
package erasure

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
)

const (
	// A delete waits up to a quarter of the deadline for its shard's erasure, and up
	// to half of it for the next pass. That leaves a quarter for the work itself.
	passesPerDeadline  = 2
	retriesPerDeadline = 16
	// A pass requests checkpoints slowly, because each shortens the time for which an absent follower's entries are kept.
	checkpointsPerDeadline = 256
	// All nodes rewrite their indexes at about the same time, so each spreads that work over this share of the deadline.
	indexRewritesPerDeadline = 16

	// rewriteCheckpointInterval lets a follower that restarts during RewriteFiles catch up from the log.
	rewriteCheckpointInterval = 5 * time.Second

	checkInterval = 10 * time.Second
	pollInterval  = 100 * time.Millisecond
	// progressKey is the store's metadata that holds a progress as JSON.
	progressKey = "erasure/progress"
)

// Options configures a Service.
type Options struct {
	Host        *multiraft.Host
	Log         *segmentlog.Log
	Store       *rowstore.Store
	GetDeadline func() time.Duration
	// CheckQuarantine returns an error while the node keeps damaged files, which no pass can rewrite.
	CheckQuarantine func() error
	Now             func() time.Time // The wall clock.
	Logger          *slog.Logger
}

// Status describes the erasure on one node.
type Status struct {
	// ErasedThrough is the time before which everything that was deleted has left the node's files. It is zero before the first pass.
	ErasedThrough time.Time `json:"erased_through,omitzero"`
	IsOverdue     bool      `json:"is_overdue"`
	Error         string    `json:"error,omitempty"` // Of the latest pass.
}

// progress describes the last complete pass. Before the first, StartedAt is when the node began to wait for it.
type progress struct {
	StartedAt     time.Time `json:"started_at"`
	ErasedThrough time.Time `json:"erased_through,omitzero"`
}

// Service erases the files of one node.
type Service struct {
	options   Options
	stop      context.CancelFunc
	running   sync.WaitGroup
	passLock  *semaphore.Weighted
	passError atomic.Pointer[error]
	// hurryCount is the number of calls of EraseNow that wait for a pass.
	hurryCount atomic.Int32
}

// Start runs a pass whenever one is due.
func Start(options Options) *Service {
	ctx, stop := context.WithCancel(scheduler.WithClass(context.Background(), scheduler.ClassMaintenance))
	s := &Service{options: options, stop: stop, passLock: semaphore.NewWeighted(1)}
	if s.loadProgress().StartedAt.IsZero() {
		s.saveProgress(progress{StartedAt: options.Now()})
	}
	s.running.Go(func() { s.runPasses(ctx) })
	return s
}

// Close interrupts the periodic pass and waits for it.
func (s *Service) Close() {
	s.stop()
	s.running.Wait()
}

// EraseNow runs a pass as fast as users' requests allow. A periodic pass in progress ends first, at the same speed.
func (s *Service) EraseNow(ctx context.Context) error {
	defer s.options.Store.HurryCompactions()()
	s.hurryCount.Add(1)
	defer s.hurryCount.Add(-1)
	return s.runPass(ctx, 0)
}

// RewriteFiles runs a pass now, which leaves the log and the index under the current data key. It rewrites the index at the pace of a periodic pass.
func (s *Service) RewriteFiles(ctx context.Context) error {
	return s.runPass(ctx, rewriteCheckpointInterval)
}

// GetStatus returns the node's current Status.
func (s *Service) GetStatus() Status {
	last := s.loadProgress()
	since := last.ErasedThrough
	if since.IsZero() {
		since = last.StartedAt
	}
	status := Status{ErasedThrough: last.ErasedThrough, IsOverdue: s.options.Now().Sub(since) > s.options.GetDeadline()}
	if err := s.passError.Load(); err != nil && *err != nil {
		status.Error = (*err).Error()
	}
	return status
}

func (s *Service) loadProgress() (last progress) {
	encoded, _ := s.options.Store.GetMetadata(progressKey)
	_ = json.Unmarshal(encoded, &last) // It fails only if there is none yet.
	return last
}

func (s *Service) saveProgress(last progress) {
	encoded, _ := json.Marshal(last) // It fails only after the year 9999.
	s.options.Store.SetMetadata(progressKey, encoded)
}

func (s *Service) runPasses(ctx context.Context) {
	var attemptedAt time.Time
	for wait.Sleep(ctx, checkInterval) == nil {
		// The age is negative after a step of the clock.
		age, deadline := s.options.Now().Sub(s.loadProgress().StartedAt), s.options.GetDeadline()
		isDue := age.Abs() >= deadline/passesPerDeadline || s.GetStatus().IsOverdue
		if !isDue || time.Since(attemptedAt) < deadline/retriesPerDeadline {
			continue
		}
		if err := s.runPass(ctx, deadline/checkpointsPerDeadline); err != nil && ctx.Err() == nil {
			s.options.Logger.Warn("erasure of deleted data failed", "error", err)
		}
		attemptedAt = time.Now()
	}
}

func (s *Service) runPass(ctx context.Context, checkpointInterval time.Duration) (err error) {
	if err := s.passLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.passLock.Release(1)
	defer func() { s.passError.Store(new(err)) }()
	store, pass := s.options.Store, progress{StartedAt: s.options.Now(), ErasedThrough: s.findOldestShardErasure()}
	if err := s.releaseSegments(ctx, checkpointInterval); err != nil {
		return err
	}
	// The index comes after the log, whose compaction deletes the rows that list the log's bodies by name.
	if err := errors.Join(store.CompactLog(ctx), store.EraseIndex(ctx, s.options.GetDeadline()/indexRewritesPerDeadline), s.options.CheckQuarantine()); err != nil {
		return err
	}
	s.saveProgress(pass)
	s.options.Logger.Info("erased deleted data", "erased_through", pass.ErasedThrough, "duration", s.options.Now().Sub(pass.StartedAt))
	return store.Flush()
}

// findOldestShardErasure returns the time before which no replica's rows name a deleted object.
func (s *Service) findOldestShardErasure() time.Time {
	oldest := s.options.Now().UnixMilli()
	for _, group := range s.options.Host.ListGroups() {
		if replica, isShard := group.GetStateMachine().(*shard.Shard); isShard && replica.GetErasure().Number > 0 {
			oldest = min(oldest, replica.GetErasure().StartedAt)
		}
	}
	return time.UnixMilli(oldest)
}

// releaseSegments returns once Raft needs none of the log's present records.
func (s *Service) releaseSegments(ctx context.Context, checkpointInterval time.Duration) (err error) {
	var requestedAt time.Time
	for segment := s.options.Log.Rotate(); err == nil && s.options.Store.GetRetentionFloor() < segment; {
		if s.hurryCount.Load() > 0 || time.Since(requestedAt) >= checkpointInterval {
			s.options.Host.RequestCheckpoint()
			requestedAt = time.Now()
		}
		err = wait.Sleep(ctx, pollInterval)
	}
	return err
}
