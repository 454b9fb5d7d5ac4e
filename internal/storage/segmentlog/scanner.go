package segmentlog

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// scanWindowSize keeps a scan within the CPU's cache, and spares a start the page faults of a larger buffer.
const scanWindowSize = 256 << 10

// segmentScanner reads the records of a segment file through a moving window.
type segmentScanner struct {
	id, salt uint32
	size     int
	file     vfs.File

	window       []byte
	windowOffset int
	// readError makes the file appear to end. It voids the result of the scan.
	readError error
}

// scanSegment calls scan with a scanner of segment. A failed read takes precedence over
// the result of scan, so that it is never taken for a torn tail or for corruption.
func (s *segmentSet) scanSegment(segment Segment, scan func(*segmentScanner) error) error {
	file, err := s.fs.Open(s.getPath(segment.ID), vfs.SequentialReadsOption)
	if err != nil {
		return err
	}
	scanner := &segmentScanner{id: segment.ID, size: int(segment.Size), file: file}
	if scanner.salt, err = parseSegmentHeader(segment.ID, scanner.read(0, segmentHeaderSize)); err == nil {
		err = scan(scanner)
	}
	if scanner.readError != nil {
		err = fmt.Errorf("read segment %d: %w", segment.ID, scanner.readError)
	}
	return errors.Join(err, file.Close())
}

// read returns length bytes at offset, which are valid until the next call, or nil if the file ends before.
func (s *segmentScanner) read(offset, length int) []byte {
	if offset+length > s.size || s.readError != nil {
		return nil
	}
	if offset < s.windowOffset || offset+length > s.windowOffset+len(s.window) {
		size := min(max(length, scanWindowSize), s.size-offset)
		s.window, s.windowOffset = slices.Grow(s.window[:0], size)[:size], offset
		if _, s.readError = s.file.ReadAt(s.window, int64(offset)); s.readError != nil {
			return nil
		}
	}
	return s.window[offset-s.windowOffset:][:length:length]
}

// parseHeader returns the record header at offset, if there is a valid one.
func (s *segmentScanner) parseHeader(offset int) (recordHeader, bool) {
	return parseRecordHeader(s.read(offset, recordHeaderSize), s.salt, uint32(offset))
}

// parsePayload returns the payload of the record at offset, if it is intact.
func (s *segmentScanner) parsePayload(offset int, header recordHeader) ([]byte, bool) {
	payload := s.read(offset+recordHeaderSize, int(header.length))
	return payload, payload != nil && crc32.Checksum(payload, castagnoliTable) == header.payloadCRC
}

// findDurableOffset returns the highest durableOffset of any record before the
// end record. It resynchronizes after a damaged header.
func (s *segmentScanner) findDurableOffset() int {
	durableOffset := 0
	for offset := segmentHeaderSize; offset < s.size; {
		header, isValid := s.parseHeader(offset)
		if !isValid {
			offset++
			continue
		}
		durableOffset = max(durableOffset, int(header.durableOffset))
		if header.recordType == recordEnd {
			break
		}
		offset += recordHeaderSize + int(header.length)
	}
	return durableOffset
}

// findTail returns the offset that follows the last complete record of the
// newest segment: the offset of its end record, or where a crash interrupted a
// write. Payloads that are known to have been durable are left to Replay and to
// their readers to verify.
func (s *segmentScanner) findTail() (int, error) {
	durableOffset := s.findDurableOffset()
	offset := segmentHeaderSize
	for {
		header, isValid := s.parseHeader(offset)
		if isValid && offset >= durableOffset {
			_, isValid = s.parsePayload(offset, header)
		}
		if !isValid || header.recordType == recordEnd {
			break
		}
		offset += recordHeaderSize + int(header.length)
	}
	if offset < durableOffset || offset > s.size {
		return 0, fmt.Errorf("%w: segment %d is damaged at offset %d but was durable through offset %d",
			ErrCorrupt, s.id, offset, durableOffset)
	}
	return offset, nil
}

// visitEntries calls visit for every entry of a segment that has an end record.
func (s *segmentScanner) visitEntries(visit func(kind uint8, location Location, payload []byte) error) error {
	for offset := segmentHeaderSize; ; {
		header, isValid := s.parseHeader(offset)
		if !isValid {
			return fmt.Errorf("%w: segment %d has an invalid record header at offset %d", ErrCorrupt, s.id, offset)
		}
		if header.recordType == recordEnd {
			return nil
		}
		if header.recordType == recordEntry {
			payload, isIntact := s.parsePayload(offset, header)
			if !isIntact {
				return fmt.Errorf("%w: the record at offset %d of segment %d fails its checksum", ErrCorrupt, offset, s.id)
			}
			location := Location{Segment: s.id, Offset: uint32(offset + recordHeaderSize), Length: header.length}
			if err := visit(header.kind, location, payload); err != nil {
				return err
			}
		}
		offset += recordHeaderSize + int(header.length)
	}
}
