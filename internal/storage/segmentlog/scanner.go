package segmentlog

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/encryptedfs"
)

// sectorSize is the smallest unit that a power loss can leave unwritten.
const sectorSize = 512

// segmentScanner finds the records of a segment file.
type segmentScanner struct {
	chunkReader
	id, salt uint32
}

// scanSegment calls scan with a scanner of segment. It returns ErrCorrupt if the segment's salt is lost. A failed
// read takes precedence over the result of scan, so that it is never taken for a torn tail or for corruption.
func (s *segmentSet) scanSegment(segment Segment, scan func(*segmentScanner) error) error {
	file, err := s.fs.Open(s.getPath(segment.ID), vfs.SequentialReadsOption)
	if err != nil {
		return err
	}
	return errors.Join(scanFile(file, segment, scan), file.Close())
}

// scanFile is scanSegment for the open file of segment.
func scanFile(file vfs.File, segment Segment, scan func(*segmentScanner) error) error {
	scanner := &segmentScanner{id: segment.ID, chunkReader: chunkReader{size: int(segment.Size), file: encryptedfs.GetStoredFile(file), unreadablePages: map[int]pageSet{}}}
	err := scanner.loadSalt()
	if err == nil {
		err = scan(scanner)
	}
	if scanner.releaseChunks(0); scanner.readError != nil {
		err = fmt.Errorf("read segment %d: %w", segment.ID, scanner.readError)
	}
	return err
}

// loadSalt takes the salt from the segment's header. If that is damaged, it derives the salt from a record's checksum.
func (s *segmentScanner) loadSalt() (err error) {
	s.salt, err = parseSegmentHeader(s.id, s.read(0, segmentHeaderSize))
	if !errors.Is(err, errInvalidSegmentHeader) {
		return err
	}
	if first, isValid := s.deriveSaltAt(segmentHeaderSize); (isValid && s.hasSuccessor(segmentHeaderSize, first)) || s.searchForSalt() {
		return nil
	}
	return err
}

// deriveSaltAt sets the salt with which the bytes at offset are a record header, and parses that header.
func (s *segmentScanner) deriveSaltAt(offset int) (recordHeader, bool) {
	encoded := s.read(offset, recordHeaderSize)
	if !hasRecordType(encoded) {
		return recordHeader{}, false
	}
	s.salt = deriveSalt(encoded, uint32(offset))
	return s.parseHeader(offset)
}

// hasSuccessor reports whether a valid header follows the record at offset, which verifies a derived salt.
func (s *segmentScanner) hasSuccessor(offset int, header recordHeader) bool {
	_, isValid := s.parseHeader(offset + header.getRecordSize())
	return isValid
}

// searchForSalt derives the salt from any two consecutive records. A payload whose header is lost
// can imitate records with a salt of its own, so the search fails unless the segment has only one.
func (s *segmentScanner) searchForSalt() (found bool) {
	var salt uint32
	for offset := segmentHeaderSize; offset < s.size; offset++ {
		header, isValid := s.deriveSaltAt(offset)
		isKnown := found && s.salt == salt
		if !isValid || (!isKnown && !s.hasSuccessor(offset, header)) {
			continue
		}
		if found && !isKnown {
			return false
		}
		salt, found = s.salt, true
		if _, isIntact := s.parsePayload(offset, header); isIntact {
			offset += header.getRecordSize() - 1
		}
	}
	s.salt = salt
	return found
}

// parseHeader returns the record header at offset, if there is a valid one. The end record of completeSegment is never encrypted.
func (s *segmentScanner) parseHeader(offset int) (recordHeader, bool) {
	header, isValid := parseRecordHeader(s.read(offset, recordHeaderSize), s.salt, uint32(offset))
	if isValid || s.file.Cipher == nil {
		return header, isValid
	}
	header, isValid = parseRecordHeader(s.readStored(offset, recordHeaderSize), s.salt, uint32(offset))
	return header, isValid && header.recordType == recordEnd
}

// parsePayload returns the payload of the record at offset, or nil if the file ends within it, and whether it is intact.
func (s *segmentScanner) parsePayload(offset int, header recordHeader) ([]byte, bool) {
	payload := s.read(offset+recordHeaderSize, int(header.length))
	return payload, payload != nil && crc32.Checksum(payload, castagnoliTable) == header.payloadCRC
}

// iterateHeaders yields the offset and header of each record from start through the end record. It resynchronizes after a damaged header.
func (s *segmentScanner) iterateHeaders(start int) iter.Seq2[int, recordHeader] {
	return func(yield func(int, recordHeader) bool) {
		for offset := start; offset < s.size; {
			header, isValid := s.parseHeader(offset)
			if !isValid {
				offset++
				continue
			}
			if !yield(offset, header) || header.recordType == recordEnd {
				return
			}
			offset += header.getRecordSize()
		}
	}
}

// findDurableOffset returns the offset of the first record that no later record declares durable.
func (s *segmentScanner) findDurableOffset() int {
	durableOffset := segmentHeaderSize
	for _, header := range s.iterateHeaders(segmentHeaderSize) {
		durableOffset = max(durableOffset, int(header.durableOffset))
	}
	return durableOffset
}

// findTail returns the offset that follows the completely written records from tail on: the offset
// of the end record, or where a crash interrupted a write. It passes records that were damaged later.
func (s *segmentScanner) findTail(tail int) int {
	for offset, header := range s.iterateHeaders(tail) {
		if offset > tail && s.hasUnwrittenSector(tail, offset) {
			break
		}
		if tail = offset; header.recordType == recordEnd {
			break
		}
		end := offset + header.getRecordSize()
		if payload, isIntact := s.parsePayload(offset, header); payload == nil || (!isIntact && s.hasUnwrittenSector(offset, end)) {
			break
		}
		tail = end
	}
	return tail
}

// hasUnwrittenSector reports whether a sector that overlaps [start, end) holds only zeros from start on, as a torn write leaves it.
func (s *segmentScanner) hasUnwrittenSector(start, end int) bool {
	for offset := start; offset < end; offset += sectorSize - offset%sectorSize {
		if len(bytes.TrimLeft(s.readStored(offset, min(sectorSize-offset%sectorSize, s.size-offset)), "\x00")) == 0 {
			return true
		}
	}
	return false
}
