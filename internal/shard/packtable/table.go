package packtable

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/shard/rowcodec"
	"github.com/epochstore/epochstore/internal/shard/rowkey"
	"github.com/epochstore/epochstore/internal/topology"
)

// Table reads a pack table.
type Table struct {
	rows rowcodec.Reader
}

// New returns the table in the rows of a shard.
func New(rows rowcodec.Reader) Table { return Table{rows: rows} }

// GetLayout returns the layout of an open or closed pack, or nil.
func (t Table) GetLayout(number uint64) (*pack.Layout, error) {
	layout := new(pack.Layout)
	if found, err := rowcodec.GetValue(t.rows, rowkey.MakePack(rowkey.PrefixPackLayout, number), layout); err != nil || !found {
		return nil, err
	}
	return layout, nil
}

// GetUsage returns the usage of a pack, which is zero unless the pack is open or closed.
func (t Table) GetUsage(number uint64) (usage Usage, err error) {
	_, err = rowcodec.GetValue(t.rows, rowkey.MakePack(rowkey.PrefixPackUsage, number), &usage)
	return usage, err
}

// GetTotals returns the sums over the shard's packs.
func (t Table) GetTotals() (totals Totals, err error) {
	_, err = rowcodec.GetValue(t.rows, rowkey.PackTotals, &totals)
	return totals, err
}

// ScanUsages visits the open and closed packs from number from on, until visit returns false.
func (t Table) ScanUsages(from uint64, visit func(*Usage) bool) error {
	return rowcodec.ScanValues(t.rows, rowkey.MakePack(rowkey.PrefixPackUsage, from), []byte{rowkey.PrefixPackUsage + 1}, func(_ []byte, usage *Usage) bool {
		return visit(usage)
	})
}

// ScanLayouts visits the open and closed packs from number from on, until visit returns false.
func (t Table) ScanLayouts(from uint64, visit func(*pack.Layout) bool) error {
	return t.scanLayouts(rowkey.PrefixPackLayout, from, visit)
}

// ListDropped returns up to limit packs whose fragments are due for deletion.
func (t Table) ListDropped(limit int) (layouts []*pack.Layout, err error) {
	err = t.scanLayouts(rowkey.PrefixDroppedPack, 0, func(layout *pack.Layout) bool {
		layouts = append(layouts, layout)
		return len(layouts) < limit
	})
	return layouts, err
}

func (t Table) scanLayouts(prefix byte, from uint64, visit func(*pack.Layout) bool) error {
	return rowcodec.ScanValues(t.rows, rowkey.MakePack(prefix, from), []byte{prefix + 1}, func(_ []byte, layout *pack.Layout) bool {
		return visit(layout)
	})
}

// ListOnDisk returns up to limit numbers, from from on, of the packs that have a
// fragment on disk. The zero DiskID selects the packs that have a missing fragment.
func (t Table) ListOnDisk(disk topology.DiskID, from uint64, limit int) ([]uint64, error) {
	return t.listNumbers(rowkey.MakeDiskPack(disk, from), rowkey.MakeDiskPack(disk+1, 0), limit)
}

// ListHeld returns the lowest numbers of reservations and open packs, up to limit.
func (t Table) ListHeld(limit int) ([]uint64, error) {
	return t.listNumbers([]byte{rowkey.PrefixPackHold}, []byte{rowkey.PrefixPackHold + 1}, limit)
}

// listNumbers returns the numbers with which the row keys in [lower, upper) end.
func (t Table) listNumbers(lower, upper []byte, limit int) (numbers []uint64, err error) {
	iterator, err := t.rows.NewIterator(lower, upper)
	if err != nil {
		return nil, err
	}
	for valid := iterator.First(); valid && len(numbers) < limit; valid = iterator.Next() {
		key := iterator.Key()
		numbers = append(numbers, binary.BigEndian.Uint64(key[len(key)-8:]))
	}
	return numbers, iterator.Close()
}

// IsOrphan reports whether no layout places the file id on disk, and none ever can.
// The caller must have waited for a read index after it saw the file.
func (t Table) IsOrphan(disk topology.DiskID, id pack.FragmentID) (bool, error) {
	// A number is issued, then held, then placed. Reading in that order misses no transition.
	totals, totalsError := t.GetTotals()
	_, isHeld, holdError := t.rows.Get(rowkey.MakePack(rowkey.PrefixPackHold, id.Reservation))
	layout, layoutError := t.GetLayout(id.Pack.Number)
	if err := errors.Join(totalsError, holdError, layoutError); err != nil {
		return false, err
	}
	return id.Reservation <= totals.LastNumber && !isHeld && (layout == nil || !layout.Contains(disk, id)), nil
}

// ListDisks returns the disks that hold fragments of the shard's packs, and
// the zero DiskID if a pack is incomplete.
func (t Table) ListDisks() (disks []topology.DiskID, err error) {
	iterator, err := t.rows.NewIterator([]byte{rowkey.PrefixDiskPack}, []byte{rowkey.PrefixDiskPack + 1})
	if err != nil {
		return nil, err
	}
	for valid := iterator.First(); valid; valid = iterator.SeekGE(rowkey.MakeDiskPack(disks[len(disks)-1]+1, 0)) {
		disks = append(disks, topology.DiskID(binary.BigEndian.Uint64(iterator.Key()[1:])))
	}
	return disks, iterator.Close()
}

// ListUnchecked returns the numbers of the packs that await their check.
func (t Table) ListUnchecked() ([]uint64, error) {
	return t.listNumbers([]byte{rowkey.PrefixUncheckedPack}, []byte{rowkey.PrefixUncheckedPack + 1}, math.MaxInt)
}
