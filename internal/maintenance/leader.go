package maintenance

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

const warningInterval = time.Minute

var transientErrors = []error{
	shardrpc.ErrUnavailable, shardrpc.ErrOverloaded, shardrpc.ErrOutcomeUnknown,
	multiraft.ErrNotLeader, multiraft.ErrOverloaded, multiraft.ErrOutcomeUnknown,
	control.ErrNotPrimary, control.ErrUnavailable,
}

// Leader is this node's replica of a shard during one term in which it leads.
type Leader struct {
	ID     topology.ShardID
	Term   uint64
	Group  *multiraft.Group
	Shard  *shard.Shard
	Logger *slog.Logger

	warnings rate.Sometimes

	positionsMutex sync.Mutex
	voterPositions map[topology.NodeID]voterPosition
}

func newLeader(group *multiraft.Group, term uint64, logger *slog.Logger) *Leader {
	id := topology.ShardID(group.GetID())
	return &Leader{
		ID:       id,
		Term:     term,
		Group:    group,
		Shard:    group.GetStateMachine().(*shard.Shard),
		Logger:   logger.With("shard", id),
		warnings: rate.Sometimes{Interval: warningInterval},

		voterPositions: map[topology.NodeID]voterPosition{},
	}
}

// WaitForReadIndex returns once Shard reflects every command that was committed before the call.
func (l *Leader) WaitForReadIndex(ctx context.Context) error {
	return wait.ForCallback(ctx, l.Group.ReadIndex)
}

// Propose commits an encoded command and returns its result.
func (l *Leader) Propose(ctx context.Context, data []byte) (any, error) {
	return l.Group.Commit(ctx, l.Term, data)
}

// Commit commits a command that has no result.
func (l *Leader) Commit(ctx context.Context, command shard.Command) error {
	_, err := l.Propose(ctx, shard.EncodeCommand(command))
	return err
}

// AdvanceEpoch logs epoch, unless the shard has reached it.
func (l *Leader) AdvanceEpoch(ctx context.Context, epoch object.Epoch) error {
	return shard.CommitEpoch(ctx, l.Group, l.Term, epoch)
}

// Task is work that a leader repeats.
type Task struct {
	Description string        // Names the task in the log, as in "collect tombstones".
	Interval    time.Duration // From the end of one run to the start of the next.
	Run         func(context.Context) error
}

// RunPeriodically runs task at once and then after each interval, until ctx is canceled.
func (l *Leader) RunPeriodically(ctx context.Context, task Task) {
	for {
		if err := task.Run(ctx); err != nil && ctx.Err() == nil {
			l.LogFailure(task.Description, err)
		}
		if wait.Sleep(ctx, task.Interval) != nil {
			return
		}
	}
}

// LogFailure warns about a task that will be retried, unless an election, overload or
// the peer's absence explains err. The status reports those.
func (l *Leader) LogFailure(description string, err error) {
	if slices.ContainsFunc(transientErrors, func(target error) bool { return errors.Is(err, target) }) {
		l.Logger.Debug("shard task failed", "task", description, "error", err)
		return
	}
	l.warnings.Do(func() { l.Logger.Warn("shard task failed", "task", description, "error", err) })
}
