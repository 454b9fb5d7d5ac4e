package rowstore

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/epochstore/epochstore/internal/scheduler/wait"
	"github.com/epochstore/epochstore/internal/storage/writeback"
)

const (
	// scrubCursorKey is the metadata that lets a pass resume after a restart: a table's ID and a key.
	scrubCursorKey = "rowstore/scrub-cursor"
	// minScrubCostBytes is charged for a smaller body, which still costs one read.
	minScrubCostBytes = 16 << 10
	scrubBurstBytes   = 256 << 10
	// requestedScrubDelay lets the replicas of a node that has just started apply their logs.
	requestedScrubDelay = 10 * time.Second
)

// runScrub reads and verifies every body, pass after pass. Scanning the rows
// also makes Pebble verify its blocks.
func (s *Store) runScrub(ctx context.Context) {
	for s.waitForScrubPass(ctx) == nil {
		if err := s.runScrubPass(ctx); err != nil && ctx.Err() == nil {
			s.options.Logger.Error("scrub failed", "error", err)
		}
	}
}

// RequestScrub starts the next pass early, because damage was found.
func (s *Store) RequestScrub() { wait.Notify(s.scrubRequest) }

func (s *Store) waitForScrubPass(ctx context.Context) error {
	select {
	case <-s.scrubRequest:
		return wait.Sleep(ctx, requestedScrubDelay)
	case <-time.After(s.options.ScrubInterval):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *Store) runScrubPass(ctx context.Context) error {
	firstID, firstKey := uint32(0), []byte(nil)
	if cursor, _ := s.GetMetadata(scrubCursorKey); len(cursor) > 0 {
		firstID, firstKey = binary.BigEndian.Uint32(cursor), cursor[4:]
	}
	for _, table := range s.getTables() {
		if table.id < firstID {
			continue
		}
		if table.id > firstID {
			firstKey = nil
		}
		tree := table.active.Load()
		err := s.scanBodies(ctx, tree, firstKey, func(Body) bool { return true }, func(page []bodyReference, resumeKey []byte) error {
			err := table.scrubBodies(ctx, tree, page)
			if err == nil && resumeKey != nil {
				s.SetMetadata(scrubCursorKey, append(binary.BigEndian.AppendUint32(nil, table.id), resumeKey...))
			}
			return err
		})
		if ignoreClosed(err) != nil {
			return err
		}
	}
	s.counters.scrubPasses.Add(1)
	s.SetMetadata(scrubCursorKey, nil)
	return nil
}

// scrubBodies verifies and repairs bodies at the configured rate. A body that
// stays corrupt has been logged and counted, and the next pass tries it again.
func (t *Table) scrubBodies(ctx context.Context, tree *writeback.Tree, references []bodyReference) error {
	s := t.store
	costBytes := 0
	for index, reference := range references {
		if _, err := t.loadBody(tree, reference); err != nil && !errors.Is(err, ErrBodyCorrupt) {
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
