package gateway

import (
	"context"
	"errors"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
)

// readPeerCopy returns the other cluster's copy of the range packed, whose read failed with
// readError. It returns readError if that is not damage, or if there is no such copy.
func (g *Gateway) readPeerCopy(ctx context.Context, address shardrpc.Address, body shard.BodyReference, packed *pack.Address, readError error) ([]byte, error) {
	size := int64(packed.Extent.Length)
	isDamage := errors.Is(readError, packstore.ErrUnavailable) || errors.Is(readError, pack.ErrBodyCorrupt)
	if !isDamage || g.admission.chunkFetches.Acquire(ctx, size) != nil {
		return nil, readError
	}
	defer g.admission.chunkFetches.Release(size)
	body.CRC = packed.Extent.CRC
	content := g.router.ReadPeerCopy(ctx, address, body)
	if int64(len(content)) != size {
		return nil, readError
	}
	return content[packed.Offset:][:packed.Length], nil
}
