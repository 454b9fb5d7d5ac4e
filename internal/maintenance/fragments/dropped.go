package fragments

import (
	"context"

	"github.com/epochstore/epochstore/internal/shard"
)

// deleteDroppedPacks asks the disks to delete the fragments of dropped packs. A disk that misses
// the request finds them as orphans in its next inventory.
func (w *worker) deleteDroppedPacks(ctx context.Context) error {
	for {
		layouts, err := w.Shard.ListDroppedPacks(pageSize)
		if err != nil {
			return err
		}
		if len(layouts) == 0 {
			return w.dropEarlierIncarnations(ctx)
		}
		var command shard.RemovePacks
		for _, layout := range layouts {
			w.options.Packs.Delete(layout)
			command.Numbers = append(command.Numbers, layout.ID.Number)
		}
		if err := w.Commit(ctx, &command); err != nil {
			return err
		}
	}
}

// dropEarlierIncarnations moves the numbers of a restored shard past all that it may have issued
// before, which turns the fragments that its table does not know into orphans.
func (w *worker) dropEarlierIncarnations(ctx context.Context) error {
	cluster := w.getCluster()
	incarnation := cluster.GetShardIncarnation(w.ID)
	totals, err := w.Shard.GetPackTotals()
	if _, wasRestored := cluster.Restores[w.ID]; err != nil || !wasRestored || shard.MakePackID(w.ID, totals.LastNumber).Incarnation >= uint64(incarnation) {
		return err
	}
	return w.Commit(ctx, &shard.ReservePacks{Incarnation: incarnation})
}
