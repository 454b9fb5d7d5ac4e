package scrub

import (
	"context"
	"encoding/json"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/scheduler"
)

const (
	// positionKey is the metadata that holds a position as JSON.
	positionKey = "scrub/position"
	// startDelay keeps a scheduled pass away from a node's recovery. It also precedes a retry.
	startDelay = 10 * time.Minute
	// requestDelay lets the replicas of a node that has just started apply their logs.
	requestDelay = 10 * time.Second
)

// Tables are the tables of a node's index.
type Tables interface {
	// ListTables returns the IDs in ascending order.
	ListTables() []uint32
	// VerifyTable reads every row of a table and, from the medium, every body that it has in the log. Unless isUrgent, it pauses for users.
	VerifyTable(ctx context.Context, id uint32, isUrgent bool) error
	GetMetadata(key string) (value []byte, found bool)
	SetMetadata(key string, value []byte)
}

// position survives a restart.
type position struct {
	State
	NextTable   uint64 `json:"next_table"`   // The pass has verified the tables with lower IDs.
	IsRequested bool   `json:"is_requested"` // The pass does not wait between tables.
}

// Options configures a Scrubber.
type Options struct {
	Tables   Tables
	Deadline time.Duration
	Now      func() time.Time // The wall clock.
	Logger   *slog.Logger
}

// Scrubber verifies the index and the log of a node, table by table. After a downtime it catches up.
type Scrubber struct {
	options  Options
	requests chan struct{}

	isRescanPending atomic.Bool
}

// NewScrubber returns a scrubber whose owner calls Run.
func NewScrubber(options Options) *Scrubber {
	s := &Scrubber{options: options, requests: make(chan struct{}, 1)}
	s.requestRescan()
	return s
}

// RequestPass starts a whole pass soon, because damage was found.
func (s *Scrubber) RequestPass() { wait.Notify(s.requests) }

// GetState returns the progress of the current pass.
func (s *Scrubber) GetState() State { return s.loadPosition().State }

// Run scrubs until ctx ends.
func (s *Scrubber) Run(ctx context.Context) {
	ctx = scheduler.WithClass(ctx, scheduler.ClassMaintenance)
	for minDelay := startDelay; ; {
		current, err := s.waitUntilDue(ctx, s.loadPosition(), minDelay)
		if err != nil {
			return
		}
		if minDelay, err = 0, s.verifyNextTable(ctx, current); err != nil && ctx.Err() == nil {
			s.options.Logger.Error("scrub failed", "error", err)
			minDelay = startDelay
			_ = s.savePosition(current) // The retry continues this pass, even if its first table failed.
		}
	}
}

// waitUntilDue returns the position at which to continue, which starts a new pass after a request or a complete one.
func (s *Scrubber) waitUntilDue(ctx context.Context, current position, minDelay time.Duration) (position, error) {
	if now := s.options.Now(); current.IsResumable(now) && !current.IsRequested {
		minDelay = max(minDelay, current.GetDueTime(s.options.Deadline).Sub(now))
	}
	select {
	case <-s.requests:
		return position{State: current.StartPass(s.options.Now()), IsRequested: true}, wait.Sleep(ctx, requestDelay)
	case <-time.After(minDelay):
	case <-ctx.Done():
	}
	if now := s.options.Now(); current.Progress == 1 || !current.IsResumable(now) {
		current = position{State: current.StartPass(now)}
	}
	return current, ctx.Err()
}

func (s *Scrubber) verifyNextTable(ctx context.Context, current position) error {
	ids := s.options.Tables.ListTables()
	current.Progress = 1
	for index, id := range ids {
		if uint64(id) >= current.NextTable {
			if err := s.options.Tables.VerifyTable(ctx, id, current.IsRequested); err != nil {
				return err
			}
			current.NextTable, current.Progress = uint64(id)+1, float64(index+1)/float64(len(ids))
			break
		}
	}
	if current.Progress == 1 {
		current.CompletedAt, current.IsRequested = s.options.Now(), false
		s.isRescanPending.Store(false)
	}
	return s.savePosition(current)
}

func (s *Scrubber) savePosition(current position) error {
	encoded, err := json.Marshal(current)
	s.options.Tables.SetMetadata(positionKey, encoded)
	return err
}

func (s *Scrubber) loadPosition() (saved position) {
	encoded, _ := s.options.Tables.GetMetadata(positionKey)
	_ = json.Unmarshal(encoded, &saved) // It fails only if there is none yet.
	return saved
}
