package gateway

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/pack/packwriter"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
)

const (
	// maxUploadPackSize is the part size of most clients, so that each part is one pack.
	maxUploadPackSize = 8 * object.ChunkSize
	// maxPacksInFlight is the number of packs that one upload writes while it fills the next.
	maxPacksInFlight = 2
	// A client that needs more than slowChunkTime for a chunk gets no further buffer, which it would hold for long.
	slowChunkTime = 500 * time.Millisecond
)

// blobUpload stages one blob. The bytes go straight to packs, and only their locations pass through the shard's log.
type blobUpload struct {
	gateway *Gateway
	address shardrpc.Address
	blob    object.BlobID
	source  *chunkSource

	first     *buffer // The only memory that the upload owns. Every chunk is read into it.
	chunk     []byte  // The next to stage; empty at the end.
	nextIndex uint32
}

// chunkBatch is consecutive chunks of a blob in one buffer.
type chunkBatch struct {
	buffer *buffer
	size   int
	pack   *packwriter.Pack // Nil if the chunks go through the log, and are not encrypted.
	chunks []shard.PackedChunk
}

// stageChunks stages the rest of the blob. It takes further buffers only if the budget has room,
// and otherwise writes each chunk as a pack. So it never fails for memory once it has started.
func (u *blobUpload) stageChunks(ctx context.Context) error {
	transfers, ctx := errgroup.WithContext(ctx)
	transfers.SetLimit(maxPacksInFlight)
	var err error
	for len(u.chunk) > 0 && err == nil {
		err = u.stageNextBatch(ctx, transfers)
	}
	if transferError := transfers.Wait(); transferError != nil {
		return transferError
	}
	return err
}

func (u *blobUpload) stageNextBatch(ctx context.Context, transfers *errgroup.Group) error {
	if ctx.Err() != nil {
		return newUnavailableError(context.Cause(ctx))
	}
	batch := u.allocateBatch()
	err := u.fillBatch(ctx, batch)
	switch {
	case batch.buffer == u.first && err == nil:
		err = u.commitBatch(ctx, batch)
	case err == nil:
		transfers.Go(func() error {
			defer u.gateway.admission.freeBuffer(batch.buffer)
			return u.commitBatch(ctx, batch)
		})
	case batch.buffer != u.first:
		u.gateway.admission.freeBuffer(batch.buffer)
	}
	if err != nil {
		return err
	}
	return u.readChunk()
}

// allocateBatch returns a batch with the largest useful buffer that the budget allows.
func (u *blobUpload) allocateBatch() *chunkBatch {
	admission := u.gateway.admission
	size := len(u.chunk) + u.source.getRemainingSize(maxUploadPackSize-len(u.chunk))
	for ; size > object.ChunkSize && !u.isClientSlow(); size = (size + 1) / 2 {
		if allocated := admission.tryAllocateBuffer(admission.pipelines, size); allocated != nil {
			return &chunkBatch{buffer: allocated}
		}
	}
	return &chunkBatch{buffer: u.first}
}

func (u *blobUpload) isClientSlow() bool { return u.source.readTime > slowChunkTime }

func (u *blobUpload) readChunk() (err error) {
	if u.chunk = nil; !u.source.isComplete {
		u.chunk, err = u.source.readChunk(u.first)
	}
	return err
}

// fillBatch adds the current chunk to batch, and as many more as fit.
func (u *blobUpload) fillBatch(ctx context.Context, batch *chunkBatch) (err error) {
	// A gateway that forwards to the other cluster cannot write that cluster's packs.
	if g := u.gateway; u.address.Cluster == g.site && len(u.chunk) > object.MaxSmallBodySize {
		if batch.pack, err = g.packTargets[u.address.Shard].Open(ctx, batch.buffer.data); err != nil {
			return convertStagingError(err)
		}
	}
	for ; len(u.chunk) > 0 && err == nil; err = u.readChunk() {
		batch.addChunk(u.blob, u.nextIndex, u.chunk)
		if u.nextIndex++; batch.size == len(batch.buffer.data) || u.isClientSlow() {
			break
		}
	}
	return err
}

func (b *chunkBatch) addChunk(blob object.BlobID, index uint32, chunk []byte) {
	extent := pack.Extent{Offset: uint32(b.size), Length: uint32(len(chunk))}
	if b.pack != nil {
		extent = b.pack.Add(shard.MakeChunkBodyKey(blob, index), chunk)
	} else {
		copy(b.buffer.data[b.size:], chunk)
	}
	b.size, b.chunks = b.size+len(chunk), append(b.chunks, shard.PackedChunk{Blob: blob, Anchor: blob, Index: index, Extent: extent})
}

func (u *blobUpload) commitBatch(ctx context.Context, batch *chunkBatch) error {
	defer u.gateway.admission.uploads.Charge(int64(batch.size))()
	if batch.pack == nil {
		return u.stageThroughLog(ctx, batch)
	}
	if err := u.gateway.waitForPackSpace(ctx); err != nil {
		return convertError(err)
	}
	commit, err := u.gateway.writePack(ctx, batch.pack)
	switch {
	case errors.Is(err, packstore.ErrUnavailable): // Too many pack disks are down, but the shard may have a quorum.
		return u.stageThroughLog(ctx, batch)
	case err != nil:
		return convertError(err)
	}
	g := u.gateway
	var result shard.PackResult
	err = retryStaging(ctx, func() (err error) {
		result, err = g.router.ProposePackCommand(ctx, u.address, &shard.StagePackedChunks{Pack: commit, Chunks: batch.chunks})
		return err
	})
	g.deleteRefusedPack(&commit.Layout, err)
	if result.IsRefused { // The reservation expired while a slow client filled the pack.
		g.packTargets[u.address.Shard].DiscardReservations()
		return u.stageThroughLog(ctx, batch)
	}
	return convertStagingError(err)
}

func (u *blobUpload) stageThroughLog(ctx context.Context, batch *chunkBatch) error {
	transfers, ctx := errgroup.WithContext(ctx)
	for _, chunk := range batch.chunks {
		data := batch.buffer.data[chunk.Extent.Offset:][:chunk.Extent.Length]
		if batch.pack != nil {
			chunk.Extent.Key.Decrypt(data, 0)
		}
		transfers.Go(func() error { return u.gateway.stageChunk(ctx, u.address, u.blob, chunk.Index, data) })
	}
	return transfers.Wait()
}
