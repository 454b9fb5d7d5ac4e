package rowstore

import (
	"context"
	"time"
)

// RequestScrub starts a pass soon, because damage was found.
func (s *Store) RequestScrub() { s.scrubber.RequestPass() }

// VerifyTable implements scrub.Tables. Scanning the rows makes Pebble verify its blocks.
// A body that stays corrupt has been logged and counted, and is retried as a lost one.
func (s *Store) VerifyTable(ctx context.Context, id uint32, isUrgent bool) error {
	s.mutex.Lock()
	table := s.tables[id]
	s.mutex.Unlock()
	if table == nil {
		return nil
	}
	tree, isEvicted := table.active.Load(), map[uint32]bool{}
	stepStart := time.Now()
	return ignoreClosed(s.scanBodies(ctx, tree, func(page []KeyedRow) error {
		for _, row := range page {
			if segment := row.Body.Location.Segment; !isEvicted[segment] {
				s.log.EvictSegment(segment)
				isEvicted[segment] = true
			}
			if _, err := table.loadBodies(ctx, tree, []KeyedRow{row}); err != nil {
				return err
			}
			s.counters.scrubbedBytes.Add(uint64(row.Body.Location.Length))
		}
		if isUrgent {
			return nil
		}
		defer func() { stepStart = time.Now() }()
		return s.options.Scheduler.PauseScan(ctx, time.Since(stepStart))
	}))
}
