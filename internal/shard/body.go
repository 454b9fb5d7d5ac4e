package shard

import (
	"context"
	"errors"
	"fmt"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/shard/packtable"
	"github.com/epochstore/epochstore/internal/shard/rowkey"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

// ErrPackMissing reports a row whose pack is not in the table, which is a broken invariant.
var ErrPackMissing = errors.New("the body's pack is not in the table")

// GetPackTable returns a reader of the applied pack table.
func (s *Shard) GetPackTable() packtable.Table { return packtable.New(s.table.Load()) }

// ReadManifest is packtable.Table.ReadManifest with the replica's pack reader.
func (s *Shard) ReadManifest(ctx context.Context, usage *packtable.Usage) ([]rowkey.Body, error) {
	return s.GetPackTable().ReadManifest(ctx, s.packReader, usage)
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
	layout, err := packtable.New(table).GetLayout(body.Packed.Pack)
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
	pack.ReadExtents(ctx, s.packReader, s.GetPackTable().GetLayout, extents, results)
	return results
}
