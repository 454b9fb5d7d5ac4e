// Package healing replaces the bodies that a cluster can no longer read by the other cluster's copies.
package healing

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/maintenance"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/pack/fragments"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/snapshot"
	"github.com/epochstore/epochstore/internal/topology"
)

// maxRetryFactor bounds, in multiples of Options.Delay, the wait after a scan that left bodies unreadable.
const maxRetryFactor = 32

// maxCheckedHolds bounds the reservations and open packs that one scan looks up.
const maxCheckedHolds = 4096

// PackCounter is the part of fragments.Service that finds unreadable packs.
type PackCounter interface {
	GetPackCounts(topology.ShardID) (counts fragments.PackCounts, isScanned bool)
}

// Options configures a Service.
type Options struct {
	Cluster          topology.Site
	Router           *shardrpc.Router
	Host             *multiraft.Host
	Rows             *rowstore.Store
	Packs            *packstore.Store
	Fragments        PackCounter
	Scheduler        *scheduler.Scheduler
	GetConfiguration func() *control.Configuration
	// Delay is the least time for which packs are unreadable before they are replaced, so that a restart of their nodes copies nothing.
	Delay  time.Duration
	Logger *slog.Logger
}

// Service heals the log of one node, and the packs of the shards that it leads.
type Service struct {
	options Options
	runner  *maintenance.Runner[*packHealer]
}

// Start lets the row store repair from the other cluster, and follows the node's leaderships.
func Start(options Options) *Service {
	s := &Service{options: options}
	options.Rows.GetBodySources().SetRemoteFetcher(s.fetchLogBody)
	s.runner = maintenance.StartRunner(maintenance.RunnerOptions[*packHealer]{Host: options.Host, Logger: options.Logger, NewWorker: s.newPackHealer})
	return s
}

// Close stops the healing of packs and waits for it.
func (s *Service) Close() { s.runner.Close() }

func (s *Service) fetchLogBody(ctx context.Context, tableID uint32, row snapshot.Row) []byte {
	reference, err := shard.MakeBodyReference(row)
	if err != nil || multiraft.GroupID(tableID).IsControl() {
		return nil
	}
	return s.options.Router.ReadPeerCopy(ctx, shardrpc.Address{Cluster: s.options.Cluster, Shard: topology.ShardID(tableID)}, reference)
}

// packHealer heals the packs of one shard during one term of leadership.
type packHealer struct {
	Copier
	options Options
	// unreadableCount is the number of consecutive checks that found an unreadable pack.
	unreadableCount int
}

func (s *Service) newPackHealer(leader *maintenance.Leader) *packHealer {
	options := s.options
	writer := leader.NewPackWriter(options.Packs, options.GetConfiguration().Clusters[options.Cluster].GetShardIncarnation(leader.ID))
	return &packHealer{Copier: Copier{Leader: leader, Cluster: options.Cluster, Router: options.Router, Writer: writer}, options: options}
}

// Run checks the packs periodically.
func (h *packHealer) Run(ctx context.Context) {
	var checks sync.WaitGroup
	defer checks.Wait()
	checks.Go(func() {
		h.RunPeriodically(ctx, maintenance.Task{Description: "check the other cluster's packs", Interval: checkInterval, Run: h.checkPacks})
	})
	h.RunPeriodically(ctx, maintenance.Task{Description: "heal unreadable packs", Interval: h.options.Delay, Run: h.healIfDue})
}

// healIfDue scans the rows at the second consecutive check that finds an unreadable pack, and then at doubling intervals.
// The manifest that lists a pack's rows is unreadable too.
func (h *packHealer) healIfDue(ctx context.Context) error {
	if counts, _ := h.options.Fragments.GetPackCounts(h.ID); counts.UnreadablePacks == 0 {
		h.unreadableCount = 0
		return nil
	}
	h.unreadableCount++
	isPowerOfTwo := h.unreadableCount&(h.unreadableCount-1) == 0
	if h.unreadableCount == 1 || (!isPowerOfTwo && h.unreadableCount%maxRetryFactor != 0) {
		return nil
	}
	ctx = scheduler.WithClass(ctx, scheduler.ClassRepair)
	if err := h.closeUnreadablePacks(ctx); err != nil {
		return err
	}
	return h.replacePacks(ctx, &h.Copier, h.isPackReadable)
}

// replacePacks scans the rows, and makes copier replace the bodies of the packs that isUsable rejects.
func (h *packHealer) replacePacks(ctx context.Context, copier *Copier, isUsable func(*packstore.View, uint64) bool) (err error) {
	for next := (shard.BodyKey{}); next != nil && err == nil; {
		var lost []shard.StoredBody
		view := h.options.Packs.GetView()
		err = h.options.Scheduler.RunSlice(ctx, func() (err error) {
			lost, next, err = h.FindLostBodies(next, func(number uint64) bool { return isUsable(view, number) })
			return err
		})
		var missing []shard.BodyKey
		if err == nil {
			missing, err = copier.ReplaceBodies(ctx, lost)
		}
		if len(missing) > 0 {
			h.Logger.Error("packed bodies are unreadable, and the other cluster has no copy", "count", len(missing))
		}
	}
	return err
}

// closeUnreadablePacks lets a lost pack that its writer left open end with its last body, not with its hold.
func (h *packHealer) closeUnreadablePacks(ctx context.Context) error {
	numbers, err := h.Shard.ListHeldPacks(maxCheckedHolds)
	view := h.options.Packs.GetView()
	numbers = slices.DeleteFunc(numbers, func(number uint64) bool { return h.isPackReadable(view, number) })
	if err != nil || len(numbers) == 0 {
		return err
	}
	return h.Commit(ctx, &shard.ReleasePacks{Numbers: numbers})
}

// isPackReadable reports false only for a committed pack that has too few fragments in view.
func (h *packHealer) isPackReadable(view *packstore.View, number uint64) bool {
	layout, err := h.Shard.GetPackLayout(number)
	return err != nil || layout == nil || view.CountSpareFragments(layout) >= 0
}
