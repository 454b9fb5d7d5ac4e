package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/base/freelist"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/replication/linkshare"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

// maxAnswerAge is the time after which the peer is asked again whether it needs the content.
const maxAnswerAge = time.Second

// replacementCheckDelay lets the write that replaces a queued content become visible before that is checked.
const replacementCheckDelay = 50 * time.Millisecond

var (
	errContentRefused  = errors.New("the peer still needs the content after receiving it")
	errWaiting         = errors.New("the peer needs another version of the object first")
	errContentObsolete = errors.New("the peer no longer needs the content")
	errBodyUnreadable  = errors.New("cannot read the body")
	errMetadataUnknown = errors.New("the content was replaced, and its last metadata is unknown")
)

// shipment is the transfer of one object together with its content.
type shipment struct {
	key             object.Key
	priority        shard.Priority
	restoresMissing bool
	answeredAt      time.Time            // When the peer last answered an offer.
	readEpoch       object.Epoch         // See header.ReadEpoch.
	deferred        *shard.DeferredEntry // The entry whose progress the transfer advances; nil for a repair or a pull.
	watch           *shard.ContentWatch  // Nil unless the content has chunks or is pinned.
	throttle        *unitThrottle        // Nil for a repair.
	isPinned        bool                 // See pinnedVersions.
	pinnedBody      []byte               // See loadPinnedBody.

	avoidsPacks        bool // The packed route has not delivered a body of this attempt.
	lacksToken         bool // The content may ship only while no transfer token is required.
	allowsPlaceholders bool // See header.HasPlaceholder.
}

func (s *shipment) getTraffic() scheduler.Traffic {
	if s.priority == shard.PriorityUrgent && !s.restoresMissing {
		return scheduler.TrafficUrgentBodies
	}
	return scheduler.TrafficOtherBodies
}

