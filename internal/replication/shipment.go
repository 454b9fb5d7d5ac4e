package replication

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

// chunksPerProbe is how many chunks are sent between two checks that the
// content has not been superseded in the meantime.
const chunksPerProbe = 32

var errContentRefused = errors.New("the peer still needs the content after receiving it")

// shipment is the transfer of one object together with its content.
type shipment struct {
	key             object.Key
	priority        shard.Priority
	restoresMissing bool
}

// shipObject makes the peer merge the current record of an object. It returns
// that record, or nil if there is none, and the peer's answer.
func (w *worker) shipObject(ctx context.Context, s shipment) (*object.Record, shard.Outcome, error) {
	// The entry may have waited long, so ask again before any byte is read.
	record, err := w.Shard.GetRecord(s.key)
	if err != nil || record == nil {
		return nil, 0, err
	}
	outcome, err := w.offerRecord(ctx, s, record, nil)
	if err != nil || outcome != shard.OutcomeNeedContent {
		return record, outcome, err
	}

	if record.Content.IsInline() {
		record, outcome, err = w.shipInlineBody(ctx, s, record.Content.Size)
	} else if err = w.shipChunks(ctx, s, record); err == nil {
		record, outcome, err = w.offerLatestMetadata(ctx, s, record)
	}
	if err == nil && outcome == shard.OutcomeNeedContent {
		err = errContentRefused
	}
	return record, outcome, err
}

func (w *worker) offerRecord(ctx context.Context, s shipment, record *object.Record, body []byte) (shard.Outcome, error) {
	merge := &shard.Merge{RestoreMissing: s.restoresMissing, Offers: []shard.Offer{{Key: s.key, Record: *record, HasBody: body != nil}}}
	lane := transport.LaneReplication
	if body != nil {
		lane = transport.LaneBulk
	}
	outcomes, err := w.sendOffers(ctx, lane, merge, [][]byte{body})
	if err != nil {
		return 0, err
	}
	return outcomes[0], nil
}

func (w *worker) shipInlineBody(ctx context.Context, s shipment, size int64) (*object.Record, shard.Outcome, error) {
	if err := w.acquireLink(ctx, s, size); err != nil {
		return nil, 0, err
	}
	defer w.linkWindow.Release(size)
	record, body, err := w.Shard.ReadObject(ctx, s.key, func(*object.Record) bool { return true })
	if err != nil || record == nil {
		return nil, 0, err
	}
	outcome, err := w.offerRecord(ctx, s, record, body)
	return record, outcome, err
}

// offerLatestMetadata publishes the staged content of shipped. An edit that was
// made during the transfer, such as a revocation, takes effect in the same step.
func (w *worker) offerLatestMetadata(ctx context.Context, s shipment, shipped *object.Record) (*object.Record, shard.Outcome, error) {
	record, err := w.Shard.GetRecord(s.key)
	if err != nil {
		return nil, 0, err
	}
	if record == nil || !record.Content.Deleted && record.Content.Version != shipped.Content.Version {
		record = shipped // The newer content has a dirty entry of its own.
	}
	outcome, err := w.offerRecord(ctx, s, record, nil)
	return record, outcome, err
}

// shipChunks stages the chunks of record that the peer lacks. It stops early if
// the peer no longer needs them.
func (w *worker) shipChunks(ctx context.Context, s shipment, record *object.Record) error {
	missing, err := w.findMissingChunks(ctx, record.Content.Parts)
	if err != nil {
		return err
	}
	transfers, ctx := errgroup.WithContext(ctx)
	for index, chunk := range missing {
		if index%chunksPerProbe == chunksPerProbe-1 {
			if _, outcome, err := w.offerLatestMetadata(ctx, s, record); err != nil || outcome != shard.OutcomeNeedContent {
				return errors.Join(transfers.Wait(), err)
			}
		}
		if err := w.acquireLink(ctx, s, object.ChunkSize); err != nil {
			return errors.Join(transfers.Wait(), err)
		}
		transfers.Go(func() error {
			defer w.linkWindow.Release(object.ChunkSize)
			return w.shipChunk(ctx, chunk)
		})
	}
	return transfers.Wait()
}

func (w *worker) findMissingChunks(ctx context.Context, parts []object.Part) ([]shard.StageChunk, error) {
	var query chunkQuery
	var chunks []shard.StageChunk
	for _, part := range parts {
		run := chunkRun{Blob: part.Blob, Count: object.CountChunks(part.Size)}
		query.Blobs = append(query.Blobs, run)
		for index := range run.Count {
			chunks = append(chunks, shard.StageChunk{Blob: part.Blob, Anchor: parts[0].Blob, Index: index})
		}
	}
	encoded, err := query.MarshalMsg(nil)
	if err != nil {
		return nil, err
	}
	isStored, err := w.callPeer(ctx, transport.LaneReplication, methodFindChunks, object.Version{}, encoded)
	if err != nil {
		return nil, err
	}
	if len(isStored) != len(chunks) {
		return nil, fmt.Errorf("peer answered for %d of %d chunks", len(isStored), len(chunks))
	}
	missing := chunks[:0]
	for index, chunk := range chunks {
		if isStored[index] == 0 {
			missing = append(missing, chunk)
		}
	}
	return missing, nil
}

func (w *worker) shipChunk(ctx context.Context, chunk shard.StageChunk) error {
	data, crc, err := w.Shard.ReadChunk(ctx, chunk.Anchor, chunk.Blob, chunk.Index, nil)
	if err != nil {
		return err
	}
	chunk.CRC = crc
	if _, err := w.callPeer(ctx, transport.LaneBulk, methodStageChunk, object.Version{}, shard.EncodeCommand(&chunk), data); err != nil {
		return err
	}
	w.counters.bodyBytesSent.Add(uint64(len(data)))
	return nil
}
