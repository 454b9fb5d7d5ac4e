package packing

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/packwriter"
)

const (
	roundsPerPackAge = 8
	// Aged bodies wait until they fill 1/minPackDivisor of a pack, but for at most maxWaitFactor times the pack age.
	minPackDivisor = 8
	maxWaitFactor  = 20
	// drainAgeFactor multiplies the pack age while the node sends or receives a drain, which needs the same
	// network and disks. So a short drain has them to itself, and a long one cannot fill the log.
	drainAgeFactor = 4
)

// logPacker moves bodies from the leader's log into packs.
type logPacker struct {
	*worker
	writer *packwriter.Writer
	lock   *semaphore.Weighted // Held while bodies are being moved.

	// Only the periodic task uses these.
	samples      []logSample // Not yet aged, oldest first.
	agedPosition uint64      // Of the latest sample that has aged.
	backlogBytes int64       // Of the shard, at the last sample.
	waitingSince time.Time   // Since when aged bodies have been too few for a pack; zero if there are none.
}

// logSample dates a position of the log by the leader's monotonic clock.
type logSample struct {
	takenAt  time.Time
	position uint64
}

// advanceAgedPosition takes a sample, and consumes those that have reached the pack age.
func (p *logPacker) advanceAgedPosition() {
	age, backlogBytes := p.options.PackAge, p.Shard.GetBacklogBytes()
	if p.options.GetConfiguration().HasUndrainedEpoch() && (p.options.Scheduler.IsDraining() || backlogBytes < p.backlogBytes) {
		age *= drainAgeFactor
	}
	for len(p.samples) > 0 && time.Since(p.samples[0].takenAt) >= age {
		p.agedPosition, p.samples = p.samples[0].position, p.samples[1:]
	}
	p.samples, p.backlogBytes = append(p.samples, logSample{takenAt: time.Now(), position: p.options.Log.GetEndPosition()}), backlogBytes
}

func (p *logPacker) packAgedBodies(ctx context.Context) error {
	p.advanceAgedPosition()
	if !p.options.Packs.CanWriteFullStrength() {
		return nil // The log's compaction bounds its garbage meanwhile.
	}
	position, minCost := p.agedPosition, p.getPackSize()/minPackDivisor
	if log := p.options.Log; log.GetSpace().GetFreeBytes() < log.GetStatistics().SizeBytes {
		position = log.GetEndPosition() // The log is filling its disk.
	}
	if !p.waitingSince.IsZero() && time.Since(p.waitingSince) >= maxWaitFactor*p.options.PackAge {
		minCost = 0
	}
	hasMoved, hasRemainder, err := p.packBodies(scheduler.WithClass(ctx, scheduler.ClassIngest), position, minCost)
	if err == nil && (hasMoved || !hasRemainder) {
		p.waitingSince = time.Time{}
	}
	if hasRemainder && p.waitingSince.IsZero() {
		p.waitingSince = time.Now()
	}
	return err
}

// packBodies packs the bodies up to a position of the log, except for a remainder below minCost.
func (p *logPacker) packBodies(ctx context.Context, position uint64, minCost int64) (hasMoved, hasRemainder bool, err error) {
	if err := p.lock.Acquire(ctx, 1); err != nil {
		return false, false, err
	}
	defer p.lock.Release(1)
	target, bodyCount := relocator{worker: p.worker, slots: p.logPacks, writer: p.writer, movedBytes: &p.packedBytes}, 0
	walkError := p.Shard.WalkLogBodies(ctx, func(body shard.StoredBody) bool {
		if body.Body.Location.GetEndPosition() > position {
			return false
		}
		bodyCount, err = bodyCount+1, target.queueBody(ctx, body)
		return err == nil
	})
	if err = cmp.Or(err, walkError); err == nil && target.pendingCost >= minCost {
		err = target.flushBodies(ctx)
	}
	return bodyCount > len(target.pending), len(target.pending) > 0, cmp.Or(err, target.readError)
}
