package packing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/feed/feedrpc"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/packwriter"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	erasureCheckInterval = 30 * time.Second
	// erasuresPerDeadline leaves the rest of the deadline to the nodes, which then erase their files.
	erasuresPerDeadline = 4
	// retriesPerDeadline gives the share of the deadline for which a manifest that cannot be trimmed is retried.
	retriesPerDeadline = 16
	// manifestBatchBytes is the size at which trimmed manifests are written as a pack.
	manifestBatchBytes = 8 << 20
)

var errManifestsUntrimmed = errors.New("some manifests are not trimmed")

// eraser removes the names of deleted objects from a shard's manifests, drain logs and queues.
type eraser struct {
	*reclaimer
	termStart time.Time
}

func (e *eraser) eraseIfDue(ctx context.Context) error {
	age := e.options.Now().Sub(time.UnixMilli(e.Shard.GetErasure().StartedAt))
	deadline := e.options.GetConfiguration().Settings.GetErasureDeadline()
	// A new leader has more urgent work. The age is negative after a step of the clock.
	if time.Since(e.termStart) < erasureCheckInterval || age.Abs() < deadline/erasuresPerDeadline {
		return nil
	}
	ctx = scheduler.WithClass(ctx, scheduler.ClassMaintenance)
	if e.Shard.GetErasure().Number == 0 {
		return e.runFirstErasure(ctx, deadline)
	}
	return e.eraseNames(ctx, age.Abs() >= deadline/erasuresPerDeadline+deadline/retriesPerDeadline)
}

// runFirstErasure starts the retry period in the shard's state if a manifest cannot be trimmed, so that a change of leader does not extend it.
// The recorded StartedAt makes the next erasure due at once. It precedes the manifests, because any term of erasureCheckInterval runs the first erasure.
func (e *eraser) runFirstErasure(ctx context.Context, deadline time.Duration) error {
	err := e.eraseNames(ctx, false)
	if errors.Is(err, errManifestsUntrimmed) && e.Shard.GetErasure().Number == 0 {
		return errors.Join(err, e.Commit(ctx, &shard.FinishErasure{StartedAt: e.options.Now().Add(-deadline / erasuresPerDeadline).UnixMilli()}))
	}
	return err
}

// eraseNames fails if a manifest cannot be read or replaced, unless isUrgent. It then discards that manifest.
func (e *eraser) eraseNames(ctx context.Context, isUrgent bool) error {
	if err := e.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer e.lock.Release(1)
	command := &shard.FinishErasure{StartedAt: e.options.Now().UnixMilli()}
	if err := errors.Join(e.eraseDrainedKeys(ctx), feedrpc.ErasePurgedEntries(ctx, e.Leader, e.options.Scheduler)); err != nil {
		return err
	}
	outdated, err := e.listOutdatedPacks(ctx)
	if err != nil {
		return err
	}
	untrimmed, err := e.trimManifests(ctx, outdated)
	if err != nil && isUrgent && ctx.Err() == nil {
		e.Logger.Warn("discarding manifests that cannot be trimmed", "count", len(untrimmed), "error", err)
		err = e.discardManifests(ctx, untrimmed)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errManifestsUntrimmed, err)
	}
	return e.Commit(ctx, command)
}

func (e *eraser) eraseDrainedKeys(ctx context.Context) (err error) {
	if e.options.GetConfiguration().ClusterVersion < release.VersionKeyUnits {
		return nil
	}
	for scan := e.Shard.NewDrainLogScan(); err == nil && !scan.IsFinished(); {
		var command shard.EraseDrainedKeys
		err = e.options.Scheduler.RunSlice(ctx, func() (err error) {
			command, err = scan.PlanErasure()
			return err
		})
		if err == nil && len(command.Rows) > 0 {
			err = e.Commit(ctx, &command)
		}
	}
	return err
}

