package replication

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	// roundInterval is the shortest time between two claims. Changes coalesce and
	// batches grow with it, and it adds to the replication lag.
	roundInterval = 100 * time.Millisecond
	// urgentRoundInterval replaces roundInterval while requests wait for shipping.
	urgentRoundInterval = 20 * time.Millisecond
	// batchLength and maxBatchBodySize keep the reading or merging of one batch to about one scheduler slice.
	batchLength      = 128
	maxBatchBodySize = 192 << 10
	// maxBatchesLoading overlaps the reads of bodies, which may be in packs on other nodes.
	maxBatchesLoading = 8
	// maxSteadyRoundLength is the number of entries above which a round follows an outage.
	maxSteadyRoundLength = 2048
	// maxAttachedBodySize is the largest body that travels with its first offer.
	maxAttachedBodySize = 8 << 10
	// acknowledgeInterval bounds the work that a new leader repeats.
	acknowledgeInterval = 100 * time.Millisecond
	// maxAcknowledgeSize is the estimated encoded size after which an acknowledgement takes no further batch.
	maxAcknowledgeSize = 2 << 20
	// copyBatchLength is the number of records that one round adds for a rebuilt peer.
	copyBatchLength = 4096
)

// offerBatch is a run of consecutive dirty entries on its way to the peer.
type offerBatch struct {
	end       uint64       // The position after the last entry.
	readEpoch object.Epoch // See header.ReadEpoch.
	merge     shard.Merge
	bodies    [][]byte
	byteCount int64               // On the link, approximately.
	entries   []*shard.DirtyEntry // The entry of each offer; nil for one that only completes a unit.
	deferred  []shard.DeferredEntry
	missing   []*shard.DirtyEntry // Entries whose records have been collected.

	outcomes []shard.Outcome
	answered chan struct{} // Closed when outcomes is set.
}

func (w *worker) runOfferPipeline(ctx context.Context) {
	for window := newBatchWindow(); w.waitForPeer(ctx) == nil; {
		start := time.Now()
		isCopying, err := w.runRound(ctx, window)
		delay := roundInterval - time.Since(start)
		switch {
		case err != nil && ctx.Err() == nil:
			w.LogFailure("ship offers", err)
			delay, window = retryDelay, newBatchWindow()
		case isCopying:
			delay = 0
		case w.options.IsShippingUrgent():
			delay = urgentRoundInterval - time.Since(start)
		}
		if wait.Sleep(ctx, delay) != nil {
			return
		}
	}
}

// runRound ships every claimed entry. Its last acknowledgement claims the
// entries of the next round.
func (w *worker) runRound(ctx context.Context, window *batchWindow) (isCopying bool, err error) {
	copyCommand, err := w.Shard.PlanCopy(uint64(w.identity.ReceiverIncarnation), copyBatchLength)
	if copyCommand != nil && err == nil && copyCommand.IsLast {
		err = w.copyPurgeHistory(ctx)
	}
	if copyCommand != nil && err == nil {
		isCopying, err = true, w.Commit(ctx, copyCommand)
	}
	head, claimed, tail := w.Shard.GetDirtyRange()
	if err != nil || head == tail {
		return isCopying, err
	}
	if head == claimed {
		if err := w.Commit(ctx, &shard.Acknowledge{From: head, To: head}); err != nil {
			return isCopying, err
		}
		head, claimed, _ = w.Shard.GetDirtyRange()
	}

	tasks, ctx := errgroup.WithContext(ctx)
	batches := make(chan *offerBatch, maxBatchesInFlight)
	tasks.Go(func() error { return w.acknowledgeBatches(ctx, head, claimed, window, batches) })
	tasks.Go(func() error {
		defer close(batches)
		return w.sendBatches(ctx, head, claimed, window, tasks, batches)
	})
	return isCopying, tasks.Wait()
}

