package shard

import (
	"encoding/binary"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/topology"
)

//msgp:vartuple MarkDamaged
//msgp:replace topology.DiskID with:uint64

// MarkDamaged records that files on Disk are corrupt or absent. It ignores those that no
// layout places there. It has no result.
type MarkDamaged struct {
	Disk      topology.DiskID
	Fragments []pack.FragmentID
}

func (c *MarkDamaged) apply(tx *transaction) (any, error) {
	for _, id := range c.Fragments {
		layout, err := getLayout(tx.batch, id.Pack.Number)
		if err != nil {
			return nil, err
		}
		if layout != nil && layout.Contains(c.Disk, id) {
			layout.Fragments[id.Index].IsDamaged = true
			tx.addLayout(layout)
		}
	}
	return nil, nil
}

// copyDamage marks the fragments of repaired that were found damaged in stored while the repair ran.
func copyDamage(repaired, stored *pack.Layout) {
	for index, fragment := range stored.Fragments {
		if fragment.IsDamaged && repaired.Contains(fragment.Disk, stored.GetFragmentID(index)) {
			repaired.Fragments[index].IsDamaged = true
		}
	}
}

// ListPackDisks returns the disks that hold fragments of the shard's packs, and
// the zero DiskID if a pack is incomplete.
func (s *Shard) ListPackDisks() (disks []topology.DiskID, err error) {
	iterator, err := s.table.Load().NewIterator([]byte{prefixDiskPack}, []byte{prefixDiskPack + 1})
	if err != nil {
		return nil, err
	}
	for valid := iterator.First(); valid; valid = iterator.SeekGE(makeDiskPackKey(disks[len(disks)-1]+1, 0)) {
		disks = append(disks, topology.DiskID(binary.BigEndian.Uint64(iterator.Key()[1:])))
	}
	return disks, iterator.Close()
}
