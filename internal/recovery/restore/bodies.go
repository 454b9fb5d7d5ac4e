package restore

import (
	"context"

	"github.com/epochstore/epochstore/internal/recovery/healing"
)

// packGroupCount is the number of scans, each of which replaces one group of packs. The remaining fragments
// of a lost pack are deleted only with its last body, so the disks need room for the bodies of one group.
const packGroupCount = 7

// replaceLostBodies checks the packs of the next rows. The lost entries of the log may have
// rewritten or moved any pack, and the lost disks may have held too many of its fragments.
func (r *reconciler) replaceLostBodies(ctx context.Context) (isDone bool, err error) {
	copier := r.newCopier()
	lost, next, err := copier.FindLostBodies(r.nextRow, func(number uint64) bool {
		return number%packGroupCount != r.packGroup || r.isPackReadable(ctx, number)
	})
	if err != nil {
		return false, err
	}
	if _, err := copier.ReplaceBodies(ctx, lost); err != nil {
		return false, err
	}
	if r.nextRow = next; next == nil {
		r.packGroup++
	}
	return r.packGroup == packGroupCount, nil
}

func (r *reconciler) newCopier() *healing.Copier {
	return &healing.Copier{Leader: r.Leader, Cluster: r.options.Cluster, Router: r.options.Router, Writer: r.writer}
}

// isPackReadable reports whether each data fragment of a pack exists or can be decoded.
func (r *reconciler) isPackReadable(ctx context.Context, number uint64) bool {
	isReadable, isKnown := r.readablePacks[number]
	if !isKnown {
		layout, err := r.Shard.GetPackLayout(number)
		isReadable = err == nil && layout != nil && r.options.Packs.IsReadable(ctx, layout)
		r.readablePacks[number] = isReadable
	}
	return isReadable
}
