package rowstore

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/epochstore/epochstore/internal/scheduler/wait"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/storage/writeback"
)

const (
	compactionPollInterval = time.Second
	// A cycle scans every row, so it starts only after the log has grown by
	// 1/growthDivisor, and by at least minGrowthSegments. This keeps the cost
	// per byte written constant.
	growthDivisor     = 4
	minGrowthSegments = 4
	// Deletes free space without growing the log. They are found by a cycle that
	// runs after idleCycleInterval, or sooner when the disk is full, but for at
	// most 1/idleDutyDivisor of the time, the scan's pauses included.
	idleCycleInterval = time.Minute
	idleDutyDivisor   = 3

	// A segment is emptied if at most this share of it is live. Copying costs
	// CPU and disk bandwidth, so the share rises only as free space runs out.
	maxLiveShareWhenSpacious = 0.25
	maxLiveShare             = 0.5
	maxLiveShareWhenFull     = 0.9
	// A disk is spacious while its free space is this multiple of the log's size.
	spaciousFactor = 4

	// One cycle relocates at most this many segments' worth of live bytes while
	// the disk is full, because the copies must fit in the reserve.
	maxRelocatedSegmentsWhenFull = 2
	relocationBatchBytes         = 1 << 20
	relocationBatchRowCount      = 128
	minRelocationBytesPerSecond  = 4 << 20
	// minRelocationCost is the size that a smaller body counts as, because each costs an update of its row.
	minRelocationCost = 1 << 10
)

type segmentSet map[uint32]struct{}

// isVictim reports whether body is in a segment that compaction is emptying.
func (s *Store) isVictim(body Body) bool {
	victims := s.victims.Load()
	if victims == nil || body.IsEmpty() {
		return false
	}
	_, isVictim := (*victims)[body.Location.Segment]
	return isVictim
}

// compactor reclaims log space by mark and sweep. A cycle measures the live
// bytes of each segment, relocates the bodies of the emptiest ones, flushes the
// rows and removes those segments.
type compactor struct {
	store   *Store
	limiter *rate.Limiter

	// The state at the start of the last cycle.
	lastStart         time.Time
	lastFloor         uint32
	lastMutationCount uint64
	lastWrittenBytes  uint64
	lastScanDuration  time.Duration

	// emptied holds the segments to which only blockingExports can refer.
	emptied         segmentSet
	blockingExports []*Export
}

func (c *compactor) run(ctx context.Context) {
	c.limiter = rate.NewLimiter(minRelocationBytesPerSecond, relocationBatchBytes)
	// After a start, the first cycle waits for growth or for idleCycleInterval like any other.
	c.lastStart, c.lastMutationCount = time.Now(), math.MaxUint64
	for wait.Sleep(ctx, compactionPollInterval) == nil {
		if err := c.step(ctx); err != nil && ctx.Err() == nil {
			c.store.options.Logger.Error("log compaction failed", "error", err)
		}
	}
}

func (c *compactor) step(ctx context.Context) error {
	if len(c.emptied) == 0 && c.isCycleDue() {
		if err := c.runCycle(ctx); err != nil {
			return err
		}
	}
	return c.removeEmptied()
}

func (c *compactor) isCycleDue() bool {
	s := c.store
	floor := s.retentionFloor.Load()
	if floor == 0 {
		return false
	}
	log := s.log.GetStatistics()
	segmentSize := uint64(s.log.GetSegmentSize())
	if uint64(floor-min(floor, c.lastFloor))*segmentSize >= max(minGrowthSegments*segmentSize, log.SizeBytes/growthDivisor) {
		return true
	}
	hasChanged := floor != c.lastFloor || s.counters.mutations.Load() != c.lastMutationCount
	elapsed := time.Since(c.lastStart)
	if log.IsFull {
		return hasChanged && elapsed >= 2*c.lastScanDuration
	}
	return hasChanged && elapsed >= max(idleCycleInterval, idleDutyDivisor*c.lastScanDuration)
}

