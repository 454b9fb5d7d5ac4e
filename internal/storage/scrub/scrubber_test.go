package scrub

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

type testTables struct {
	position []byte
	verified []uint32
}

func (*testTables) ListTables() []uint32                 { return []uint32{0, 5, 6, 1<<32 - 1} }
func (s *testTables) GetMetadata(string) ([]byte, bool)  { return s.position, true }
func (s *testTables) SetMetadata(_ string, value []byte) { s.position = value }

func (s *testTables) VerifyTable(_ context.Context, id uint32, _ bool) error {
	s.verified = append(s.verified, id)
	return nil
}

func TestScrubKeepsItsScheduleAcrossRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tables := new(testTables)
		ids := tables.ListTables()
		for index, run := range []struct {
			downtime, uptime time.Duration
			isRequested      bool
			expected         []uint32
			expectedProgress float64
		}{
			{0, 90 * time.Minute, false, ids[:2], 0.5},
			{0, 2 * time.Hour, false, ids[2:], 1},
			{0, time.Hour, false, ids[:1], 0.25},
			{150 * time.Minute, 30 * time.Minute, false, ids[1:], 1},
			{0, time.Minute, true, ids, 1},
		} {
			time.Sleep(run.downtime)
			scrubber := NewScrubber(Options{Tables: tables, Deadline: 8 * time.Hour, Now: time.Now, Logger: slog.Default()})
			if run.isRequested {
				scrubber.RequestPass()
			}
			ctx, cancel := context.WithTimeout(t.Context(), run.uptime)
			tables.verified = nil
			scrubber.Run(ctx)
			cancel()
			if state := scrubber.GetState(); !slices.Equal(tables.verified, run.expected) || state.Progress != run.expectedProgress || state.CompletedAt.IsZero() != (index == 0) {
				t.Fatalf("run %d verified %v and ended at %+v, expected %v and progress %v", index, tables.verified, state, run.expected, run.expectedProgress)
			}
		}
	})
}
