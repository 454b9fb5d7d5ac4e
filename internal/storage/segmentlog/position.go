package segmentlog

// GetEndPosition returns a position at or above Location.GetEndPosition of every
// earlier append, and below that of every later one.
func (l *Log) GetEndPosition() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.tail.endPosition
}
