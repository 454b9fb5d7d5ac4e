package replication

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack/packwriter"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
)

// receivedBatch is a batch of offers on its way into the receiver's log.
type receivedBatch struct {
	merge    *shard.Merge
	bodies   [][]byte // Of each offer in merge; nil unless the offer has one.
	outcomes []byte   // The reply: one shard.Outcome per offer received.
	// indexes holds the index in outcomes of each offer that remains in merge.
	indexes []int
}

// receiveOffers answers a batch of offers.
func (w *worker) receiveOffers(ctx context.Context, received *header, payload []byte) ([]byte, error) {
	merge, data, err := w.decodeMerge(payload)
	if err != nil {
		return nil, err
	}
	settle := w.trackOffers(received, merge)
	deferRemovals := w.trackRemovals(merge)
	outcomes, err := w.mergeOffers(ctx, received, merge, data)
	settle(outcomes)
	if err == nil {
		err = deferRemovals(outcomes)
	}
	if err == nil && len(outcomes) > 0 {
		err = w.waitForFirstWatermarks(ctx)
	}
	return outcomes, err
}

const (
	firstWatermarksTimeout      = 2 * time.Second
	firstWatermarksPollInterval = 10 * time.Millisecond
)

// waitForFirstWatermarks delays the acknowledgement of offers while the loss of this shard's disks would go unnoticed.
func (w *worker) waitForFirstWatermarks(ctx context.Context) error {
	for start := time.Now(); w.Group.IsNewShard(); {
		if time.Since(start) >= firstWatermarksTimeout {
			return errors.New("the control group lacks the first watermarks of the receiving shard")
		}
		if err := wait.Sleep(ctx, firstWatermarksPollInterval); err != nil {
			return err
		}
	}
	return nil
}

// decodeMerge returns the peer's offers in payload, and their bodies.
func (w *worker) decodeMerge(payload []byte) (*shard.Merge, []byte, error) {
	merge, data, err := decodeOffers(payload)
	if err != nil {
		return nil, nil, err
	}
	merge.Time = min(merge.Time, w.options.Server.ReadClock().Time) // One wrong clock must not date an object far ahead.
	merge.HasUnits = merge.HasUnits || w.hasUnits()
	merge.ReceivedAt = w.readReplacementTime()
	w.setHoldRule(merge)
	merge.StoresCeilings = merge.StoresCeilings || w.hasCeilings()
	merge.TracksKnownChanges = merge.TracksKnownChanges || w.tracksKnownChanges()
	return merge, data, merge.ValidateUnits()
}

// setHoldRule makes merge hold what it removes while a hold period is open, whichever role this cluster has.
func (w *worker) setHoldRule(merge *shard.Merge) {
	configuration := w.options.GetConfiguration()
	cluster := configuration.Clusters[w.cluster]
	merge.HoldEpoch = configuration.GetHoldEpoch(w.options.ReadDeploymentTime())
	merge.RecordsDeleteDates = configuration.ClusterVersion >= release.VersionRecoveryRules
	merge.IsCompleteCopy = cluster.AwaitsCopy(w.ID) || (cluster.Reconciling && configuration.GetPrimary() != w.cluster)
	if merge.IsRestore = merge.HoldEpoch != 0 && cluster.IsRestoring(w.ID); !merge.IsRestore {
		merge.BacklogStarts = nil
	}
}

// readReplacementTime returns shard.Merge.ReceivedAt. It is zero on a standby, whose readers write to the other cluster.
func (w *worker) readReplacementTime() int64 {
	configuration := w.options.GetConfiguration()
	if configuration.ClusterVersion < release.VersionSettledKeys || configuration.GetPrimary() != w.options.Transport.GetSelf().GetSite() {
		return 0
	}
	return w.options.Server.ReadClock().Time
}

// mergeOffers commits the offers of merge that change anything, and returns the outcomes of all. data holds their bodies.
func (w *worker) mergeOffers(ctx context.Context, received *header, merge *shard.Merge, data []byte) ([]byte, error) {
	editedKeys := listEditedKeys(merge)
	outcomes, err := w.commitOffers(ctx, received, merge, data)
	if err == nil {
		err = w.finishKeySlices(ctx, editedKeys)
	}
	if err != nil {
		return nil, err
	}
	return outcomes, nil
}

