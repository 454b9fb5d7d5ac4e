package pack

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:vartuple Extent Address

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

// Decrypt turns the bytes at e into the verified body, in place.
func (e Extent) Decrypt(data []byte) error {
	if e.Key.Decrypt(data, 0); object.ComputeCRC(data) != e.CRC {
		return fmt.Errorf("pack %d, offset %d: %w", e.Pack, e.Offset, ErrBodyCorrupt)
	}
	return nil
}

// Reader fills target with the bytes of a pack from offset on.
type Reader interface {
	Read(ctx context.Context, layout *Layout, offset int64, target []byte) error
}

// Address is all that any node needs to read one packed body, or a range of it.
type Address struct {
	Layout         Layout
	Extent         Extent
	Offset, Length uint32 // Of the range within the body.
}

// IsSameAs reports whether other, which may be nil, names the same bytes on the same fragments.
func (a *Address) IsSameAs(other *Address) bool {
	return other != nil && a.Extent == other.Extent && a.Layout.Revision == other.Layout.Revision
}

// Read returns the range, in buffer if its capacity suffices. The fragments' checksums
// cover any range, and a whole body is also verified against its CRC.
func (a *Address) Read(ctx context.Context, reader Reader, buffer []byte) ([]byte, error) {
	data := slices.Grow(buffer[:0], int(a.Length))[:a.Length]
	if err := reader.Read(ctx, &a.Layout, int64(a.Extent.Offset+a.Offset), data); err != nil {
		return nil, err
	}
	if a.Length < a.Extent.Length {
		a.Extent.Key.Decrypt(data, int64(a.Offset))
		return data, nil
	}
	if err := a.Extent.Decrypt(data); err != nil {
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
		if address.IsSameAs(failed) {
			return nil, readError
		}
		if body, readError = address.Read(ctx, reader, buffer); readError == nil {
			return body, nil
		}
		failed = address
	}
}
