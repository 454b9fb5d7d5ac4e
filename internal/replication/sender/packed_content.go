package sender

import (
	"context"
	"errors"
	"fmt"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/shard"
)

// minReconfirmedSize is the size of content from which an offer costs the link under 1% of it.
const minReconfirmedSize = 64 << 10

// shipPackedBody ships the inline body of record in a pack, and ends permit.
func (w *Worker) shipPackedBody(ctx context.Context, s *shipment, record *object.Record, permit contentPermit) (*object.Record, shard.Outcome, error) {
	body := permit.packs.addBodies(ctx, shard.MakeInlineReference(s.key, &record.Content))
	defer body.release()
	extent, err := w.waitForExtent(ctx, *s, record, body)
	if permit.end(); errors.Is(err, errContentObsolete) {
		return w.offerLatestMetadata(ctx, s, record, nil)
	}
	if err != nil {
		return nil, 0, err
	}
	if extent.IsEmpty() { // The key may change faster than a pack is built, or its body may need a repair.
		s.avoidsPacks = true
		return w.shipInlineBody(ctx, s, record)
	}
	return w.offerLatestMetadata(ctx, s, record, &extent)
}

func (w *Worker) shipPackedChunk(ctx context.Context, s shipment, record *object.Record, packs *packCollector, chunk missingChunk) error {
	reference, err := w.Shard.GetChunkReference(chunk.Anchor, chunk.Blob, chunk.Index)
	if err != nil {
		return err
	}
	reference.Owner = &shard.ContentID{Key: s.key, Version: record.Content.Version}
	body := packs.addBodies(ctx, reference)
	defer body.release()
	extent, err := w.waitForExtent(ctx, s, record, body)
	if err != nil {
		return err
	}
	if extent.IsEmpty() {
		if w.Shard.IsSuperseded(*reference.Owner) {
			return errContentObsolete
		}
		return fmt.Errorf("chunk %d of blob %x is unreadable or has been dropped", chunk.Index, chunk.Blob)
	}
	packed := shard.PackedChunk{Blob: chunk.Blob, Anchor: chunk.Anchor, Index: chunk.Index, Extent: extent}
	return w.sendPackCommand(ctx, &shard.StagePackedChunks{Chunks: []shard.PackedChunk{packed}})
}

// waitForExtent is waitForExtents for content of record. It asks the peer again at doubling
// intervals, because a pack is abandoned once none of its bodies is needed.
func (w *Worker) waitForExtent(ctx context.Context, s shipment, record *object.Record, body packedBodies) (pack.Extent, error) {
	for interval := maxPackDuration / 2; ; interval *= 2 {
		waitContext, cancel := context.WithTimeout(ctx, interval)
		extents, err := body.waitForExtents(waitContext)
		isDue := waitContext.Err() != nil && ctx.Err() == nil
		if cancel(); err == nil {
			return extents[0], nil
		}
		if isDue && record.Content.Size < minReconfirmedSize {
			continue
		}
		if isDue {
			err = w.confirmNeed(ctx, &s, record)
		}
		if err != nil {
			return pack.Extent{}, err
		}
	}
}
