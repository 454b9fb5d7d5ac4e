package shard

import (
	"context"
	"errors"
	"fmt"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

// A row's body is either in the local log or in a pack. Each packed body is counted
// once in its pack's usage, from referenceBody to releaseBody.

// ErrPackMissing reports a row whose pack is not in the table, which is a broken invariant.
var ErrPackMissing = errors.New("the body's pack is not in the table")

// findPackedBody returns the body at extent, or the zero Body unless its pack is open.
func (tx *transaction) findPackedBody(extent pack.Extent) (rowstore.Body, error) {
	usage, err := tx.openPackUsage(extent.Pack)
	if err != nil || usage == nil || !usage.IsOpen {
		return rowstore.Body{}, err
	}
	return rowstore.NewPackedBody(extent), nil
}

// referenceBody must be called once when a body from findPackedBody is stored in a row. Other bodies need no call.
func (tx *transaction) referenceBody(body rowstore.Body) error { return tx.countBody(body.Packed, 1) }

// releaseBody must be called once for the body of each row that is deleted, or
// rewritten without that body. body may be empty.
func (tx *transaction) releaseBody(body rowstore.Body) error { return tx.countBody(body.Packed, -1) }

func (tx *transaction) countBody(extent pack.Extent, change int64) error {
	if extent.IsEmpty() {
		return nil
	}
	usage, err := tx.openPackUsage(extent.Pack)
	if err != nil || usage == nil {
		return err
	}
	usage.ReferenceCount += change
	usage.LiveBytes += change * int64(extent.Length)
	tx.packs.totals.LiveBytes += change * int64(extent.Length)
	return tx.dropPackIfUnused(usage)
}

// deleteRow deletes the row at rowKey, if any, and releases its body.
func (tx *transaction) deleteRow(rowKey []byte) error {
	row, found, err := tx.batch.Get(rowKey)
	if err != nil || !found {
		return err
	}
	tx.batch.Delete(rowKey)
	return tx.releaseBody(row.Body)
}

// locateBody returns the verified bytes of a body in the log, in buffer if its capacity suffices,
// or the address of a packed one. body was read from the row at rowKey. After
// rowstore.ErrBodyReplaced, the caller reads the row again.
func (s *Shard) locateBody(rowKey []byte, body rowstore.Body, buffer []byte) ([]byte, *pack.Address, error) {
	table := s.table.Load()
	if !body.IsPacked() {
		data, err := table.ReadBody(rowKey, body, buffer)
		return data, nil, err
	}
	layout, err := getLayout(table, body.Packed.Pack)
	if err != nil {
		return nil, nil, err
	}
	if layout != nil {
		return nil, &pack.Address{Layout: *layout, Extent: body.Packed, Length: body.Packed.Length}, nil
	}
	row, _, err := table.Get(rowKey)
	if err == nil && row.Body != body {
		return nil, nil, rowstore.ErrBodyReplaced
	}
	return nil, nil, errors.Join(err, fmt.Errorf("row %q, pack %d: %w", rowKey, body.Packed.Pack, ErrPackMissing))
}

// readBodies returns the verified bytes of bodies, with one read for neighbours in the log or in a
// pack. An element is nil if its body is empty or could not be read there.
func (s *Shard) readBodies(ctx context.Context, bodies []rowstore.Body) [][]byte {
	results := s.table.Load().ReadBodies(bodies)
	var extents []pack.Extent
	for index := range bodies {
		if bodies[index].IsPacked() {
			if extents == nil {
				extents = make([]pack.Extent, len(bodies))
			}
			extents[index] = bodies[index].Packed
		}
	}
	pack.ReadExtents(ctx, s.packReader, s.GetPackLayout, extents, results)
	return results
}
