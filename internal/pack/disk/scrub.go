package disk

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/storage/scrub"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	scrubFile = "scrub.json"
	// scrubSaveInterval is the time between two saves of the position, and before a retry.
	scrubSaveInterval = time.Minute
)

// ScrubState is the position of the periodic scrub of a disk. It survives a restart.
type ScrubState struct {
	scrub.State
	// The pass has verified the fragments before PackNumber of Shard.
	Shard      topology.ShardID `json:"shard"`
	PackNumber uint64           `json:"pack_number"`
}

// ScrubResult counts the fragments of one pass.
type ScrubResult struct {
	VerifiedFragments, DamagedFragments int
}

// Add adds the counts of other to r.
func (r *ScrubResult) Add(other ScrubResult) {
	r.VerifiedFragments += other.VerifiedFragments
	r.DamagedFragments += other.DamagedFragments
}

// Scrub verifies every fragment now. The damaged ones appear in ListDamaged.
func (d *Disk) Scrub(ctx context.Context) (ScrubResult, error) {
	result, err := d.verifyFragments(ctx, ScrubState{}, func(ScrubState) error { return nil })
	if err == nil {
		d.updateHealth(func(h *health) { h.scrub.CompletedAt = d.options.Now() })
	}
	return result, err
}

// runScrubber verifies each fragment when it is due. After a downtime it catches up.
func (d *Disk) runScrubber(ctx context.Context) {
	for wait.Sleep(ctx, checkInterval) == nil {
		if d.GetStatus().State.IsLost() {
			continue
		}
		if err := d.continueScrub(ctx); err != nil && ctx.Err() == nil {
			d.options.Logger.Warn("scrub was interrupted", "directory", d.directory, "error", err.Error())
			_ = wait.Sleep(ctx, scrubSaveInterval)
		}
	}
}

func (d *Disk) continueScrub(ctx context.Context) error {
	state, savedAt := d.loadScrubState(), time.Time{}
	waitUntilDue := func(position ScrubState) error {
		if d.publishScrubState(position); time.Since(savedAt) >= scrubSaveInterval || position.Progress == 1 {
			d.saveScrubState()
			savedAt = time.Now()
		}
		return wait.Sleep(ctx, position.GetDueTime(d.options.ScrubDeadline).Sub(d.options.Now()))
	}
	if state.Progress < 1 {
		if _, err := d.verifyFragments(ctx, state, waitUntilDue); err != nil {
			return err
		}
		state.Progress, state.CompletedAt = 1, d.options.Now()
	}
	if err := waitUntilDue(state); err != nil {
		return err
	}
	d.publishScrubState(ScrubState{State: state.StartPass(d.options.Now())})
	return nil
}

// verifyFragments continues the pass at position, and calls beforeFragment with each new position.
func (d *Disk) verifyFragments(ctx context.Context, position ScrubState, beforeFragment func(ScrubState) error) (result ScrubResult, err error) {
	ctx, diskID := scheduler.WithClass(ctx, scheduler.ClassMaintenance), d.GetID()
	for ; int(position.Shard) < d.options.ShardCount; position.Shard, position.PackNumber = position.Shard+1, 0 {
		ids, err := d.ListFragments(ctx, position.Shard)
		if err != nil {
			return result, err
		}
		slices.SortFunc(ids, func(x, y pack.FragmentID) int { return cmp.Compare(x.Pack.Number, y.Pack.Number) })
		for index, id := range ids {
			if id.Pack.Number < position.PackNumber {
				continue
			}
			position.PackNumber = id.Pack.Number
			position.Progress = (float64(position.Shard) + (float64(index)+0.5)/float64(len(ids))) / float64(d.options.ShardCount)
			if err := cmp.Or(beforeFragment(position), d.CheckAttached(diskID)); err != nil {
				return result, err
			}
			if err := ignoreNotExist(d.Verify(ctx, id)); errors.Is(err, ErrDamaged) {
				result.DamagedFragments++
			} else if err != nil {
				return result, err
			}
			result.VerifiedFragments++
		}
	}
	return result, d.CheckAttached(diskID)
}

// loadScrubState starts a new pass if the state is absent, unreadable or from the future.
func (d *Disk) loadScrubState() ScrubState {
	state := d.GetStatus().Scrub
	if state.StartedAt.IsZero() {
		_ = atomicfile.ReadJSON(d.fs, d.fs.PathJoin(d.directory, scrubFile), &state)
	}
	if now := d.options.Now(); !state.IsResumable(now) {
		return ScrubState{State: state.StartPass(now)}
	}
	return state
}

func (d *Disk) publishScrubState(state ScrubState) {
	d.updateHealth(func(h *health) {
		if h.scrub.CompletedAt.After(state.CompletedAt) {
			state.CompletedAt = h.scrub.CompletedAt
		}
		h.scrub = state
	})
}

// saveScrubState ignores a failure, which at worst repeats a part of the pass.
func (d *Disk) saveScrubState() {
	defer d.operations.endOperation(d.operations.beginOperation())
	_ = d.observeError(atomicfile.WriteJSON(d.fs, d.fs.PathJoin(d.directory, scrubFile), d.GetStatus().Scrub))
}
