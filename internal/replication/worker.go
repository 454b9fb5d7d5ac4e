package replication

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/epochstore/epochstore/internal/maintenance"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	// retryDelay separates attempts that failed because a leader or the peer was unavailable.
	retryDelay    = 100 * time.Millisecond
	epochInterval = 500 * time.Millisecond
)

// worker replicates one shard during one term of leadership. All its progress
// is committed to the shard's log, so the next leader resumes where it stopped.
type worker struct {
	*Service
	*maintenance.Leader
	identity header

	contentBytes             [shard.PriorityCount]*semaphore.Weighted // Sent, and not yet durable at the peer.
	ingestBytes              *semaphore.Weighted                      // Replaces contentBytes for scheduler.ClassIngest.
	chunkedTransfers         [shard.PriorityCount]*semaphore.Weighted
	stagedBlobs              stagedBlobSet
	blobLocks                blobLocks
	packs                    packCollector
	offerPacks, contentPacks packedRoute
	shipments                *shipmentTable
	refusals                 refusalPacer
	overflow                 retryOverflow
	token                    tokenClient
	tokenQueue               tokenQueue // Only that of tokenShard is used.
	pins                     *pinnedVersions
	progress                 *progressMeter
	peerProbe                chan struct{}                        // Held by the goroutine that probes an unreachable peer.
	roundWake                chan struct{}                        // Signaled while a write awaits the peer.
	deferredWake             [shard.PriorityCount]chan struct{}   // Signaled when entries may have been deferred.
	promotions               [shard.PriorityCount]chan object.Key // Records whose bodies a pull or another record waits for.
	puller                   atomic.Pointer[puller]               // Nil unless the peer has an undrained epoch.

	unitReadLocks [unitReadLockCount]chan struct{}
	unitThrottles unitThrottleTable
	slowMergeLock chan struct{}
	prefetchLock  chan struct{}
	// shipmentWarnings limits the log when every object fails, as on the peer's full disks.
	shipmentWarnings rate.Sometimes

	mutex         sync.Mutex
	backlogEnd    object.Version // See shard.UnitQuery. It moves once it has shipped, and when the peer returns.
	isPeerDown    bool
	peerShipped   object.Version       // The highest that the peer has reported.
	settledBuffer []shard.SettledEntry // Shipped by the content pipeline, not yet proposed.
}

func (s *Service) newWorker(leader *maintenance.Leader) *worker {
	identity, configuration := s.getIdentity(leader), s.options.GetConfiguration()
	w := &worker{
		Service:          s,
		Leader:           leader,
		identity:         identity,
		contentBytes:     [...]*semaphore.Weighted{semaphore.NewWeighted(maxContentBytesInFlight), semaphore.NewWeighted(maxContentBytesInFlight)},
		ingestBytes:      semaphore.NewWeighted(computeIngestWindow(configuration.CountNodes(s.cluster), configuration.GetShardCount())),
		chunkedTransfers: [...]*semaphore.Weighted{semaphore.NewWeighted(chunkedTransferBytes), semaphore.NewWeighted(chunkedTransferBytes)},
		blobLocks:        blobLocks{held: map[object.BlobID]chan struct{}{}},
		packs:            packCollector{writer: leader.NewPackWriter(s.options.Packs, identity.SenderIncarnation), isUrgent: s.options.IsShippingUrgent, goroutines: &s.goroutines, lock: make(chan struct{}, 1)},
		roundWake:        make(chan struct{}, 1),
		peerProbe:        make(chan struct{}, 1),
		deferredWake:     [...]chan struct{}{make(chan struct{}, 1), make(chan struct{}, 1)},
		promotions:       [...]chan object.Key{make(chan object.Key, maxQueuedPromotions), make(chan object.Key, maxQueuedPromotions)},
		prefetchLock:     make(chan struct{}, 1),
		slowMergeLock:    make(chan struct{}, 1),
		unitThrottles:    unitThrottleTable{throttles: map[object.Key]*unitThrottle{}},
		shipmentWarnings: rate.Sometimes{First: 64, Interval: time.Second},
		shipments:        newShipmentTable(),
		refusals:         newRefusalPacer(),
		token:            tokenClient{lock: make(chan struct{}, 1)},
		pins:             newPinnedVersions(),
		progress:         newProgressMeter(),
	}
	w.offerPacks, w.contentPacks = w.newPackedRoute(offerFillTimeouts), w.newPackedRoute(contentFillTimeouts)
	for index := range w.unitReadLocks {
		w.unitReadLocks[index] = make(chan struct{}, 1)
	}
	return w
}

// Run runs the pipelines and the periodic tasks.
func (w *worker) Run(ctx context.Context) {
	ctx = scheduler.WithClass(ctx, scheduler.ClassIngest)
	defer func() { w.addQueuedRetries(-w.overflow.length.Load()) }()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { w.runOfferPipeline(ctx) })
	for priority := range shard.Priority(shard.PriorityCount) {
		tasks.Go(func() { w.runPromotions(ctx, priority) })
		tasks.Go(func() { w.runContentPipeline(ctx, priority) })
	}
	for _, task := range []maintenance.Task{
		{Description: "report the shipped version", Interval: heartbeatInterval, Run: w.sendHeartbeat},
		{Description: "sample the progress", Interval: progressInterval, Run: w.sampleProgress},
		{Description: "summarize a stalled backlog", Interval: backlogSummaryInterval, Run: (&backlogSummarizer{worker: w}).summarizeStalledBacklog},
		{Description: "log the current epoch", Interval: epochInterval, Run: w.logEpoch},
		{Description: "fetch the filter of the peer's backlog", Interval: epochInterval, Run: w.updateFilter},
		{Description: "renew the staged blobs", Interval: stagedBlobRenewalInterval, Run: w.renewStagedBlobs},
		{Description: "ship the local uploads", Interval: localUploadInterval, Run: w.shipLocalUploads},
		{Description: "remove the adopted uploads", Interval: localUploadInterval, Run: w.removeAdoptedUploads},
		{Description: "apply the settings", Interval: epochInterval, Run: w.applySettings},
	} {
		tasks.Go(func() { w.RunPeriodically(ctx, task) })
	}
}

func (w *worker) applySettings(context.Context) error {
	floor := w.options.GetConfiguration().Settings.MinDrainRate
	w.drainFloor.SetLimit(rate.Limit(floor))
	w.drainFloor.SetBurst(floor)
	return nil
}

// logEpoch logs the current epoch, which ends the older ones on this shard.
func (w *worker) logEpoch(ctx context.Context) error {
	return w.AdvanceEpoch(ctx, w.options.GetConfiguration().Epoch)
}
