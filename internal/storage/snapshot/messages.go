// Package snapshot is the protocol by which a replica pulls the table of another: pages of rows,
// and after each page the bodies that the replica lacks. A packed body travels as its extent.
package snapshot

import (
	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
)

//go:generate go tool msgp -file messages.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:vartuple Row request reply

// Row is a row without its node-local body location.
type Row struct {
	Key        []byte
	Value      []byte
	BodyLength uint32 // Of a body in the log.
	BodyCRC    uint32
	Packed     *pack.Extent
}

// MatchesBody reports whether data is the row's body in the log.
func (r *Row) MatchesBody(data []byte) bool {
	return len(data) == int(r.BodyLength) && object.ComputeCRC(data) == r.BodyCRC
}

// Encode returns the MessagePack encoding of r.
func (r *Row) Encode() []byte { return codec.Encode(r) }

// request asks for the bodies at BodyKeys or, if there are none, for the
// page of rows that begins at StartKey.
type request struct {
	StartKey []byte
	BodyKeys [][]byte
	// AcceptsCompression permits reply.Compressed. An earlier release neither sets nor reads it.
	AcceptsCompression bool
}

type reply struct {
	Rows    []Row
	HasMore bool
	Bodies  [][]byte // Empty for a body that is lost.
	// RowCount is an estimate for the whole table, in a reply with a page. An earlier release leaves it zero.
	RowCount int64
	// Compressed, unless empty, replaces the other fields by the S2 block of a reply with them.
	Compressed []byte
}
