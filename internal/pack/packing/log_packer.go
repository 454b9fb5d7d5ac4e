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

// Aged bodies wait until they fill 1/minPackDivisor of a pack, but for at most maxWaitFactor times the pack age.
const (
	minPackDivisor = 8
	maxWaitFactor  = 20
)

// logPacker moves bodies from the leader's log into packs.
type logPacker struct {
	*worker
	store  sharedStore
	writer *packwriter.Writer
	lock   *semaphore.Weighted // Held while bodies are being moved.

	// Only the periodic task uses these.
	schedule     roundSchedule
	waitingSince time.Time // Since when aged bodies have been too few for a pack; zero if there are none.
}

// packingRound describes one walk over the log.
type packingRound struct {
	endPosition uint64
	minCost     int64 // Of a remainder that is packed too.

	movedCost, remainingCost int64
}

func (p *logPacker) packAgedBodies(ctx context.Context) error {
	if !p.options.Packs.CanWriteFullStrength() && !p.mayPackIntoReserve() {
		return nil // The log's compaction bounds its garbage meanwhile.
	}
	round := packingRound{endPosition: p.agedPosition.Load(), minCost: p.getPackSize() / minPackDivisor}
	switch {
	case p.Group.IsLogThrottling() && p.canPackingFreeLog():
		round.minCost = 0 // Uploads wait, and one body keeps its whole segment.
	case p.schedule.isFlushDue():
		if !p.waitingSince.IsZero() && time.Since(p.waitingSince) >= maxWaitFactor*p.options.PackAge {
			round.minCost = 0
		}
	case p.schedule.isPackDue():
		round.minCost = p.getPackSize()
	default:
		return nil
	}
	if p.Group.IsLogFillingDisk() {
		round.endPosition = p.options.Log.GetEndPosition()
	}
	start := time.Now()
	err := p.runRound(scheduler.WithClass(ctx, scheduler.ClassIngest), &round)
	p.schedule.recordRound(start, &round, err)
	if err == nil && (round.movedCost > 0 || round.remainingCost == 0) {
		p.waitingSince = time.Time{}
	}
	if round.remainingCost > 0 && p.waitingSince.IsZero() {
		p.waitingSince = time.Now()
	}
	return err
}

// runRound packs the bodies of round, and sets its costs.
func (p *logPacker) runRound(ctx context.Context, round *packingRound) (err error) {
	if err := p.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.lock.Release(1)
	target := relocator{worker: p.worker, slots: p.logPacks, writer: p.writer, shared: &p.store, movedBytes: &p.packedBytes}
	var queuedCost int64
	walkError := p.Shard.WalkLogBodies(ctx, func(body shard.StoredBody) bool {
		if body.Body.Location.GetEndPosition() > round.endPosition {
			return false
		}
		queuedCost, err = queuedCost+getCost(&body), target.queueBody(ctx, body)
		return err == nil
	})
	if err = cmp.Or(err, walkError); err == nil && target.pendingCost >= round.minCost {
		err = target.flushBodies(ctx)
	}
	round.movedCost, round.remainingCost = queuedCost-target.pendingCost, target.pendingCost
	return cmp.Or(err, target.readError)
}

// mayPackIntoReserve reports whether packing would free more than it takes on file systems that have both a log and packs.
func (w *worker) mayPackIntoReserve() bool {
	return w.Group.IsLogFillingDisk() && w.options.Packs.CanPackIntoReserve(w.getPackSize())
}

// canPackingFreeLog reports whether packing frees space on the disk of this node's log. Three copies in packs on the same file system free none.
func (s *Service) canPackingFreeLog() bool {
	return s.options.Packs.CanPackIntoReserve(s.getPackSize()) || (s.options.FindLogDisk().ID == 0 && s.options.Packs.CanWriteFullStrength())
}
