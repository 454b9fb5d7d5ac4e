package replication

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/codec"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/packwriter"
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
	merge, data, err := decodeCommand[*shard.Merge](payload)
	if err != nil {
		return nil, err
	}
	merge.Time = min(merge.Time, w.options.Server.ReadClock().Time) // One wrong clock must not date an object far ahead.
	settle := w.trackOffers(received, merge.Offers)
	outcomes, err := w.mergeOffers(ctx, received, merge, data)
	settle(outcomes)
	return outcomes, err
}

// mergeOffers commits the offers of merge that change anything, and returns the outcomes of all. data holds their bodies.
func (w *worker) mergeOffers(ctx context.Context, received *header, merge *shard.Merge, data []byte) ([]byte, error) {
	w.counters.offersReceived.Add(uint64(len(merge.Offers)))
	batch := &receivedBatch{merge: merge, outcomes: make([]byte, len(merge.Offers))}
	if len(merge.Offers) > 0 {
		ctx = w.applyDrainFloor(ctx, len(merge.Offers), len(data))
		if err := w.options.Scheduler.RunSlice(ctx, func() error { return w.filterOffers(batch, data) }); err != nil {
			return nil, err
		}
	}
	if len(merge.Offers) == 0 && merge.Epoch <= w.Shard.GetEpoch() {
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
	result, err := w.Propose(ctx, shard.EncodeCommand(merge, batch.bodies...))
	if err != nil {
		return nil, err
	}
	for index, outcome := range result.([]shard.Outcome) {
		batch.outcomes[batch.indexes[index]] = byte(outcome)
	}
	return batch.outcomes, nil
}

// floorObjectSize is the amount of a large body that counts as one object toward Settings.MinDrainRate.
const floorObjectSize = 16 << 10

// applyDrainFloor raises the class of a request that is within Settings.MinDrainRate, so that it does not yield to users.
func (w *worker) applyDrainFloor(ctx context.Context, offerCount, byteCount int) context.Context {
	if scheduler.GetClass(ctx) == scheduler.ClassDrain && w.drainFloor.AllowN(time.Now(), max(offerCount, byteCount/floorObjectSize)) {
		return scheduler.WithClass(ctx, scheduler.ClassIngest)
	}
	return ctx
}

// filterOffers verifies the bodies in data, and answers from the index the offers that would
// change nothing, which then cost no log write. It also loads the rows that the merge will read.
func (w *worker) filterOffers(batch *receivedBatch, data []byte) error {
	offers := batch.merge.Offers
	bodies, err := splitBodies(offers, data)
	if err != nil {
		return err
	}
	batch.merge.Offers, batch.bodies, batch.indexes = offers[:0], bodies[:0], make([]int, 0, len(offers))
	epoch, shortage := w.Shard.GetEpoch(), w.Group.GetShortage()
	if len(offers) > 0 && !shortage.AdmitsDelete() {
		return errDiskFull
	}
	for index := range offers {
		offer, body := &offers[index], bodies[index]
		offer.HasBody = offer.HasBody && shortage == segmentlog.ShortageNone // The reserve is for deletes and edits.
		// A complete offer from the current epoch almost always wins.
		if content := &offer.Record.Content; content.Version.Epoch < epoch || !offer.HasBody && !content.Deleted {
			effect, err := w.Shard.EvaluateOffer(batch.merge, offer)
			if err != nil {
				return err
			}
			if effect.Changed != 0 && !content.Deleted && !admitsEdit(shortage, offer) {
				effect.Outcome, effect.Changed = shard.OutcomeNeedContent, 0 // The sender defers the object.
			}
			if batch.outcomes[index] = byte(effect.Outcome); effect.Changed == 0 {
				if effect.Outcome != shard.OutcomeNeedContent {
					w.counters.offersSuperseded.Add(1)
				}
				continue
			}
			offer.HasBody = offer.HasBody && effect.Changed.Has(object.ContentRegister)
		}
		if !offer.HasBody {
			body = nil
		}
		batch.merge.Offers, batch.bodies, batch.indexes = append(batch.merge.Offers, *offer), append(batch.bodies, body), append(batch.indexes, index)
	}
	return nil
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
	for index := range b.merge.Offers {
		b.merge.Offers[index].Packed = nil
	}
}
