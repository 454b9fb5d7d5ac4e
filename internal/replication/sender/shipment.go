package sender

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/admission/freelist"
	"github.com/epochstore/epochstore/internal/codec"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/replication/peer"
	"github.com/epochstore/epochstore/internal/shard"
)

// maxAnswerAge is the time after which the peer is asked again whether it needs the content.
const maxAnswerAge = time.Second

var (
	errContentRefused  = errors.New("the peer still needs the content after receiving it")
	errWaiting         = errors.New("the peer needs another version of the object first")
	errContentObsolete = errors.New("the peer no longer needs the content")
)

// shipment is the transfer of one object together with its content.
type shipment struct {
	key             object.Key
	priority        shard.Priority
	restoresMissing bool
	avoidsPacks     bool                 // The content was absent from a pack, perhaps because it has been replaced.
	answeredAt      time.Time            // When the peer last answered an offer.
	readEpoch       object.Epoch         // See peer.Header.ReadEpoch.
	deferred        *shard.DeferredEntry // The entry whose progress the transfer advances; nil for a repair or a pull.
}

// maxUnpackedPromotionSize is the largest promoted content that goes through the peer's log, which takes fewer round trips than a pack.
const maxUnpackedPromotionSize = peer.PackSize / 4

// isPromoted reports whether the shipment is urgent because a pull or another record waits for it.
func (s *shipment) isPromoted() bool {
	return s.priority == shard.PriorityUrgent && (s.deferred == nil || s.deferred.Priority != shard.PriorityUrgent)
}

// shipObject makes the peer merge the current record of an object. It returns
// that record, or nil if there is none, and the peer's answer.
func (w *Worker) shipObject(ctx context.Context, s *shipment) (*object.Record, shard.Outcome, error) {
	s.readEpoch = w.Shard.GetEpoch()
	// The entry may have waited long, so ask again before any byte is read.
	record, err := w.Shard.GetRecord(s.key)
	if err != nil || record == nil {
		return nil, 0, err
	}
	outcome, err := w.offerRecord(ctx, peer.Request{}, s, record, nil, nil)
	if err != nil {
		return record, outcome, err
	}
	switch {
	case !outcome.NeedsContent() || record.Content.Deleted:
	case record.Content.IsInline():
		record, outcome, err = w.shipInlineBody(ctx, s, record)
	default:
		if err = w.shipChunks(ctx, s, record); err == nil || errors.Is(err, errContentObsolete) {
			record, outcome, err = w.offerLatestMetadata(ctx, s, record, nil)
		}
	}
	switch {
	case err != nil || outcome.IsSettled():
	case outcome == shard.OutcomeWaiting:
		err = errWaiting
	default:
		err = errContentRefused
	}
	return record, outcome, err
}

func (w *Worker) offerRecord(ctx context.Context, r peer.Request, s *shipment, record *object.Record, body []byte, extent *pack.Extent) (shard.Outcome, error) {
	needsUnit, err := w.Shard.NeedsUnit(s.key)
	if err != nil {
		return 0, err
	}
	r.ReadEpoch = s.readEpoch
	offer := shard.Offer{Key: s.key, Record: *record, HasBody: body != nil}
	if !record.Content.Deleted {
		offer.Packed = extent
	}
	var outcomes []shard.Outcome
	if needsUnit && !s.restoresMissing { // A repair must not restore the object's other records.
		outcomes, err = w.offerUnit(ctx, r, s.priority, offer, body)
	} else {
		outcomes, err = w.SendOffers(ctx, r, &shard.Merge{RestoreMissing: s.restoresMissing, Offers: []shard.Offer{offer}}, [][]byte{body})
	}
	if err != nil {
		return 0, err
	}
	s.answeredAt = time.Now()
	return outcomes[0], nil
}

// contentPermit admits a part of a shipment's content.
type contentPermit struct {
	class   admission.Class // It replaces that of the shipment.
	packs   *packCollector  // Set if the bytes go into a pack.
	request peer.Request    // Otherwise, it carries them.
	end     func()          // Called after the peer's reply or a failure.
}

// beginContent waits until byteCount bytes of the content of record may be sent. The wait can be
// long, so it fails with errContentObsolete if the content was superseded or pulled meanwhile.
func (w *Worker) beginContent(ctx context.Context, s *shipment, record *object.Record, byteCount int64) (permit contentPermit, err error) {
	packs := w.contentPacks[s.priority]
	if admission.GetClass(ctx) == admission.ClassIngest && record.Content.Size >= peer.PackSize {
		packs = w.bulkPacks
	}
	if err := packs.window.acquireBytes(ctx, byteCount); err != nil {
		return permit, err
	}
	if permit.class = admission.GetClass(ctx); permit.class == admission.ClassIngest { // A failover may have made it a drain.
		permit.class = w.selectContentClass(s.priority)
	}
	ctx = admission.WithClass(ctx, permit.class)
	var transfer *admission.Transfer
	permit.end = func() {
		if transfer != nil {
			transfer.Close()
		}
		packs.window.releaseBytes(byteCount)
	}
	switch err = w.confirmNeed(ctx, s, record); {
	case err != nil:
	case w.usesPacks() && !s.avoidsPacks && (!s.isPromoted() || record.Content.Size > maxUnpackedPromotionSize):
		permit.packs = packs
	default:
		transfer, err = w.link.BeginTransfer(ctx, byteCount)
		permit.request = peer.Request{Lane: transport.LaneBackground, Transfer: transfer}
	}
	// A round trip would now leave the link idle, but the peer's writes also replicate to this shard.
	if err == nil && w.Shard.IsSuperseded(shard.ContentID{Key: s.key, Version: record.Content.Version}) {
		err = errContentObsolete
	}
	if err != nil {
		permit.end()
	}
	return permit, err
}

