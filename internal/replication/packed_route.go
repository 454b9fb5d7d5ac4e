package replication

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/replication/builder"
	"github.com/epochstore/epochstore/internal/shard"
)

// A backlog's bodies take one of two routes to the peer's packs. On the packed route this cluster builds the packs. On the
// plain route the bodies travel with their records, and the peer's packCollector builds them. The plain route is the fallback
// for every body that the packed route does not deliver, so it alone handles repairs, placeholders and pinned versions.

const (
	// maxPackedBatchBodySize replaces maxBatchBodySize on the packed route, whose batches carry no bodies.
	maxPackedBatchBodySize = 1 << 20
	// maxPackedBytes limits each pipeline of a shard. It covers a pack that fills, those that three replicas build, and two whose records merge.
	maxPackedBytes = 16 * builder.PackSize
)

// A round flushes its last pack, so its others wait for batches that the primary's users have spaced. Each pack costs ten files and twenty syncs.
var (
	contentFillTimeouts    = builder.FillTimeouts{MaxAge: maxPackAge, Idle: 25 * time.Millisecond}
	correctionFillTimeouts = builder.FillTimeouts{MaxAge: maxPackAge, Idle: maxPackAge}
	offerFillTimeouts      = builder.FillTimeouts{MaxAge: 4 * maxPackAge, Idle: maxPackAge}
)

// packedRoute is the state of the packed route for one pipeline.
type packedRoute struct {
	*builder.Collector
	byteWindow *semaphore.Weighted // The bodies that are in a pack, and whose records have no answer yet.
}

func (w *worker) newPackedRoute(timeouts builder.FillTimeouts) packedRoute {
	return packedRoute{w.builder.NewCollector(w.ID, packPeer{w}, timeouts), semaphore.NewWeighted(maxPackedBytes)}
}

// mayBuildPacks reports whether route may take bodies now. The cluster without users does the work.
func (w *worker) mayBuildPacks(route packedRoute) bool {
	configuration := w.options.GetConfiguration()
	w.builder.GetLinkMeter().SetEpoch(configuration.Epoch)
	return configuration.GetPrimary() != w.cluster && configuration.ClusterVersion >= release.VersionSettledKeys &&
		w.Shard.GetBacklogBytes() >= minPackedBacklogBytes && route.IsAvailable()
}

// selectOfferRoute selects the route of the next batch, and the size of its bodies. Their records
// usually limit a drain of small bodies, so these need no evidence about the link.
func (w *worker) selectOfferRoute(route packedRoute) (isPacked bool, maxBodySize int) {
	if w.mayBuildPacks(route) && w.builder.GetLinkMeter().GetState() != builder.LinkScarce {
		return true, maxPackedBatchBodySize
	}
	return false, maxBatchBodySize
}

// usesPackedContent selects the route of the content of s. The link usually limits large bodies, so they start on the plain route.
func (w *worker) usesPackedContent(s *shipment) bool {
	return s.priority == shard.PriorityNormal && !s.restoresMissing && !s.isPinned && !s.allowsPlaceholders && !s.avoidsPacks &&
		w.mayBuildPacks(w.contentPacks) && w.builder.GetLinkMeter().GetState() == builder.LinkAmple
}

// packPeer implements builder.Peer.
type packPeer struct{ *worker }

func (p packPeer) ReservePack(ctx context.Context) (reservation builder.Reservation, _ error) {
	reply, err := p.callPeer(ctx, request{method: methodReservePack})
	if err == nil {
		_, err = reservation.UnmarshalMsg(reply)
	}
	return reservation, err
}

func (p packPeer) CommitPack(ctx context.Context, command *shard.CommitPack) error {
	err := p.sendPackCommand(ctx, &shard.CommitUncheckedPack{Pack: *command})
	if err == nil {
		p.counters.bodyBytesSent.Add(uint64(command.Manifest.Offset))
	}
	return err
}

func (p packPeer) ReleasePack(ctx context.Context, number uint64) error {
	return p.sendPackCommand(ctx, &shard.ReleasePacks{Numbers: []uint64{number}})
}

