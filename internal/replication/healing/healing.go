// Package healing replaces the bodies that a cluster can no longer read by the other cluster's copies.
// It also checks the packs that the other cluster has encoded.
package healing

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/maintenance"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/fragments"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/routing"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/snapshot"
	"github.com/epochstore/epochstore/internal/topology"
)

// maxRetryFactor bounds, in multiples of Options.Delay, the wait after a scan that left bodies unreadable.
const maxRetryFactor = 32

// maxCheckedHolds bounds the reservations and open packs that one scan looks up.
const maxCheckedHolds = 4096

// PackCounter is the part of fragments.Service that a Service uses.
type PackCounter interface {
	GetPackCounts(topology.ShardID) fragments.PackCounts
}

// Options configures a Service.
type Options struct {
	Cluster          topology.Site
	ShardClient      *shardrpc.Client
	Host             *multiraft.Host
	Rows             *rowstore.Store
	Packs            *packstore.Store
	Fragments        PackCounter
	Scheduler        *admission.Scheduler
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
	return s.options.ShardClient.ReadPeerCopy(ctx, routing.Address{Cluster: s.options.Cluster, Shard: topology.ShardID(tableID)}, reference)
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
	return &packHealer{Copier: Copier{Leader: leader, Cluster: options.Cluster, ShardClient: options.ShardClient, Writer: writer, Scheduler: options.Scheduler}, options: options}
}

// Run checks the packs periodically.
func (h *packHealer) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() {
		h.RunPeriodically(ctx, maintenance.Task{Description: "check the packs from the other cluster", Interval: checkInterval, Run: h.checkPacks})
	})
	h.RunPeriodically(ctx, maintenance.Task{Description: "heal unreadable packs", Interval: h.options.Delay, Run: h.healIfDue})
}

// healIfDue scans the rows at the second consecutive check that finds an unreadable pack, and then at doubling intervals.
func (h *packHealer) healIfDue(ctx context.Context) error {
	if h.options.Fragments.GetPackCounts(h.ID).UnreadablePacks == 0 {
		h.unreadableCount = 0
		return nil
	}
	h.unreadableCount++
	isPowerOfTwo := h.unreadableCount&(h.unreadableCount-1) == 0
	if h.unreadableCount == 1 || !isPowerOfTwo && h.unreadableCount%maxRetryFactor != 0 {
		return nil
	}
	ctx = admission.WithClass(ctx, admission.ClassRepair)
	view := h.options.Packs.GetView()
	numbers, err := h.ListUnreadablePacks(ctx, func(layout *pack.Layout) bool { return view.CountSpareFragments(layout) >= 0 })
	if err == nil {
		err = h.closePacks(ctx, numbers)
	}
	if err != nil {
		return err
	}
	return h.ReplacePacks(ctx, numbers, func() bool { return h.options.Fragments.GetPackCounts(h.ID).UnreadablePacks > 0 })
}

// closePacks lets a lost pack that its writer left open end with its last body, not with its hold.
func (h *packHealer) closePacks(ctx context.Context, numbers []uint64) error {
	held, err := h.Shard.GetPackTable().ListHeld(maxCheckedHolds)
	held = slices.DeleteFunc(held, func(number uint64) bool { return !slices.Contains(numbers, number) })
	if err != nil || len(held) == 0 {
		return err
	}
	return h.Commit(ctx, &shard.ReleasePacks{Numbers: held})
}
