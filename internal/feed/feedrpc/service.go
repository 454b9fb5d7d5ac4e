package feedrpc

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/feed"
	"github.com/epochstore/epochstore/internal/maintenance"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// updateInterval bounds how much a consumer of the standby repeats when it changes clusters.
	updateInterval = time.Second
	trimInterval   = 5 * time.Second
)

// Options configures a Service.
type Options struct {
	Host      *multiraft.Host
	Server    *shardrpc.Server
	Scheduler *scheduler.Scheduler
	Control   maintenance.Control
	Cluster   topology.Site
	Logger    *slog.Logger

	GetConfiguration      func() *control.Configuration
	GetPeerShippedVersion func(topology.ShardID) object.Version
	GetDiskSize           func() uint64 // Of the data directory; zero if it is unknown.
}

// Service maintains and serves the feeds of the shards that one node leads.
type Service struct {
	options Options
	runner  *maintenance.Runner[*worker]
}

// Start registers the handlers, and runs a worker for each shard that the node leads.
func Start(options Options) *Service {
	s := &Service{options: options}
	options.Server.HandleBulkRead(methodRead, s.handleRead)
	options.Server.HandleBulkRead(methodReadInventory, s.handleReadInventory)
	options.Server.Handle(methodWait, handleWait)
	s.runner = maintenance.StartRunner(maintenance.RunnerOptions[*worker]{
		Host: options.Host, Logger: options.Logger,
		NewWorker: func(leader *maintenance.Leader) *worker { return &worker{Service: s, Leader: leader} },
	})
	return s
}

// Close stops every worker and waits for it.
func (s *Service) Close() { s.runner.Close() }

// worker maintains the feeds of one shard during one term of leadership.
type worker struct {
	*Service
	*maintenance.Leader
}

// Run implements maintenance.Worker.
func (w *worker) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() {
		w.RunPeriodically(scheduler.WithClass(ctx, scheduler.ClassMaintenance), maintenance.Task{Description: "trim the change feeds", Interval: trimInterval, Run: w.trimFeeds})
	})
	w.RunPeriodically(ctx, maintenance.Task{Description: "update the change feeds", Interval: updateInterval, Run: w.updateFeeds})
}

// updateFeeds makes the shard's feeds follow the catalog, and logs the peer's shipped version.
func (w *worker) updateFeeds(ctx context.Context) error {
	configuration, states := w.options.GetConfiguration(), w.Shard.ListFeeds()
	var commands []shard.Command
	for bucket := range configuration.IterateFeedBuckets() {
		if w.Shard.OpenFeed(bucket.ID).ID < bucket.FeedID {
			commands = append(commands, newStartCommand(configuration, bucket))
		}
	}
	for _, state := range states {
		if !state.IsStopped && hasFeedEnded(configuration, &state) {
			commands = append(commands, &shard.SetFeed{Bucket: state.Bucket, ID: state.ID, IsStopped: true})
		} else if !state.IsStopped && !state.CombinesEntries && configuration.ClusterVersion >= release.VersionRecoveryRules {
			commands = append(commands, &shard.SetFeed{Bucket: state.Bucket, ID: state.ID, CombinesEntries: true})
		}
	}
	// Only the other cluster's entries can undo a derived edit that a consumer has seen here, so it must repeat those.
	if shipped := w.options.GetPeerShippedVersion(w.ID); len(states) > 0 && shipped.After(w.Shard.GetFeedPeerShipped()) && !w.Shard.MayHaveDerivedEdits() {
		commands = append(commands, &shard.AdvanceFeeds{PeerShipped: shipped})
	}
	for _, command := range commands {
		if err := w.Commit(ctx, command); err != nil {
			return err
		}
	}
	return w.releaseWithheldEntries(ctx, configuration.DrainedThrough, states)
}

// releaseWithheldEntries appends the entries that the feeds of states have withheld until the end of a drain.
func (w *worker) releaseWithheldEntries(ctx context.Context, drainedThrough object.Epoch, states []feed.State) error {
	for _, state := range states {
		for w.Shard.OpenFeed(state.Bucket).Withholding.IsReleasable(drainedThrough) {
			command := &shard.ReleaseFeedEntries{Bucket: state.Bucket, DrainedThrough: drainedThrough}
			if now, err := w.options.Control.ReadMajorityTime(ctx); err == nil {
				command.Time = now.Earliest.UnixMilli()
			}
			if err := w.Commit(ctx, command); err != nil {
				return err
			}
		}
	}
	return nil
}

func newStartCommand(configuration *control.Configuration, bucket *control.Bucket) *shard.SetFeed {
	return &shard.SetFeed{
		Bucket: bucket.ID, ID: bucket.FeedID, Owner: bucket.Owner, DrainedThrough: configuration.DrainedThrough, Revision: configuration.CatalogRevision,
		CombinesEntries: configuration.ClusterVersion >= release.VersionRecoveryRules,
	}
}

// hasFeedEnded is false for a feed that is newer than configuration, and for one that a replaced control group has yet to merge.
func hasFeedEnded(configuration *control.Configuration, state *feed.State) bool {
	if bucket := configuration.FindBucketByID(state.Bucket); bucket != nil {
		return bucket.FeedID == 0 && bucket.Revisions.Feed > state.ID
	}
	return configuration.HasDeletedBucket(state.Bucket)
}

// ErasePurgedEntries removes from the shard's feeds the names that purges have deleted.
func ErasePurgedEntries(ctx context.Context, leader *maintenance.Leader, processors *scheduler.Scheduler) error {
	for _, state := range leader.Shard.ListFeeds() {
		log := leader.Shard.OpenFeed(state.Bucket)
		for scan, isLast := feed.NewErasureScan(log), log.PurgeEnd <= log.ErasedEnd; !isLast; {
			command := &shard.EraseFeedEntries{Bucket: log.Bucket, ID: log.ID}
			err := processors.RunSlice(ctx, func() (err error) {
				command.Positions, isLast, err = scan.FindPurged()
				return err
			})
			if isLast {
				command.ErasedEnd = log.PurgeEnd
			}
			if err == nil && (isLast || len(command.Positions) > 0) {
				err = leader.Commit(ctx, command)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
