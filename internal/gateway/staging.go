package gateway

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
)

const (
	// maxChunksInFlight is the number of chunks that restageBlob overlaps.
	maxChunksInFlight = 6

	// Refusing a chunk or a large body would waste the transfer so far, so an overloaded
	// leader slows it down for up to overloadTimeout instead. The delay doubles.
	overloadTimeout                    = 10 * time.Second
	minOverloadDelay, maxOverloadDelay = 25 * time.Millisecond, 400 * time.Millisecond
)

// stageBlob stages chunk, which was read into first, and then the rest of
// source. It frees first, and sets the cluster that holds body.blob.
func (g *Gateway) stageBlob(ctx context.Context, key object.Key, body *storedBody, source *chunkSource, first *buffer, chunk []byte) error {
	defer g.admission.freeBuffer(first)
	cluster, err := g.findWritableCluster(ctx)
	if err != nil {
		return err
	}
	upload := blobUpload{gateway: g, address: g.findAddress(cluster, key), blob: body.blob, source: source, first: first, chunk: chunk}
	body.stagedIn, body.stopRenewal = cluster, g.router.StartBlobRenewal(upload.address, body.blob)
	return upload.stageChunks(ctx)
}

// stageChunk sends a chunk through the shard's log.
func (g *Gateway) stageChunk(ctx context.Context, address shardrpc.Address, blob object.BlobID, index uint32, chunk []byte) error {
	command := &shard.StageChunk{Blob: blob, Anchor: blob, Index: index, CRC: object.ComputeCRC(chunk)}
	return convertStagingError(retryStaging(ctx, func() error { return g.router.StageChunk(ctx, address, command, chunk) }))
}

// convertStagingError is convertError for a step that the client cannot observe, whatever its outcome.
func convertStagingError(err error) error {
	if errors.Is(err, shardrpc.ErrOutcomeUnknown) {
		return newUnavailableError(err)
	}
	return convertError(err)
}

// isLeaderRefusal reports whether a request had no effect because a shard's leader is overloaded.
func isLeaderRefusal(err error) bool {
	return errors.Is(err, shardrpc.ErrOverloaded) && !errors.Is(err, ErrOutcomeUnknown)
}

func retryWhileOverloaded(ctx context.Context, transfer func() error) error {
	start := time.Now()
	for delay := minOverloadDelay; ; delay = min(2*delay, maxOverloadDelay) {
		err := transfer()
		if !isLeaderRefusal(err) || time.Since(start) > overloadTimeout || wait.Sleep(ctx, delay) != nil {
			return err
		}
	}
}

// retryStaging is retryWhileOverloaded for a chunk, which also waits for space that is being freed.
func retryStaging(ctx context.Context, transfer func() error) error {
	return retryWhileSpaceIsPending(ctx, overloadTimeout, func() error { return retryWhileOverloaded(ctx, transfer) })
}

// restageBlob copies a staged blob to the other cluster, which became the
// primary during the upload.
func (g *Gateway) restageBlob(ctx context.Context, user object.UserID, key object.Key, body *storedBody) error {
	grant, err := g.admission.reserveMemory(ctx, g.admission.largeUploads, user, maxChunksInFlight*object.ChunkSize, memoryTimeout)
	if err != nil {
		return err
	}
	defer grant.Release()
	from, to := g.findAddress(body.stagedIn, key), g.findAddress(body.stagedIn.GetPeer(), key)
	transfers, ctx := errgroup.WithContext(ctx)
	transfers.SetLimit(maxChunksInFlight)
	for index := range object.CountChunks(body.size) {
		transfers.Go(func() error {
			if err := ctx.Err(); err != nil {
				return newUnavailableError(err)
			}
			length := uint32(min(body.size-int64(index)*object.ChunkSize, object.ChunkSize))
			chunk, err := g.readChunk(ctx, from, shardrpc.ChunkRequest{Anchor: body.blob, Blob: body.blob, Index: index, Length: length}, nil)
			if err != nil {
				return err
			}
			return g.stageChunk(ctx, to, body.blob, index, chunk)
		})
	}
	body.stagedIn = to.Cluster
	return transfers.Wait()
}
