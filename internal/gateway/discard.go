package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

// discardTimeout bounds how long discardBlob delays the response to a failed upload.
const discardTimeout = time.Second

// discardBlob frees the staged chunks of an upload that ended with cause. No user can delete them, so a
// large upload that runs out of space would otherwise keep the disks full until they expire.
// It leaves them to expire if the shard may be unreachable.
func (g *Gateway) discardBlob(ctx context.Context, key object.Key, body *storedBody, cause error) {
	if cause == nil || body == nil || body.stagedIn == 0 || errors.Is(cause, ErrOutcomeUnknown) || errors.Is(cause, ErrUnavailable) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, discardTimeout)
	defer cancel()
	for _, command := range shard.PlanBlobDrops([]shard.UnreferencedBlob{{ID: body.blob, IndexLimit: object.CountChunks(body.size)}}) {
		if g.router.Propose(ctx, g.findAddress(body.stagedIn, key), command) != nil {
			return
		}
	}
}
