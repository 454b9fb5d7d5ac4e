package packing

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/pack/packwriter"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	// Aged bodies wait until they fill 1/minPackDivisor of a pack, but for at most maxWaitFactor times the pack age.
	minPackDivisor = 8
	maxWaitFactor  = 20
	// spreadDuration is the time over which the transfers and commands of one complete pack, or of a longer round, are spaced.
	spreadDuration = 2 * time.Second
	// Once a round has exceeded maxRoundPackCount and maxRoundDuration, the shard admits uploads
	// at uploadShare of the rate at which it packs, until a round has fewer packs.
	maxRoundPackCount = 16
	maxRoundDuration  = 10 * time.Second
	uploadShare       = 0.9
)

// logPacker moves bodies from the leader's log into packs. A round packs those that had aged
// at its start, so its cost shows how far packing is behind.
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
	// wrapWrite, if set, runs write for each pack, whose bodies have the given cost.
	wrapWrite func(ctx context.Context, cost int64, write func(context.Context) error) error

	movedCost, remainingCost int64
}

func (p *logPacker) packAgedBodies(ctx context.Context) error {
	limits := p.options.UploadLimits
	if !p.options.Packs.CanWriteFullRedundancy() {
		limits.RemoveLimit(p.ID)
		return nil // The log's compaction bounds its garbage meanwhile.
	}
	round := packingRound{endPosition: p.agedPosition.Load(), minCost: p.getPackSize() / minPackDivisor}
	switch {
	case !p.waitingSince.IsZero() && time.Since(p.waitingSince) >= maxWaitFactor*p.options.PackAge && p.schedule.isFlushDue():
		round.minCost = 0
	case p.schedule.isFlushDue():
	case p.schedule.isPackDue():
		round.minCost = p.getPackSize()
	default:
		return nil
	}
	if p.isLogFillingDisk() {
		round.endPosition = p.options.Log.GetEndPosition()
	}
	start, maxRoundCost := time.Now(), maxRoundPackCount*p.getPackSize()
	round.wrapWrite = func(ctx context.Context, cost int64, write func(context.Context) error) error {
		roundCost, writeStart := max(p.schedule.lastMovedCost, round.movedCost+cost), time.Now()
		err := write(p.spreadWork(ctx, roundCost, spreadDuration))
		if err == nil && roundCost > maxRoundCost && time.Since(start) > maxRoundDuration {
			limits.SetLimit(p.ID, uploadShare*float64(cost)/time.Since(writeStart).Seconds())
		}
		return err
	}
	err := p.runRound(admission.WithClass(ctx, admission.ClassIngest), &round)
	p.schedule.recordRound(start, &round, err)
	if err != nil || round.movedCost <= maxRoundCost {
		limits.RemoveLimit(p.ID)
	}
	if err == nil && (round.movedCost > 0 || round.remainingCost == 0) {
		p.waitingSince = time.Time{}
	}
	if round.remainingCost > 0 && p.waitingSince.IsZero() {
		p.waitingSince = time.Now()
	}
	return err
}

func (s *Service) isLogFillingDisk() bool {
	return s.options.Log.GetSpace().GetFreeBytes() < s.options.Log.GetStatistics().SizeBytes
}

// spreadWork returns a context in which work of the given cost takes about duration, unless space is short.
// Less work proceeds at one complete pack per spreadDuration, because a pack occupies memory.
func (s *Service) spreadWork(ctx context.Context, cost int64, duration time.Duration) context.Context {
	if s.isLogFillingDisk() {
		return ctx
	}
	return admission.WithRateLimit(ctx, admission.Rate(max(float64(cost)/duration.Seconds(), maxPackBytes/spreadDuration.Seconds())))
}

// runRound packs the bodies of round, and sets its costs.
func (p *logPacker) runRound(ctx context.Context, round *packingRound) (err error) {
	if err := p.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.lock.Release(1)
	target := relocator{worker: p.worker, slots: p.logPacks, writer: p.writer, movedBytes: &p.packedBytes, shared: &p.store}
	flushBodies := func() (err error) {
		cost := target.pendingCost
		if round.wrapWrite == nil {
			err = target.flushBodies(ctx)
		} else {
			err = round.wrapWrite(ctx, cost, target.flushBodies)
		}
		round.movedCost += cost
		return err
	}
	walkError := p.Shard.WalkLogBodies(ctx, func(body shard.StoredBody) bool {
		if body.Body.Location.GetEndPosition() > round.endPosition {
			return false
		}
		if isComplete := target.addBody(body); isComplete {
			err = flushBodies()
		}
		return err == nil
	})
	if err = cmp.Or(err, walkError); err == nil && target.pendingCost >= max(round.minCost, 1) {
		err = flushBodies()
	}
	round.remainingCost = target.pendingCost
	return cmp.Or(err, target.readError)
}
