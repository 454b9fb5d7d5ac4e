package shard

import "github.com/epochstore/epochstore/internal/pack"

//msgp:vartuple PackUsage PackTotals
//msgp:ignore packCounters

// PackUsage counts the rows that refer to one pack.
type PackUsage struct {
	Number         uint64
	Manifest       pack.Extent
	ReferenceCount int64
	LiveBytes      int64
	IsOpen         bool
	// ListedCount is the number of bodies for which the manifest was written or last checked.
	ListedCount int64
}

// GetBodyBytes returns the size of all bodies in the pack, live or dead.
func (u *PackUsage) GetBodyBytes() int64 { return int64(u.Manifest.Offset) }

// PackTotals sums the usage of a shard's packs. Sizes exclude parity.
type PackTotals struct {
	LastNumber uint64 // The highest that has been reserved.
	PackCount  int64
	BodyBytes  int64
	LiveBytes  int64
}

var packTotalsKey = []byte{prefixPackTotals}

// packCounters holds the counters that a transaction has opened, so that it
// reads and writes each row once however many bodies it attaches.
type packCounters struct {
	totals *PackTotals
	usages map[uint64]*PackUsage
}

// openPackTotals returns totals that the transaction saves when it ends.
func (tx *transaction) openPackTotals() (totals *PackTotals, err error) {
	if tx.packs.totals == nil {
		tx.packs = packCounters{totals: new(PackTotals), usages: map[uint64]*PackUsage{}}
		_, err = getValue(tx.batch, packTotalsKey, tx.packs.totals)
	}
	return tx.packs.totals, err
}

// openPackUsage returns a usage that the transaction saves when it ends, or nil if the
// pack is neither open nor closed. It also opens the totals.
func (tx *transaction) openPackUsage(number uint64) (*PackUsage, error) {
	if usage := tx.packs.usages[number]; usage != nil {
		return usage, nil
	}
	if _, err := tx.openPackTotals(); err != nil {
		return nil, err
	}
	usage := new(PackUsage)
	if found, err := getValue(tx.batch, makePackKey(prefixPackUsage, number), usage); err != nil || !found {
		return nil, err
	}
	tx.packs.usages[number] = usage
	return usage, nil
}

func (tx *transaction) addPackUsage(usage *PackUsage) error {
	totals, err := tx.openPackTotals()
	totals.PackCount++
	totals.BodyBytes += usage.GetBodyBytes()
	tx.packs.usages[usage.Number] = usage
	return err
}

func (tx *transaction) removePackUsage(usage *PackUsage) error {
	totals, err := tx.openPackTotals()
	totals.PackCount--
	totals.BodyBytes -= usage.GetBodyBytes()
	delete(tx.packs.usages, usage.Number)
	tx.batch.Delete(makePackKey(prefixPackUsage, usage.Number))
	return err
}

func (tx *transaction) savePackCounters() {
	if tx.packs.totals == nil {
		return
	}
	tx.setValue(packTotalsKey, tx.packs.totals)
	for number, usage := range tx.packs.usages {
		tx.setValue(tx.makePositionKey(prefixPackUsage, number), usage)
	}
}
