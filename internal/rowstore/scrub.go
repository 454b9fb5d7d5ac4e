package rowstore

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/epochstore/epochstore/internal/wait"
)

const (
	// scrubCursorName is the state row that lets a pass resume after a restart.
	scrubCursorName = "scrub-cursor"
	// minScrubCostBytes is charged for a smaller body, which still costs one read.
	minScrubCostBytes = 16 << 10
	scrubBurstBytes   = 256 << 10
)

// runScrub reads and verifies every body, pass after pass. Scanning the rows
// also makes Pebble verify its blocks.
func (s *Store) runScrub(ctx context.Context) {
	for wait.Sleep(ctx, s.options.ScrubInterval) == nil {
		if err := s.runScrubPass(ctx); err != nil && ctx.Err() == nil {
			s.options.Logger.Error("scrub failed", "error", err)
		}
	}
}

func (s *Store) runScrubPass(ctx context.Context) error {
	cursorKey := makeNamedKey(namespaceState, scrubCursorName)
	cursor, _, err := getValue(s.database, cursorKey)
	if err != nil {
		return err
	}
	for _, table := range s.getTables() {
		lower, upper := makeTableBounds(table.id)
		if bytes.Compare(cursor, upper) >= 0 {
			continue
		}
		if bytes.Compare(cursor, lower) > 0 {
			lower = cursor
		}
		err := s.scanBodies(ctx, lower, upper, func(Body) bool { return true }, func(page []bodyReference, resumeKey []byte) error {
			if err := table.scrubBodies(ctx, page); err != nil {
				return err
			}
			return s.database.Set(cursorKey, resumeKey, pebble.NoSync)
		})
		if err != nil && !errors.Is(err, ErrClosed) {
			return err
		}
	}
	s.counters.scrubPasses.Add(1)
	return s.database.Delete(cursorKey, pebble.NoSync)
}

// scrubBodies verifies and repairs bodies at the configured rate. A body that
// stays corrupt has been logged and counted, and the next pass tries it again.
func (t *Table) scrubBodies(ctx context.Context, references []bodyReference) error {
	s := t.store
	costBytes := 0
	for index, reference := range references {
		if _, err := t.loadBody(reference); err != nil && !errors.Is(err, ErrBodyCorrupt) {
			return err
		}
		s.counters.scrubbedBytes.Add(uint64(reference.body.Location.Length))
		costBytes += max(int(reference.body.Location.Length), minScrubCostBytes)
		if costBytes >= scrubBurstBytes || index == len(references)-1 {
			if err := wait.Sleep(ctx, time.Duration(costBytes)*time.Second/time.Duration(s.options.ScrubBytesPerSecond)); err != nil {
				return err
			}
			costBytes = 0
		}
	}
	return nil
}
