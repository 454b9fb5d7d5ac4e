package sender

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/admission/wait"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/replication/peer"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/routing"
)

const (
	// RoundInterval is the shortest time between two claims. Changes coalesce and
	// batches grow with it, and it adds to the replication lag.
	RoundInterval = 100 * time.Millisecond
	// urgentRoundInterval replaces RoundInterval while requests wait for shipping.
	urgentRoundInterval = 20 * time.Millisecond
	// batchLength and maxBatchBodySize keep the reading or merging of one batch to about one scheduler slice.
	batchLength      = 128
	maxBatchBodySize = 192 << 10
	// maxPackedBatchBodySize replaces maxBatchBodySize while the bodies go into packs.
	maxPackedBatchBodySize = 2 * maxBatchBodySize
	// maxRunsInFlight covers a pack that fills, one for each replica to build, and two whose records merge.
	maxRunsInFlight = 6 * peer.PackSize / maxPackedBatchBodySize
	// An interrupted round joins the next if that is minRoundRatio times as long, so that a backlog does not wait for its end.
	minRoundRatio = 8
	// maxBatchesLoading overlaps the reads of bodies, which may be in packs on other nodes.
	maxBatchesLoading = 8
	// maxSteadyRoundLength is the number of entries above which a round follows an outage.
	maxSteadyRoundLength = 2048
	// unpackedCatchUpDuration is how long a primary ships such a round through the peer's log. Its backlog
	// thus stops growing after one round trip, and not only when the first pack is complete.
	unpackedCatchUpDuration = time.Second
	// MaxAttachedBodySize is the largest body that travels with its first offer.
	MaxAttachedBodySize = 8 << 10
	// acknowledgeInterval bounds the work that a new leader repeats.
	acknowledgeInterval = 100 * time.Millisecond
	// copyBatchLength is the number of records that one round adds for a rebuilt peer.
	copyBatchLength = 4096
)

// entryRun is a run of consecutive dirty entries on its way to the peer.
type entryRun struct {
	end     uint64        // The position after the last entry.
	batches []*offerBatch // Those entries that wait for a pack have a batch of their own.
}

// offerBatch is one request of an entryRun.
type offerBatch struct {
	readEpoch object.Epoch // See peer.Header.ReadEpoch.
	merge     shard.Merge
	bodies    [][]byte
	byteCount int64               // On the link, approximately.
	entries   []*shard.DirtyEntry // The entry of each offer; nil for one that only completes a unit.
	deferred  []shard.DeferredEntry
	missing   []*shard.DirtyEntry // Entries whose records have been collected.

	outcomes []shard.Outcome
	answered chan struct{} // Closed when outcomes is set.
}

func (w *Worker) runOfferPipeline(ctx context.Context) {
	// A new shard ends its first copy while it is empty. After waiting for the peer, it would queue its objects twice.
	for isCopying := w.Identity.ReceiverIncarnation == 1 && w.MayOffer(); isCopying; {
		isCopying, _ = w.markForCopy(ctx) // runRound repeats what fails.
	}
	for w.WaitForPeer(ctx) == nil {
		start := time.Now()
		isCopying, err := w.runRound(ctx)
		delay := RoundInterval - time.Since(start)
		switch {
		case err != nil && ctx.Err() == nil:
			w.LogFailure("ship offers", err)
			delay = peer.RetryDelay
		case isCopying:
			delay = 0
		case w.Options.IsShippingUrgent():
			delay = urgentRoundInterval - time.Since(start)
		}
		if wait.Sleep(ctx, delay) != nil {
			return
		}
	}
}

// markForCopy commits the next step of the copy to a new peer, and reports whether there was one.
func (w *Worker) markForCopy(ctx context.Context) (isCopying bool, err error) {
	command, err := w.Shard.PlanCopy(uint64(w.Identity.ReceiverIncarnation), copyBatchLength)
	if command != nil && err == nil {
		err = w.Commit(ctx, command)
	}
	return command != nil && err == nil, err
}

