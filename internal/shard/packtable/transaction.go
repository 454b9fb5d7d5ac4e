package packtable

import (
	"errors"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/shard/rowcodec"
	"github.com/epochstore/epochstore/internal/shard/rowkey"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/topology"
)

// serialBits is the width of the part of a pack number that counts reservations. The
// shard's incarnation is above it, so a restore from an older table reissues no number.
const serialBits = 40

// MakeID returns the ID of the pack that shard id has reserved under number.
func MakeID(id topology.ShardID, number uint64) pack.ID {
	return pack.ID{Shard: id, Incarnation: number >> serialBits, Number: number}
}

// Transaction changes a pack table in one batch. It reads and writes each counter's row once, however many bodies it attaches.
type Transaction struct {
	batch  *rowcodec.Batch
	totals *Totals
	usages map[uint64]*Usage
}

// NewTransaction returns a transaction that the caller must end with SaveCounters.
func NewTransaction(batch *rowcodec.Batch) Transaction { return Transaction{batch: batch} }

// Reserve issues count consecutive numbers in an incarnation of the shard, and returns the first.
func (tx *Transaction) Reserve(incarnation uint32, count uint8) (uint64, error) {
	totals, err := tx.openTotals()
	if err != nil {
		return 0, err
	}
	totals.LastNumber = max(totals.LastNumber, uint64(incarnation)<<serialBits)
	first := totals.LastNumber + 1
	for range count {
		totals.LastNumber++
		tx.batch.Set(rowkey.MakePack(rowkey.PrefixPackHold, totals.LastNumber), nil, rowstore.Body{})
	}
	return first, nil
}

// isReserved reports whether number is held and has not been committed.
func (tx *Transaction) isReserved(number uint64) (bool, error) {
	if _, isHeld, err := tx.batch.Get(rowkey.MakePack(rowkey.PrefixPackHold, number)); err != nil || !isHeld {
		return false, err
	}
	usage, err := tx.openUsage(number)
	return usage == nil, err
}

// Commit opens a reserved pack, unless it exists already. It reports false if the reservation was aborted.
func (tx *Transaction) Commit(layout *pack.Layout, manifest pack.Extent, bodyCount int64) (exists bool, _ error) {
	number := layout.ID.Number
	if usage, err := tx.openUsage(number); err != nil || usage != nil {
		return true, err
	}
	if isReserved, err := tx.isReserved(number); err != nil || !isReserved {
		return false, err
	}
	tx.addLayout(layout)
	return true, tx.addUsage(&Usage{Number: number, Manifest: manifest, IsOpen: true, ListedCount: bodyCount})
}

// IsOpenAndComplete reports whether a pack accepts bodies and has all of its fragments.
func (tx *Transaction) IsOpenAndComplete(number uint64) (bool, error) {
	if usage, err := tx.openUsage(number); err != nil || usage == nil || !usage.IsOpen {
		return false, err
	}
	layout, err := New(tx.batch).GetLayout(number)
	return err == nil && layout.IsComplete(), err
}

// Release aborts a reservation or closes an open pack.
func (tx *Transaction) Release(number uint64) error {
	tx.batch.Delete(rowkey.MakePack(rowkey.PrefixPackHold, number))
	usage, err := tx.openUsage(number)
	if err != nil || usage == nil {
		return err
	}
	usage.IsOpen = false
	return tx.dropIfUnused(usage)
}

func (tx *Transaction) dropIfUnused(usage *Usage) error {
	if usage.IsOpen || usage.ReferenceCount > 0 {
		return nil
	}
	layout, err := New(tx.batch).GetLayout(usage.Number)
	if err != nil {
		return err
	}
	tx.removeLayout(layout)
	tx.batch.SetValue(rowkey.MakePack(rowkey.PrefixDroppedPack, usage.Number), layout)
	if err := tx.removeUsage(usage); err != nil {
		return err
	}
	return errors.Join(tx.MarkChecked(usage.Number), tx.DeleteRow(rowkey.MakeManifest(usage.Number)))
}

// Remove deletes the last row of a dropped pack.
func (tx *Transaction) Remove(number uint64) {
	tx.batch.Delete(rowkey.MakePack(rowkey.PrefixDroppedPack, number))
}

// MarkUnchecked adds a pack to Table.ListUnchecked.
func (tx *Transaction) MarkUnchecked(number uint64) {
	tx.batch.Set(rowkey.MakePack(rowkey.PrefixUncheckedPack, number), nil, rowstore.Body{})
}

// MarkChecked removes a pack from Table.ListUnchecked.
func (tx *Transaction) MarkChecked(number uint64) error {
	return tx.DeleteRow(rowkey.MakePack(rowkey.PrefixUncheckedPack, number))
}
