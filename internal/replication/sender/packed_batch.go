package sender

import (
	"cmp"
	"context"
	"errors"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/shard"
)

// minPackedBatchBytes is the size of the bodies from which a batch waits for a pack. Fewer cost the
// peer's log about as much as the batch's records, and would only hold up the pipeline's window.
const minPackedBatchBytes = 32 << 10

// splitObjects separates the objects whose bodies go into a pack, with the rest of their units, from those that need not wait for it.
func splitObjects(objects []shard.DirtyObject) (plain, packed []shard.DirtyObject) {
	var byteCount int64
	unitsWithBodies := map[object.Key]bool{}
	for index := range objects {
		if dirty := &objects[index]; dirty.HasBody() {
			if byteCount += dirty.Record.Content.Size; dirty.NeedsUnit {
				unitsWithBodies[dirty.Entry.Key.GetObjectKey()] = true
			}
		}
	}
	if byteCount < minPackedBatchBytes {
		return objects, nil
	}
	packed = objects[:0]
	for _, dirty := range objects {
		if dirty.HasBody() || dirty.NeedsUnit && unitsWithBodies[dirty.Entry.Key.GetObjectKey()] {
			packed = append(packed, dirty)
		} else {
			plain = append(plain, dirty)
		}
	}
	return plain, packed
}

// packBodies adds the bodies of objects, which have not been loaded, to the pipeline's pack.
func (w *Worker) packBodies(ctx context.Context, objects []shard.DirtyObject) packedBodies {
	references := make([]shard.BodyReference, 0, len(objects))
	for index := range objects {
		if dirty := &objects[index]; dirty.HasBody() {
			references = append(references, dirty.GetBodyReference())
		}
	}
	return w.offerPacks.addBodies(ctx, references...)
}

// sendPackedBatch waits for the result of packBodies, and offers objects with their extents. An offer whose body
// is not in the pack goes without it, and the content pipeline takes over if the peer needs that.
func (w *Worker) sendPackedBatch(ctx context.Context, batch *offerBatch, objects []shard.DirtyObject, bodies packedBodies) error {
	defer bodies.release()
	extents, err := bodies.waitForExtents(ctx)
	if ctx.Err() != nil || errors.Is(err, packstore.ErrUnavailable) { // The next round sends the bodies themselves.
		return cmp.Or(err, ctx.Err())
	}
	if err != nil {
		w.LogFailure("ship a pack", err)
	}
	byEntry := make(map[*shard.DirtyEntry]*pack.Extent, len(extents))
	for index := 0; len(extents) > 0; index++ {
		if dirty := &objects[index]; dirty.HasBody() {
			byEntry[dirty.Entry], extents = &extents[0], extents[1:]
		}
	}
	w.addObjects(ctx, batch, objects)
	for index, entry := range batch.entries {
		if offer, extent := &batch.merge.Offers[index], byEntry[entry]; entry != nil && offer.HasBody {
			if offer.HasBody = false; extent != nil && !extent.IsEmpty() {
				offer.Packed = extent
			}
		}
	}
	return w.sendBatch(ctx, batch, func() {})
}
