package pack

import "github.com/epochstore/epochstore/internal/topology"

//msgp:vartuple Layout Fragment

// Layout describes the code of a pack and the placement of its fragments. A
// repair replaces the layout but keeps the ID and the bytes, so offsets into a
// pack stay valid for as long as it exists.
type Layout struct {
	ID   ID
	Size int64
	// Revision is the reservation under which this layout was written: ID.Number
	// at first, then that of the last repair. A repair commits only over the
	// revision that it read.
	Revision uint64
	// DataCount is k. Fragment i < k holds the CellSize bytes of the pack from
	// i * CellSize on. The other m fragments are parity, and any k restore all.
	DataCount uint8
	CellSize  int64
	Fragments []Fragment
	// Encoding is drawn at random whenever the pack is encoded, so that a late
	// fragment of an abandoned attempt cannot replace one of this layout.
	Encoding uint32
	// StripeCellSizes is set for an appendable pack. Each stripe has the next DataCount cells of the pack, and CellSize is the sum.
	StripeCellSizes []uint32
}

// Fragment is the location of one fragment. The zero Fragment is missing.
type Fragment struct {
	Disk topology.DiskID
	// Reservation is the number under which the file was written. While it is
	// reserved, the file is no orphan even though no layout contains it.
	Reservation uint64
	// IsDamaged is set if the disk has reported the file as corrupt or absent. Its
	// intact blocks remain readable until a repair has replaced it.
	IsDamaged bool
}

// IsMissing reports whether the fragment has not been written.
func (f Fragment) IsMissing() bool { return f.Disk == 0 }

// GetParityCount returns m.
func (l *Layout) GetParityCount() int { return len(l.Fragments) - int(l.DataCount) }

// CountMissing returns the number of fragments that are unwritten or damaged.
func (l *Layout) CountMissing() int {
	missingCount := 0
	for _, fragment := range l.Fragments {
		if fragment.IsMissing() || fragment.IsDamaged {
			missingCount++
		}
	}
	return missingCount
}

// IsComplete reports whether every fragment is written and intact, which is full strength.
func (l *Layout) IsComplete() bool { return l.CountMissing() == 0 }

// GetFragmentID returns the name of the fragment at index.
func (l *Layout) GetFragmentID(index int) FragmentID {
	return FragmentID{Pack: l.ID, Index: uint8(index), Reservation: l.Fragments[index].Reservation, Encoding: l.Encoding}
}

// Contains reports whether the layout places the file id on disk.
func (l *Layout) Contains(disk topology.DiskID, id FragmentID) bool {
	return int(id.Index) < len(l.Fragments) && l.Fragments[id.Index].Disk == disk && l.GetFragmentID(int(id.Index)) == id
}

// Strength is the redundancy that a write must reach before it returns.
type Strength uint8

const (
	// FullStrength requires every fragment. An existing copy of a body may be
	// released only for such a pack.
	FullStrength Strength = iota
	// QuorumStrength accepts missing fragments if a node is slow or down, as long
	// as the written ones survive the loss of any one failure domain.
	QuorumStrength
)