// commitOffers is mergeOffers without the slices that follow a key edit.
func (w *worker) commitOffers(ctx context.Context, received *header, merge *shard.Merge, data []byte) ([]byte, error) {
	w.counters.offersReceived.Add(uint64(len(merge.Offers)))
	batch := &receivedBatch{merge: merge, outcomes: make([]byte, len(merge.Offers))}
	if len(merge.Offers) > 0 {
		ctx = w.applyDrainFloor(ctx, len(merge.Offers), len(data))
		if err := w.prefetchRows(ctx, merge); err != nil {
			return nil, err
		}
		if err := w.options.Scheduler.RunSlice(ctx, func() error { return w.filterOffers(batch, data, received.HasPlaceholder) }); err != nil {
			return nil, err
		}
	}
	if len(merge.Offers) == 0 && len(merge.Ceilings) == 0 && merge.Epoch <= w.Shard.GetEpoch() {
		return batch.outcomes, nil
	}
	if received.UsesPacks && w.packs.isAvailable() && slices.ContainsFunc(batch.bodies, func(body []byte) bool { return len(body) > 0 }) {
		// Without their pack the bodies are answered as needed, and deletes and edits still merge.
		if release, err := w.packs.storeBodies(ctx, batch.moveBodies); err != nil {
			w.LogFailure("pack received bodies", err)
			batch.dropExtents()
		} else {
			defer release()
		}
	}
	result, err := w.proposeMerge(ctx, batch)
	if err != nil {
		return nil, err
	}
	for index, outcome := range result.([]shard.Outcome) {
		batch.outcomes[batch.indexes[index]] = byte(outcome)
	}
	return batch.outcomes, nil
}

// prefetchRows lets one elastic batch read at a time. A pack releases dozens of batches together,
// whose reads of a cold index would fill the disk's queue ahead of the log's syncs and users' reads.
func (w *worker) prefetchRows(ctx context.Context, merge *shard.Merge) error {
	if scheduler.GetClass(ctx) >= scheduler.ClassRepair {
		if err := wait.AcquireSlot(ctx, w.prefetchLock); err != nil {
			return err
		}
		defer func() { <-w.prefetchLock }()
	}
	return w.Shard.PrefetchRows(merge)
}

// proposeMerge commits batch. Only one slow merge is in the log at a time, so that users' writes and a drain's acknowledgements wait for no more than one.
func (w *worker) proposeMerge(ctx context.Context, batch *receivedBatch) (any, error) {
	isSlow, err := w.Shard.HasManyKeyEdits(batch.merge)
	if err != nil {
		return nil, err
	}
	// An offered key edit settles the history of its key, which a standby that has just returned reads from the disk.
	isSlow = isSlow || (w.options.GetConfiguration().GetPrimary() != w.cluster && len(listEditedKeys(batch.merge)) > 0)
	if isSlow && !batch.merge.IsPull {
		if err := wait.AcquireSlot(ctx, w.slowMergeLock); err != nil {
			return nil, err
		}
		defer func() { <-w.slowMergeLock }()
	}
	// A batch may wait for seconds, and a replica that has flushed since the hints were read must ignore them.
	return w.Group.CommitWhenAdmitted(ctx, w.Term, func() ([]byte, error) {
		if err := w.Shard.SetHints(batch.merge); err != nil {
			return nil, err
		}
		return shard.EncodeCommand(batch.merge, batch.bodies...), nil
	})
}

// floorObjectSize is the amount of a large body that counts as one object toward Settings.MinDrainRate.
const floorObjectSize = 16 << 10

// applyDrainFloor raises the class of a request that is within Settings.MinDrainRate, so that it does not yield to users.
func (w *worker) applyDrainFloor(ctx context.Context, offerCount, byteCount int) context.Context {
	if isBacklogClass(scheduler.GetClass(ctx)) && w.drainFloor.AllowN(time.Now(), max(offerCount, byteCount/floorObjectSize)) {
		return scheduler.WithClass(ctx, scheduler.ClassIngest)
	}
	return ctx
}