func (e *eraser) listOutdatedPacks(ctx context.Context) (outdated []*shard.PackUsage, err error) {
	err = e.scanUsages(ctx, func(usage *shard.PackUsage) {
		if usage.IsManifestOutdated() {
			outdated = append(outdated, usage)
		}
	})
	return outdated, err
}

// discardManifests erases the keys of manifests. A rewrite of their packs then scans the rows.
func (e *eraser) discardManifests(ctx context.Context, usages []*shard.PackUsage) error {
	updates := make([]shard.ManifestUpdate, len(usages))
	for index, usage := range usages {
		updates[index] = shard.ManifestUpdate{Pack: usage.Number, IsLost: true}
	}
	return e.commitUpdates(ctx, updates)
}

// checkedManifest is a pack's manifest after its rows were looked up.
type checkedManifest struct {
	usage   *shard.PackUsage
	trimmed shard.Manifest // Nil if no dead entry has an object's name.
}

// trimManifests continues after a failure. It returns the packs whose manifests remain, and the first error.
func (e *eraser) trimManifests(ctx context.Context, usages []*shard.PackUsage) (untrimmed []*shard.PackUsage, firstError error) {
	for len(usages) > 0 {
		var batch []checkedManifest
		for size := 0; len(usages) > 0 && size < manifestBatchBytes; usages = usages[1:] {
			if keys, bodies, err := e.listLiveBodies(ctx, usages[0]); err != nil {
				untrimmed, firstError = append(untrimmed, usages[0]), cmp.Or(firstError, err)
			} else {
				trimmed := trimManifest(keys, bodies)
				batch, size = append(batch, checkedManifest{usages[0], trimmed}), size+len(trimmed)
			}
		}
		if err := e.commitManifests(ctx, batch); err != nil {
			firstError = cmp.Or(firstError, err)
			for _, checked := range batch {
				untrimmed = append(untrimmed, checked.usage)
			}
		}
	}
	return untrimmed, firstError
}

// trimManifest returns the manifest of liveBodies, or nil if it would have as many names as keys.
func trimManifest(keys []shard.BodyKey, liveBodies []shard.StoredBody) shard.Manifest {
	trimmed, deadNameCount := shard.NewManifest(), 0
	for _, key := range keys {
		if key.HasObjectName() {
			deadNameCount++
		}
	}
	for _, body := range liveBodies {
		if trimmed.Add(body.Key); body.Key.HasObjectName() {
			deadNameCount--
		}
	}
	if deadNameCount == 0 {
		return nil
	}
	return trimmed
}

func (e *eraser) commitManifests(ctx context.Context, batch []checkedManifest) (err error) {
	var target *packwriter.Pack
	if slices.ContainsFunc(batch, func(checked checkedManifest) bool { return checked.trimmed != nil }) {
		if target, err = e.writer.Open(ctx, nil); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, target.Close(ctx)) }()
	}
	updates := make([]shard.ManifestUpdate, len(batch))
	for index, checked := range batch {
		updates[index] = shard.ManifestUpdate{Pack: checked.usage.Number, ListedCount: checked.usage.ReferenceCount}
		if checked.trimmed != nil {
			updates[index].Trimmed = target.Add(shard.MakeManifestBodyKey(checked.usage.Number), checked.trimmed)
		}
	}
	if target != nil {
		if err := target.Commit(ctx, pack.FullStrength); err != nil {
			return err
		}
	}
	return e.commitUpdates(ctx, updates)
}

func (e *eraser) commitUpdates(ctx context.Context, updates []shard.ManifestUpdate) error {
	for step := range slices.Chunk(updates, shard.MaxRelocationsPerCommand) {
		if result, err := e.CommitPackCommand(ctx, &shard.UpdateManifests{Updates: step}); err != nil {
			return err
		} else if result.IsRefused {
			return fmt.Errorf("update the manifests from that of pack %d on: their new pack is closed", step[0].Pack)
		}
	}
	return nil
}
