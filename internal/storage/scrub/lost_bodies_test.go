package scrub

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// failingTables fails its first failureCount verifications.
type failingTables struct {
	testTables
	metadata     map[string][]byte
	failureCount int
}

func (f *failingTables) GetMetadata(key string) ([]byte, bool) {
	value, found := f.metadata[key]
	return value, found
}

func (f *failingTables) SetMetadata(key string, value []byte) { f.metadata[key] = value }

func (f *failingTables) VerifyTable(ctx context.Context, id uint32, isUrgent bool) error {
	if f.failureCount > 0 {
		f.failureCount--
		return errors.New("injected read error")
	}
	return f.testTables.VerifyTable(ctx, id, isUrgent)
}

func TestRescanIsPendingUntilAWholePassEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tables := &failingTables{metadata: map[string][]byte{}}
		runScrubber := func(uptime time.Duration) (isPendingAtStart, isPendingAtEnd bool) {
			scrubber := NewScrubber(Options{Tables: tables, Deadline: 8 * time.Hour, Now: time.Now, Logger: slog.New(slog.DiscardHandler)})
			ctx, cancel := context.WithTimeout(t.Context(), uptime)
			defer cancel()
			tables.verified, isPendingAtStart = nil, scrubber.IsRescanPending()
			scrubber.Run(ctx)
			return isPendingAtStart, scrubber.IsRescanPending()
		}
		if atStart, atEnd := runScrubber(90 * time.Minute); atStart || atEnd { // It stops in the middle of a pass.
			t.Fatalf("without lost bodies, IsRescanPending is %v at the start and %v at the end, expected false", atStart, atEnd)
		}
		RecordLostBodies(tables)
		if atStart, atEnd := runScrubber(requestDelay / 2); !atStart || !atEnd {
			t.Fatalf("before the pass, IsRescanPending is %v at the start and %v at the end, expected true", atStart, atEnd)
		}
		tables.failureCount = 1
		if _, atEnd := runScrubber(startDelay + time.Minute); atEnd || !slices.Equal(tables.verified, tables.ListTables()) {
			t.Fatalf("IsRescanPending is %v after tables %v, expected false after %v", atEnd, tables.verified, tables.ListTables())
		}
	})
}
