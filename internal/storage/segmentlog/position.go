package segmentlog

// GetEndPosition returns a position at or above Location.GetEndPosition of every
// earlier append, and below that of every later one.
func (l *Log) GetEndPosition() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.tail.endPosition
}

// Rotate ends the active segment unless it is empty, and returns the segment that then receives appends.
func (l *Log) Rotate() uint32 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.rotateLocked()
	segment, _ := splitPosition(l.tail.endPosition)
	return segment
}