func (w *worker) sendPackCommand(ctx context.Context, command shard.Command) error {
	_, err := w.callPeer(ctx, request{method: methodPackCommand, payload: [][]byte{shard.EncodeCommand(command)}})
	return err
}

// packedBodies is the share of one batch of offers in a pack.
type packedBodies struct {
	objects []*shard.DirtyObject
	share   builder.Share
	release func() // Called once the peer has answered the offers, or never will.
}

// packBodies adds the bodies that objects need to the current pack of route, once its window has room. It returns nil if there are none.
func (w *worker) packBodies(ctx context.Context, route packedRoute, objects []shard.DirtyObject) (*packedBodies, error) {
	var packed packedBodies
	var byteCount int64
	locators := make([]shard.BodyLocator, 0, len(objects))
	for index := range objects {
		if locator, isNeeded := objects[index].LocateBody(); isNeeded {
			packed.objects, locators, byteCount = append(packed.objects, &objects[index]), append(locators, locator), byteCount+int64(locator.Size)
		}
	}
	if len(locators) == 0 {
		return nil, nil
	}
	if err := route.byteWindow.Acquire(ctx, byteCount); err != nil {
		return nil, err
	}
	packed.share = route.AddBodies(w.applyDrainFloor(ctx, len(locators), int(byteCount)), locators...)
	packed.release = func() {
		packed.share.Release()
		route.byteWindow.Release(byteCount)
	}
	return &packed, nil
}

// waitForPack gives each object whose body is in the peer's pack its extent. DirtyReader.LoadBodies loads the others.
func (p *packedBodies) waitForPack(ctx context.Context) (isComplete bool, _ error) {
	extents, err := p.share.WaitForExtents(ctx)
	for index := range extents {
		if !extents[index].IsEmpty() {
			p.objects[index].SetPacked(&extents[index])
		}
	}
	return !slices.ContainsFunc(extents, pack.Extent.IsEmpty), err
}

// shipPackedBody is the rest of shipInlineBody on the packed route.
func (w *worker) shipPackedBody(ctx context.Context, s *shipment, offered *object.Record) (*object.Record, shard.Outcome, error) {
	share := w.contentPacks.AddBodies(w.applyDrainFloor(ctx, 1, int(offered.Content.Size)), shard.LocateInlineBody(s.key, &offered.Content))
	defer share.Release()
	extents, err := share.WaitForExtents(ctx)
	if err != nil {
		return nil, 0, err
	}
	// An edit that was made during the transfer, such as a revocation, takes effect in the same step.
	record, err := w.Shard.GetRecord(s.key)
	if err != nil {
		return nil, 0, err
	}
	if extents[0].IsEmpty() || record == nil || record.Content.Version != offered.Content.Version {
		s.avoidsPacks = true
		return w.shipInlineBody(ctx, s, offered)
	}
	outcome, err := w.sendOffer(ctx, request{}, s, shard.Offer{Key: s.key, Record: *record, Packed: &extents[0]}, nil)
	return record, outcome, err
}

// shipPackedChunk is shipChunk on the packed route.
func (w *worker) shipPackedChunk(ctx context.Context, s *shipment, record *object.Record, chunk missingChunk) error {
	locator, err := w.Shard.LocateChunkBody(chunk.Anchor, chunk.Blob, chunk.Index)
	if err != nil {
		return fmt.Errorf("%w: %w", errBodyUnreadable, err)
	}
	share := w.contentPacks.AddBodies(w.applyDrainFloor(ctx, 1, int(chunk.size)), locator)
	defer share.Release()
	extents, err := share.WaitForExtents(ctx)
	if err != nil {
		return err
	}
	if !extents[0].IsEmpty() {
		return w.sendPackCommand(ctx, &shard.StagePackedChunks{Chunks: []shard.PackedChunk{{Blob: chunk.Blob, Anchor: chunk.Anchor, Index: chunk.Index, Extent: extents[0]}}})
	}
	s.avoidsPacks = true
	permit, err := w.beginContent(ctx, s, record, chunk.size)
	if err != nil {
		return err
	}
	defer permit.end()
	return w.shipChunk(ctx, permit.request, s, chunk)
}
