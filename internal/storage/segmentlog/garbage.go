package segmentlog

const (
	// maxMarginBytes bounds the space that must be freed before throttled uploads continue.
	maxMarginBytes = 16 << 30
	// workingSegmentCount is the size that a log needs between two checkpoints, even on a full disk.
	workingSegmentCount = 3
)

// GetMarginBytes returns the free space, above the reserve of a file system of totalBytes, below which garbage throttles uploads.
func GetMarginBytes(totalBytes uint64) uint64 { return min(totalBytes/4, maxMarginBytes) }

// getUploadBytes returns the space until the log, or the packs on its file system, refuse uploads.
func (s Space) getUploadBytes() uint64 { return subtractOrZero(s.GetFreeBytes(), s.packReserveBytes) }

// IsThrottling reports whether uploads must wait until garbage has been freed. The rest of the free space is left to drains and to that work.
func (s Space) IsThrottling() bool {
	freeBytes := s.getUploadBytes()
	return freeBytes < GetMarginBytes(s.TotalBytes) && s.GarbageBytes > 2*freeBytes
}

// GetDeficitBytes returns the part of the reserve that is in use.
func (s Space) GetDeficitBytes() uint64 {
	return subtractOrZero(s.ReserveBytes, subtractOrZero(s.AvailableBytes, s.IndexBytes+s.UnflushedBytes))
}

// GetPackingBudget returns the space that packs of the log's bodies may take on its file system. They may
// borrow from the upper half of the reserve as much as the log can return.
func (s Space) GetPackingBudget() uint64 {
	return subtractOrZero(s.GetFreeBytes()+min(s.ExcessBytes, s.ReserveBytes/2), s.GetDeficitBytes())
}

// SetPersistentBytes states how much of the log neither packing nor compaction will free. The rest of Space.ExcessBytes is garbage.
func (l *Log) SetPersistentBytes(byteCount uint64) { l.space.persistentBytes.Store(byteCount) }

// SetPackReserveBytes states how much earlier than the log the packs on its file system are refused. Garbage must not take that space.
func (l *Log) SetPackReserveBytes(byteCount uint64) { l.space.packReserveBytes.Store(byteCount) }

func (l *Log) getExcessBytes() uint64 {
	return subtractOrZero(uint64(l.segments.totalBytes.Load()), workingSegmentCount*uint64(l.options.SegmentSize))
}
