package replication

import (
	"context"
	"time"

	"github.com/bits-and-blooms/bitset"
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
	// maxSteadyRoundLength is the number of entries above which a round follows an outage.
	maxSteadyRoundLength = 2048
	// maxSteadyRoundAge exceeds two rounds that wait for a pack each, so such rounds do not perpetuate themselves.
	maxSteadyRoundAge = 4 * maxPackAge
	// A primary's interrupted round joins the next if that is minRoundRatio times as long, so that a backlog does not wait for its end.
	minRoundRatio = 8
	// copyBatchLength is the number of records that one round adds for a rebuilt peer.
	copyBatchLength = 4096
)

// pass is one scan of a round's entries. Only a round that follows an outage has the first two, which select
// corrections: changes without which the peer shows a wrong state, and not merely an incomplete one.
type pass uint8

const (
	passRecords pass = iota // Corrections without an attached body, such as deletes and revocations.
	passBodies              // The other corrections.
	passFinal               // All that remains. Only this pass advances the head of the dirty list, and defers entries.
)

// round is one attempt to ship the claimed entries in [from, to). Its passes share one window, so none waits for the answers to another.
type round struct {
	from, to  uint64
	startedAt time.Time
	isSteady  bool // The round is short, and has only recent changes of the shard's own epoch.
	window    *batchWindow
	tasks     *errgroup.Group
	loadSlots chan struct{}
	batches   chan *offerBatch // In the order in which they were read.

	// These belong to sendBatches.
	taken        bitset.BitSet // By offset from from: the entries that an early pass has offered, in this round or with a result in an earlier one.
	offeredCount uint64
	// elasticCorrections holds the batches that admitCorrections has left elastic and not yet seen answered.
	elasticCorrections []*offerBatch
	// packedDispatch is closed once every batch so far on the packed route has its slots. It is nil before the first.
	packedDispatch chan struct{}
	packs          packedRoute
	// correctionsSent is nil unless this is the copy of a round for a passFinal that runs beside the early passes. Its offers wait until it is closed.
	correctionsSent <-chan struct{}
}

func (w *worker) runOfferPipeline(ctx context.Context) {
	for window := newBatchWindow(); w.waitForPeer(ctx) == nil; {
		start := time.Now()
		isCopying, err := w.runRound(ctx, window)
		delay := w.getRoundInterval() - time.Since(start)
		switch {
		case err != nil && ctx.Err() == nil:
			w.LogFailure("ship offers", err)
			delay, window = retryDelay, newBatchWindow()
		case isCopying:
			delay = 0
		case w.options.IsShippingUrgent():
			delay = urgentRoundInterval - time.Since(start)
		}
		if w.waitForNextRound(ctx, delay, err != nil) != nil {
			return
		}
	}
}

// runRound ships every claimed entry. Its last acknowledgement claims the
// entries of the next round.
func (w *worker) runRound(ctx context.Context, window *batchWindow) (isCopying bool, err error) {
	copyCommand, err := w.Shard.PlanCopy(uint64(w.identity.ReceiverIncarnation), copyBatchLength)
	if copyCommand != nil && err == nil && copyCommand.IsLast {
		if err = w.copyPurgeHistory(ctx); err == nil {
			err = w.copyDateBound(ctx)
		}
	}
	if copyCommand != nil && err == nil {
		copyCommand.WritesOffCeilings = w.tracksKnownChanges()
		isCopying, err = true, w.Commit(ctx, copyCommand)
	}
	head, claimed, tail := w.Shard.GetDirtyRange()
	if err != nil || head == tail {
		return isCopying, err
	}
	if claimsAll := head < claimed && w.shouldJoinRounds(claimed-head, tail-claimed); claimsAll || head == claimed {
		if err := w.Commit(ctx, &shard.Acknowledge{From: head, To: head, ClaimsAll: claimsAll}); err != nil {
			return isCopying, err
		}
		head, claimed, _ = w.Shard.GetDirtyRange()
	}

	r := &round{from: head, to: claimed, startedAt: time.Now(), window: window, packs: w.offerPacks, loadSlots: make(chan struct{}, maxBatchesLoading), batches: make(chan *offerBatch, maxUnacknowledgedBatches)}
	age := time.Duration(w.options.Server.ReadClock().Time-w.Shard.GetOldestDirty().Time) * time.Millisecond
	r.isSteady = claimed-head <= maxSteadyRoundLength && age < maxSteadyRoundAge && w.Shard.HoldsEpoch()
	r.tasks, ctx = errgroup.WithContext(ctx)
	r.tasks.Go(func() error { return w.acknowledgeBatches(ctx, r) })
	r.tasks.Go(func() error {
		defer close(r.batches)
		defer w.offerPacks.Flush()
		return w.sendBatches(ctx, r)
	})
	return isCopying, r.tasks.Wait()
}

// shouldJoinRounds reports whether an interrupted round also takes the unclaimed entries. A standby's users add none, so it can do so every time.
func (w *worker) shouldJoinRounds(claimedCount, unclaimedCount uint64) bool {
	minCount := max(minRoundRatio*claimedCount, maxSteadyRoundLength)
	if w.options.GetConfiguration().GetPrimary() != w.cluster {
		minCount = 0
	}
	return unclaimedCount > minCount && w.hasCeilings()
}

