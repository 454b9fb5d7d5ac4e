package segmentlog

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/encryptedfs"
)

const (
	// scanWindowSize keeps a scan within the CPU's cache, and spares a start the page faults of a larger buffer.
	scanWindowSize = 256 << 10
	// pageSize is the unit in which a file becomes unreadable.
	pageSize = 4 << 10
	// sectorSize is the smallest unit that a power loss can leave unwritten.
	sectorSize = 512
	// minDecryptionSize spreads the cost of starting a keystream. A scan of headers decrypts no more of each record.
	minDecryptionSize = 1 << 10
)

// segmentScanner reads the records of a segment file through a moving window.
// A page that fails with EIO reads as zeros, which no checksum accepts.
type segmentScanner struct {
	id, salt uint32
	size     int
	file     encryptedfs.StoredFile

	window          []byte // As the disk has it.
	windowOffset    int
	plaintext       []byte // A decrypted part of the window.
	plaintextOffset int
	unreadablePages map[int]bool // By page number. A failing read can take seconds, so none is repeated.
	// readError is a failure other than EIO. It makes the file appear to end, and voids the result of the scan.
	readError error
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
	scanner := &segmentScanner{id: segment.ID, size: int(segment.Size), file: encryptedfs.GetStoredFile(file), unreadablePages: map[int]bool{}}
	err := scanner.loadSalt()
	if err == nil {
		err = scan(scanner)
	}
	if scanner.readError != nil {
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
	if first, isValid := s.deriveSaltAt(segmentHeaderSize); isValid && s.hasSuccessor(segmentHeaderSize, first) || s.searchForSalt() {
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
		if !isValid || !isKnown && !s.hasSuccessor(offset, header) {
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

// read returns length bytes at offset, which are valid until the next call, or nil if the file ends before.
func (s *segmentScanner) read(offset, length int) []byte {
	stored := s.readStored(offset, length)
	if stored == nil || s.file.Cipher == nil {
		return stored
	}
	if offset < s.plaintextOffset || offset+length > s.plaintextOffset+len(s.plaintext) {
		ciphertext := s.window[offset-s.windowOffset:]
		size := min(max(length, minDecryptionSize), len(ciphertext))
		s.plaintext, s.plaintextOffset = slices.Grow(s.plaintext[:0], size)[:size], offset
		s.file.Cipher.XORKeyStreamAt(s.plaintext, ciphertext[:size], int64(offset))
		for partOffset, partLength := range splitAtPages(offset, offset+size) {
			if s.unreadablePages[partOffset/pageSize] {
				clear(s.plaintext[partOffset-offset:][:partLength])
			}
		}
	}
	return s.plaintext[offset-s.plaintextOffset:][:length:length]
}

// readStored is read without decryption.
func (s *segmentScanner) readStored(offset, length int) []byte {
	if offset+length > s.size || s.readError != nil {
		return nil
	}
	if offset < s.windowOffset || offset+length > s.windowOffset+len(s.window) {
		size := min(max(length, scanWindowSize), s.size-offset)
		s.window, s.windowOffset = slices.Grow(s.window[:0], size)[:size], offset
		if s.readError = s.fillWindow(); s.readError != nil {
			return nil
		}
	}
	return s.window[offset-s.windowOffset:][:length:length]
}

func (s *segmentScanner) fillWindow() error {
	if len(s.unreadablePages) == 0 {
		if _, err := s.file.ReadAt(s.window, int64(s.windowOffset)); !errors.Is(err, syscall.EIO) {
			return err
		}
	}
	for offset, length := range splitAtPages(s.windowOffset, s.windowOffset+len(s.window)) {
		part := s.window[offset-s.windowOffset:][:length]
		if !s.unreadablePages[offset/pageSize] {
			_, err := s.file.ReadAt(part, int64(offset))
			if err == nil {
				continue
			}
			if !errors.Is(err, syscall.EIO) {
				return err
			}
			s.unreadablePages[offset/pageSize] = true
		}
		clear(part)
	}
	return nil
}

// splitAtPages yields the offset and length of each part of [start, end) that lies in one page.
func splitAtPages(start, end int) iter.Seq2[int, int] {
	return func(yield func(offset, length int) bool) {
		for offset := start; offset < end; {
			length := min(end-offset, pageSize-offset%pageSize)
			if !yield(offset, length) {
				return
			}
			offset += length
		}
	}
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
		if payload, isIntact := s.parsePayload(offset, header); payload == nil || !isIntact && s.hasUnwrittenSector(offset, end) {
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

// isReadableFrom reports whether no read has failed in the page of offset or a later one.
func (s *segmentScanner) isReadableFrom(offset int) bool {
	for page := range s.unreadablePages {
		if page >= offset/pageSize {
			return false
		}
	}
	return true
}
