package packtable

import (
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/shard/rowkey"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/topology"
)

// addLayout stores layout and indexes it by disk. An incomplete pack is also indexed under the zero DiskID.
func (tx *Transaction) addLayout(layout *pack.Layout) {
	tx.batch.SetValue(rowkey.MakePack(rowkey.PrefixPackLayout, layout.ID.Number), layout)
	for _, fragment := range layout.Fragments {
		tx.batch.Set(rowkey.MakeDiskPack(fragment.Disk, layout.ID.Number), nil, rowstore.Body{})
	}
	if !layout.IsComplete() {
		tx.batch.Set(rowkey.MakeDiskPack(0, layout.ID.Number), nil, rowstore.Body{})
	}
}

func (tx *Transaction) removeLayout(layout *pack.Layout) {
	if !layout.IsComplete() {
		tx.batch.Delete(rowkey.MakeDiskPack(0, layout.ID.Number))
	}
	tx.batch.Delete(rowkey.MakePack(rowkey.PrefixPackLayout, layout.ID.Number))
	for _, fragment := range layout.Fragments {
		tx.batch.Delete(rowkey.MakeDiskPack(fragment.Disk, layout.ID.Number))
	}
}

// ReplaceLayout ends the reservation layout.Revision, and stores layout. It reports false if that
// reservation had ended, the pack is dropped, or its stored revision is not previousRevision.
func (tx *Transaction) ReplaceLayout(layout *pack.Layout, previousRevision uint64) (bool, error) {
	if isReserved, err := tx.isReserved(layout.Revision); err != nil || !isReserved {
		return false, err
	}
	tx.batch.Delete(rowkey.MakePack(rowkey.PrefixPackHold, layout.Revision))
	stored, err := New(tx.batch).GetLayout(layout.ID.Number)
	if err != nil || stored == nil || stored.Revision != previousRevision {
		return false, err
	}
	copyDamage(layout, stored)
	tx.removeLayout(stored)
	tx.addLayout(layout)
	return true, nil
}

// MarkDamaged marks those of fragments that a layout places on disk.
func (tx *Transaction) MarkDamaged(disk topology.DiskID, fragments []pack.FragmentID) error {
	for _, id := range fragments {
		layout, err := New(tx.batch).GetLayout(id.Pack.Number)
		if err != nil {
			return err
		}
		if layout != nil && layout.Contains(disk, id) {
			layout.Fragments[id.Index].IsDamaged = true
			tx.addLayout(layout)
		}
	}
	return nil
}

// copyDamage marks the fragments of repaired that were found damaged in stored while the repair ran.
func copyDamage(repaired, stored *pack.Layout) {
	for index, fragment := range stored.Fragments {
		if fragment.IsDamaged && repaired.Contains(fragment.Disk, stored.GetFragmentID(index)) {
			repaired.Fragments[index].IsDamaged = true
		}
	}
}