// sendBatches runs the passes of r.
func (w *worker) sendBatches(ctx context.Context, r *round) error {
	early, err := w.Shard.ReadEarlyResults(r.from, r.to)
	if err != nil {
		return err
	}
	for position := range early.ListPositions() {
		r.taken.Set(uint(position - r.from))
	}
	sendEarlyPasses := func() error {
		if err := w.sendPass(ctx, r, passRecords, w.Shard.GetCorrectedEnd()); err != nil {
			return err
		}
		if err := r.waitForLinkAdmission(ctx); err != nil {
			return err
		}
		return w.sendPass(ctx, r, passBodies, r.from)
	}
	if w.hasEarlyPasses(r) {
		if isPacked, _ := w.selectOfferRoute(r.packs); isPacked {
			return w.sendPassesWithEarlyPacks(ctx, r, sendEarlyPasses)
		}
		if err := sendEarlyPasses(); err != nil {
			return err
		}
	}
	return w.sendPass(ctx, r, passFinal, r.from)
}

// waitForLinkAdmission returns once the link has admitted every batch that r has started. Each batch
// has its own goroutine, so one with bodies could otherwise occupy a slow link before the last deletes.
func (r *round) waitForLinkAdmission(ctx context.Context) error {
	for range maxBatchesLoading {
		if err := wait.AcquireSlot(ctx, r.loadSlots); err != nil {
			return err
		}
	}
	for range maxBatchesLoading {
		<-r.loadSlots
	}
	return nil
}

// hasEarlyPasses reports whether r ships its corrections first. Nobody reads a peer that awaits a copy.
func (w *worker) hasEarlyPasses(r *round) bool {
	configuration := w.options.GetConfiguration()
	followsOutage := r.to-r.from > maxSteadyRoundLength || configuration.GetPrimary() != w.cluster
	return followsOutage && configuration.ClusterVersion >= release.VersionSettledKeys && !configuration.Clusters[w.cluster.GetPeer()].AwaitsCopy(w.ID)
}

// sendPass reads the entries from position from on, and sends those of current without waiting for earlier answers.
func (w *worker) sendPass(ctx context.Context, r *round, current pass, from uint64) error {
	var reader *shard.DirtyReader
	var readEpoch object.Epoch
	var batch *offerBatch
	for ; from < r.to; from = batch.end {
		class, err := w.admitBatch(ctx, r, current, from)
		if err != nil {
			return err
		}
		if isBacklogClass(class) && w.options.GetConfiguration().GetPrimary() != w.cluster {
			w.options.Scheduler.ObserveShipping()
		}
		if epoch := w.Shard.GetEpoch(); reader == nil || epoch != readEpoch { // What was read ahead may lack the ended epoch's last changes.
			readEpoch, reader = epoch, w.Shard.NewDirtyReader(from, r.to, isBodyAttached)
			defer reader.Close()
			reader.Filter = r.makeFilter(current, func(entry *shard.DirtyEntry) { batch.skipped = append(batch.skipped, entry) })
		}
		batch = &offerBatch{pass: current, isSteady: r.isSteady, readEpoch: readEpoch, answered: make(chan struct{})}
		if class == scheduler.ClassRepair {
			r.elasticCorrections = append(r.elasticCorrections, batch)
		}
		isPacked, maxBodySize := w.selectOfferRoute(r.packs)
		objects, err := reader.Read(batchLength, maxBodySize)
		if err != nil {
			return err
		}
		if err := w.admitOffers(scheduler.WithClass(ctx, class), len(objects)); err != nil {
			return err
		}
		for index := 0; current != passFinal && index < len(objects); index++ {
			r.taken.Set(uint(objects[index].Entry.Position - r.from))
		}
		r.offeredCount += uint64(len(objects))
		batch.end = reader.GetPosition()
		select {
		case r.batches <- batch:
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := w.startBatch(scheduler.WithClass(ctx, class), r, batch, reader, objects, isPacked); err != nil {
			return err
		}
	}
	return nil
}

// makeFilter returns the filter of a pass. onTaken receives the entries that passFinal skips.
func (r *round) makeFilter(current pass, onTaken func(*shard.DirtyEntry)) shard.DirtyFilter {
	taken := r.taken.Clone() // The reader looks ahead while the pass adds to it.
	isUntaken := func(entry *shard.DirtyEntry) bool { return !taken.Test(uint(entry.Position - r.from)) }
	if current == passFinal && r.correctionsSent != nil {
		return shard.DirtyFilter{SelectsEntry: func(entry *shard.DirtyEntry) bool { return !entry.IsCorrection() && isUntaken(entry) }, OnSkip: onTaken}
	}
	if current == passFinal {
		return shard.DirtyFilter{SelectsEntry: isUntaken, OnSkip: onTaken}
	}
	filter := shard.DirtyFilter{SelectsEntry: func(entry *shard.DirtyEntry) bool { return entry.IsCorrection() && isUntaken(entry) }, GroupsUnits: true}
	if isCorrection := filter.SelectsEntry; current == passRecords {
		filter.SelectsEntry = func(entry *shard.DirtyEntry) bool {
			return isCorrection(entry) && !entry.AddsVersionOfSize(maxAttachedBodySize)
		}
		filter.SelectsRecord = func(entry *shard.DirtyEntry, record *object.Record) bool {
			return record.Content.Deleted || record.Content.Size == 0 || !isBodyAttached(entry, record)
		}
	}
	return filter
}
