package rowstore

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/scheduler/wait"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/storage/writeback"
)

const (
	compactionPollInterval = time.Second
	// A cycle looks up the bodies of every segment, so it starts only after the log has grown by
	// 1/growthDivisor, and by at least minGrowthSegments. This keeps the cost
	// per byte written constant.
	growthDivisor     = 4
	minGrowthSegments = 4
	// Deletes free space without growing the log. They are found by a cycle that
	// runs after idleCycleInterval, or sooner when the disk is full, but for at
	// most 1/idleDutyDivisor of the time.
	idleCycleInterval = time.Minute
	idleDutyDivisor   = 50

	// A segment is emptied if at most this share of it is live. Copying costs
	// CPU and disk bandwidth, so the share rises only as free space runs out.
	maxLiveShareWhenSpacious = 0.25
	maxLiveShare             = 0.5
	maxLiveShareWhenFull     = 0.9
	// A disk is spacious while its free space is this multiple of the log's size.
	spaciousFactor = 4

	relocationBatchBytes        = 1 << 20
	relocationBatchRowCount     = 128
	minRelocationBytesPerSecond = 4 << 20
	// minRelocationCost is the size that a smaller body counts as, because each costs an update of its row.
	minRelocationCost = 1 << 10
	// On a full disk only space counts, and the copy of a body has a record header.
	minRelocationCostWhenFull = 64
)

type segmentSet map[uint32]struct{}

// compactor removes the segments that no row refers to. Packing normally empties them in
// order. For the bodies that stay in the log, a cycle measures the live bytes of each segment
// and relocates those of the emptiest ones.
type compactor struct {
	store   *Store
	lock    *semaphore.Weighted // Guards the rest.
	limiter *rate.Limiter

	// The state at the start of the last cycle.
	lastStart         time.Time
	lastFloor         uint32
	lastMutationCount uint64
	lastWrittenBytes  uint64
	lastScanDuration  time.Duration
	// minSegmentCount is the fewest segments that were below the retention floor since then.
	minSegmentCount int

	// emptied holds the segments to which only blockingExports can refer.
	emptied         segmentSet
	blockingExports []*Export
}

func newCompactor(s *Store) *compactor {
	return &compactor{
		store:   s,
		lock:    semaphore.NewWeighted(1),
		limiter: rate.NewLimiter(minRelocationBytesPerSecond, relocationBatchBytes),
		// After a start, the first cycle waits for growth or for idleCycleInterval like any other.
		lastStart:         time.Now(),
		lastFloor:         s.log.GetActiveSegment(),
		lastMutationCount: math.MaxUint64,
		minSegmentCount:   len(s.log.ListSegments()) - 1,
	}
}

func (c *compactor) run(ctx context.Context) {
	ctx = scheduler.WithClass(ctx, scheduler.ClassIngest)
	for wait.Sleep(ctx, compactionPollInterval) == nil && c.lock.Acquire(ctx, 1) == nil {
		if err := c.step(ctx); err != nil && ctx.Err() == nil {
			c.store.options.Logger.Error("log compaction failed", "error", err)
		}
		c.lock.Release(1)
	}
}

func (c *compactor) step(ctx context.Context) error {
	if !c.store.areBodiesListed() {
		return c.store.listOldBodies(ctx)
	}
	if len(c.emptied) == 0 {
		if err := c.emptySegments(ctx); err != nil {
			return err
		}
	}
	return c.removeEmptied()
}

// emptySegments sets emptied to the oldest segments that no row refers to, and to the victims of a cycle if one is due.
func (c *compactor) emptySegments(ctx context.Context) error {
	s := c.store
	floor, segments := s.retentionFloor.Load(), s.log.ListSegments()
	// The newest segment on disk may still be open for writing.
	segments = slices.DeleteFunc(segments[:len(segments)-1], func(segment segmentlog.Segment) bool { return segment.ID >= floor })
	var candidates []uint32
	for ; len(segments) > 0; segments = segments[1:] {
		if liveBytes, err := s.measureLiveBytes(ctx, segments[0].ID, 0); err != nil {
			return err
		} else if liveBytes > 0 {
			break
		}
		candidates = append(candidates, segments[0].ID)
	}
	c.minSegmentCount = min(c.minSegmentCount, len(segments))
	// A full disk gets the space of the empty segments before a cycle needs it.
	if len(segments) > 0 && c.isCycleDue(floor, len(segments)) && (len(candidates) == 0 || !s.log.IsFull()) {
		victims, err := c.runCycle(ctx, floor, segments)
		if err != nil {
			return err
		}
		candidates = append(candidates, victims...)
	}
	return c.markEmptied(ctx, candidates)
}

// markEmptied schedules the removal of those candidates that no row refers to.
func (c *compactor) markEmptied(ctx context.Context, candidates []uint32) error {
	s, emptied := c.store, segmentSet{}
	for _, segment := range candidates {
		if isReferenced, err := s.isSegmentReferenced(ctx, segment); err != nil {
			return err
		} else if !isReferenced {
			emptied[segment] = struct{}{}
		}
	}
	if len(emptied) == 0 {
		return nil
	}
	// After a crash, the rows must not refer to the segments again.
	if err := s.Flush(); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c.emptied, c.blockingExports = emptied, slices.Collect(maps.Keys(s.exports))
	return nil
}

func (c *compactor) isCycleDue(floor uint32, segmentCount int) bool {
	s := c.store
	if segmentCount-c.minSegmentCount >= max(minGrowthSegments, segmentCount/growthDivisor) {
		return true
	}
	log := s.log.GetStatistics()
	hasChanged := floor != c.lastFloor || s.counters.mutations.Load() != c.lastMutationCount
	elapsed := time.Since(c.lastStart)
	if log.IsFull {
		return hasChanged && elapsed >= 2*c.lastScanDuration
	}
	return hasChanged && elapsed >= max(idleCycleInterval, idleDutyDivisor*c.lastScanDuration)
}