// sendBatches reads the entries in [from, to) in order, and sends them without
// waiting for earlier answers.
func (w *worker) sendBatches(ctx context.Context, from, to uint64, window *batchWindow, tasks *errgroup.Group, batches chan<- *offerBatch) error {
	initialLength, loadSlots := to-from, make(chan struct{}, maxBatchesLoading)
	for readEpoch, reader := w.Shard.GetEpoch(), w.Shard.NewDirtyReader(from, to, isBodyAttached); from < to; {
		if err := wait.AcquireSlot(ctx, window.slots); err != nil {
			return err
		}
		if epoch := w.Shard.GetEpoch(); epoch != readEpoch { // What was read ahead may lack the ended epoch's last changes.
			readEpoch, reader = epoch, w.Shard.NewDirtyReader(from, to, isBodyAttached)
		}
		// A backlog must not grow, so only the work that shrinks it is a drain's.
		class := scheduler.ClassDrain
		if _, _, tail := w.Shard.GetDirtyRange(); initialLength <= maxSteadyRoundLength || tail-from > initialLength {
			class = scheduler.ClassIngest
		}
		ctx := scheduler.WithClass(ctx, class)
		objects, err := reader.Read(batchLength, maxBatchBodySize)
		if err != nil {
			return err
		}
		from = objects[len(objects)-1].Entry.Position + 1
		batch := &offerBatch{end: from, readEpoch: readEpoch, answered: make(chan struct{})}
		batches <- batch
		if err := wait.AcquireSlot(ctx, loadSlots); err != nil {
			return err
		}
		tasks.Go(func() error {
			reader.LoadBodies(ctx, objects)
			w.addObjects(ctx, batch, objects)
			return w.sendBatch(ctx, batch, loadSlots)
		})
	}
	return nil
}

// isBodyAttached reports whether the body of record travels with the offer for entry.
func isBodyAttached(entry *shard.DirtyEntry, record *object.Record) bool {
	return record.Content.Size <= maxAttachedBodySize && entry.FindChanges(record).Has(object.ContentRegister)
}

// addObjects fills batch. An object that could not be read is deferred, so that it blocks no other.
func (w *worker) addObjects(ctx context.Context, batch *offerBatch, objects []shard.DirtyObject) {
	batch.entries = make([]*shard.DirtyEntry, 0, len(objects))
	batch.merge.Offers = make([]shard.Offer, 0, len(objects))
	var units unitGroups
	for _, dirty := range objects {
		entry, record, body := dirty.Entry, dirty.Record, dirty.Body
		switch {
		case dirty.Err != nil:
			batch.deferred = append(batch.deferred, deferEntry(entry, record))
		case record == nil:
			batch.missing = append(batch.missing, entry)
		case body == nil && record.Content.Size > 0 && record.Content.Version.Epoch == batch.readEpoch && entry.FindChanges(record).Has(object.ContentRegister):
			// Nothing supersedes content of the current epoch, so the answer is known.
			batch.deferred = append(batch.deferred, deferEntry(entry, record))
		case dirty.NeedsUnit:
			units.addObject(dirty)
		default:
			batch.entries = append(batch.entries, entry)
			batch.merge.Offers = append(batch.merge.Offers, shard.Offer{Key: entry.Key, Record: *record, HasBody: body != nil})
			batch.addBody(body)
		}
	}
	w.addUnits(ctx, batch, units.groups)
	batch.byteCount += int64(batch.merge.Msgsize())
}

func (b *offerBatch) addBody(body []byte) {
	if body != nil {
		b.bodies, b.byteCount = append(b.bodies, body), b.byteCount+int64(len(body))
	}
}

// sendBatch offers batch to the peer. It holds one of loadSlots until the link admits it.
func (w *worker) sendBatch(ctx context.Context, batch *offerBatch, loadSlots <-chan struct{}) error {
	if len(batch.entries) == 0 {
		<-loadSlots
		close(batch.answered)
		return nil
	}
	transfer, err := w.beginBatchTransfer(ctx, batch)
	if <-loadSlots; err != nil {
		return err
	}
	if batch.outcomes, err = w.sendOffers(ctx, request{transfer: transfer, readEpoch: batch.readEpoch}, &batch.merge, batch.bodies); err == nil {
		batch.bodies = nil // The batch may wait for the answers to earlier ones.
		close(batch.answered)
	}
	return err
}

