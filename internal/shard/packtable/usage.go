package packtable

import (
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/shard/rowcodec"
	"github.com/epochstore/epochstore/internal/shard/rowkey"
)

//go:generate go tool msgp -file usage.go -o codec_gen.go -io=false -tests=false
//msgp:vartuple Usage Totals

// Usage counts the rows that refer to one pack.
type Usage struct {
	Number         uint64
	Manifest       pack.Extent
	ReferenceCount int64
	LiveBytes      int64
	IsOpen         bool
	// ListedCount is the number of bodies for which the manifest was written or last checked.
	ListedCount int64
}

// GetBodyBytes returns the size of all bodies in the pack, live or dead.
func (u *Usage) GetBodyBytes() int64 { return int64(u.Manifest.Offset) }

// Totals sums the usage of a shard's packs. Sizes exclude parity.
type Totals struct {
	LastNumber uint64 // The highest that has been reserved.
	PackCount  int64
	BodyBytes  int64
	LiveBytes  int64
}

// openTotals returns totals that the transaction saves when it ends.
func (tx *Transaction) openTotals() (totals *Totals, err error) {
	if tx.totals == nil {
		tx.totals, tx.usages = new(Totals), map[uint64]*Usage{}
		_, err = rowcodec.GetValue(tx.batch, rowkey.PackTotals, tx.totals)
	}
	return tx.totals, err
}

// openUsage returns a usage that the transaction saves when it ends, or nil if the
// pack is neither open nor closed. It also opens the totals.
func (tx *Transaction) openUsage(number uint64) (*Usage, error) {
	if usage := tx.usages[number]; usage != nil {
		return usage, nil
	}
	if _, err := tx.openTotals(); err != nil {
		return nil, err
	}
	usage := new(Usage)
	if found, err := rowcodec.GetValue(tx.batch, rowkey.MakePack(rowkey.PrefixPackUsage, number), usage); err != nil || !found {
		return nil, err
	}
	tx.usages[number] = usage
	return usage, nil
}

func (tx *Transaction) addUsage(usage *Usage) error {
	totals, err := tx.openTotals()
	totals.PackCount++
	totals.BodyBytes += usage.GetBodyBytes()
	tx.usages[usage.Number] = usage
	return err
}

func (tx *Transaction) removeUsage(usage *Usage) error {
	totals, err := tx.openTotals()
	totals.PackCount--
	totals.BodyBytes -= usage.GetBodyBytes()
	delete(tx.usages, usage.Number)
	tx.batch.Delete(rowkey.MakePack(rowkey.PrefixPackUsage, usage.Number))
	return err
}

// SaveCounters ends the transaction.
func (tx *Transaction) SaveCounters() {
	if tx.totals == nil {
		return
	}
	tx.batch.SetValue(rowkey.PackTotals, tx.totals)
	for number, usage := range tx.usages {
		tx.batch.SetValue(tx.batch.MakePositionKey(rowkey.PrefixPackUsage, number), usage)
	}
}

// IsManifestOutdated reports whether the manifest of a closed pack may list a row that has given up its body.
func (u *Usage) IsManifestOutdated() bool { return !u.IsOpen && u.ReferenceCount < u.ListedCount }
