package fragments

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

// deleteDroppedPacks asks the disks to delete the fragments of dropped packs. A disk that misses
// the request finds them as orphans in its next inventory.
func (w *worker) deleteDroppedPacks(ctx context.Context) error {
	if w.checkIncarnation(w.Group) != nil {
		return nil
	}
	if err := w.dropEarlierIncarnations(ctx); err != nil {
		return err
	}
	for {
		layouts, err := w.Shard.ListDroppedPacks(pageSize)
		if err != nil || len(layouts) == 0 {
			return err
		}
		replicas, err := w.listProtectedReplicas(ctx)
		if err != nil {
			return err
		}
		var command shard.RemovePacks
		for _, layout := range layouts {
			if kept, isSufficient := selectOwnCopies(layout, replicas); isSufficient {
				w.options.Packs.DeleteReplaced(layout, kept)
				command.Numbers = append(command.Numbers, layout.ID.Number)
			}
		}
		if len(command.Numbers) == 0 {
			return nil
		}
		if err := w.Commit(ctx, &command); err != nil {
			return err
		}
	}
}

// listProtectedReplicas returns the replicas for which released fragments must stay. A full cluster
// has none, because users' deletes must free its space, and the current bodies are safe without them.
func (w *worker) listProtectedReplicas(ctx context.Context) ([]topology.NodeID, error) {
	if w.options.Packs.IsFull() {
		return nil, nil
	}
	return w.ListDependentReplicas(ctx)
}

// selectOwnCopies returns the part of layout that is on nodes, and whether each of them has a whole copy
// of the pack. That is so in a cluster of three nodes, where no other can replace an absent replica.
func selectOwnCopies(layout *pack.Layout, nodes []topology.NodeID) (kept *pack.Layout, isSufficient bool) {
	kept, copyCount := new(*layout), 0
	kept.Fragments = make([]pack.Fragment, len(layout.Fragments))
	for index, fragment := range layout.Fragments {
		if layout.DataCount == 1 && !fragment.IsDamaged && slices.Contains(nodes, fragment.Disk.GetNode()) {
			kept.Fragments[index] = fragment
			copyCount++
		}
	}
	return kept, copyCount == len(nodes)
}

// deleteReplacedFragments deletes the fragments of previous that its committed successor lacks.
// If a replica depends on them, it leaves them to the disks' inventories.
func (w *worker) deleteReplacedFragments(ctx context.Context, previous, successor *pack.Layout) error {
	replicas, err := w.listProtectedReplicas(ctx)
	if err == nil && len(replicas) == 0 {
		w.options.Packs.DeleteReplaced(previous, successor)
	}
	return err
}

// dropEarlierIncarnations moves the numbers of a restored shard past all that it may have issued before, and
// ends their reservations. That turns the fragments that its table does not know into orphans.
func (w *worker) dropEarlierIncarnations(ctx context.Context) error {
	cluster := w.getCluster()
	if _, wasRestored := cluster.Restores[w.ID]; !wasRestored {
		return nil
	}
	incarnation := cluster.GetShardIncarnation(w.ID)
	isCurrent := func(number uint64) bool { return shard.MakePackID(w.ID, number).Incarnation >= uint64(incarnation) }
	totals, err := w.Shard.GetPackTotals()
	if err == nil && !isCurrent(totals.LastNumber) {
		err = w.Commit(ctx, &shard.ReservePacks{Incarnation: incarnation})
	}
	if err != nil {
		return err
	}
	held, err := w.Shard.ListHeldPacks(pageSize)
	if held = slices.DeleteFunc(held, isCurrent); err != nil || len(held) == 0 {
		return err
	}
	return w.Commit(ctx, &shard.ReleasePacks{Numbers: held})
}
