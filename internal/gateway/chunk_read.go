package gateway

import (
	"context"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
)

// readChunk returns the requested range of a chunk, in buffer unless it came with the
// leader's reply. It reads a packed chunk straight from the nodes of its fragments.
func (g *Gateway) readChunk(ctx context.Context, address shardrpc.Address, request shardrpc.ChunkRequest, buffer []byte) ([]byte, error) {
	defer g.admission.beginChunkRead(ctx, int64(request.Length))()
	data, packed, found := g.server.LocateLocalChunk(address, request, buffer)
	if packed != nil {
		data, _ = packed.Read(ctx, g.packs, buffer) // The replica may lag, so the leader decides after a failure.
	}
	if found && data != nil {
		return data, nil
	}
	var located *pack.Address
	data, err := pack.FetchBody(ctx, g.packs, buffer, func() (data []byte, packed *pack.Address, err error) {
		if err := g.admission.chunkFetches.Acquire(ctx, int64(request.Length)); err != nil {
			return nil, nil, err
		}
		defer g.admission.chunkFetches.Release(int64(request.Length))
		err = retryWhileOverloaded(ctx, func() error {
			data, packed, err = g.router.LocateChunk(ctx, address, request)
			return err
		})
		located = packed
		return data, packed, err
	})
	if err != nil && located != nil {
		data, err = g.readPeerCopy(ctx, address, shard.BodyReference{RowKey: shard.MakeChunkBodyKey(request.Blob, request.Index)}, located, err)
	}
	return data, convertError(err)
}
