package pack

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:tuple Extent Address

// ErrBodyCorrupt reports packed bytes that do not decrypt to the body's CRC.
var ErrBodyCorrupt = errors.New("packed body does not match its CRC")

// Extent is the location of one body in a pack of its shard. It is the same on all
// replicas. The zero Extent means that a body is not packed.
type Extent struct {
	Pack   uint64 // ID.Number.
	Offset uint32
	Length uint32
	CRC    uint32 // object.ComputeCRC of the plaintext.
	Key    Key
}

// IsEmpty reports whether e refers to no bytes.
func (e Extent) IsEmpty() bool { return e.Length == 0 }

// decrypt turns the bytes at e into the verified body, in place.
func (e Extent) decrypt(data []byte) error {
	if e.Key.Decrypt(data, 0); object.ComputeCRC(data) != e.CRC {
		return fmt.Errorf("pack %d, offset %d: %w", e.Pack, e.Offset, ErrBodyCorrupt)
	}
	return nil
}

// Reader fills target with the bytes of a pack from offset on.
type Reader interface {
	Read(ctx context.Context, layout *Layout, offset int64, target []byte) error
}

// Address is all that any node needs to read one packed body.
type Address struct {
	Layout Layout
	Extent Extent
}

// Read returns the verified body, in buffer if its capacity suffices.
func (a *Address) Read(ctx context.Context, reader Reader, buffer []byte) ([]byte, error) {
	data := slices.Grow(buffer[:0], int(a.Extent.Length))[:a.Extent.Length]
	if err := reader.Read(ctx, &a.Layout, int64(a.Extent.Offset), data); err != nil {
		return nil, err
	}
	if err := a.Extent.decrypt(data); err != nil {
		return nil, err
	}
	return data, nil
}

// FetchBody returns a body that may be packed. locate looks up the body's row and returns
// either the bytes or their address. A pack can be rewritten, repaired or dropped during a
// read, so after a failure FetchBody calls locate again, until the address stays the same.
func FetchBody(ctx context.Context, reader Reader, buffer []byte, locate func() ([]byte, *Address, error)) ([]byte, error) {
	var failed *Address
	var readError error
	for {
		body, address, err := locate()
		if err != nil || address == nil {
			return body, err
		}
		if failed != nil && failed.Extent == address.Extent && failed.Layout.Revision == address.Layout.Revision {
			return nil, readError
		}
		if body, readError = address.Read(ctx, reader, buffer); readError == nil {
			return body, nil
		}
		failed = address
	}
}
