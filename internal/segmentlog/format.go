package segmentlog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// docs/storage.md describes the layout that this file implements.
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

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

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

// segmentImage is the content of one segment file.
type segmentImage struct {
	id   uint32
	salt uint32
	data []byte
}

func encodeSegmentHeader(id, salt uint32) []byte {
	header := append(make([]byte, 0, segmentHeaderSize), segmentMagic...)
	header = binary.LittleEndian.AppendUint32(header, formatVersion)
	header = binary.LittleEndian.AppendUint32(header, id)
	header = binary.LittleEndian.AppendUint32(header, salt)
	return binary.LittleEndian.AppendUint32(header, crc32.Checksum(header, castagnoliTable))
}

// parseSegment validates the segment header at the start of data.
func parseSegment(id uint32, data []byte) (segmentImage, error) {
	if len(data) < segmentHeaderSize || string(data[:len(segmentMagic)]) != segmentMagic ||
		binary.LittleEndian.Uint32(data[20:]) != crc32.Checksum(data[:20], castagnoliTable) {
		return segmentImage{}, fmt.Errorf("%w: segment %d has an invalid header", ErrCorrupt, id)
	}
	if version := binary.LittleEndian.Uint32(data[8:]); version != formatVersion {
		return segmentImage{}, fmt.Errorf("segment %d has format version %d; this build reads version %d", id, version, formatVersion)
	}
	if storedID := binary.LittleEndian.Uint32(data[12:]); storedID != id {
		return segmentImage{}, fmt.Errorf("%w: the file of segment %d holds segment %d", ErrCorrupt, id, storedID)
	}
	return segmentImage{id: id, salt: binary.LittleEndian.Uint32(data[16:]), data: data}, nil
}

// parseHeader returns the record header at offset, if there is a valid one.
func (s segmentImage) parseHeader(offset int) (recordHeader, bool) {
	if offset+recordHeaderSize > len(s.data) {
		return recordHeader{}, false
	}
	encoded := s.data[offset : offset+recordHeaderSize]
	if recordType := recordType(encoded[17]); recordType < recordEntry || recordType > recordEnd ||
		binary.LittleEndian.Uint32(encoded) != crc32.Update(s.salt+uint32(offset), castagnoliTable, encoded[4:]) {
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

// parsePayload returns the payload of the record at offset, if it is intact.
func (s segmentImage) parsePayload(offset int, header recordHeader) ([]byte, bool) {
	start := offset + recordHeaderSize
	end := start + int(header.length)
	if end > len(s.data) {
		return nil, false
	}
	payload := s.data[start:end:end]
	return payload, crc32.Checksum(payload, castagnoliTable) == header.payloadCRC
}

// findDurableOffset returns the highest durableOffset of any record before the
// end record. It resynchronizes after a damaged header.
func (s segmentImage) findDurableOffset() int {
	durableOffset := 0
	for offset := segmentHeaderSize; offset < len(s.data); {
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
func (s segmentImage) findTail() (int, error) {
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
	if offset < durableOffset || offset > len(s.data) {
		return 0, fmt.Errorf("%w: segment %d is damaged at offset %d but was durable through offset %d",
			ErrCorrupt, s.id, offset, durableOffset)
	}
	return offset, nil
}

// visitEntries calls visit for every entry of a segment that has an end record.
func (s segmentImage) visitEntries(visit func(kind uint8, location Location, payload []byte) error) error {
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
