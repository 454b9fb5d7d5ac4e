package rowstore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/storage/snapshot"
)

// Body refers to bytes in the local log or in a pack. The zero Body means that a row has none.
type Body struct {
	Location segmentlog.Location
	// CRC is object.ComputeCRC of the bytes.
	CRC uint32
	// Packed replaces Location once the body is in a pack. This package stores it and never reads the pack.
	Packed pack.Extent

	// origin is the end position of the body's first location, or zero if the
	// body has never been relocated.
	origin uint64
}

// NewPackedBody returns the body at extent.
func NewPackedBody(extent pack.Extent) Body { return Body{CRC: extent.CRC, Packed: extent} }

// IsEmpty reports whether b refers to no bytes.
func (b Body) IsEmpty() bool { return b.GetLength() == 0 }

// IsInLog reports whether b refers to bytes in the local log.
func (b Body) IsInLog() bool { return b.Location.Length > 0 }

// IsPacked reports whether b refers to bytes in a pack.
func (b Body) IsPacked() bool { return !b.Packed.IsEmpty() }

// GetLength returns the size of the body, wherever it is.
func (b Body) GetLength() uint32 { return max(b.Location.Length, b.Packed.Length) }

func compareLogPositions(a, b Body) int {
	return cmp.Compare(a.Location.GetEndPosition(), b.Location.GetEndPosition())
}

// getIdentity returns a number that is unique to the body on this node and
// survives relocation.
func (b Body) getIdentity() uint64 {
	if b.origin != 0 {
		return b.origin
	}
	return b.Location.GetEndPosition()
}

// Row is a value with an optional body. Across the replicas of a table, the
// key, the value and the body's length and CRC must together identify the body.
type Row struct {
	Value []byte
	Body  Body
}

func describeRow(key []byte, row Row) snapshot.Row {
	description := snapshot.Row{Key: key, Value: row.Value, BodyLength: row.Body.Location.Length, BodyCRC: row.Body.CRC}
	if row.Body.IsPacked() {
		description.Packed = new(row.Body.Packed)
	}
	return description
}

// matchesDescription reports whether row has the body of described, which has the same key.
func (s *Store) matchesDescription(row Row, described *snapshot.Row) bool {
	if row.Body.Location.Length != described.BodyLength || row.Body.CRC != described.BodyCRC {
		return false
	}
	hasSameBody := s.options.HasSameBody
	return bytes.Equal(row.Value, described.Value) || (row.Body.IsInLog() && hasSameBody != nil && hasSameBody(described.Key, row.Value, described.Value))
}

// An encoded row is one byte that holds the length of the body reference, the
// reference, and the value.
const (
	referenceSize          = 16
	relocatedReferenceSize = referenceSize + 8
	packedReferenceSize    = 20 + len(pack.Key{})
)

// appendRowHeader appends the part of an encoded row that precedes the value.
func appendRowHeader(buffer []byte, body Body) []byte {
	if body.IsEmpty() {
		return append(buffer, 0)
	}
	if body.IsPacked() {
		buffer = binary.LittleEndian.AppendUint64(append(buffer, byte(packedReferenceSize)), body.Packed.Pack)
		for _, field := range [...]uint32{body.Packed.Offset, body.Packed.Length, body.CRC} {
			buffer = binary.LittleEndian.AppendUint32(buffer, field)
		}
		return append(buffer, body.Packed.Key[:]...)
	}
	start := len(buffer)
	buffer = append(buffer, referenceSize)
	for _, field := range [...]uint32{body.Location.Segment, body.Location.Offset, body.Location.Length, body.CRC} {
		buffer = binary.LittleEndian.AppendUint32(buffer, field)
	}
	if body.origin != 0 {
		buffer[start] = relocatedReferenceSize
		buffer = binary.LittleEndian.AppendUint64(buffer, body.origin)
	}
	return buffer
}

// decodeResult decodes the result of a Get of package writeback.
func decodeResult(encoded []byte, found bool, err error) (Row, bool, error) {
	if !found || err != nil {
		return Row{}, false, err
	}
	return decodeRow(encoded), true, nil
}

// decodeRow returns a row whose Value aliases encoded. Pebble has verified the
// bytes, so a malformed row is a broken invariant.
func decodeRow(encoded []byte) Row {
	size, reference := int(encoded[0]), encoded[1:]
	var body Body
	switch size {
	case 0:
	case packedReferenceSize:
		body = NewPackedBody(pack.Extent{
			Pack:   binary.LittleEndian.Uint64(reference),
			Offset: binary.LittleEndian.Uint32(reference[8:]),
			Length: binary.LittleEndian.Uint32(reference[12:]),
			CRC:    binary.LittleEndian.Uint32(reference[16:]),
			Key:    pack.Key(reference[20:]),
		})
	case relocatedReferenceSize:
		body.origin = binary.LittleEndian.Uint64(reference[referenceSize:])
		fallthrough
	case referenceSize:
		body.Location = segmentlog.Location{
			Segment: binary.LittleEndian.Uint32(reference),
			Offset:  binary.LittleEndian.Uint32(reference[4:]),
			Length:  binary.LittleEndian.Uint32(reference[8:]),
		}
		body.CRC = binary.LittleEndian.Uint32(reference[12:])
	default:
		panic(fmt.Sprintf("rowstore: row has a body reference of %d bytes", size))
	}
	return Row{Value: reference[size:], Body: body}
}
