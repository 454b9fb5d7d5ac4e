package rowstore

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/storage/compaction"
	"github.com/epochstore/epochstore/internal/storage/writeback"
)

// These bound what a relocation adds to one commit of the log, which users' writes share.
const (
	relocationBatchBytes    = 256 << 10
	relocationBatchRowCount = 128
)

// runCompaction lists the bodies of an earlier release, and then compacts the log until ctx ends.
func (s *Store) runCompaction(ctx context.Context) {
	ctx = scheduler.WithClass(ctx, scheduler.ClassIngest)
	for wait.Sleep(ctx, s.compactor.GetPollInterval()) == nil {
		if err := s.stepCompaction(ctx); err != nil && ctx.Err() == nil {
			s.options.Logger.Error("log compaction failed", "error", err)
		}
	}
}

func (s *Store) stepCompaction(ctx context.Context) error {
	if !s.areBodiesListed() {
		return s.listOldBodies(scheduler.WithClass(ctx, compaction.SelectClass(s.log.GetStatistics())))
	}
	if err := s.discardExpiredStaging(time.Now()); err != nil {
		return err
	}
	return s.compactor.Step(ctx)
}

// walkSegment calls visit with the rows of every tree that have a body in segment.
func (s *Store) walkSegment(ctx context.Context, segment uint32, visit func(*Table, *writeback.Tree, []KeyedRow) error) error {
	for _, table := range s.getTables() {
		for _, tree := range table.getTrees() {
			err := table.walkBodyList(ctx, tree, segment, func(rows []KeyedRow) error { return visit(table, tree, rows) })
			if ignoreClosed(err) != nil {
				return ignoreStop(err)
			}
		}
	}
	return nil
}

// ignoreClosed drops the error of a tree that was dropped, whose bodies are dead.
func ignoreClosed(err error) error {
	if errors.Is(err, ErrClosed) {
		return nil
	}
	return err
}

// segmentIndex presents a store as a compaction.Index.
type segmentIndex struct{ *Store }

// GetMutationCount implements compaction.Index.
func (s segmentIndex) GetMutationCount() uint64 { return s.counters.mutations.Load() }

// IsBacklogMoving implements compaction.Index.
func (s segmentIndex) IsBacklogMoving() bool {
	return s.options.Scheduler.IsDraining() || s.options.Scheduler.IsShipping()
}

// VisitBodies implements compaction.Index.
func (s segmentIndex) VisitBodies(ctx context.Context, segment uint32, visit func(length uint32) bool) error {
	return s.walkSegment(ctx, segment, func(_ *Table, _ *writeback.Tree, rows []KeyedRow) error {
		for _, row := range rows {
			if !visit(row.Body.Location.Length) {
				return StopWalk
			}
		}
		return nil
	})
}

// WatchSnapshots implements compaction.Index.
func (s segmentIndex) WatchSnapshots() (haveEnded func() bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	watched := slices.Collect(maps.Keys(s.exports))
	return func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return !slices.ContainsFunc(watched, func(export *Export) bool {
			_, isOpen := s.exports[export]
			return isOpen
		})
	}
}

// RelocateBodies implements compaction.Index.
func (s segmentIndex) RelocateBodies(ctx context.Context, segment uint32) error {
	return s.walkSegment(ctx, segment, func(table *Table, tree *writeback.Tree, rows []KeyedRow) error {
		return table.relocateBodies(ctx, tree, rows)
	})
}

// relocateBodies copies bodies to the end of the log. It reads outside the
// table's batch, so that it delays the table's writer only for the appends.
func (t *Table) relocateBodies(ctx context.Context, tree *writeback.Tree, references []KeyedRow) error {
	s := t.store
	for len(references) > 0 {
		count, size := 0, 0
		for ; count < min(len(references), relocationBatchRowCount) && size < relocationBatchBytes; count++ {
			size += int(references[count].Body.Location.Length)
		}
		bodies, err := t.loadBodies(ctx, tree, references[:count]) // A corrupt body keeps its segment.
		if err != nil {
			return err
		}
		if uint64(size) > s.log.GetSpace().GetCompactionBudget() {
			return StopWalk // Other writes took the room. The segments that are empty by now make more.
		}
		batch := t.newTreeBatch(tree)
		for index, data := range bodies {
			if data != nil {
				batch.relocateBody(references[index].Key, references[index].Body, data)
			}
		}
		if err := batch.Commit(); err != nil {
			return err
		}
		references = references[len(bodies):]
		s.counters.relocatedBytes.Add(uint64(size))
		if err := s.log.WaitDurable(); err != nil {
			return err
		}
	}
	return nil
}

// IsReferenced implements compaction.Index.
func (s segmentIndex) IsReferenced(ctx context.Context, segment uint32) (hasBody bool, err error) {
	err = s.VisitBodies(ctx, segment, func(uint32) bool {
		hasBody = true
		return false
	})
	if err != nil || hasBody {
		return true, err
	}
	// A batch may have moved a body to a row or a tree that the walk had passed.
	for _, table := range s.getTables() {
		if hasList, err := table.hasBodyList(segment); err != nil || hasList {
			return true, err
		}
	}
	return false, nil
}
