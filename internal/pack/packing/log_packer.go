package packing

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/pack/packwriter"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	roundsPerPackAge = 8
	// Aged bodies wait until they fill 1/minPackDivisor of a pack, but for at most maxWaitFactor times the pack age.
	minPackDivisor = 8
	maxWaitFactor  = 20
	// maxPostponedAges is the number of pack ages by which a drain can postpone packing and reclaiming. So a
	// short drain has the network and the disks to itself, and a long one cannot fill them.
	maxPostponedAges = 3
	// After a drain, packing exceeds the rate of uploads by 1/catchUpDivisor until it has caught up.
	catchUpDivisor = 4
)

// logPacker moves bodies from the leader's log into packs.
type logPacker struct {
	*worker
	writer  *packwriter.Writer
	lock    *semaphore.Weighted // Held while bodies are being moved.
	limiter uploadLimiter

	// Only the periodic task uses these.
	ages         logAges
	backlogBytes int64     // Of the shard, in the last round.
	waitingSince time.Time // Since when aged bodies have been too few for a pack; zero if there are none.
}

// logAges tracks the position of the log before which bodies are old enough to be packed.
type logAges struct {
	samples      []logSample   // Not yet aged, oldest first.
	agedPosition uint64        // Of the latest sample that has aged.
	postponement time.Duration // Caused by drains.
}

// logSample dates a position of the log by the leader's monotonic clock.
type logSample struct {
	takenAt  time.Time
	position uint64
}

// advanceAgedPosition adds a sample at endPosition, and consumes those that have reached packAge plus the postponement.
func (a *logAges) advanceAgedPosition(endPosition uint64, packAge time.Duration, isDraining bool) {
	if len(a.samples) > 0 {
		if elapsed := time.Since(a.samples[len(a.samples)-1].takenAt); isDraining {
			a.postponement = min(a.postponement+elapsed, maxPostponedAges*packAge)
		} else {
			a.postponement = max(a.postponement-elapsed/catchUpDivisor, 0)
		}
	}
	for len(a.samples) > 0 && time.Since(a.samples[0].takenAt) >= packAge+a.postponement {
		a.agedPosition, a.samples = a.samples[0].position, a.samples[1:]
	}
	a.samples = append(a.samples, logSample{takenAt: time.Now(), position: endPosition})
}

// observeDrain reports whether the node is receiving a drain, or the shard has sent part of one since the last call.
func (p *logPacker) observeDrain() bool {
	previousBytes := p.backlogBytes
	p.backlogBytes = p.Shard.GetBacklogBytes()
	return p.options.GetConfiguration().HasUndrainedEpoch() && (p.options.Scheduler.IsDraining() || p.backlogBytes < previousBytes)
}

func (p *logPacker) packAgedBodies(ctx context.Context) error {
	p.ages.advanceAgedPosition(p.options.Log.GetEndPosition(), p.options.PackAge, p.observeDrain())
	if !p.options.Packs.CanWriteFullStrength() {
		p.limiter.removeLimit()
		return nil // The log's compaction bounds its garbage meanwhile.
	}
	position, minCost := p.ages.agedPosition, p.getPackSize()/minPackDivisor
	if p.Group.IsLogFillingDisk() {
		position = p.options.Log.GetEndPosition()
	}
	if !p.waitingSince.IsZero() && time.Since(p.waitingSince) >= maxWaitFactor*p.options.PackAge {
		minCost = 0
	}
	hasMoved, hasRemainder, err := p.packBodies(scheduler.WithClass(ctx, scheduler.ClassIngest), position, minCost, &p.limiter)
	if err == nil && (hasMoved || !hasRemainder) {
		p.waitingSince = time.Time{}
	}
	if hasRemainder && p.waitingSince.IsZero() {
		p.waitingSince = time.Now()
	}
	return err
}

// packBodies packs the bodies up to a position of the log, except for a remainder below minCost.
// While the log of a voter is filling its disk, it reports its rate to limiter.
func (p *logPacker) packBodies(ctx context.Context, position uint64, minCost int64, limiter *uploadLimiter) (hasMoved, hasRemainder bool, err error) {
	if err := p.lock.Acquire(ctx, 1); err != nil {
		return false, false, err
	}
	defer p.lock.Release(1)
	limiter.beginRound()
	observePack := func(cost int64) {
		if p.Group.IsLogFillingDisk() {
			limiter.observePack(cost)
		} else {
			p.limiter.removeLimit() // The log can buffer the uploads, whatever delays packing.
		}
	}
	target, bodyCount := relocator{worker: p.worker, slots: p.logPacks, writer: p.writer, movedBytes: &p.packedBytes, observePack: observePack}, 0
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
	limiter.endRound(err)
	return bodyCount > len(target.pending), len(target.pending) > 0, cmp.Or(err, target.readError)
}
