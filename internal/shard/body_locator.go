package shard

import (
	"context"
	"fmt"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:vartuple BodyLocator

// BodyLocator lets any replica of a shard read one body.
type BodyLocator struct {
	BodyReference
	Size uint32
	// Packed is the body's extent, if it had one. It is the same on all replicas, so they need no lookup.
	Packed *pack.Extent
	// logged is the body's location in the log of the replica that made the locator. It is not encoded.
	logged rowstore.Body `msg:"-"`
}

func makeBodyLocator(rowKey []byte, version object.Version, body rowstore.Body) BodyLocator {
	locator := BodyLocator{BodyReference: BodyReference{RowKey: rowKey, Version: version, CRC: body.CRC}, Size: body.GetLength()}
	if body.IsPacked() {
		locator.Packed = new(body.Packed)
	} else {
		locator.logged = body
	}
	return locator
}

// LocateBody reports false unless DirtyReader.LoadBodies would load a body for d.
func (d *DirtyObject) LocateBody() (BodyLocator, bool) {
	if d.neededBody.IsEmpty() {
		return BodyLocator{}, false
	}
	return makeBodyLocator(makeRecordKey(d.Entry.Key), d.Record.Content.Version, d.neededBody), true
}

// SetPacked records that the peer has the body at extent, so that DirtyReader.LoadBodies skips it.
func (d *DirtyObject) SetPacked(extent *pack.Extent) {
	d.Packed, d.neededBody = extent, rowstore.Body{}
}

// MakeOffer returns the offer of d, which has a record and no pending LoadBodies.
func (d *DirtyObject) MakeOffer() Offer {
	return Offer{Key: d.Entry.Key, Record: *d.Record, HasBody: d.Body != nil, Packed: d.Packed}
}

// LocateInlineBody returns the locator of the inline body of content, the content of the record at key.
func LocateInlineBody(key object.Key, content *object.Content) BodyLocator {
	return BodyLocator{BodyReference: BodyReference{RowKey: makeRecordKey(key), Version: content.Version, CRC: content.InlineCRC}, Size: uint32(content.Size)}
}

// LocateChunkBody returns the locator of a chunk, and calls RecordBlobUse.
func (s *Shard) LocateChunkBody(anchor, blob object.BlobID, index uint32) (BodyLocator, error) {
	s.RecordBlobUse(anchor)
	rowKey := makeChunkKey(blob, index)
	row, found, err := s.table.Load().Get(rowKey)
	if err == nil && !found {
		err = fmt.Errorf("blob %x, index %d: %w", blob, index, ErrChunkDropped)
	}
	return makeBodyLocator(rowKey, object.Version{}, row.Body), err
}

// ReadLocatedBodies returns the verified bytes of bodies, with one read for neighbours. An element is
// nil if this replica lacks that content version or cannot read it. It repairs nothing.
func (s *Shard) ReadLocatedBodies(ctx context.Context, locators []BodyLocator) ([][]byte, error) {
	bodies := make([]rowstore.Body, len(locators))
	var rowKeys [][]byte
	var indexes []int
	for index := range locators {
		switch locator := &locators[index]; {
		case locator.Packed != nil:
			bodies[index] = rowstore.NewPackedBody(*locator.Packed)
		case !locator.logged.IsEmpty():
			bodies[index] = locator.logged
		default:
			rowKeys, indexes = append(rowKeys, locator.RowKey), append(indexes, index)
		}
	}
	err := s.table.Load().GetMany(rowKeys, func(position int, row rowstore.Row) {
		locator := &locators[indexes[position]]
		if stored, err := describeBody(locator.RowKey, row); err == nil && stored.Version == locator.Version && row.Body.CRC == locator.CRC {
			bodies[indexes[position]] = row.Body
		}
	})
	if err != nil {
		return nil, err
	}
	return s.readBodies(ctx, bodies), ctx.Err()
}
