package segmentlog

import (
	"errors"
	"fmt"
	"syscall"
)

// Entry is a record that Append wrote.
type Entry struct {
	Kind     uint8
	Location Location
	Payload  []byte // Valid only during Visitor.VisitEntry.
	// CRC is the CRC-32C of the payload as it was appended.
	CRC uint32
	// IsIntact reports whether Payload matches CRC.
	IsIntact bool
}

// Visitor receives the contents of the log in order.
type Visitor interface {
	// VisitEntry receives each entry whose header is intact, even if its payload is not.
	VisitEntry(Entry) error
	// VisitGap marks a damaged range that may have held any entries. cause wraps ErrCorrupt.
	VisitGap(cause error)
}

// Replay passes to visitor everything that was appended before Open to fromSegment or a later
// segment. Zero means the oldest existing segment. It fails with ErrCorrupt only if the log ends
// before fromSegment.
func (l *Log) Replay(fromSegment uint32, visitor Visitor) error {
	if fromSegment >= l.firstNewSegment {
		return fmt.Errorf("%w: segment %d and all later ones are missing from %s", ErrCorrupt, fromSegment, l.options.Directory)
	}
	expectedID := fromSegment
	for _, segment := range l.segments.listSegments() {
		if segment.ID < fromSegment || segment.ID >= l.firstNewSegment {
			continue
		}
		if expectedID != 0 && segment.ID != expectedID {
			visitor.VisitGap(fmt.Errorf("%w: segments %d to %d are missing", ErrCorrupt, expectedID, segment.ID-1))
		}
		expectedID = segment.ID + 1
		var visitError error
		err := l.segments.scanSegment(segment, func(scanner *segmentScanner) error {
			visitError = scanner.visitEntries(visitor)
			return nil
		})
		if errors.Is(err, ErrCorrupt) {
			visitor.VisitGap(err)
		} else if err := errors.Join(err, visitError); err != nil {
			return err
		}
	}
	return nil
}

func (s *segmentScanner) visitEntries(visitor Visitor) error {
	expectedOffset := segmentHeaderSize
	visitGapBefore := func(offset int) {
		visitor.VisitGap(fmt.Errorf("%w: segment %d has no valid record from offset %d to %d", ErrCorrupt, s.id, expectedOffset, offset))
	}
	for offset, header := range s.iterateHeaders(segmentHeaderSize) {
		if offset != expectedOffset {
			visitGapBefore(offset)
		}
		if expectedOffset = offset; header.recordType == recordEnd {
			return nil
		}
		if offset+header.getRecordSize() > s.size {
			break
		}
		if expectedOffset += header.getRecordSize(); header.recordType != recordEntry {
			continue
		}
		location := Location{Segment: s.id, Offset: uint32(offset + recordHeaderSize), Length: header.length}
		entry := Entry{Kind: header.kind, Location: location, CRC: header.payloadCRC}
		entry.Payload, entry.IsIntact = s.parsePayload(offset, header)
		if err := visitor.VisitEntry(entry); err != nil {
			return err
		}
	}
	visitGapBefore(s.size) // The end record is lost, and possibly the entries before it.
	return nil
}

// ReadReplayed returns the bytes at location as Replay delivers them: with zeros for each page that fails with EIO.
func (l *Log) ReadReplayed(location Location) ([]byte, error) {
	data, err := l.Read(location, nil)
	if !errors.Is(err, syscall.EIO) {
		return data, err
	}
	data = make([]byte, location.Length)
	for offset, length := range splitAtPages(int(location.Offset), int(location.Offset+location.Length)) {
		start := offset - int(location.Offset)
		part := data[start : start+length]
		if _, err := l.Read(location.Slice(start, length), part); errors.Is(err, syscall.EIO) {
			clear(part)
		} else if err != nil {
			return nil, err
		}
	}
	return data, nil
}
