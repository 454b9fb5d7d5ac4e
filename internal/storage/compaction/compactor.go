// Package compaction removes the segments of a node's log that no row refers to. Packing normally
// empties them in order. For the bodies that stay in the log, a cycle measures the live bytes of
// each segment and relocates those of the emptiest ones.
package compaction

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
)

// PollInterval is the time between two calls of Compactor.Step.
const PollInterval = time.Second

// Index is the set of rows whose bodies are in the log.
type Index interface {
	// GetRetentionFloor returns the lowest segment that is needed for more than its bodies.
	GetRetentionFloor() uint32
	// GetMutationCount changes whenever a row does.
	GetMutationCount() uint64
	// IsBacklogMoving reports whether the node is sending or receiving a backlog.
	IsBacklogMoving() bool
	// VisitBodies passes the length of each body in segment to visit, until that returns false.
	VisitBodies(ctx context.Context, segment uint32, visit func(length uint32) bool) error
	// RelocateBodies copies the bodies of segment to the end of the log, in the scheduler class of ctx.
	RelocateBodies(ctx context.Context, segment uint32) error
	// IsReferenced returns false only if no row has a body in segment, now or later.
	IsReferenced(ctx context.Context, segment uint32) (bool, error)
	// Flush makes the rows durable.
	Flush() error
	// WatchSnapshots returns a function that reports whether every snapshot that is open now has ended.
	WatchSnapshots() (haveEnded func() bool)
}

// Compactor compacts one log. It is safe for concurrent use.
type Compactor struct {
	log                      *segmentlog.Log
	index                    Index
	cycleCount, removedCount atomic.Uint64
	keptBytes                atomic.Uint64

	lock *semaphore.Weighted // Guards the rest.

	// The state at the start of the last cycle.
	lastStart         time.Time
	lastFloor         uint32
	lastMutationCount uint64
	lastScanDuration  time.Duration
	// minSegmentCount is the fewest segments that were below the retention floor since then.
	minSegmentCount int

	// emptied holds the segments to which no row refers. Snapshots may, until haveSnapshotsEnded.
	emptied            []uint32
	haveSnapshotsEnded func() bool
}

// New returns a compactor whose owner calls Step.
func New(log *segmentlog.Log, index Index) *Compactor {
	return &Compactor{
		log:   log,
		index: index,
		lock:  semaphore.NewWeighted(1),
		// After a start, the first cycle waits for growth or for IdleCycleInterval like any other.
		lastStart:         time.Now(),
		lastFloor:         log.GetActiveSegment(),
		lastMutationCount: math.MaxUint64,
		minSegmentCount:   len(log.ListSegments()) - 1,
	}
}

// GetCounts returns the number of cycles that relocated bodies, and of removed segments.
func (c *Compactor) GetCounts() (cycleCount, removedCount uint64) {
	return c.cycleCount.Load(), c.removedCount.Load()
}

// GetPollInterval returns PollInterval, or less while uploads may be waiting for the removal of segments.
func (c *Compactor) GetPollInterval() time.Duration {
	if space := c.log.GetSpace(); space.GarbageBytes > space.GetFreeBytes() || space.IsThrottling() {
		return PollInterval / 4
	}
	return PollInterval
}

// GetKeptBytes returns the size of the segments that the last cycle could not empty or found not worth it.
func (c *Compactor) GetKeptBytes() uint64 { return c.keptBytes.Load() }

// Step removes the empty segments, and runs a cycle if one is due.
func (c *Compactor) Step(ctx context.Context) error {
	if err := c.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.lock.Release(1)
	return c.stepLocked(ctx)
}

func (c *Compactor) stepLocked(ctx context.Context) error {
	if err := c.removeEmptied(); err != nil {
		return err
	}
	if len(c.emptied) == 0 {
		if err := c.emptySegments(ctx); err != nil {
			return err
		}
	}
	return c.removeEmptied()
}

