package scrub

import (
	"context"
	"strconv"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
)

const (
	lostBodyRetryInterval = 10 * time.Second
	// hasLostBodiesKey is the metadata that makes the next start scrub, to find the lost bodies again.
	hasLostBodiesKey = "scrub/has-lost-bodies"
)

// LostBodies are the corrupt bodies of a node's log for which no copy has been found.
type LostBodies interface {
	CountLostBodies() int
	// RetryLostBodies repeats the repair of some of them.
	RetryLostBodies(ctx context.Context)
}

// RecordLostBodies makes the next start scrub, even if it precedes the next round of RunRetries.
func RecordLostBodies(tables interface {
	SetMetadata(key string, value []byte)
}) {
	tables.SetMetadata(hasLostBodiesKey, strconv.AppendBool(nil, true))
}

// IsRescanPending reports whether the node had lost bodies before its start and has completed no pass since.
// Any table may then have lost bodies that LostBodies does not count.
func (s *Scrubber) IsRescanPending() bool { return s.isRescanPending.Load() }

// HasRecordedLostBodies reports whether hasLostBodiesKey is true.
func (s *Scrubber) HasRecordedLostBodies() bool {
	value, _ := s.options.Tables.GetMetadata(hasLostBodiesKey)
	return string(value) == strconv.FormatBool(true)
}

// requestRescan requests a pass if hasLostBodiesKey is true.
func (s *Scrubber) requestRescan() {
	if s.HasRecordedLostBodies() {
		s.isRescanPending.Store(true)
		s.RequestPass()
	}
}

// RunRetries repeats the repair of lost until ctx ends, because the holder of a copy may have been unreachable.
func (s *Scrubber) RunRetries(ctx context.Context, lost LostBodies) {
	startedAt := s.options.Now()
	for wait.Sleep(ctx, lostBodyRetryInterval) == nil {
		if hasLostBodies := s.IsRescanPending() || lost.CountLostBodies() > 0; hasLostBodies || s.GetState().CompletedAt.After(startedAt) {
			s.options.Tables.SetMetadata(hasLostBodiesKey, strconv.AppendBool(nil, hasLostBodies))
		}
		lost.RetryLostBodies(ctx)
	}
}
