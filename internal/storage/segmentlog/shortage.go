package segmentlog

// Shortage grades a lack of free space. Each level refuses more than the one before, so
// that large writes cannot use up the space that small ones, deletes and compaction need.
type Shortage uint8

// The levels between ShortageNone and ShortageNoUploads each halve the largest upload, from 512 KiB to 1 KiB.
const (
	ShortageNone      Shortage = 0
	ShortageNoUploads Shortage = 11 // Small edits and deletes continue.
	ShortageNoEdits   Shortage = 12 // Deletes that remove something continue.
	ShortageNoWrites  Shortage = 13
)

const (
	maxUploadBytes    = 1 << 20
	maxSmallEditBytes = 2 << 10
)

// AdmitsUpload reports whether a command of byteCount bytes may add an object or a part of one.
func (s Shortage) AdmitsUpload(byteCount int) bool {
	return s == ShortageNone || (s < ShortageNoUploads && byteCount <= maxUploadBytes>>s)
}

// AdmitsEdit reports whether a command of byteCount bytes may change an object's metadata.
func (s Shortage) AdmitsEdit(byteCount int) bool {
	return s.AdmitsUpload(byteCount) || (s < ShortageNoEdits && byteCount <= maxSmallEditBytes)
}

// AdmitsDelete reports whether a command may remove objects.
func (s Shortage) AdmitsDelete() bool { return s < ShortageNoWrites }

// Space describes the free space of a log's file system.
type Space struct {
	TotalBytes     uint64
	AvailableBytes uint64
	ReserveBytes   uint64
	// IndexBytes is the space that a compaction of the index may need. Uploads leave it free, besides the reserve.
	IndexBytes uint64
	// UnflushedBytes bounds the next flush of the index. Only that releases segments, so only deletes may take its space.
	UnflushedBytes uint64
	// ExcessBytes is the size of the log beyond workingSegmentCount. GarbageBytes is the part of it that packing or compaction will free.
	ExcessBytes, GarbageBytes uint64
	packReserveBytes          uint64
	segmentSize               uint64
}

// getFloorBytes returns the space that only elections and flushes of the index may use.
func getFloorBytes(reserveBytes uint64) uint64 { return min(reserveBytes/16, 4<<20) }

func subtractOrZero(minuend, subtrahend uint64) uint64 { return minuend - min(minuend, subtrahend) }

// GetFreeBytes returns the space beyond the reserve.
func (s Space) GetFreeBytes() uint64 {
	return subtractOrZero(subtractOrZero(s.AvailableBytes, s.IndexBytes+s.UnflushedBytes), s.ReserveBytes)
}

// IsLow reports whether less than another reserve is left beyond the reserve.
func (s Space) IsLow() bool { return s.GetFreeBytes() < s.ReserveBytes }

// GetCompactionBudget returns how much a copy may write before it frees the original.
func (s Space) GetCompactionBudget() uint64 {
	return subtractOrZero(s.AvailableBytes, getFloorBytes(s.ReserveBytes))
}

// HasRoomToCatchUp reports whether a replica may store byteCount bytes that its leader has accepted. It needs
// them to reach later deletes, so it may use the reserve, except for the room to compact one segment.
func (s Space) HasRoomToCatchUp(byteCount int) bool {
	return s.GetCompactionBudget() >= s.segmentSize+s.UnflushedBytes+uint64(byteCount)
}

// HasRoomToCompact reports whether the index and two segments can be compacted at once. Edits stop one segment earlier.
func (s Space) HasRoomToCompact() bool {
	return s.GetCompactionBudget() >= 2*s.segmentSize+s.IndexBytes+s.UnflushedBytes
}

// GetShortage returns the level of s. The levels that admit uploads divide the upper half of the reserve.
func (s Space) GetShortage() Shortage {
	deficit := s.GetDeficitBytes()
	switch budget := s.GetCompactionBudget(); {
	case deficit == 0:
		return ShortageNone
	case budget == 0:
		return ShortageNoWrites
	case budget < 3*s.segmentSize+s.IndexBytes+s.UnflushedBytes: // Room to rewrite a pack and to compact a segment and the index.
		return ShortageNoEdits
	}
	levelBytes := max(1, s.ReserveBytes/2/uint64(ShortageNoUploads-1))
	return Shortage(min(1+deficit/levelBytes, uint64(ShortageNoUploads)))
}