// emptySegments sets emptied to the oldest segments that no row refers to, and to the victims of a cycle if one is due.
func (c *Compactor) emptySegments(ctx context.Context) error {
	floor, segments := c.index.GetRetentionFloor(), c.log.ListSegments()
	// The newest segment on disk may still be open for writing.
	segments = slices.DeleteFunc(segments[:len(segments)-1], func(segment segmentlog.Segment) bool { return segment.ID >= floor })
	var candidates []uint32
	for ; len(segments) > 0; segments = segments[1:] {
		if liveBytes, err := c.measureLiveBytes(ctx, segments[0].ID, 0); err != nil {
			return err
		} else if liveBytes > 0 {
			break
		}
		candidates = append(candidates, segments[0].ID)
	}
	c.minSegmentCount = min(c.minSegmentCount, len(segments))
	var remainingBytes uint64
	for _, segment := range segments {
		remainingBytes += uint64(segment.Size)
	}
	c.keptBytes.Store(min(c.keptBytes.Load(), remainingBytes))
	// A full disk gets the space of the empty segments before a cycle needs it.
	if len(segments) > 0 && c.isCycleDue(floor, len(segments)) && (len(candidates) == 0 || !c.log.IsFull()) {
		victims, err := c.runCycle(ctx, floor, segments)
		if err != nil {
			return err
		}
		candidates = append(candidates, victims...)
	}
	return c.markEmptied(ctx, candidates)
}

// markEmptied schedules the removal of those candidates that no row refers to.
func (c *Compactor) markEmptied(ctx context.Context, candidates []uint32) error {
	var emptied []uint32
	for _, segment := range candidates {
		if isReferenced, err := c.index.IsReferenced(ctx, segment); err != nil {
			return err
		} else if !isReferenced {
			emptied = append(emptied, segment)
		}
	}
	if len(emptied) == 0 {
		return nil
	}
	// After a crash, the rows must not refer to the segments again.
	if err := c.index.Flush(); err != nil {
		return err
	}
	c.emptied, c.haveSnapshotsEnded = emptied, c.index.WatchSnapshots()
	return nil
}

// removeEmptied removes the emptied segments once no snapshot can refer to them.
func (c *Compactor) removeEmptied() error {
	for len(c.emptied) > 0 && c.haveSnapshotsEnded() {
		segment := c.emptied[0]
		c.emptied = c.emptied[1:]
		if err := c.log.Remove(segment); err != nil {
			return err
		}
		c.removedCount.Add(1)
	}
	return nil
}

// RemoveAll removes every segment below the retention floor, whatever its live share. One that cannot be emptied blocks no other.
func (c *Compactor) RemoveAll(ctx context.Context) error {
	if err := c.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.lock.Release(1)
	var kept []uint32
	for floor := c.index.GetRetentionFloor(); ; {
		if err := c.stepLocked(ctx); err != nil {
			return err
		}
		if len(c.emptied) > 0 { // A snapshot still refers to them.
			if err := wait.Sleep(ctx, PollInterval); err != nil {
				return err
			}
			continue
		}
		segments := c.log.ListSegments()
		index := slices.IndexFunc(segments[:len(segments)-1], func(segment segmentlog.Segment) bool {
			return segment.ID < floor && !slices.Contains(kept, segment.ID)
		})
		if index < 0 {
			break
		}
		if err := c.emptySegment(ctx, segments[index].ID); err != nil {
			return err
		}
		if len(c.emptied) == 0 {
			kept = append(kept, segments[index].ID)
		}
	}
	if len(kept) > 0 {
		return fmt.Errorf("%d segments of the log, from segment %d on, have a body that is corrupt or does not fit on the disk", len(kept), kept[0])
	}
	return nil
}

func (c *Compactor) emptySegment(ctx context.Context, segment uint32) error {
	const attemptCount = 3 // A batch can move a body behind the walk.
	for range attemptCount {
		if err := c.index.RelocateBodies(ctx, segment); err != nil {
			return err
		}
		if err := c.markEmptied(ctx, []uint32{segment}); err != nil || len(c.emptied) > 0 {
			return err
		}
	}
	return nil
}
