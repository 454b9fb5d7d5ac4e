// Package sender ships the changes of a shard to the other cluster.
//
// The offer pipeline goes through the dirty list in order and settles every object that needs no large
// body. It defers the others to the content pipeline.
package sender

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/maintenance"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/replication/builder"
	"github.com/epochstore/epochstore/internal/replication/peer"
	"github.com/epochstore/epochstore/internal/shard"
)

// Service is what the workers of one node share.
type Service struct {
	link       *admission.Resource // To the other cluster.
	builder    *builder.Service
	retrySlots chan struct{} // One element per deferred entry that awaits a retry.
}

// NewService returns the Service of node.
func NewService(node *peer.Node) *Service {
	link := node.Options.Scheduler.NewPath(node.Cluster.GetPeer())
	return &Service{link: link, builder: builder.Start(node, link), retrySlots: make(chan struct{}, maxRetryingEntries)}
}

// CountRetryingObjects returns the number of objects whose last attempt failed.
func (s *Service) CountRetryingObjects() int { return len(s.retrySlots) }

// Worker ships one shard during one session. All its progress is committed
// to the shard's log, so the next leader resumes where it stopped.
type Worker struct {
	*Service
	*peer.Session

	offerPacks   *packCollector
	contentPacks [shard.PriorityCount]*packCollector
	bulkPacks    *packCollector            // In steady replication, smaller bodies do not wait behind these.
	packRetryAt  atomic.Pointer[time.Time] // See packRetryDelay.
	blobLocks    blobLocks
	shipments    *shipmentTable
	progress     *progressMeter
	deferredWake [shard.PriorityCount]chan struct{}   // Signaled when entries may have been deferred.
	promotions   [shard.PriorityCount]chan object.Key // Records whose bodies a pull or another record waits for.

	unitReadLocks [unitReadLockCount]chan struct{}

	mutex             sync.Mutex
	backlogEnd        object.Version       // See shard.UnitQuery. It moves once it has shipped, and when the peer returns.
	backlogConnection uint64               // The session's ConnectionCount when backlogEnd was set.
	settledBuffer     []shard.SettledEntry // Shipped by the content pipeline, not yet proposed.
}

// NewWorker returns the worker of session.
func (s *Service) NewWorker(session *peer.Session) *Worker {
	w := &Worker{
		Service:      s,
		Session:      session,
		blobLocks:    blobLocks{held: map[object.BlobID]chan struct{}{}},
		deferredWake: [...]chan struct{}{make(chan struct{}, 1), make(chan struct{}, 1)},
		promotions:   [...]chan object.Key{make(chan object.Key, maxQueuedPromotions), make(chan object.Key, maxQueuedPromotions)},
		shipments:    newShipmentTable(),
		progress:     newProgressMeter(),
	}
	for index := range w.unitReadLocks {
		w.unitReadLocks[index] = make(chan struct{}, 1)
	}
	w.offerPacks = w.newPackCollector(shard.PriorityUrgent, nil)
	for priority := range shard.Priority(shard.PriorityCount) {
		w.contentPacks[priority] = w.newPackCollector(priority, newByteWindow())
	}
	w.bulkPacks = w.newPackCollector(shard.PriorityNormal, newByteWindow())
	session.OnReply = w.progress.recordPeerReply
	return w
}

// Run runs the pipelines until ctx ends.
func (w *Worker) Run(ctx context.Context) {
	ctx = w.Options.Scheduler.WithShippingFlow(ctx, w.Cluster.GetPeer(), func() admission.Cost {
		return admission.EstimateCost(w.Shard.CountBacklogObjects(), w.Shard.GetBacklogBytes())
	})
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { w.runOfferPipeline(ctx) })
	for priority := range shard.Priority(shard.PriorityCount) {
		tasks.Go(func() { w.runPromotions(ctx, priority) })
		tasks.Go(func() { w.runContentPipeline(ctx, priority) })
	}
	w.RunPeriodically(ctx, maintenance.Task{Description: "sample the progress", Interval: progressInterval, Run: w.sampleProgress})
}

// Repair ships the current record of key, even if the peer would take it for a collected tombstone.
func (w *Worker) Repair(ctx context.Context, key object.Key) error {
	_, _, err := w.shipObject(ctx, &shipment{key: key, restoresMissing: true})
	return err
}