// shipObject makes the peer merge the current record of an object. It returns
// that record, or nil if there is none, and the peer's answer.
func (w *worker) shipObject(ctx context.Context, s *shipment) (*object.Record, shard.Outcome, error) {
	s.readEpoch = w.Shard.GetEpoch()
	// The entry may have waited long, so ask again before any byte is read.
	record, err := w.Shard.GetRecord(s.key)
	if err != nil {
		return nil, 0, err
	}
	if s.watch, s.isPinned = nil, false; record == nil {
		return nil, 0, w.shipEditSuccessors(ctx, s)
	}
	defer w.beginVersionTransfer(s, record)()
	if s.isPinned || !record.Content.IsInline() {
		var stopWatch func()
		s.watch, stopWatch = w.Shard.WatchContent(s.key, record.Content.Version, nil)
		defer stopWatch()
	}
	if s.isPinned && record.Content.IsInline() {
		defer w.loadPinnedBody(ctx, s, record)()
		s.isPinned = s.pinnedBody != nil
	}
	outcome, err := w.offerRecord(ctx, request{}, s, record, nil)
	switch {
	case err != nil || !outcome.NeedsContent() || record.Content.Deleted:
	case record.Content.IsInline():
		record, outcome, err = w.shipInlineBody(ctx, s, record)
	default:
		if err = w.shipChunkedContent(ctx, s, record); err == nil || errors.Is(err, errContentObsolete) {
			record, outcome, err = w.offerLatestMetadata(ctx, s, record)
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

func (w *worker) offerRecord(ctx context.Context, r request, s *shipment, record *object.Record, body []byte) (shard.Outcome, error) {
	return w.sendOffer(ctx, r, s, shard.Offer{Key: s.key, Record: *record, HasBody: body != nil}, body)
}

func (w *worker) sendOffer(ctx context.Context, r request, s *shipment, offer shard.Offer, body []byte) (shard.Outcome, error) {
	needsUnit, err := w.Shard.NeedsUnit(s.key)
	if err != nil {
		return 0, err
	}
	r.readEpoch = s.readEpoch
	var outcomes []shard.Outcome
	if needsUnit && !s.restoresMissing { // A repair must not restore the object's other records.
		outcomes, err = w.offerUnit(ctx, r, s, offer, body)
	} else {
		outcomes, err = w.sendOffers(ctx, r, &shard.Merge{RestoreMissing: s.restoresMissing, Offers: []shard.Offer{offer}}, [][]byte{body})
	}
	if err != nil {
		return 0, err
	}
	s.answeredAt = time.Now()
	return outcomes[0], nil
}

// contentPermit admits some bytes of content to one of the two routes.
type contentPermit struct {
	isPacked bool
	request  request // For the plain route.
	end      func()  // Called after the peer's reply or a failure.
}

// beginContent waits until byteCount bytes of the content of record may be sent. The wait can be
// long, so it fails with errContentObsolete if the content was superseded or pulled meanwhile.
func (w *worker) beginContent(ctx context.Context, s *shipment, record *object.Record, byteCount int64) (contentPermit, error) {
	permit, err := w.acquireContentWindow(ctx, s, byteCount)
	if err != nil {
		return contentPermit{}, err
	}
	releaseWindow := permit.end
	switch err = w.confirmNeed(ctx, s, record); {
	case err != nil:
	case !permit.isPacked: // On the packed route, the builder waits for the link.
		var admitted *linkshare.Permit
		if admitted, err = w.acquireLink(ctx, s, record, byteCount); err != nil {
			break
		}
		if admitted.Transfer == nil { // The window covers this node's share of the link only.
			releaseWindow()
			return contentPermit{request: request{forwarder: admitted}, end: admitted.Close}, nil
		}
		permit.request, permit.end = request{lane: transport.LaneBackground, transfer: admitted.Transfer}, func() {
			admitted.Close()
			releaseWindow()
		}
	case w.isSuperseded(s, record):
		err = errContentObsolete
	}
	if err != nil {
		releaseWindow()
		return contentPermit{}, err
	}
	return permit, nil
}

// acquireContentWindow waits for the window of the route that s should take when the wait ends.
func (w *worker) acquireContentWindow(ctx context.Context, s *shipment, byteCount int64) (contentPermit, error) {
	for {
		isPacked, window := w.usesPackedContent(s), w.contentBytes[s.priority]
		if isPacked {
			window = w.contentPacks.byteWindow
		} else if w.selectContentClass(s.priority) == scheduler.ClassIngest { // The class of ctx can predate the news of a failover.
			window = w.ingestBytes
		}
		if err := window.Acquire(ctx, byteCount); err != nil {
			return contentPermit{}, err
		}
		if w.usesPackedContent(s) == isPacked {
			return contentPermit{isPacked: isPacked, end: func() { window.Release(byteCount) }}, nil
		}
		window.Release(byteCount)
	}
}

// confirmNeed fails with errContentObsolete unless a recent answer of the peer asks for the content of record.
func (w *worker) confirmNeed(ctx context.Context, s *shipment, record *object.Record) error {
	if time.Since(s.answeredAt) > maxAnswerAge {
		if _, outcome, err := w.offerLatestMetadata(ctx, s, record); err != nil || !outcome.NeedsContent() {
			return cmp.Or(err, errContentObsolete)
		}
	}
	return nil
}

func (w *worker) acquireLink(ctx context.Context, s *shipment, record *object.Record, byteCount int64) (*linkshare.Permit, error) {
	transfer, err := w.waitForLink(ctx, s, record, byteCount)
	// A round trip would now leave the link idle, but the peer's writes also replicate to this shard.
	if err == nil && w.isSuperseded(s, record) {
		transfer.Close()
		return nil, errContentObsolete
	}
	return transfer, err
}

// waitForLink is BeginTransfer, except that it fails with errContentObsolete if record is superseded during the wait.
// Otherwise obsolete content would use up the share of its traffic, which is small while other traffic fills the link.
func (w *worker) waitForLink(ctx context.Context, s *shipment, record *object.Record, byteCount int64) (*linkshare.Permit, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	var mutex sync.Mutex // No check outlasts the wait.
	defer func() {
		mutex.Lock()
		defer mutex.Unlock()
		cancel(nil)
	}()
	cancelIfSuperseded := func() {
		mutex.Lock()
		defer mutex.Unlock()
		if ctx.Err() == nil && w.isSuperseded(s, record) {
			cancel(errContentObsolete)
		}
	}
	_, stopWatch := w.Shard.WatchContent(s.key, record.Content.Version, func() { time.AfterFunc(replacementCheckDelay, cancelIfSuperseded) })
	defer stopWatch()
	cancelIfSuperseded()
	transfer, err := w.linkShare.BeginTransfer(ctx, s.getTraffic(), byteCount)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return transfer, nil
}

// isSuperseded reports whether a delete or a write of the peer has replaced the content of shipped. A later upload
// to this cluster does not count, or a key that changes faster than it ships would never ship.
func (w *worker) isSuperseded(s *shipment, shipped *object.Record) bool {
	current, err := w.Shard.GetRecord(s.key)
	return err == nil && current != nil && current.Content.Version != shipped.Content.Version &&
		(w.isCancelledBy(current, s, shipped) || topology.GetOwner(current.Content.Version.Epoch) != w.cluster)
}

// isCancelledBy reports whether current is a tombstone that ends the transfer of shipped.
func (w *worker) isCancelledBy(current *object.Record, s *shipment, shipped *object.Record) bool {
	return current.Content.Deleted && (!s.isPinned || !w.isInCurrentEpoch(shipped) || w.findReplacingVersion(s.key, shipped) == nil)
}

func (w *worker) shipInlineBody(ctx context.Context, s *shipment, offered *object.Record) (*object.Record, shard.Outcome, error) {
	permit, err := w.beginContent(ctx, s, offered, offered.Content.Size)
	if errors.Is(err, errContentObsolete) {
		return w.offerLatestMetadata(ctx, s, offered)
	}
	if err != nil {
		return nil, 0, err
	}
	defer permit.end()
	if permit.isPacked {
		return w.shipPackedBody(ctx, s, offered)
	}
	r := permit.request
	record, body, err := w.readInlineObject(ctx, s, offered)
	if record != nil && record.Content.Version == offered.Content.Version && w.needsPlaceholder(ctx, s, err) {
		r.hasPlaceholder, body, err = true, make([]byte, record.Content.Size), nil
	}
	if err != nil {
		return nil, 0, fmt.Errorf("%w: %w", errBodyUnreadable, err)
	}
	if record == nil {
		return nil, 0, nil
	}
	outcome, err := w.offerRecord(ctx, r, s, record, body)
	return record, outcome, err
}

// readInlineObject returns the record to offer in place of offered, with its body if it has one.
func (w *worker) readInlineObject(ctx context.Context, s *shipment, offered *object.Record) (*object.Record, []byte, error) {
	if !s.isPinned {
		return w.Shard.ReadObject(ctx, s.key, func(*object.Record) bool { return true })
	}
	record, err := w.readLatestMetadata(s, offered)
	if err != nil || record.Content.Version != offered.Content.Version {
		return record, nil, err
	}
	return record, s.pinnedBody, nil
}

// writeOffTimeout is how long the reads of a written-off body must fail before a placeholder is shipped.
const writeOffTimeout = 12 * time.Second

// readFailureTimer measures how long all attempts of a shipment have failed with errBodyUnreadable.
type readFailureTimer struct{ firstFailedAt time.Time }

func (t *readFailureTimer) recordAttempt(err error) {
	if !errors.Is(err, errBodyUnreadable) {
		t.firstFailedAt = time.Time{}
	} else if t.firstFailedAt.IsZero() {
		t.firstFailedAt = time.Now()
	}
}

// getDuration returns zero unless the last attempt has failed with errBodyUnreadable.
func (t *readFailureTimer) getDuration() time.Duration {
	if t.firstFailedAt.IsZero() {
		return 0
	}
	return time.Since(t.firstFailedAt)
}

// needsPlaceholder reports whether s continues without a body whose read has returned readError, and logs that.
func (w *worker) needsPlaceholder(ctx context.Context, s *shipment, readError error) bool {
	if readError == nil || !s.allowsPlaceholders || ctx.Err() != nil {
		return false
	}
	w.Logger.Error("copying an object without its unreadable body", "bucket", s.key.Bucket, "key", s.key.Name, "error", readError)
	return true
}

// offerLatestMetadata publishes the staged content of shipped. An edit that was
// made during the transfer, such as a revocation, takes effect in the same step.
func (w *worker) offerLatestMetadata(ctx context.Context, s *shipment, shipped *object.Record) (*object.Record, shard.Outcome, error) {
	record, err := w.readLatestMetadata(s, shipped)
	if err != nil {
		return nil, 0, err
	}
	outcome, err := w.offerRecord(ctx, request{}, s, record, nil)
	return record, outcome, err
}

// readLatestMetadata returns the last state of shipped, or the tombstone that cancels its transfer.
func (w *worker) readLatestMetadata(s *shipment, shipped *object.Record) (*object.Record, error) {
	record, err := w.Shard.GetRecord(s.key)
	if err == nil && (record == nil || (record.Content.Version != shipped.Content.Version && !w.isCancelledBy(record, s, shipped))) {
		return s.getReplacedRecord(shipped) // The newer content has a dirty entry of its own.
	}
	return record, err
}

// getReplacedRecord returns the last state of shipped, whose content has been replaced.
func (s *shipment) getReplacedRecord(shipped *object.Record) (*object.Record, error) {
	if s.watch == nil { // Without its inline body, the offer publishes nothing.
		return shipped, nil
	}
	record, err := s.watch.GetReplaced()
	if record == nil {
		return nil, errMetadataUnknown
	}
	return record, err
}

// shipChunks stages the chunks of record that the peer lacks, and returns how many it lacked. It stops early if
// the peer no longer needs them.
func (w *worker) shipChunks(ctx context.Context, s *shipment, record *object.Record) (missingCount int, err error) {
	weight := min(record.Content.Size, maxChunkedWeight)
	if err := w.chunkedTransfers[s.priority].Acquire(ctx, weight); err != nil {
		return 0, err
	}
	defer w.chunkedTransfers[s.priority].Release(weight)
	if s.lacksToken && w.token.isRequired.Load() { // The refusal came during the wait.
		return 0, errTokenBusy
	}
	unlock, err := w.blobLocks.lockBlobs(ctx, record.Content.Parts)
	if err != nil {
		return 0, err
	}
	defer unlock()
	missing, err := w.findMissingChunks(ctx, record.Content.Parts)
	if err != nil {
		return 0, err
	}
	if len(missing) > 0 {
		defer w.stagedBlobs.addAnchor(missing[0].Anchor)()
	}
	w.progress.beginTransfer(s.deferred, record.Content.Size, missing)
	if len(missing) > 1 && w.token.isRequired.Load() { // A refusal then costs one chunk, and not a window of them.
		if err := w.stageChunks(ctx, s, record, missing[:1]); err != nil {
			return len(missing), err
		}
		return len(missing), w.stageChunks(ctx, s, record, missing[1:])
	}
	return len(missing), w.stageChunks(ctx, s, record, missing)
}

// stageChunks sends chunks of record concurrently.
func (w *worker) stageChunks(ctx context.Context, s *shipment, record *object.Record, chunks []missingChunk) error {
	transfers, ctx := errgroup.WithContext(ctx)
	for _, chunk := range chunks {
		permit, err := w.beginContent(ctx, s, record, chunk.size)
		if err != nil {
			return errors.Join(transfers.Wait(), err)
		}
		admitted := *s // The next call of beginContent changes s.
		transfers.Go(func() (err error) {
			defer permit.end()
			if permit.isPacked {
				err = w.shipPackedChunk(ctx, &admitted, record, chunk)
			} else {
				err = w.shipChunk(ctx, permit.request, s, chunk)
			}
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

func (w *worker) findMissingChunks(ctx context.Context, parts []object.Part) ([]missingChunk, error) {
	var query chunkQuery
	var chunks []missingChunk
	for _, part := range parts {
		run := chunkRun{Blob: part.Blob, Count: object.CountChunks(part.Size)}
		query.Blobs = append(query.Blobs, run)
		for index := range run.Count {
			size := min(object.ChunkSize, part.Size-int64(index)*object.ChunkSize)
			chunks = append(chunks, missingChunk{StageChunk: shard.StageChunk{Blob: part.Blob, Anchor: parts[0].Blob, Index: index}, size: size})
		}
	}
	isStored, err := w.callPeer(ctx, request{method: methodFindChunks, payload: [][]byte{codec.Encode(&query)}})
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

func (w *worker) shipChunk(ctx context.Context, r request, s *shipment, chunk missingChunk) error {
	buffer := chunkBuffers.GetOrNew()
	defer chunkBuffers.Put(buffer)
	data, crc, err := w.Shard.ReadChunk(ctx, chunk.Anchor, chunk.Blob, chunk.Index, buffer[:])
	if !errors.Is(err, shard.ErrChunkDropped) && w.needsPlaceholder(ctx, s, err) {
		r.hasPlaceholder, data = true, make([]byte, chunk.size)
		crc, err = w.Shard.GetChunkCRC(chunk.Blob, chunk.Index)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errBodyUnreadable, err)
	}
	chunk.CRC = crc
	r.method, r.payload = methodStageChunk, [][]byte{shard.EncodeCommand(&chunk.StageChunk), data}
	if _, err := w.callPeer(ctx, r); err != nil {
		return err
	}
	w.counters.bodyBytesSent.Add(uint64(len(data)))
	return nil
}
