package rowstore

import (
	"encoding/binary"
	"fmt"

	"github.com/epochstore/epochstore/internal/segmentlog"
)

// Body refers to bytes in the log. The zero Body means that a row has none.
type Body struct {
	Location segmentlog.Location
	// CRC is object.ComputeCRC of the bytes.
	CRC uint32

	// origin is the end position of the body's first location, or zero if the
	// body has never been relocated.
	origin uint64
}

// IsEmpty reports whether b refers to no bytes.
func (b Body) IsEmpty() bool { return b.Location.Length == 0 }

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

// An encoded row is one byte that holds the length of the body reference, the
// reference, and the value.
const (
	referenceSize          = 16
	relocatedReferenceSize = referenceSize + 8
)

func getReferenceSize(body Body) int {
	switch {
	case body.IsEmpty():
		return 0
	case body.origin == 0:
		return referenceSize
	default:
		return relocatedReferenceSize
	}
}

func getEncodedSize(row Row) int { return 1 + getReferenceSize(row.Body) + len(row.Value) }

// encodeRow fills destination, whose length must be getEncodedSize(row).
func encodeRow(destination []byte, row Row) {
	size := getReferenceSize(row.Body)
	destination[0] = byte(size)
	reference := destination[1:]
	if size >= referenceSize {
		binary.LittleEndian.PutUint32(reference, row.Body.Location.Segment)
		binary.LittleEndian.PutUint32(reference[4:], row.Body.Location.Offset)
		binary.LittleEndian.PutUint32(reference[8:], row.Body.Location.Length)
		binary.LittleEndian.PutUint32(reference[12:], row.Body.CRC)
	}
	if size == relocatedReferenceSize {
		binary.LittleEndian.PutUint64(reference[referenceSize:], row.Body.origin)
	}
	copy(reference[size:], row.Value)
}

// decodeRow returns a row whose Value aliases encoded. Pebble has verified the
// bytes, so a malformed row is a broken invariant.
func decodeRow(encoded []byte) Row {
	size, reference := int(encoded[0]), encoded[1:]
	var body Body
	switch size {
	case 0:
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
