package rowstore

import (
	"bytes"

	"github.com/tinylib/msgp/msgp"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/pack"
)

//go:generate go tool msgp -file messages.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:vartuple rowDescription exportRequest exportReply

// rowDescription is a row without its node-local body location.
type rowDescription struct {
	Key        []byte
	Value      []byte
	BodyLength uint32 // Of a body in the log.
	BodyCRC    uint32
	Packed     *pack.Extent
}

// exportRequest asks for the bodies at BodyKeys or, if there are none, for the
// page of rows that begins at StartKey.
type exportRequest struct {
	StartKey []byte
	BodyKeys [][]byte
}

type exportReply struct {
	Rows    []rowDescription
	HasMore bool
	Bodies  [][]byte // Empty for a body that is lost.
}

func describeRow(key []byte, row Row) rowDescription {
	description := rowDescription{Key: key, Value: row.Value, BodyLength: row.Body.Location.Length, BodyCRC: row.Body.CRC}
	if row.Body.IsPacked() {
		description.Packed = new(row.Body.Packed)
	}
	return description
}

// matchesRow reports whether row, which has the same key, has the described body.
func (d *rowDescription) matchesRow(row Row) bool {
	return row.Body.Location.Length == d.BodyLength && row.Body.CRC == d.BodyCRC && bytes.Equal(row.Value, d.Value)
}

func (d *rowDescription) matchesBody(data []byte) bool {
	return len(data) == int(d.BodyLength) && object.ComputeCRC(data) == d.BodyCRC
}

func encodeMessage(message msgp.Marshaler) []byte {
	// Marshaling fails only for field types that these messages do not have.
	encoded, _ := message.MarshalMsg(nil)
	return encoded
}