func (c *compactor) runCycle(ctx context.Context, floor uint32, segments []segmentlog.Segment) (victims []uint32, err error) {
	s := c.store
	// Relocation keeps up with the writes at the live share of their rate; it runs at twice that.
	log := s.log.GetStatistics()
	writeRate := float64(log.WrittenBytes-c.lastWrittenBytes) / time.Since(c.lastStart).Seconds()
	c.limiter.SetLimit(rate.Limit(max(minRelocationBytesPerSecond, 2*getMaxLiveShare(log)*writeRate)))
	c.lastStart, c.lastWrittenBytes = time.Now(), log.WrittenBytes
	c.lastFloor, c.lastMutationCount, c.minSegmentCount = floor, s.counters.mutations.Load(), len(segments)

	victims, err = c.selectVictims(ctx, segments)
	c.lastScanDuration = time.Since(c.lastStart)
	if err != nil || len(victims) == 0 {
		return nil, err
	}
	for _, segment := range victims {
		if err := c.relocateSegment(ctx, segment); err != nil {
			return nil, err
		}
	}
	s.counters.compactions.Add(1)
	return victims, nil
}

func getMaxLiveShare(log segmentlog.Statistics) float64 {
	switch {
	case log.IsFull:
		return maxLiveShareWhenFull
	case log.AvailableBytes >= spaciousFactor*log.SizeBytes:
		return maxLiveShareWhenSpacious
	default:
		return maxLiveShare
	}
}

// selectVictims returns those of segments that are worth emptying. Its
// measurement is only a guide: safety rests on isSegmentReferenced.
func (c *compactor) selectVictims(ctx context.Context, segments []segmentlog.Segment) (victims []uint32, err error) {
	s := c.store
	for _, table := range s.getTables() {
		if err := table.discardExpiredStaging(); ignoreClosed(err) != nil {
			return nil, err
		}
	}
	log, liveBytes := s.log.GetStatistics(), map[uint32]uint64{}
	for _, segment := range segments {
		if liveBytes[segment.ID], err = s.measureLiveBytes(ctx, segment.ID, uint64(getMaxLiveShare(log)*float64(segment.Size))); err != nil {
			return nil, err
		}
	}

	getLiveShare := func(segment segmentlog.Segment) float64 {
		return float64(liveBytes[segment.ID]) / float64(segment.Size)
	}
	slices.SortFunc(segments, func(a, b segmentlog.Segment) int { return cmp.Compare(getLiveShare(a), getLiveShare(b)) })
	// The copies exist beside the originals until the cycle ends. Other writes get half of any room beyond one segment.
	budget := min(s.log.GetSpace().GetCompactionBudget(), max(log.AvailableBytes/2, uint64(s.log.GetSegmentSize())))
	for _, segment := range segments {
		if getLiveShare(segment) > getMaxLiveShare(log) || liveBytes[segment.ID] > budget {
			break
		}
		budget -= liveBytes[segment.ID]
		victims = append(victims, segment.ID)
	}
	return victims, nil
}

// ignoreClosed drops the error of a tree that was dropped, whose bodies are dead.
func ignoreClosed(err error) error {
	if errors.Is(err, ErrClosed) {
		return nil
	}
	return err
}

func (c *compactor) relocateSegment(ctx context.Context, segment uint32) error {
	return c.store.walkSegment(ctx, segment, func(table *Table, tree *writeback.Tree, rows []KeyedRow) error {
		return c.relocateBodies(ctx, table, tree, rows)
	})
}

// relocateBodies copies bodies to the end of the log. It reads outside the
// table's batch, so that it delays the table's writer only for the appends.
func (c *compactor) relocateBodies(ctx context.Context, table *Table, tree *writeback.Tree, references []KeyedRow) error {
	s := c.store
	for len(references) > 0 {
		var bodies [][]byte
		size := 0
		for len(bodies) < min(len(references), relocationBatchRowCount) && size < relocationBatchBytes {
			reference := references[len(bodies)]
			data, err := table.loadBody(tree, bodyReference{key: reference.Key, body: reference.Body})
			if err != nil && !errors.Is(err, ErrBodyCorrupt) { // A corrupt body keeps its segment.
				return err
			}
			bodies = append(bodies, data)
			size += len(data)
		}
		if uint64(size) > s.log.GetSpace().GetCompactionBudget() {
			return StopWalk // Other writes took the room. The segments that are empty by now make more.
		}
		batch := table.newTreeBatch(tree)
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
		if s.log.GetPendingBytes() >= 2*relocationBatchBytes {
			if err := s.log.WaitDurable(); err != nil {
				return err
			}
		}
		if s.log.IsFull() {
			continue // Uploads wait for this cycle.
		}
		if err := c.limiter.WaitN(ctx, min(max(size, len(bodies)*minRelocationCost), relocationBatchBytes)); err != nil {
			return err
		}
	}
	return nil
}

// removeEmptied removes the emptied segments once no export can refer to them.
func (c *compactor) removeEmptied() error {
	s := c.store
	s.mutex.Lock()
	c.blockingExports = slices.DeleteFunc(c.blockingExports, func(export *Export) bool {
		_, isOpen := s.exports[export]
		return !isOpen
	})
	s.mutex.Unlock()
	if len(c.blockingExports) > 0 {
		return nil
	}
	for segment := range c.emptied {
		delete(c.emptied, segment)
		if err := s.log.Remove(segment); err != nil {
			return err
		}
		s.counters.removedSegments.Add(1)
	}
	return nil
}