func (w *worker) beginBatchTransfer(ctx context.Context, batch *offerBatch) (*scheduler.Transfer, error) {
	if _, err := w.options.Scheduler.PaceTransfer(ctx, batch.byteCount); err != nil {
		return nil, err
	}
	if len(batch.bodies) > 0 {
		return w.link.BeginTransfer(ctx, scheduler.TrafficSmallBodies, batch.byteCount)
	}
	return w.beginOfferTransfer(ctx, batch.byteCount)
}

// beginOfferTransfer waits for the link. Offers carry deletes and revocations, so they precede the bodies.
func (w *worker) beginOfferTransfer(ctx context.Context, byteCount int64) (*scheduler.Transfer, error) {
	return w.link.BeginTransfer(ctx, scheduler.TrafficRecords, byteCount)
}

// acknowledgeBatches clears the entries in [from, to) as their answers arrive.
func (w *worker) acknowledgeBatches(ctx context.Context, from, to uint64, window *batchWindow, batches <-chan *offerBatch) error {
	command, lastCommit := &shard.Acknowledge{From: from}, time.Now()
	for batch := range batches {
		select {
		case <-batch.answered:
		case <-ctx.Done():
			return ctx.Err()
		}
		window.releaseSlot()
		w.addBatch(command, batch)
		if batch.end < to && time.Since(lastCommit) < acknowledgeInterval && command.Msgsize() < maxAcknowledgeSize {
			continue
		}
		if err := w.Commit(ctx, command); err != nil {
			return err
		}
		for _, deferred := range command.Deferred {
			wait.Notify(w.deferredWake[deferred.Priority])
		}
		command, lastCommit = &shard.Acknowledge{From: batch.end}, time.Now()
	}
	return nil
}

// addBatch extends command over an answered batch.
func (w *worker) addBatch(command *shard.Acknowledge, batch *offerBatch) {
	command.To = batch.end
	for _, deferred := range batch.deferred {
		w.addDeferred(command, deferred)
	}
	for _, entry := range batch.missing {
		command.AddResult(entry, shard.EntryResult{})
	}
	for index, entry := range batch.entries {
		if entry == nil {
			continue
		}
		record := &batch.merge.Offers[index].Record
		if outcome := batch.outcomes[index]; !outcome.IsSettled() {
			deferred := deferEntry(entry, record)
			if outcome.NeedsLowerVersions() && record.Content.Deleted { // A removal needs only further offers.
				deferred.Priority = shard.PriorityUrgent
			}
			w.addDeferred(command, deferred)
		} else {
			command.AddResult(entry, w.Shard.ComputeResult(entry, record, outcome))
			command.AddOffered(entry.Position, w.getOfferedVersions(record))
		}
	}
}

// getOfferedVersions returns nil if record is nil, or if a replica could be too old to use the result.
func (w *worker) getOfferedVersions(record *object.Record) *object.Versions {
	if record == nil || w.options.GetConfiguration().ClusterVersion < release.VersionKeyUnits {
		return nil
	}
	return new(record.GetVersions())
}

// addDeferred makes command defer an entry, or clear it if an earlier one stands for its changes.
func (w *worker) addDeferred(command *shard.Acknowledge, deferred shard.DeferredEntry) {
	if into := w.shipments.coalesceEntry(w.Shard.HasDeferred, &deferred); into != 0 {
		command.AddCoalesced(&deferred.Entry, into)
	} else {
		command.AddDeferred(deferred)
	}
}

// deferEntry chooses the priority of entry. Its record is nil if that could not be read.
func deferEntry(entry *shard.DirtyEntry, record *object.Record) shard.DeferredEntry {
	if record != nil && record.ACL.Version.After(record.Content.Version) {
		return shard.DeferredEntry{Priority: shard.PriorityUrgent, Entry: *entry}
	}
	return shard.DeferredEntry{Priority: shard.PriorityNormal, Entry: *entry}
}