// runRound ships every claimed entry. Its last acknowledgement claims the
// entries of the next round.
func (w *Worker) runRound(ctx context.Context) (isCopying bool, err error) {
	isCopying, err = w.markForCopy(ctx)
	head, claimed, tail := w.Shard.GetDirtyRange()
	if err != nil || head == tail {
		return isCopying, err
	}
	if claimsAll := head < claimed && tail-claimed > max(minRoundRatio*(claimed-head), maxSteadyRoundLength) && w.HasUnits(); claimsAll || head == claimed {
		if err := w.Commit(ctx, &shard.Acknowledge{From: head, To: head, ClaimsAll: claimsAll}); err != nil {
			return isCopying, err
		}
		head, claimed, _ = w.Shard.GetDirtyRange()
	}

	tasks, ctx := errgroup.WithContext(ctx)
	runs := make(chan entryRun, maxRunsInFlight)
	tasks.Go(func() error { return w.acknowledgeBatches(ctx, head, claimed, runs) })
	tasks.Go(func() error {
		defer close(runs)
		return w.sendBatches(ctx, head, claimed, tasks, runs)
	})
	return isCopying, tasks.Wait()
}

// sendBatches reads the entries in [from, to) in order, and sends them without
// waiting for earlier answers.
func (w *Worker) sendBatches(ctx context.Context, from, to uint64, tasks *errgroup.Group, runs chan<- entryRun) error {
	initialLength, loadSlots, packsFrom := to-from, make(chan struct{}, maxBatchesLoading), time.Now()
	if w.Options.GetConfiguration().GetPrimary() == w.Cluster && initialLength > maxSteadyRoundLength {
		packsFrom = packsFrom.Add(unpackedCatchUpDuration)
	}
	var pacer admission.PreparationPacer
	for readEpoch, reader := w.Shard.GetEpoch(), w.Shard.NewDirtyReader(from, to, isBodyAttached); from < to; {
		if err := ctx.Err(); err != nil {
			return err
		}
		if epoch := w.Shard.GetEpoch(); epoch != readEpoch { // What was read ahead may lack the ended epoch's last changes.
			readEpoch, reader = epoch, w.Shard.NewDirtyReader(from, to, isBodyAttached)
		}
		// A backlog must not grow, so only the work that shrinks it is a drain's.
		class := admission.ClassDrain
		if _, _, tail := w.Shard.GetDirtyRange(); initialLength <= maxSteadyRoundLength || tail-from > initialLength {
			class = admission.ClassIngest
		}
		ctx := admission.WithClass(ctx, class)
		usesPacks, maxBodyBytes := w.usesPacks() && time.Until(packsFrom) <= 0, maxBatchBodySize
		if usesPacks {
			maxBodyBytes = maxPackedBatchBodySize
		}
		objects, err := reader.Read(batchLength, maxBodyBytes)
		if err != nil {
			return err
		}
		from = objects[len(objects)-1].Entry.Position + 1
		run, cost := entryRun{end: from}, estimateCost(objects)
		addBatch := func() *offerBatch {
			run.batches = append(run.batches, &offerBatch{readEpoch: readEpoch, answered: make(chan struct{})})
			return run.batches[len(run.batches)-1]
		}
		var packed []shard.DirtyObject
		if usesPacks {
			objects, packed = splitObjects(objects)
		}
		if len(packed) > 0 {
			batch, bodies := addBatch(), w.packBodies(ctx, packed)
			tasks.Go(func() error { return w.sendPackedBatch(ctx, batch, packed, bodies) })
		}
		batch := addBatch()
		select {
		case runs <- run:
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := wait.AcquireSlot(ctx, loadSlots); err != nil {
			return err
		}
		tasks.Go(func() error {
			reader.LoadBodies(ctx, objects)
			w.addObjects(ctx, batch, objects)
			return w.sendBatch(ctx, batch, func() { <-loadSlots })
		})
		if err := pacer.PauseAfter(ctx, cost); err != nil {
			return err
		}
	}
	w.offerPacks.flushPack()
	return nil
}

// estimateCost returns the cost of offering objects with their attached bodies.
func estimateCost(objects []shard.DirtyObject) admission.Cost {
	bodyCount, byteCount := 0, int64(0)
	for index := range objects {
		if dirty := &objects[index]; dirty.HasBody() {
			bodyCount, byteCount = bodyCount+1, byteCount+dirty.Record.Content.Size
		}
	}
	return admission.EstimateCost(int64(countChargedRecords(len(objects), bodyCount)), byteCount)
}

// isBodyAttached reports whether the body of record travels with the offer for entry.
func isBodyAttached(entry *shard.DirtyEntry, record *object.Record) bool {
	return record.Content.Size <= MaxAttachedBodySize && entry.FindChanges(record).Has(object.ContentRegister)
}

// addObjects fills batch. An object that could not be read is deferred, so that it blocks no other.
func (w *Worker) addObjects(ctx context.Context, batch *offerBatch, objects []shard.DirtyObject) {
	batch.entries = make([]*shard.DirtyEntry, 0, len(objects))
	batch.merge.Offers = make([]shard.Offer, 0, len(objects))
	var units unitGroups
	for _, dirty := range objects {
		entry, record := dirty.Entry, dirty.Record
		switch {
		case dirty.Err != nil:
			batch.deferred = append(batch.deferred, deferEntry(entry, record))
		case record == nil:
			batch.missing = append(batch.missing, entry)
		case !dirty.HasBody() && record.Content.Size > 0 && record.Content.Version.Epoch == batch.readEpoch && entry.FindChanges(record).Has(object.ContentRegister):
			// Nothing supersedes content of the current epoch, so the answer is known.
			batch.deferred = append(batch.deferred, deferEntry(entry, record))
		case dirty.NeedsUnit:
			units.addObject(dirty)
		default:
			batch.addOffer(&dirty)
		}
	}
	w.addUnits(ctx, batch, units.groups)
}

func (b *offerBatch) addOffer(dirty *shard.DirtyObject) {
	b.entries = append(b.entries, dirty.Entry)
	b.merge.Offers = append(b.merge.Offers, shard.Offer{Key: dirty.Entry.Key, Record: *dirty.Record, HasBody: dirty.HasBody()})
	b.addBody(dirty.Body)
}

func (b *offerBatch) addBody(body []byte) {
	if body != nil {
		b.bodies, b.byteCount = append(b.bodies, body), b.byteCount+int64(len(body))
	}
}

// sendBatch offers batch to the peer. It calls onAdmitted once the batch no longer waits for the link.
func (w *Worker) sendBatch(ctx context.Context, batch *offerBatch, onAdmitted func()) error {
	if len(batch.entries) == 0 {
		onAdmitted()
		close(batch.answered)
		return nil
	}
	payload := w.EncodeOffers(&batch.merge, batch.bodies)
	batch.byteCount += int64(len(payload[0]))
	onAdmitted = sync.OnceFunc(onAdmitted)
	err := retryWhileOverloaded(ctx, func() error {
		transfer, err := w.beginBatchTransfer(ctx, batch)
		if onAdmitted(); err == nil {
			batch.outcomes, err = w.SendOffers(ctx, peer.Request{Payload: payload, Transfer: transfer, ReadEpoch: batch.readEpoch}, &batch.merge, batch.bodies)
		}
		return err
	})
	if err == nil {
		batch.bodies = nil // The batch may wait for the answers to earlier ones.
		close(batch.answered)
	}
	return err
}

// retryWhileOverloaded repeats one step of a round until a shard's log has room for it. A new round
// would send its whole window again, and be refused behind those duplicates before its first answer.
func retryWhileOverloaded(ctx context.Context, attempt func() error) error {
	for delay := peer.RetryDelay; ; delay = min(2*delay, time.Second) {
		if err := attempt(); !errors.Is(err, routing.ErrOverloaded) && !errors.Is(err, multiraft.ErrOverloaded) {
			return err
		}
		if err := wait.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}

// countChargedRecords discounts the records without a body. That is a priority for deletes and revocations,
// whose merges cost as much as others. journal/cheap-records.md has its effect.
func countChargedRecords(recordCount, bodyCount int) int {
	const discountFactor = 3
	return bodyCount + (recordCount-bodyCount+discountFactor-1)/discountFactor
}

func (w *Worker) beginBatchTransfer(ctx context.Context, batch *offerBatch) (*admission.Transfer, error) {
	bodyCount := 0
	for index := range batch.merge.Offers {
		if offer := &batch.merge.Offers[index]; offer.HasBody || offer.Packed != nil {
			bodyCount++
		}
	}
	if err := admission.AdmitBatch(ctx, countChargedRecords(len(batch.merge.Offers), bodyCount), batch.byteCount); err != nil {
		return nil, err
	}
	// The pipeline carries deletes and revocations, so on the link it precedes all content. Urgent bodies yield only to a batch that is mostly records.
	if batch.byteCount < 2*minPackedBatchBytes {
		ctx = admission.BeginBulkJob(ctx, -time.Hour)
	}
	return w.link.BeginTransfer(admission.WithClass(ctx, admission.ClassUrgent), batch.byteCount)
}

// acknowledgeBatches clears the entries in [from, to) as their answers arrive.
func (w *Worker) acknowledgeBatches(ctx context.Context, from, to uint64, runs <-chan entryRun) error {
	command, lastCommit := &shard.Acknowledge{From: from}, time.Now()
	for run := range runs {
		for _, batch := range run.batches {
			select {
			case <-batch.answered:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		w.addRun(command, run)
		if run.end < to && time.Since(lastCommit) < acknowledgeInterval {
			continue
		}
		if err := retryWhileOverloaded(ctx, func() error { return w.Commit(ctx, command) }); err != nil {
			return err
		}
		for _, deferred := range command.Deferred {
			wait.Notify(w.deferredWake[deferred.Priority])
		}
		command, lastCommit = &shard.Acknowledge{From: run.end}, time.Now()
	}
	return nil
}

// addRun extends command over an answered run. It defers entries in the order of the dirty list.
func (w *Worker) addRun(command *shard.Acknowledge, run entryRun) {
	command.To = run.end
	var deferred []shard.DeferredEntry
	for _, batch := range run.batches {
		deferred = append(deferred, batch.deferred...)
		for _, entry := range batch.missing {
			command.AddResult(entry, shard.EntryResult{})
		}
		for index, entry := range batch.entries {
			switch record, outcome := &batch.merge.Offers[index].Record, batch.outcomes[index]; {
			case entry == nil:
			case outcome.IsSettled():
				command.AddResult(entry, w.Shard.ComputeResult(entry, record, outcome))
			default:
				deferred = append(deferred, deferEntry(entry, record))
			}
		}
	}
	slices.SortFunc(deferred, func(x, y shard.DeferredEntry) int { return cmp.Compare(x.Entry.Position, y.Entry.Position) })
	for _, entry := range deferred {
		w.addDeferred(command, entry)
	}
}

// addDeferred makes command defer an entry, or clear it if an earlier one stands for its changes.
func (w *Worker) addDeferred(command *shard.Acknowledge, deferred shard.DeferredEntry) {
	if into := w.shipments.coalesceEntry(w.Shard.HasDeferred, &deferred); into != 0 {
		command.AddCoalesced(&deferred.Entry, into)
	} else {
		command.Deferred = append(command.Deferred, deferred)
		command.FirstDeferred = command.Deferred[0].Entry.OldestChange.Version
	}
}

// deferEntry chooses the priority of entry. Its record is nil if that could not be read.
func deferEntry(entry *shard.DirtyEntry, record *object.Record) shard.DeferredEntry {
	if record != nil && record.ACL.Version.After(record.Content.Version) {
		return shard.DeferredEntry{Priority: shard.PriorityUrgent, Entry: *entry}
	}
	return shard.DeferredEntry{Priority: shard.PriorityNormal, Entry: *entry}
}
