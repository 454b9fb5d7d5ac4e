package fragments

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/packwriter"
	"github.com/epochstore/epochstore/internal/topology"
)

// CollectNow takes an inventory of every disk of the node, and returns when the orphans are deleted.
// It aborts the reservations of the fragments that remain uncommitted for packwriter.ShortHoldTimeout.
func (s *Service) CollectNow(ctx context.Context) error {
	collectors := s.listCollectors()
	failures := make([]error, len(collectors))
	var running sync.WaitGroup
	for index, c := range collectors {
		running.Go(func() { failures[index] = c.collectNow(ctx) })
	}
	running.Wait()
	return errors.Join(failures...)
}

func (c collector) collectNow(ctx context.Context) error {
	result, err := c.takeInventory(ctx, c.listShards())
	deadline := time.Now().Add(packwriter.ShortHoldTimeout)
	for shard, ids := range groupByShard(result.pending) {
		err = errors.Join(err, c.deleteAbandoned(ctx, shard, ids, deadline))
	}
	return err
}

// deleteAbandoned deletes those of pending that are not committed by deadline.
func (c collector) deleteAbandoned(ctx context.Context, shard topology.ShardID, pending []pack.FragmentID, deadline time.Time) (err error) {
	for {
		if pending, err = c.deleteOrphans(ctx, shard, pending); err != nil || len(pending) == 0 {
			return err
		}
		if time.Until(deadline) <= 0 {
			break
		}
		if err := wait.Sleep(ctx, taskInterval); err != nil {
			return err
		}
	}
	for page := range slices.Chunk(pending, pageSize) {
		if _, err := callShard[struct{}](ctx, c.Service, shard, methodRelease, tableRequest{Fragments: page}); err != nil {
			return err
		}
	}
	_, err = c.deleteOrphans(ctx, shard, pending)
	return err
}
