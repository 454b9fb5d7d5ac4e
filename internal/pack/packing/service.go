// Package packing decides which bodies are in which pack. The leader of each shard moves
// aged bodies out of the log, and rewrites the packs that are mostly dead or too small.
package packing

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/base/freelist"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/maintenance"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// DefaultPackAge is how long a body stays in the log. Bodies that die younger are never packed.
	DefaultPackAge = 3 * time.Minute

	// These bound the packs that a node holds in memory. Rewrites have their own
	// slot, because they wait for every other class of work.
	logPackSlots, rewriteSlots = 2, 1
	maxPackBytes               = 64 << 20

	roundsPerPackAge = 8
	maxCheckInterval = time.Second
)

// Options configures a Service.
type Options struct {
	Node             topology.NodeID
	Host             *multiraft.Host
	Log              *segmentlog.Log
	Packs            *packstore.Store
	Scheduler        *scheduler.Scheduler
	GetConfiguration func() *control.Configuration
	Now              func() time.Time // The wall clock.
	// GetCompactedBytes returns the size of the segments that only packing can free.
	GetCompactedBytes func() uint64
	// FindLogDisk returns the pack disk on the file system of the log, or the zero Status.
	FindLogDisk func() disk.Status
	// PackAge replaces DefaultPackAge. The intervals of packing and reclaiming are derived from it.
	PackAge time.Duration
	Logger  *slog.Logger
}

// Statistics holds the counters of a Service since it started.
type Statistics struct {
	PackedBytes    uint64 // Moved out of the log.
	RewrittenBytes uint64 // Moved from one pack to another.
}

// Service packs the shards that one node leads.
type Service struct {
	options Options
	runner  *maintenance.Runner[*worker]

	logPacks, rewrites          *semaphore.Weighted
	buffers                     freelist.Buffers
	packedBytes, rewrittenBytes atomic.Uint64

	agedPosition atomic.Uint64 // Of the log, before which bodies are old enough to be packed.
	space        atomic.Pointer[spaceState]
	stopAges     func()

	copyRefusedAt atomic.Pointer[time.Time] // When AdmitContent last refused content that has a partial copy.
}

// Start runs a worker for each shard that the node leads.
func Start(options Options) *Service {
	options.PackAge = cmp.Or(options.PackAge, DefaultPackAge)
	s := &Service{options: options, logPacks: semaphore.NewWeighted(logPackSlots), rewrites: semaphore.NewWeighted(rewriteSlots)}
	s.space.Store(new(spaceState))
	ctx, cancel := context.WithCancel(context.Background())
	var tracker sync.WaitGroup
	tracker.Go(func() { s.trackLogAges(ctx) })
	tracker.Go(func() { (&spaceMonitor{Service: s}).monitorSpace(ctx) })
	s.stopAges = func() { cancel(); tracker.Wait() }
	options.Packs.HandleSharedWrites(s.buildRange)
	s.runner = maintenance.StartRunner(maintenance.RunnerOptions[*worker]{Host: options.Host, Logger: options.Logger, NewWorker: s.newWorker})
	return s
}

// Close stops every worker and waits for it.
func (s *Service) Close() {
	s.runner.Close()
	s.stopAges()
}

// GetStatistics returns the current counters.
func (s *Service) GetStatistics() Statistics {
	return Statistics{PackedBytes: s.packedBytes.Load(), RewrittenBytes: s.rewrittenBytes.Load()}
}

// getPackSize returns the size at which a pack is complete. The reserve of a full
// disk holds several segments, so it also has room to rewrite a pack.
func (s *Service) getPackSize() int64 {
	return min(int64(s.options.Log.GetSegmentSize()), maxPackBytes)
}

// getRoundInterval returns the longest time between two rounds of packing.
func (s *Service) getRoundInterval() time.Duration { return s.options.PackAge / roundsPerPackAge }

func (s *Service) getCheckInterval() time.Duration {
	return min(s.getRoundInterval(), maxCheckInterval)
}

// getPhase returns a part of interval that spreads any number of shards evenly over it.
func getPhase(id topology.ShardID, interval time.Duration) time.Duration {
	_, fraction := math.Modf(float64(id) * math.Phi)
	return time.Duration(fraction * float64(interval))
}

// worker packs one shard during one term of leadership.
type worker struct {
	*Service
	*maintenance.Leader
	packer    logPacker
	reclaimer reclaimer
	eraser    eraser
}

func (s *Service) newWorker(leader *maintenance.Leader) *worker {
	incarnation := s.options.GetConfiguration().Clusters[s.options.Node.GetSite()].GetShardIncarnation(leader.ID)
	w := &worker{Service: s, Leader: leader}
	w.packer = logPacker{worker: w, store: sharedStore{worker: w}, lock: semaphore.NewWeighted(1)}
	w.packer.writer = leader.NewPackWriter(&w.packer.store, incarnation)
	firstRoundAt := time.Now().Add(getPhase(leader.ID, s.getRoundInterval()))
	w.packer.schedule = roundSchedule{packSize: s.getPackSize(), flushInterval: s.getRoundInterval(), flushAt: firstRoundAt, packAt: firstRoundAt, lastStart: time.Now()}
	w.reclaimer = reclaimer{
		worker: w, writer: leader.NewPackWriter(reserveStore{s.options.Packs}, incarnation), lock: semaphore.NewWeighted(1),
		lastRoundAt: time.Now().Add(-getPhase(leader.ID, s.options.PackAge/reclaimRoundsPerPackAge)), lowestDeadShare: 1,
	}
	w.eraser = eraser{reclaimer: &w.reclaimer, termStart: time.Now()}
	return w
}

// Run runs the periodic tasks.
func (w *worker) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	for _, task := range []maintenance.Task{
		{Description: "pack aged bodies", Interval: w.getCheckInterval(), Run: w.packer.packAgedBodies},
		{Description: "rewrite packs", Interval: w.options.PackAge / reclaimChecksPerPackAge, Run: w.reclaimer.reclaimIfDue},
		{Description: "erase the names of deleted objects", Interval: erasureCheckInterval, Run: w.eraser.eraseIfDue},
		{Description: "release idle packs", Interval: holdInterval, Run: (&holdCollector{worker: w}).releaseIdlePacks},
	} {
		tasks.Go(func() { w.RunPeriodically(ctx, task) })
	}
	tasks.Wait()
}
