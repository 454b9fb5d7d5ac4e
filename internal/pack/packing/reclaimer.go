package packing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/pack/packwriter"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	// A full cluster reclaims at every check, and any other at most reclaimRoundsPerPackAge times in a pack age.
	reclaimChecksPerPackAge = 90
	reclaimRoundsPerPackAge = 3
	// The rows that one scheduler slice reads in order, and by key.
	scanStepLength, lookupStepLength = 1024, 128
)

// errUnreadableBodies reports a round that has moved every body that it could read.
var errUnreadableBodies = errors.New("unreadable bodies stay in their packs")

// reclaimer rewrites packs. It reads their counters and manifests, and scans the records only if a manifest is lost.
type reclaimer struct {
	*worker
	writer *packwriter.Writer
	lock   *semaphore.Weighted // Held during a round.

	// Only the periodic task uses these.
	lowestDeadShare float64 // Since the term began or a drain ended.
	lastRoundAt     time.Time
	settledTotals   shard.PackTotals // As of the last round that found nothing to do.
	settledPolicy   reclaimPolicy
}

// reserveStore may write into the reserve of full disks, because a rewrite frees more than it takes.
type reserveStore struct{ packs *packstore.Store }

// Write implements packwriter.Store. It always reaches full strength.
func (s reserveStore) Write(ctx context.Context, id pack.ID, data []byte, _ pack.Strength) (pack.Layout, error) {
	return s.packs.WriteIntoReserve(ctx, id, data)
}

// isFull includes disks that garbage is about to fill.
func (r *reclaimer) isFull() bool {
	return r.options.Log.IsFull() || r.options.Packs.IsFull() || r.IsFreeingUrgent()
}

func (r *reclaimer) reclaimIfDue(ctx context.Context) error {
	policy, interval := steadyPolicy, r.options.PackAge/reclaimRoundsPerPackAge
	if r.options.Scheduler.IsDraining() {
		interval, r.lowestDeadShare = maxPostponedAges*r.options.PackAge, 1
	}
	if r.isFull() {
		policy = aggressivePolicy
	} else if time.Since(r.lastRoundAt) < interval || !r.options.Packs.CanWriteFullStrength() {
		return nil
	}
	totals, err := r.Shard.GetPackTotals()
	r.lastRoundAt, r.lowestDeadShare = time.Now(), min(r.lowestDeadShare, getShardDeadShare(totals))
	if err != nil || (totals == r.settledTotals && policy == r.settledPolicy) {
		return err
	}
	isSettled, err := r.runRound(ctx, policy, r.selectClass)
	if isSettled {
		r.settledTotals, r.settledPolicy = totals, policy
	}
	return err
}

// selectClass returns the class of the periodic task, which yields to users unless that is too slow.
func (r *reclaimer) selectClass() scheduler.Class {
	totals, _ := r.Shard.GetPackTotals() // The round reports a failure of the index.
	if r.isFull() || getShardDeadShare(totals) > max(r.lowestDeadShare, steadyPolicy.maxShardDeadShare)+maxDeadShareRise {
		return scheduler.ClassIngest
	}
	return scheduler.ClassMaintenance
}

// runRound rewrites the packs that policy selects, each in the class that selectClass then returns. It reports whether there
// were none, and none can be selected until the totals change.
func (r *reclaimer) runRound(ctx context.Context, policy reclaimPolicy, selectClass func() scheduler.Class) (isSettled bool, err error) {
	if err := r.lock.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer r.lock.Release(1)
	for {
		victims, hasOpenPack, err := r.selectVictims(scheduler.WithClass(ctx, selectClass()), policy)
		if err != nil || len(victims) == 0 {
			return err == nil && !hasOpenPack, err
		}
		if dependents, err := r.ListDependentReplicas(ctx); err != nil || len(dependents) > 0 {
			return false, cmp.Or(err, fmt.Errorf("the replicas on %v lag, and still need the packs that a rewrite would replace", dependents))
		}
		if err := r.rewritePacks(ctx, victims, selectClass); err != nil || len(victims) < maxVictimCount {
			return false, err
		}
	}
}

