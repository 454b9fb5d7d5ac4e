package fragments

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/topology"
)

// newFragmentInterval is the time between two checks of the fragments that were written lately.
const newFragmentInterval = 10 * time.Second

// collector compares one disk with the pack tables. It deletes a file only if a linearizable
// read, made after the file was seen, proves that no layout can ever contain it.
type collector struct {
	*Service
	disk *disk.Disk
	id   topology.DiskID
}

// listCollectors returns a collector for each disk that is in service.
func (s *Service) listCollectors() (collectors []collector) {
	for _, d := range s.options.Disks.List() {
		if status := d.GetStatus(); !status.State.IsLost() {
			collectors = append(collectors, collector{s, d, status.ID})
		}
	}
	return collectors
}

// runCollectors gives each task of each disk a goroutine, so that a blocked disk delays no other.
func (s *Service) runCollectors(ctx context.Context) {
	running := map[collector]context.CancelFunc{}
	s.repeatTask(ctx, taskInterval, func(context.Context) error {
		current := s.listCollectors()
		for c, stop := range running {
			if !slices.Contains(current, c) {
				stop()
				delete(running, c)
			}
		}
		for _, c := range current {
			if running[c] == nil {
				ctx, stop := context.WithCancel(ctx)
				running[c] = stop
				s.collectors.Go(func() { s.repeatTask(ctx, taskInterval, c.reportDamage) })
				s.collectors.Go(func() { s.repeatTask(ctx, taskInterval, c.newInventoryTask()) })
				s.collectors.Go(func() { s.repeatTask(ctx, newFragmentInterval, c.settleFragments) })
				s.collectors.Go(func() { s.repeatTask(ctx, taskInterval, c.newRestoreTask()) })
			}
		}
		return nil
	})
}

func (s *Service) repeatTask(ctx context.Context, interval time.Duration, run func(context.Context) error) {
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, interval) {
		if err := run(ctx); err != nil {
			s.options.Logger.Debug("disk task failed", "error", err) // The status reports the failed disk or shard.
		}
	}
}

// settleFragments follows each new fragment until it is placed or deleted.
func (c collector) settleFragments(ctx context.Context) (failures error) {
	for shard, ids := range groupByShard(c.disk.TakeUnsettled()) {
		_, err := c.deleteOrphans(ctx, shard, ids)
		if err == nil {
			err = c.reportAbsentFragments(ctx, shard, ids)
		}
		if err != nil {
			c.disk.AddUnsettled(ids...)
			failures = errors.Join(failures, err)
		}
	}
	return failures
}

// reportAbsentFragments covers a fragment that was written before a copy replaced the disk, and placed after the
// copy's inventory. The shard ignores those of ids that it does not place on the disk.
func (c collector) reportAbsentFragments(ctx context.Context, shard topology.ShardID, ids []pack.FragmentID) error {
	var absent []pack.FragmentID
	for _, id := range ids {
		size, err := c.disk.GetFragmentSize(ctx, id)
		if err != nil {
			return err
		}
		if size == 0 {
			absent = append(absent, id)
		}
	}
	if err := c.disk.CheckAttached(c.id); err != nil {
		return err
	}
	return c.markDamaged(ctx, shard, absent)
}

func groupByShard(ids []pack.FragmentID) map[topology.ShardID][]pack.FragmentID {
	groups := map[topology.ShardID][]pack.FragmentID{}
	for _, id := range ids {
		groups[id.Pack.Shard] = append(groups[id.Pack.Shard], id)
	}
	return groups
}

// deleteOrphans deletes the orphans among ids. It returns the fragments that may still be committed, which remain unsettled.
func (c collector) deleteOrphans(ctx context.Context, shard topology.ShardID, ids []pack.FragmentID) (pending []pack.FragmentID, _ error) {
	for page := range slices.Chunk(ids, pageSize) {
		sizes, err := c.measureEarlierFragments(ctx, page)
		if err != nil {
			return nil, err
		}
		result, err := callShard[classification](ctx, c.Service, shard, methodClassify, tableRequest{Disk: c.id, Fragments: page, Sizes: sizes})
		if err := errors.Join(err, c.disk.CheckAttached(c.id)); err != nil {
			return nil, err
		}
		for _, id := range result.Orphans {
			if err := c.disk.Delete(ctx, id); err != nil {
				return nil, err
			}
			c.deletedOrphans.Add(1)
		}
		c.disk.AddUnsettled(result.Pending...)
		pending = append(pending, result.Pending...)
	}
	return pending, nil
}

// reportDamage passes on what reads and the scrub have found.
func (c collector) reportDamage(ctx context.Context) (failures error) {
	for shard, ids := range groupByShard(c.disk.ListDamaged()) {
		failures = errors.Join(failures, c.markDamaged(ctx, shard, ids))
	}
	return failures
}

func (c collector) markDamaged(ctx context.Context, shard topology.ShardID, ids []pack.FragmentID) error {
	for page := range slices.Chunk(ids, pageSize) {
		if _, err := callShard[struct{}](ctx, c.Service, shard, methodMarkDamaged, tableRequest{Disk: c.id, Fragments: page}); err != nil {
			return err
		}
		for _, id := range page {
			c.disk.ClearDamage(id)
		}
	}
	return nil
}
