package replication

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler/wait"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// retryDelay separates attempts that failed because a leader or the peer was unavailable.
	retryDelay      = 100 * time.Millisecond
	epochInterval   = 500 * time.Millisecond
	warningInterval = time.Minute
)

var transientErrors = []error{
	shardrpc.ErrUnavailable, shardrpc.ErrOverloaded, shardrpc.ErrOutcomeUnknown,
	multiraft.ErrNotLeader, multiraft.ErrOverloaded, multiraft.ErrOutcomeUnknown,
}

// worker replicates one shard during one term of leadership. All its progress
// is committed to the shard's log, so the next leader resumes where it stopped.
type worker struct {
	*Service
	id       topology.ShardID
	group    *multiraft.Group
	shard    *shard.Shard
	term     uint64
	identity header
	logger   *slog.Logger
	warnings rate.Sometimes
	cancel   context.CancelFunc

	commitWindows commitWindows
	peerProbe     chan struct{}                      // Held by the goroutine that probes an unreachable peer.
	deferredWake  [shard.PriorityCount]chan struct{} // Signaled when entries may have been deferred.

	mutex         sync.Mutex
	isPeerDown    bool
	peerShipped   object.Version               // The highest that the peer has reported.
	shippingKeys  map[object.Key]chan struct{} // Each channel closes when its shipment ends.
	settledBuffer []shard.SettledEntry         // Shipped by the content lane, not yet proposed.
}

func (s *Service) startWorker(group *multiraft.Group, term uint64, identity header) *worker {
	id := topology.ShardID(group.GetID())
	w := &worker{
		Service:       s,
		id:            id,
		group:         group,
		shard:         group.GetStateMachine().(*shard.Shard),
		term:          term,
		identity:      identity,
		logger:        s.options.Logger.With("shard", id),
		warnings:      rate.Sometimes{Interval: warningInterval},
		commitWindows: newCommitWindows(),
		peerProbe:     make(chan struct{}, 1),
		deferredWake:  [...]chan struct{}{make(chan struct{}, 1), make(chan struct{}, 1)},
		shippingKeys:  map[object.Key]chan struct{}{},
	}
	ctx, cancel := context.WithCancel(s.context)
	w.cancel = cancel
	s.goroutines.Go(func() { w.run(ctx) })
	return w
}

func (w *worker) run(ctx context.Context) {
	// The previous leader's acknowledgements must be applied before any list is read.
	for w.waitForReadIndex(ctx) != nil {
		if wait.Sleep(ctx, retryDelay) != nil {
			return
		}
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { w.runOfferLane(ctx) })
	for priority := range shard.Priority(shard.PriorityCount) {
		tasks.Go(func() { w.runContentLane(ctx, priority) })
	}
	tasks.Go(func() { w.runPeriodically(ctx, heartbeatInterval, "report the shipped version", w.sendHeartbeats) })
	tasks.Go(func() { w.runPeriodically(ctx, epochInterval, "log the current epoch", w.logEpoch) })
	tasks.Go(func() { w.runPeriodically(ctx, tombstoneInterval, "collect tombstones", w.collectTombstones) })
	blobs := blobCollector{worker: w}
	tasks.Go(func() { w.runPeriodically(ctx, blobInterval, "drop unreferenced blobs", blobs.dropIdleBlobs) })
	tasks.Go(func() { w.runPeriodically(ctx, uploadInterval, "expire multipart uploads", w.expireUploads) })
}

// runPeriodically runs task, with interval between runs, until ctx is canceled.
func (w *worker) runPeriodically(ctx context.Context, interval time.Duration, description string, task func(context.Context) error) {
	for {
		if err := task(ctx); err != nil && ctx.Err() == nil {
			w.logFailure(description, err)
		}
		if wait.Sleep(ctx, interval) != nil {
			return
		}
	}
}

// logFailure warns about a task that will be retried, unless an election, overload or
// the peer's absence explains err. The status reports those.
func (w *worker) logFailure(description string, err error) {
	if slices.ContainsFunc(transientErrors, func(target error) bool { return errors.Is(err, target) }) {
		w.logger.Debug("replication task failed", "task", description, "error", err)
		return
	}
	w.warnings.Do(func() { w.logger.Warn("replication task failed", "task", description, "error", err) })
}

// logEpoch logs the current epoch, which ends the older ones on this shard.
func (w *worker) logEpoch(ctx context.Context) error {
	if epoch := w.options.GetConfiguration().Epoch; epoch > w.shard.GetEpoch() {
		return w.commit(ctx, &shard.AdvanceEpoch{Epoch: epoch})
	}
	return nil
}

func (w *worker) waitForReadIndex(ctx context.Context) error {
	_, err := awaitCallback(ctx, func(done func(any, error)) { w.group.ReadIndex(func(err error) { done(nil, err) }) })
	return err
}

// propose commits an encoded command and returns its result.
func (w *worker) propose(ctx context.Context, data []byte) (any, error) {
	return awaitCallback(ctx, func(done func(any, error)) { w.group.Propose(data, done) })
}

// commit commits a command that has no result.
func (w *worker) commit(ctx context.Context, command shard.Command) error {
	_, err := w.propose(ctx, shard.EncodeCommand(command))
	return err
}

// awaitCallback starts an operation and waits for its callback.
func awaitCallback(ctx context.Context, start func(done func(any, error))) (any, error) {
	type completion struct {
		result any
		err    error
	}
	completed := make(chan completion, 1)
	start(func(result any, err error) { completed <- completion{result, err} })
	select {
	case c := <-completed:
		return c.result, c.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// acquire takes one slot of a counting semaphore.
func acquire(ctx context.Context, slots chan<- struct{}) error {
	select {
	case slots <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