func (r *reclaimer) selectVictims(ctx context.Context, policy reclaimPolicy) (victims []*shard.PackUsage, hasOpenPack bool, err error) {
	selector := victimSelector{policy: policy, packSize: r.getPackSize()}
	err = r.scanUsages(ctx, func(usage *shard.PackUsage) {
		selector.considerPack(usage)
		hasOpenPack = hasOpenPack || usage.IsOpen
	})
	totals, totalsError := r.Shard.GetPackTotals()
	return selector.listVictims(totals), hasOpenPack, cmp.Or(err, totalsError)
}

func (r *reclaimer) scanUsages(ctx context.Context, visit func(*shard.PackUsage)) (err error) {
	for from, count := uint64(0), scanStepLength; count == scanStepLength && err == nil; {
		count = 0
		err = r.options.Scheduler.RunSlice(ctx, func() error {
			return r.Shard.ScanPackUsages(from, func(usage *shard.PackUsage) bool {
				visit(usage)
				from, count = usage.Number+1, count+1
				return count < scanStepLength
			})
		})
	}
	return err
}

// rewritePacks moves every body out of victims. The shard drops each with its last body.
func (r *reclaimer) rewritePacks(ctx context.Context, victims []*shard.PackUsage, selectClass func() scheduler.Class) error {
	target := &relocator{worker: r.worker, slots: r.rewrites, writer: r.writer, movedBytes: &r.rewrittenBytes}
	unlisted := map[uint64]bool{} // The victims with more references than their manifest leads to.
	listOtherBodies := r.Shard.ListMovedBodies
	for _, usage := range victims {
		ctx := scheduler.WithClass(ctx, selectClass())
		_, bodies, err := r.listLiveBodies(ctx, usage)
		if errors.Is(err, shard.ErrManifestLost) {
			listOtherBodies, err = r.Shard.ListPackedBodies, nil
		}
		if target.readError = cmp.Or(target.readError, err); int64(len(bodies)) < usage.ReferenceCount {
			unlisted[usage.Number] = true
		}
		for _, body := range bodies {
			if err := target.queueBody(ctx, body); err != nil {
				return err
			}
		}
	}
	ctx = scheduler.WithClass(ctx, selectClass())
	if err := r.addUnlistedBodies(ctx, target, unlisted, listOtherBodies); err != nil {
		return err
	}
	if err := target.flushBodies(ctx); err != nil {
		return err
	}
	if target.readError != nil {
		return fmt.Errorf("%w: %w", errUnreadableBodies, target.readError)
	}
	return nil
}

// listLiveBodies returns the keys in a pack's manifest, and the bodies that their rows have in the pack, in its order.
func (r *reclaimer) listLiveBodies(ctx context.Context, usage *shard.PackUsage) (keys []shard.BodyKey, bodies []shard.StoredBody, err error) {
	if keys, err = r.Shard.ReadManifest(ctx, usage); err != nil {
		return nil, nil, err
	}
	for step := range slices.Chunk(keys, lookupStepLength) {
		err := r.options.Scheduler.RunSlice(ctx, func() error {
			found, err := r.Shard.FindPackedBodies(usage.Number, step)
			bodies = append(bodies, found...)
			return err
		})
		if err != nil {
			return nil, nil, err
		}
	}
	slices.SortFunc(bodies, func(a, b shard.StoredBody) int { return cmp.Compare(a.Body.Packed.Offset, b.Body.Packed.Offset) })
	// A manifest names a key once for each of its versions in the pack.
	return keys, slices.CompactFunc(bodies, func(a, b shard.StoredBody) bool { return a.Body == b.Body }), nil
}

// addUnlistedBodies adds the bodies that listBodies finds in the given packs.
func (r *reclaimer) addUnlistedBodies(ctx context.Context, target *relocator, packs map[uint64]bool,
	listBodies func(from shard.BodyKey, rowLimit int) ([]shard.StoredBody, shard.BodyKey, error),
) error {
	for next := (shard.BodyKey{}); next != nil && len(packs) > 0; {
		var bodies []shard.StoredBody
		err := r.options.Scheduler.RunSlice(ctx, func() (err error) {
			bodies, next, err = listBodies(next, scanStepLength)
			return err
		})
		for index := 0; index < len(bodies) && err == nil; index++ {
			if packs[bodies[index].Body.Packed.Pack] {
				err = target.queueBody(ctx, bodies[index])
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