func (c *compactor) runCycle(ctx context.Context) error {
	s := c.store
	// Relocation keeps up with the writes at the live share of their rate; it runs at twice that.
	log := s.log.GetStatistics()
	writeRate := float64(log.WrittenBytes-c.lastWrittenBytes) / time.Since(c.lastStart).Seconds()
	c.limiter.SetLimit(rate.Limit(max(minRelocationBytesPerSecond, 2*getMaxLiveShare(log)*writeRate)))
	c.lastStart, c.lastWrittenBytes = time.Now(), log.WrittenBytes
	c.lastFloor, c.lastMutationCount = s.retentionFloor.Load(), s.counters.mutations.Load()

	victims, err := c.selectVictims(ctx, c.lastFloor)
	c.lastScanDuration = time.Since(c.lastStart)
	if err != nil || len(victims) == 0 {
		return err
	}
	s.victims.Store(&victims)
	defer s.victims.Store(nil)
	retained := segmentSet{}
	for _, table := range s.getTables() {
		if err := c.relocateTable(ctx, table, retained); err != nil {
			return err
		}
	}
	// Relocations are not in the log's entries, so a crash could not redo them.
	if err := s.Flush(); err != nil {
		return err
	}
	s.counters.compactions.Add(1)
	c.emptied = maps.Clone(victims)
	for segment := range retained {
		delete(c.emptied, segment)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c.blockingExports = slices.Collect(maps.Keys(s.exports))
	return nil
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

// selectVictims returns the segments below floor that are worth emptying. Its
// measurement is only a guide: safety rests on relocateTable.
func (c *compactor) selectVictims(ctx context.Context, floor uint32) (segmentSet, error) {
	s := c.store
	segments := s.log.ListSegments()
	// The newest segment on disk may still be open for writing.
	segments = slices.DeleteFunc(segments[:len(segments)-1], func(segment segmentlog.Segment) bool { return segment.ID >= floor })
	if len(segments) == 0 {
		return nil, nil
	}
	liveBytes := map[uint32]uint64{}
	countBody := func(body Body) bool {
		liveBytes[body.Location.Segment] += uint64(max(body.Location.Length, minRelocationCost))
		return false
	}
	for _, table := range s.getTables() {
		if err := table.discardExpiredStaging(); ignoreClosed(err) != nil {
			return nil, err
		}
		for _, tree := range table.getTrees() {
			if err := s.scanBodies(ctx, tree, nil, countBody, func([]bodyReference, []byte) error { return nil }); ignoreClosed(err) != nil {
				return nil, err
			}
		}
	}

	getLiveShare := func(segment segmentlog.Segment) float64 {
		return float64(liveBytes[segment.ID]) / float64(segment.Size)
	}
	slices.SortFunc(segments, func(a, b segmentlog.Segment) int { return cmp.Compare(getLiveShare(a), getLiveShare(b)) })
	log := s.log.GetStatistics()
	budget := maxRelocatedSegmentsWhenFull * uint64(s.log.GetSegmentSize())
	if !log.IsFull {
		budget = max(budget, log.AvailableBytes/2)
	}
	victims := segmentSet{}
	for _, segment := range segments {
		if getLiveShare(segment) > getMaxLiveShare(log) || liveBytes[segment.ID] > budget {
			break
		}
		budget -= liveBytes[segment.ID]
		victims[segment.ID] = struct{}{}
	}
	return victims, nil
}

// relocateTable moves all of a table's bodies out of the victims. It adds to
// retained the segments that hold a body which could be neither read nor repaired.
//
// A batch may move a Body to a key that the scan has passed, or to another tree.
// Every batch that starts after the victims are published records such rows in
// carriedRows, and none can obtain a victim's Body once no row has one.
func (c *compactor) relocateTable(ctx context.Context, table *Table, retained segmentSet) error {
	s := c.store
	table.takeCarriedRows() // Waits for a batch that started before the victims were published.
	for _, tree := range table.getTrees() {
		err := s.scanBodies(ctx, tree, nil, s.isVictim, func(page []bodyReference, _ []byte) error {
			return c.relocateBodies(ctx, table, tree, page, retained)
		})
		if ignoreClosed(err) != nil {
			return err
		}
	}
	for carried := table.takeCarriedRows(); len(carried) > 0; carried = table.takeCarriedRows() {
		for _, address := range carried {
			row, _, err := decodeResult(address.tree.Get(address.key, new([]byte)))
			if _, isRetained := retained[row.Body.Location.Segment]; s.isVictim(row.Body) && !isRetained {
				err = c.relocateBodies(ctx, table, address.tree, []bodyReference{{key: address.key, body: row.Body}}, retained)
			}
			if ignoreClosed(err) != nil {
				return err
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

func (t *Table) takeCarriedRows() []rowAddress {
	t.lock()
	defer t.unlock()
	carried := t.carriedRows
	t.carriedRows = nil
	return carried
}

// relocateBodies copies bodies to the end of the log. It reads outside the
// table's batch, so that it delays the table's writer only for the appends.
func (c *compactor) relocateBodies(ctx context.Context, table *Table, tree *writeback.Tree, references []bodyReference, retained segmentSet) error {
	s := c.store
	for len(references) > 0 {
		var bodies [][]byte
		size := 0
		for len(bodies) < min(len(references), relocationBatchRowCount) && size < relocationBatchBytes {
			reference := references[len(bodies)]
			data, err := table.loadBody(tree, reference)
			if errors.Is(err, ErrBodyCorrupt) {
				retained[reference.body.Location.Segment] = struct{}{}
			} else if err != nil {
				return err
			}
			bodies = append(bodies, data)
			size += len(data)
		}
		batch := table.newTreeBatch(tree)
		for index, data := range bodies {
			if data != nil {
				batch.relocateBody(references[index].key, references[index].body, data)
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
