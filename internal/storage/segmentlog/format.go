package segmentlog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
)

// docs/formats.md describes the layout that this file implements.
const (
	segmentMagic      = "epochlog"
	formatVersion     = 1
	segmentHeaderSize = 24
	recordHeaderSize  = 18
)

// recordType tells the log how to treat a record. Zero is invalid, so that
// unwritten space never parses.
type recordType uint8

const (
	recordEntry        recordType = iota + 1 // Delivered by Replay.
	recordBody                               // Reachable only through its Location.
	recordConfirmation                       // Empty; carries durableOffset when the log becomes idle.
	recordEnd                                // Empty; the last record of a segment.
)

var (
	castagnoliTable         = crc32.MakeTable(crc32.Castagnoli)
	errInvalidSegmentHeader = fmt.Errorf("%w: invalid segment header", ErrCorrupt)
)

// recordHeader precedes every payload.
type recordHeader struct {
	payloadCRC uint32
	length     uint32
	// durableOffset is the length of the segment that was known to be durable
	// when the record was appended. Damage below it is not a torn write.
	durableOffset uint32
	kind          uint8
	recordType    recordType
}

func (h recordHeader) getRecordSize() int { return recordHeaderSize + int(h.length) }

// encode writes the header of the record at offset to destination. The checksum
// depends on the segment's random salt and on offset, so a payload cannot
// contain bytes that parse as a record.
func (h recordHeader) encode(destination *[recordHeaderSize]byte, salt, offset uint32) {
	binary.LittleEndian.PutUint32(destination[4:], h.payloadCRC)
	binary.LittleEndian.PutUint32(destination[8:], h.length)
	binary.LittleEndian.PutUint32(destination[12:], h.durableOffset)
	destination[16] = h.kind
	destination[17] = byte(h.recordType)
	binary.LittleEndian.PutUint32(destination[:], crc32.Update(salt+offset, castagnoliTable, destination[4:]))
}

// deriveSalt returns the salt with which the record header encoded is valid at offset, by running its CRC backwards.
func deriveSalt(encoded []byte, offset uint32) uint32 {
	state := ^binary.LittleEndian.Uint32(encoded)
	for _, value := range slices.Backward(encoded[4:recordHeaderSize]) {
		for range 8 {
			lowBit := state >> 31 // Only the polynomial can have set the top bit.
			state = (state^lowBit*crc32.Castagnoli)<<1 | lowBit
		}
		state ^= uint32(value)
	}
	return ^state - offset
}

func encodeSegmentHeader(id, salt uint32) []byte {
	header := append(make([]byte, 0, segmentHeaderSize), segmentMagic...)
	header = binary.LittleEndian.AppendUint32(header, formatVersion)
	header = binary.LittleEndian.AppendUint32(header, id)
	header = binary.LittleEndian.AppendUint32(header, salt)
	return binary.LittleEndian.AppendUint32(header, crc32.Checksum(header, castagnoliTable))
}

// parseSegmentHeader validates the header of segment id, and returns its salt.
func parseSegmentHeader(id uint32, header []byte) (salt uint32, err error) {
	if len(header) < segmentHeaderSize || string(header[:len(segmentMagic)]) != segmentMagic ||
		binary.LittleEndian.Uint32(header[20:]) != crc32.Checksum(header[:20], castagnoliTable) {
		return 0, fmt.Errorf("segment %d: %w", id, errInvalidSegmentHeader)
	}
	if version := binary.LittleEndian.Uint32(header[8:]); version != formatVersion {
		return 0, fmt.Errorf("segment %d has format version %d; this build reads version %d", id, version, formatVersion)
	}
	if storedID := binary.LittleEndian.Uint32(header[12:]); storedID != id {
		return 0, fmt.Errorf("%w: the file of segment %d holds segment %d", ErrCorrupt, id, storedID)
	}
	return binary.LittleEndian.Uint32(header[16:]), nil
}

// hasRecordType reports whether encoded has the length of a record header, and a valid type.
func hasRecordType(encoded []byte) bool {
	return len(encoded) >= recordHeaderSize && recordEntry <= recordType(encoded[17]) && recordType(encoded[17]) <= recordEnd
}

// parseRecordHeader decodes the record header at offset, if it is complete and valid.
func parseRecordHeader(encoded []byte, salt, offset uint32) (recordHeader, bool) {
	if !hasRecordType(encoded) || binary.LittleEndian.Uint32(encoded) != crc32.Update(salt+offset, castagnoliTable, encoded[4:recordHeaderSize]) {
		return recordHeader{}, false
	}
	return recordHeader{
		payloadCRC:    binary.LittleEndian.Uint32(encoded[4:]),
		length:        binary.LittleEndian.Uint32(encoded[8:]),
		durableOffset: binary.LittleEndian.Uint32(encoded[12:]),
		kind:          encoded[16],
		recordType:    recordType(encoded[17]),
	}, true
}