// filterOffers verifies the bodies in data, and answers from the index the offers that would
// change nothing, which then cost no log write.
func (w *worker) filterOffers(batch *receivedBatch, data []byte, hasPlaceholder bool) error {
	offers, units := batch.merge.Offers, batch.merge.Units
	bodies, err := splitBodies(offers, data, hasPlaceholder)
	if err != nil {
		return err
	}
	batch.merge.Offers, batch.bodies, batch.indexes = offers[:0], bodies[:0], make([]int, 0, len(offers))
	batch.merge.Units = nil
	epoch, shortage := w.Shard.GetEpoch(), w.Group.GetShortage()
	if len(offers) > 0 && !shortage.AdmitsDelete() {
		return errDiskFull
	}
	if err := checkExtents(offers, shortage); err != nil {
		return err
	}
	for index := 0; index < len(offers); index++ {
		if len(units) > 0 && units[0].Start == index {
			if err := w.filterUnit(batch, offers, bodies, units[0], shortage); err != nil {
				return err
			}
			index, units = units[0].End-1, units[1:]
			continue
		}
		if isDeferred, err := w.shouldDeferTombstones(batch.merge, offers[index:index+1], shortage); err != nil {
			return err
		} else if isDeferred {
			batch.outcomes[index] = byte(shard.OutcomeNeedContent)
			continue
		}
		offer, body := &offers[index], bodies[index]
		offer.HasBody = offer.HasBody && shortage == segmentlog.ShortageNone // The reserve is for deletes and edits.
		// A complete offer from the current epoch almost always wins.
		if content := &offer.Record.Content; content.Version.Epoch < epoch || (!offer.HasBody && offer.Packed == nil && !content.Deleted) {
			effect, needsWrite, err := w.Shard.EvaluateSingleOffer(batch.merge, offer)
			if err != nil {
				return err
			}
			if needsWrite && !content.Deleted && !admitsEdit(shortage, offer) {
				effect.Outcome, needsWrite = shard.OutcomeNeedContent, false // The sender defers the object.
			}
			if batch.outcomes[index] = byte(effect.Outcome); !needsWrite {
				if effect.Outcome != shard.OutcomeNeedContent {
					w.counters.offersSuperseded.Add(1)
				}
				continue
			}
			offer.HasBody = offer.HasBody && effect.Changed.Has(object.ContentRegister)
		}
		batch.keepOffer(index, offer, body)
	}
	return nil
}

// filterUnit is filterOffers for one unit of offers. The batch keeps all of them or none.
func (w *worker) filterUnit(batch *receivedBatch, offers []shard.Offer, bodies [][]byte, unit shard.Unit, shortage segmentlog.Shortage) error {
	for index := unit.Start; index < unit.End; index++ {
		offers[index].HasBody = offers[index].HasBody && shortage == segmentlog.ShortageNone
	}
	received := *batch.merge
	received.Offers = offers
	effects, needsWrite, err := w.Shard.EvaluateUnit(&received, unit)
	if err != nil {
		return err
	}
	isDeferred, err := w.shouldDeferTombstones(&received, offers[unit.Start:unit.End], shortage)
	if err != nil {
		return err
	}
	offers, outcomes, supersededCount := offers[unit.Start:], batch.outcomes[unit.Start:unit.End], uint64(0)
	for index, effect := range effects {
		if effect.Changed != 0 && (isDeferred || (!offers[index].Record.Content.Deleted && !admitsEdit(shortage, &offers[index]))) {
			copy(outcomes, slices.Repeat([]byte{byte(shard.OutcomeNeedContent)}, len(outcomes))) // The sender defers the unit.
			if received.IsPull {
				return errDiskFull
			}
			return nil
		}
		if outcomes[index] = byte(effect.Outcome); effect.Outcome.IsSettled() {
			supersededCount++
		}
	}
	if !needsWrite {
		w.counters.offersSuperseded.Add(supersededCount)
		return nil
	}
	start := len(batch.merge.Offers)
	for index, effect := range effects {
		// Without its body, an offer that needs lower versions would be answered with a request for that body.
		offers[index].HasBody = offers[index].HasBody && (effect.Changed.Has(object.ContentRegister) || effect.Outcome.NeedsLowerVersions())
		batch.keepOffer(unit.Start+index, &offers[index], bodies[unit.Start+index])
	}
	unit.Start, unit.End = start, len(batch.merge.Offers)
	batch.merge.Units = append(batch.merge.Units, unit)
	return nil
}

// keepOffer adds the offer that was received at index to the command.
func (b *receivedBatch) keepOffer(index int, offer *shard.Offer, body []byte) {
	if !offer.HasBody {
		body = nil
	}
	b.merge.Offers, b.bodies, b.indexes = append(b.merge.Offers, *offer), append(b.bodies, body), append(b.indexes, index)
}

func admitsEdit(shortage segmentlog.Shortage, offer *shard.Offer) bool {
	return shortage == segmentlog.ShortageNone || shortage.AdmitsEdit(len(codec.Encode(offer)))
}

// moveBodies adds the bodies to target, and makes their offers refer to it.
func (b *receivedBatch) moveBodies(target *packwriter.Pack) {
	for index, body := range b.bodies {
		if offer := &b.merge.Offers[index]; len(body) > 0 {
			offer.HasBody, offer.Packed = false, new(target.Add(shard.MakeObjectBodyKey(offer.Key), body))
		}
	}
	b.bodies = nil
}

func (b *receivedBatch) dropExtents() {
	for index := range b.merge.Offers { // The peer's own extents are rare in such a batch, and it then sends those bodies again.
		b.merge.Offers[index].Packed = nil
	}
}
