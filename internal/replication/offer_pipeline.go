package replication

import (
	"context"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	// batchLength and maxBatchBodySize keep the reading or merging of one batch to about one scheduler slice.
	batchLength      = 128
	maxBatchBodySize = 192 << 10
	// maxBatchesLoading overlaps the reads of bodies, which may be in packs on other nodes.
	maxBatchesLoading = 8
	// maxAttachedBodySize is the largest body that travels with its first offer.
	maxAttachedBodySize = 8 << 10
)

// offerBatch holds what one pass selects from a run of consecutive dirty entries, on its way to the peer.
type offerBatch struct {
	isSteady  bool // Of its round.
	pass      pass
	skipped   []*shard.DirtyEntry // In passFinal, the entries that an earlier pass has taken.
	end       uint64              // The position after the last entry.
	readEpoch object.Epoch        // See header.ReadEpoch.
	merge     shard.Merge
	bodies    [][]byte
	byteCount int64               // On the link, approximately.
	entries   []*shard.DirtyEntry // The entry of each offer; nil for one that only completes a unit.
	deferred  []shard.DeferredEntry
	missing   []*shard.DirtyEntry // Entries whose records have been collected.

	outcomes []shard.Outcome
	answered chan struct{} // Closed when outcomes is set.
}

func (b *offerBatch) isAnswered() bool {
	select {
	case <-b.answered:
		return true
	default:
		return false
	}
}

// startBatch offers objects as batch, on a goroutine of r. If isPacked is set, their bodies take the packed route.
// A batch with plain bodies overtakes no earlier one, because it may occupy a slow link, and answers are acknowledged in order.
func (w *worker) startBatch(ctx context.Context, r *round, batch *offerBatch, reader *shard.DirtyReader, objects []shard.DirtyObject, isPacked bool) error {
	offerObjects := func() error {
		defer r.window.releaseSlot()
		reader.LoadBodies(ctx, objects)
		w.addObjects(ctx, batch, objects)
		return w.sendBatch(ctx, batch, r.loadSlots)
	}
	acquireSlots := func() error {
		if err := waitForDispatch(ctx, r.correctionsSent); err != nil {
			return err
		}
		if err := wait.AcquireSlot(ctx, r.window.slots); err != nil {
			return err
		}
		return wait.AcquireSlot(ctx, r.loadSlots)
	}
	if isPacked {
		packed, err := w.packBodies(ctx, r.packs, objects)
		if err != nil {
			return err
		}
		if packed != nil {
			previous, dispatched := r.packedDispatch, make(chan struct{})
			r.packedDispatch = dispatched
			r.tasks.Go(func() error {
				isComplete, err := packed.waitForPack(ctx)
				if err == nil && !isComplete {
					err = waitForDispatch(ctx, previous)
				}
				if err == nil {
					err = acquireSlots()
				}
				if err != nil {
					packed.release()
					return err
				}
				r.tasks.Go(func() error {
					defer packed.release()
					return offerObjects()
				})
				defer close(dispatched)
				return waitForDispatch(ctx, previous)
			})
			return nil
		}
	} else {
		r.packs.Flush()
		if err := waitForDispatch(ctx, r.packedDispatch); err != nil {
			return err
		}
	}
	if err := acquireSlots(); err != nil {
		return err
	}
	r.tasks.Go(offerObjects)
	return nil
}

// waitForDispatch waits until dispatched, a value of round.packedDispatch or round.correctionsSent, is nil or closed.
func waitForDispatch(ctx context.Context, dispatched <-chan struct{}) error {
	if dispatched == nil {
		return nil
	}
	select {
	case <-dispatched:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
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
		case body == nil && dirty.Packed == nil && record.Content.Size > 0 && record.Content.Version.Epoch == batch.readEpoch && entry.FindChanges(record).Has(object.ContentRegister):
			// Nothing supersedes content of the current epoch, so the answer is known.
			batch.deferred = append(batch.deferred, deferEntry(entry, record))
		case dirty.NeedsUnit:
			units.addObject(dirty)
		default:
			batch.entries = append(batch.entries, entry)
			batch.merge.Offers = append(batch.merge.Offers, dirty.MakeOffer())
			batch.addBody(body)
		}
	}
	w.addUnits(ctx, batch, units.groups)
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
		return w.finishBatch(ctx, batch)
	}
	payload, err := w.encodeOffers(&batch.merge, batch.bodies)
	if err != nil {
		<-loadSlots
		return err
	}
	batch.byteCount += int64(len(payload[0]))
	transfer, err := w.beginBatchTransfer(ctx, batch)
	if <-loadSlots; err != nil {
		return err
	}
	if batch.outcomes, err = w.sendOffers(ctx, request{batch: batch, payload: payload, transfer: transfer, readEpoch: batch.readEpoch}, &batch.merge, batch.bodies); err != nil {
		return err
	}
	batch.bodies = nil // The batch may wait for the answers to earlier ones.
	return w.finishBatch(ctx, batch)
}

func (w *worker) finishBatch(ctx context.Context, batch *offerBatch) error {
	err := w.completeCorrections(ctx, batch)
	if err == nil {
		close(batch.answered)
	}
	return err
}

func (w *worker) beginBatchTransfer(ctx context.Context, batch *offerBatch) (*scheduler.Transfer, error) {
	if _, err := w.options.Scheduler.PaceTransfer(ctx, batch.byteCount); err != nil {
		return nil, err
	}
	if len(batch.bodies) > 0 {
		return w.builder.GetLinkMeter().BeginTransfer(ctx, w.link, scheduler.TrafficSmallBodies, batch.byteCount)
	}
	return w.beginOfferTransfer(ctx, batch.byteCount)
}

// beginOfferTransfer waits for the link. Offers carry deletes and revocations, so they precede the bodies.
func (w *worker) beginOfferTransfer(ctx context.Context, byteCount int64) (*scheduler.Transfer, error) {
	return w.link.BeginTransfer(ctx, scheduler.TrafficRecords, byteCount)
}
