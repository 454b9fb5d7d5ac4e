package receiver

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/codec"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/replication/peer"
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

// ReceiveOffers answers a batch of offers.
func (w *Worker) ReceiveOffers(ctx context.Context, received *peer.Header, payload []byte) ([]byte, error) {
	merge, data, err := w.DecodeMerge(payload)
	if err != nil {
		return nil, err
	}
	settle := w.TrackOffers(received, merge)
	outcomes, err := w.MergeOffers(ctx, merge, data)
	settle(outcomes)
	return outcomes, err
}

// DecodeMerge returns the peer's offers in payload, and their bodies.
func (w *Worker) DecodeMerge(payload []byte) (*shard.Merge, []byte, error) {
	merge, data, err := peer.DecodeCommand[*shard.Merge](payload)
	if err != nil {
		return nil, nil, err
	}
	merge.Time = min(merge.Time, w.Options.Server.ReadClock().Time) // One wrong clock must not date an object far ahead.
	merge.HasUnits = merge.HasUnits || w.HasUnits()
	return merge, data, errors.Join(merge.ValidateUnits(), w.checkExtents(merge.Offers))
}

// MergeOffers commits the offers of merge that change anything, and returns the outcomes of all. data holds their bodies.
func (w *Worker) MergeOffers(ctx context.Context, merge *shard.Merge, data []byte) ([]byte, error) {
	w.Counters.OffersReceived.Add(uint64(len(merge.Offers)))
	batch := &receivedBatch{merge: merge, outcomes: make([]byte, len(merge.Offers))}
	if len(merge.Offers) > 0 {
		if err := w.filterOffers(batch, data); err != nil {
			return nil, err
		}
	}
	if len(merge.Offers) == 0 && merge.Epoch <= w.Shard.GetEpoch() {
		return batch.outcomes, nil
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

// filterOffers verifies the bodies in data, and answers from the index the offers that would
// change nothing, which then cost no log write. It also loads the rows that the merge will read.
func (w *Worker) filterOffers(batch *receivedBatch, data []byte) error {
	offers, units := batch.merge.Offers, batch.merge.Units
	bodies, err := splitBodies(offers, data)
	if err == nil {
		err = w.Shard.PrefetchRows(batch.merge)
	}
	if err != nil {
		return err
	}
	batch.merge.Offers, batch.bodies, batch.indexes = offers[:0], bodies[:0], make([]int, 0, len(offers))
	batch.merge.Units = nil
	epoch, pressure := w.Shard.GetEpoch(), w.Group.GetDiskPressure()
	if len(offers) > 0 && !pressure.AdmitsDelete() {
		return errDiskFull
	}
	for index := 0; index < len(offers); index++ {
		if len(units) > 0 && units[0].Start == index {
			if err := w.filterUnit(batch, offers, bodies, units[0], pressure); err != nil {
				return err
			}
			index, units = units[0].End-1, units[1:]
			continue
		}
		offer, body := &offers[index], bodies[index]
		offer.HasBody = offer.HasBody && pressure == segmentlog.PressureNone // The reserve is for deletes and edits.
		// A complete offer from the current epoch almost always wins.
		if content := &offer.Record.Content; content.Version.Epoch < epoch || !offer.HasBody && !content.Deleted {
			effect, err := w.Shard.EvaluateOffer(batch.merge, offer)
			if err != nil {
				return err
			}
			if effect.Changed != 0 && !content.Deleted && !admitsEdit(pressure, offer) {
				effect.Outcome, effect.Changed = shard.OutcomeNeedContent, 0 // The sender defers the object.
			}
			if batch.outcomes[index] = byte(effect.Outcome); effect.Changed == 0 {
				if effect.Outcome != shard.OutcomeNeedContent {
					w.Counters.OffersSuperseded.Add(1)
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
func (w *Worker) filterUnit(batch *receivedBatch, offers []shard.Offer, bodies [][]byte, unit shard.Unit, pressure segmentlog.DiskPressure) error {
	for index := unit.Start; index < unit.End; index++ {
		offers[index].HasBody = offers[index].HasBody && pressure == segmentlog.PressureNone
	}
	received := *batch.merge
	received.Offers = offers
	effects, needsWrite, err := w.Shard.EvaluateUnit(&received, unit)
	if err != nil {
		return err
	}
	offers, outcomes, supersededCount := offers[unit.Start:], batch.outcomes[unit.Start:unit.End], uint64(0)
	for index, effect := range effects {
		if effect.Changed != 0 && !offers[index].Record.Content.Deleted && !admitsEdit(pressure, &offers[index]) {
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
		w.Counters.OffersSuperseded.Add(supersededCount)
		return nil
	}
	start := len(batch.merge.Offers)
	for index, effect := range effects {
		offers[index].HasBody = offers[index].HasBody && effect.Changed.Has(object.ContentRegister)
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

func admitsEdit(pressure segmentlog.DiskPressure, offer *shard.Offer) bool {
	return pressure == segmentlog.PressureNone || pressure.AdmitsEdit(len(codec.Encode(offer)))
}

// splitBodies returns the body of each offer that has one, after verifying it.
func splitBodies(offers []shard.Offer, data []byte) ([][]byte, error) {
	bodies := make([][]byte, len(offers))
	for index := range offers {
		if !offers[index].HasBody {
			continue
		}
		content := &offers[index].Record.Content
		if content.Size < 0 || content.Size > int64(len(data)) || object.ComputeCRC(data[:content.Size]) != content.InlineCRC {
			return nil, fmt.Errorf("body of offer %d (%d bytes) does not match its checksum", index, content.Size)
		}
		bodies[index], data = data[:content.Size], data[content.Size:]
	}
	return bodies, nil
}