// confirmNeed fails with errContentObsolete if the peer no longer needs the content of record.
func (w *Worker) confirmNeed(ctx context.Context, s *shipment, record *object.Record) error {
	if time.Since(s.answeredAt) > maxAnswerAge {
		if _, outcome, err := w.offerLatestMetadata(ctx, s, record, nil); err != nil || !outcome.NeedsContent() {
			return cmp.Or(err, errContentObsolete)
		}
	}
	return nil
}

func (w *Worker) shipInlineBody(ctx context.Context, s *shipment, offered *object.Record) (*object.Record, shard.Outcome, error) {
	permit, err := w.beginContent(ctx, s, offered, offered.Content.Size)
	if errors.Is(err, errContentObsolete) {
		return w.offerLatestMetadata(ctx, s, offered, nil)
	}
	if err != nil {
		return nil, 0, err
	}
	if ctx = admission.WithClass(ctx, permit.class); permit.packs != nil {
		return w.shipPackedBody(ctx, s, offered, permit)
	}
	defer permit.end()
	record, body, err := w.Shard.ReadObject(ctx, s.key, func(*object.Record) bool { return true })
	if err != nil || record == nil {
		return nil, 0, err
	}
	outcome, err := w.offerRecord(ctx, permit.request, s, record, body, nil)
	return record, outcome, err
}

// offerLatestMetadata publishes the content of shipped, which is staged or at extent. An edit
// that was made during the transfer, such as a revocation, takes effect in the same step.
func (w *Worker) offerLatestMetadata(ctx context.Context, s *shipment, shipped *object.Record, extent *pack.Extent) (*object.Record, shard.Outcome, error) {
	record, err := w.Shard.GetRecord(s.key)
	if err != nil {
		return nil, 0, err
	}
	if record == nil || !record.Content.Deleted && record.Content.Version != shipped.Content.Version {
		record = shipped // The newer content has a dirty entry of its own.
	}
	outcome, err := w.offerRecord(ctx, peer.Request{}, s, record, nil, extent)
	return record, outcome, err
}

// shipChunks stages the chunks of record that the peer lacks. It stops early if
// the peer no longer needs them.
func (w *Worker) shipChunks(ctx context.Context, s *shipment, record *object.Record) error {
	unlock, err := w.blobLocks.lockBlobs(ctx, record.Content.Parts)
	if err != nil {
		return err
	}
	defer unlock()
	missing, err := w.findMissingChunks(ctx, record.Content.Parts)
	if err != nil {
		return err
	}
	w.progress.beginTransfer(s.deferred, record.Content.Size, missing)
	transfers, ctx := errgroup.WithContext(ctx)
	for _, chunk := range missing {
		permit, err := w.beginContent(ctx, s, record, chunk.size)
		if err != nil {
			return errors.Join(transfers.Wait(), err)
		}
		snapshot := *s
		transfers.Go(func() error {
			defer permit.end()
			err := w.shipChunk(ctx, snapshot, record, permit, chunk)
			if err == nil {
				w.progress.addStagedBytes(s.deferred, chunk.size)
			}
			return err
		})
	}
	return transfers.Wait()
}

var chunkBuffers freelist.List[[object.ChunkSize]byte]

type missingChunk struct {
	shard.StageChunk
	size int64
}

func (w *Worker) findMissingChunks(ctx context.Context, parts []object.Part) ([]missingChunk, error) {
	var query peer.ChunkQuery
	var chunks []missingChunk
	for _, part := range parts {
		run := peer.ChunkRun{Blob: part.Blob, Count: object.CountChunks(part.Size)}
		query.Blobs = append(query.Blobs, run)
		for index := range run.Count {
			size := min(object.ChunkSize, part.Size-int64(index)*object.ChunkSize)
			chunks = append(chunks, missingChunk{StageChunk: shard.StageChunk{Blob: part.Blob, Anchor: parts[0].Blob, Index: index}, size: size})
		}
	}
	isStored, err := w.CallPeer(ctx, peer.Request{Method: peer.MethodFindChunks, Payload: [][]byte{codec.Encode(&query)}})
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

func (w *Worker) shipChunk(ctx context.Context, s shipment, record *object.Record, permit contentPermit, missing missingChunk) error {
	if ctx = admission.WithClass(ctx, permit.class); permit.packs != nil {
		return w.shipPackedChunk(ctx, s, record, permit.packs, missing)
	}
	r, chunk := permit.request, missing.StageChunk
	buffer := chunkBuffers.GetOrNew()
	defer chunkBuffers.Put(buffer)
	data, crc, err := w.Shard.ReadChunk(ctx, chunk.Anchor, chunk.Blob, chunk.Index, buffer[:])
	if err != nil {
		return err
	}
	chunk.CRC = crc
	r.Method, r.Payload = peer.MethodStageChunk, [][]byte{shard.EncodeCommand(&chunk), data}
	if _, err := w.CallPeer(ctx, r); err != nil {
		return err
	}
	w.Counters.BodyBytesSent.Add(uint64(len(data)))
	return nil
}
