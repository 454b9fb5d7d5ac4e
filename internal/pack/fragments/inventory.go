package fragments

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/topology"
)

// A disk takes an inventory when it enters service, when its files may have been replaced, and after every restore. It then pauses for
// inventoryPauseFactor times the duration of the last one, within these bounds, less a random part of up to half.
const (
	inventoryPauseFactor = 1000
	minInventoryPause    = time.Minute
	maxInventoryPause    = 6 * time.Hour
)

// inventory is the result of comparing a disk with pack tables.
type inventory struct {
	pending      []pack.FragmentID // Unplaced, but not orphans.
	absentCount  int
	failedShards []topology.ShardID
}

// TakeInventory compares a disk of the node with the tables of shards, or of all if there
// are none. It returns the number of absent fragments, which those shards then rebuild.
func (s *Service) TakeInventory(ctx context.Context, id topology.DiskID, shards ...topology.ShardID) (absentCount int, _ error) {
	d := s.options.Disks.Find(id)
	if d == nil {
		return 0, fmt.Errorf("disk %s is not attached", id)
	}
	if len(shards) == 0 {
		shards = s.listShards()
	}
	result, err := collector{s, d, id}.takeInventory(scheduler.WithClass(ctx, scheduler.ClassMaintenance), shards)
	return result.absentCount, err
}

func (c collector) newInventoryTask() func(context.Context) error {
	var remaining []topology.ShardID
	var generation, invalidationCount uint64
	var dueAt time.Time
	return func(ctx context.Context) error {
		isDue := len(remaining) == 0 && time.Until(dueAt) <= 0
		currentGeneration, currentCount := c.getCluster().GetPackTableGeneration(), c.disk.GetInvalidationCount()
		if isDue || currentGeneration != generation || currentCount != invalidationCount {
			remaining, generation, invalidationCount = c.listShards(), currentGeneration, currentCount
		}
		if len(remaining) == 0 {
			return nil
		}
		start := time.Now()
		result, err := c.takeInventory(ctx, remaining)
		if remaining = result.failedShards; err != nil {
			return err
		}
		pause := minInventoryPause
		if c.disk.GetStatus().InventoryGeneration == generation { // The first inventory also waits for elections.
			pause = min(max(inventoryPauseFactor*time.Since(start), minInventoryPause), maxInventoryPause)
		}
		dueAt = time.Now().Add(pause - rand.N(pause/2))
		c.disk.MarkInventoried(c.id, generation, invalidationCount)
		return nil
	}
}

func (c collector) takeInventory(ctx context.Context, shards []topology.ShardID) (result inventory, failures error) {
	for _, shard := range shards {
		if err := ctx.Err(); err != nil {
			result.failedShards = shards
			return result, err
		}
		if err := c.compareShard(ctx, shard, &result); err != nil {
			result.failedShards, failures = append(result.failedShards, shard), errors.Join(failures, err)
		}
	}
	return result, failures
}

// compareShard reads the table before the directory, so a placed fragment that is not listed is lost. It adds to result.
func (c collector) compareShard(ctx context.Context, shard topology.ShardID, result *inventory) error {
	absent, err := c.fetchPlaced(ctx, shard)
	if err != nil {
		return err
	}
	listed, err := c.disk.ListFragments(ctx, shard)
	if err := errors.Join(err, c.disk.CheckAttached(c.id)); err != nil {
		return err
	}
	var unplaced, corrupt []pack.FragmentID
	for _, id := range listed {
		if !absent[id] {
			unplaced = append(unplaced, id)
		} else if c.disk.IsCorrupt(id) {
			corrupt = append(corrupt, id)
		}
		delete(absent, id)
	}
	if len(absent) > 0 { // Some may have been released and deleted meanwhile.
		isPlaced, err := c.fetchPlaced(ctx, shard)
		if err != nil {
			return err
		}
		maps.DeleteFunc(absent, func(id pack.FragmentID, _ bool) bool { return !isPlaced[id] })
	}
	damageError := c.markDamaged(ctx, shard, slices.AppendSeq(corrupt, maps.Keys(absent)))
	pending, err := c.deleteOrphans(ctx, shard, unplaced)
	result.pending, result.absentCount = append(result.pending, pending...), result.absentCount+len(absent)
	return errors.Join(damageError, err)
}

// fetchPlaced returns the set of fragments that the table of shard places on the disk.
func (c collector) fetchPlaced(ctx context.Context, shard topology.ShardID) (map[pack.FragmentID]bool, error) {
	isPlaced := map[pack.FragmentID]bool{}
	return isPlaced, c.scanPlaced(ctx, shard, c.id, func(page placedPage) bool {
		for _, id := range page.Fragments {
			isPlaced[id] = true
		}
		return true
	})
}
