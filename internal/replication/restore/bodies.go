package restore

import (
	"context"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/replication/healing"
)

// replaceLostBodies checks every pack. The lost entries of the log may have
// rewritten or moved any of them, and the lost disks may have held too many of its fragments.
func (r *reconciler) replaceLostBodies(ctx context.Context) (isDone bool, err error) {
	copier := healing.Copier{Leader: r.Leader, Cluster: r.options.Cluster, ShardClient: r.options.ShardClient, Writer: r.writer, Scheduler: r.options.Scheduler}
	lost, err := copier.ListUnreadablePacks(ctx, func(layout *pack.Layout) bool { return r.isPackReadable(ctx, layout) })
	if err != nil {
		return false, err
	}
	return true, copier.ReplacePacks(ctx, lost, func() bool { return true })
}

// isPackReadable reports whether each data fragment of a pack exists or can be decoded.
func (r *reconciler) isPackReadable(ctx context.Context, layout *pack.Layout) bool {
	isReadable, isKnown := r.readablePacks[layout.ID.Number]
	if !isKnown {
		isReadable = true
		for offset := int64(0); isReadable && offset < layout.Size; offset += layout.CellSize {
			isReadable = r.options.Packs.Read(ctx, layout, offset, make([]byte, 1)) == nil
		}
		r.readablePacks[layout.ID.Number] = isReadable
	}
	return isReadable
}
