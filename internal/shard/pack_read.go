package shard

import (
	"encoding/binary"
	"errors"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/topology"
)

func getLayout(reader rowReader, number uint64) (*pack.Layout, error) {
	layout := new(pack.Layout)
	if found, err := getValue(reader, makePackKey(prefixPackLayout, number), layout); err != nil || !found {
		return nil, err
	}
	return layout, nil
}

// GetPackLayout returns the layout of an open or closed pack, or nil.
func (s *Shard) GetPackLayout(number uint64) (*pack.Layout, error) {
	return getLayout(s.table.Load(), number)
}

// GetPackUsage returns the usage of a pack, which is zero unless the pack is open or closed.
func (s *Shard) GetPackUsage(number uint64) (usage PackUsage, err error) {
	_, err = getValue(s.table.Load(), makePackKey(prefixPackUsage, number), &usage)
	return usage, err
}

// GetPackTotals returns the sums over the shard's packs.
func (s *Shard) GetPackTotals() (totals PackTotals, err error) {
	_, err = getValue(s.table.Load(), packTotalsKey, &totals)
	return totals, err
}

// ScanPackUsages visits the open and closed packs from number from on, until visit returns false.
func (s *Shard) ScanPackUsages(from uint64, visit func(*PackUsage) bool) error {
	return scanValues(s.table.Load(), makePackKey(prefixPackUsage, from), []byte{prefixPackUsage + 1}, func(_ []byte, usage *PackUsage) bool {
		return visit(usage)
	})
}

// ScanPackLayouts visits the open and closed packs from number from on, until visit returns false.
func (s *Shard) ScanPackLayouts(from uint64, visit func(*pack.Layout) bool) error {
	return s.scanLayouts(prefixPackLayout, from, visit)
}

// ListDroppedPacks returns up to limit packs whose fragments are due for deletion.
func (s *Shard) ListDroppedPacks(limit int) (layouts []*pack.Layout, err error) {
	err = s.scanLayouts(prefixDroppedPack, 0, func(layout *pack.Layout) bool {
		layouts = append(layouts, layout)
		return len(layouts) < limit
	})
	return layouts, err
}

func (s *Shard) scanLayouts(prefix byte, from uint64, visit func(*pack.Layout) bool) error {
	return scanValues(s.table.Load(), makePackKey(prefix, from), []byte{prefix + 1}, func(_ []byte, layout *pack.Layout) bool {
		return visit(layout)
	})
}

// ListPacksOnDisk returns up to limit numbers, from from on, of the packs that have a
// fragment on disk. The zero DiskID selects the packs that have a missing fragment.
func (s *Shard) ListPacksOnDisk(disk topology.DiskID, from uint64, limit int) ([]uint64, error) {
	return s.listPackNumbers(makeDiskPackKey(disk, from), makeDiskPackKey(disk+1, 0), limit)
}

// ListHeldPacks returns the lowest numbers of reservations and open packs, up to limit.
func (s *Shard) ListHeldPacks(limit int) ([]uint64, error) {
	return s.listPackNumbers([]byte{prefixPackHold}, []byte{prefixPackHold + 1}, limit)
}

// listPackNumbers returns the numbers with which the row keys in [lower, upper) end.
func (s *Shard) listPackNumbers(lower, upper []byte, limit int) (numbers []uint64, err error) {
	iterator, err := s.table.Load().NewIterator(lower, upper)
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
func (s *Shard) IsOrphan(disk topology.DiskID, id pack.FragmentID) (bool, error) {
	// A number is issued, then held, then placed. Reading in that order misses no transition.
	totals, totalsError := s.GetPackTotals()
	_, isHeld, holdError := s.table.Load().Get(makePackKey(prefixPackHold, id.Reservation))
	layout, layoutError := s.GetPackLayout(id.Pack.Number)
	if err := errors.Join(totalsError, holdError, layoutError); err != nil {
		return false, err
	}
	return id.Reservation <= totals.LastNumber && !isHeld && (layout == nil || !layout.Contains(disk, id)), nil
}
