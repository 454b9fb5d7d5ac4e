package restore

import (
	"bytes"
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/shard"
)

// heldQueryLength is the number of held copies for which one query asks the peer for a body.
const heldQueryLength = 16

// releaseLostHeldCopies deletes those of the next held copies whose bodies neither cluster can read. It follows
// awaitPeerWrites, because the peer's unshipped changes turn the seed's content into held copies, of which the peer has no bodies.
func (r *reconciler) releaseLostHeldCopies(ctx context.Context) (isDone bool, err error) {
	if r.Shard.IsReconciled(r.Group.GetStatus().GetIncarnation()) {
		return true, nil // A forced failover gives up no disks, so they may return.
	}
	clear(r.readablePacks) // A node may have been down during an earlier check.
	copies, next, err := r.Shard.FindUnreadableHeld(r.nextHeld, func(number uint64) bool { return !r.isPackLost(ctx, number) })
	if err != nil {
		return false, err
	}
	for group := range slices.Chunk(copies, heldQueryLength) {
		if err := r.replaceOrReleaseCopies(ctx, group); err != nil {
			return false, err
		}
	}
	r.nextHeld = next
	return next == nil, nil
}

// isPackLost reports whether a pack is unreadable although the nodes of its fragments are up. One that a rewrite has just deleted is not lost.
func (r *reconciler) isPackLost(ctx context.Context, number uint64) bool {
	if r.isPackReadable(ctx, number) {
		return false
	}
	layout, err := r.Shard.GetPackLayout(number)
	return err == nil && layout != nil && !r.options.Packs.GetView().HasUnreachableFragment(layout)
}

// replaceOrReleaseCopies fetches the Body of each of copies from the peer, and releases the copies for which the peer has none.
func (r *reconciler) replaceOrReleaseCopies(ctx context.Context, copies []shard.UnreadableHeldCopy) error {
	bodies := make([]shard.StoredBody, len(copies))
	for index := range copies {
		bodies[index] = copies[index].Body
	}
	missing, err := r.newCopier().ReplaceBodies(ctx, bodies)
	if err != nil || len(missing) == 0 {
		return err
	}
	r.Logger.Warn("releasing held copies whose bodies neither cluster can read", "count", len(missing))
	for index := range copies {
		if !slices.ContainsFunc(missing, func(key shard.BodyKey) bool { return bytes.Equal(key, copies[index].Body.Key) }) {
			continue
		}
		if err := r.Commit(ctx, &copies[index].Release); err != nil {
			return err
		}
	}
	return nil
}
