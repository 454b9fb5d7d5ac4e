package segmentlog

import "fmt"

// Location is a byte range of one segment. Segments are numbered from 1.
type Location struct {
	Segment uint32
	Offset  uint32
	Length  uint32
}

// Slice returns the length bytes that start offset bytes into l. It panics if
// they are not all within l.
func (l Location) Slice(offset, length int) Location {
	if offset < 0 || length < 0 || offset+length > int(l.Length) {
		panic(fmt.Sprintf("segmentlog: offset %d and length %d are outside %v", offset, length, l))
	}
	return Location{Segment: l.Segment, Offset: l.Offset + uint32(offset), Length: uint32(length)}
}

// GetEndPosition returns the log position that follows l. No two ranges that
// are disjoint and not empty share it.
func (l Location) GetEndPosition() uint64 { return makePosition(l.Segment, l.Offset+l.Length) }

func (l Location) String() string {
	return fmt.Sprintf("segment %d offset %d length %d", l.Segment, l.Offset, l.Length)
}

// makePosition returns a number that orders all bytes of the log.
func makePosition(segment, offset uint32) uint64 { return uint64(segment)<<32 | uint64(offset) }

func splitPosition(position uint64) (segment, offset uint32) {
	return uint32(position >> 32), uint32(position)
}
