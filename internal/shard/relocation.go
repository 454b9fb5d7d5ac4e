package shard

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tinylib/msgp/msgp"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:vartuple RelocateBodies Relocation
//msgp:ignore StoredBody

// MaxRelocationsPerCommand limits how long one command delays a user's write.
const MaxRelocationsPerCommand = 128

// RelocateBodies points rows at copies of their bodies in an open pack, and releases the previous
// copies. It skips rows that have changed. Its result is a PackResult, which is a refusal unless
// the pack is open and at full strength.
type RelocateBodies struct {
	Pack        uint64
	Relocations []Relocation
}

// Relocation moves the body of one row. Log offsets differ between replicas, so they are not compared.
type Relocation struct {
	RowKey   []byte
	Version  object.Version // As in StoredBody.
	FromPack uint64         // Zero for the log.
	To       pack.Extent
}

func (c *RelocateBodies) apply(tx *transaction) (any, error) {
	refusal := PackResult{IsRefused: true}
	if usage, err := tx.openPackUsage(c.Pack); err != nil || usage == nil || !usage.IsOpen {
		return refusal, err
	}
	if layout, err := getLayout(tx.batch, c.Pack); err != nil || !layout.IsComplete() {
		return refusal, err
	}
	for index := range c.Relocations {
		if err := tx.relocateBody(&c.Relocations[index]); err != nil {
			return nil, err
		}
	}
	return PackResult{}, nil
}

func (tx *transaction) relocateBody(relocation *Relocation) error {
	row, _, err := tx.batch.Get(relocation.RowKey)
	if err != nil || row.Body.IsEmpty() {
		return err
	}
	stored, err := describeBody(relocation.RowKey, row)
	if err != nil || !relocation.matchesBody(&stored) {
		return err
	}
	relocated := rowstore.NewPackedBody(relocation.To)
	tx.batch.Set(relocation.RowKey, row.Value, relocated)
	return errors.Join(tx.referenceBody(relocated), tx.releaseBody(row.Body))
}

func (r *Relocation) matchesBody(stored *StoredBody) bool {
	return stored.Version == r.Version && stored.Body.CRC == r.To.CRC && stored.Body.Packed.Pack == r.FromPack
}

// ReadRelocatedBody returns the verified bytes that relocation moves, in buffer if its capacity
// suffices. It returns nil if this replica has no intact copy of them in its log.
func (s *Shard) ReadRelocatedBody(relocation *Relocation, buffer []byte) []byte {
	table := s.table.Load()
	row, _, err := table.Get(relocation.RowKey)
	if err != nil || !row.Body.IsInLog() {
		return nil
	}
	if stored, err := describeBody(relocation.RowKey, row); err != nil || !relocation.matchesBody(&stored) {
		return nil
	}
	content, err := table.ReadBody(relocation.RowKey, row.Body, buffer)
	if err != nil {
		return nil
	}
	return content
}

// StoredBody is the body of one row.
type StoredBody struct {
	Key BodyKey
	// Version is the content version of a record. The key of any other row determines its body.
	Version object.Version
	Body    rowstore.Body
}

// MakeRelocation returns the relocation of b to its copy at extent.
func (b *StoredBody) MakeRelocation(extent pack.Extent) Relocation {
	return Relocation{RowKey: b.Key, Version: b.Version, FromPack: b.Body.Packed.Pack, To: extent}
}

// contentVersionDepth is the number of tuples that start with the content version: storedRecord, Record and Content.
const contentVersionDepth = 3

func describeBody(rowKey []byte, row rowstore.Row) (stored StoredBody, err error) {
	if stored = (StoredBody{Key: rowKey, Body: row.Body}); rowKey[0] != prefixRecord {
		return stored, nil
	}
	value := row.Value
	for depth := 0; depth < contentVersionDepth && err == nil; depth++ {
		_, value, err = msgp.ReadArrayHeaderBytes(value)
	}
	if err == nil {
		_, err = stored.Version.UnmarshalMsg(value)
	}
	if err != nil {
		return stored, fmt.Errorf("decode the content version of row %q: %w", rowKey, err)
	}
	return stored, nil
}

// WalkLogBodies visits the bodies in this replica's log, oldest first, until visit returns false.
func (s *Shard) WalkLogBodies(ctx context.Context, visit func(StoredBody) bool) error {
	return s.table.Load().WalkLogBodies(ctx, func(rows []rowstore.KeyedRow) error {
		for _, row := range rows {
			stored, err := describeBody(row.Key, row.Row)
			if err != nil {
				return err
			}
			if !visit(stored) {
				return rowstore.StopWalk
			}
		}
		return nil
	})
}

// FindPackedBodies returns the bodies of those rows among keys that refer to the pack of number.
func (s *Shard) FindPackedBodies(number uint64, keys []BodyKey) (bodies []StoredBody, err error) {
	rowKeys := make([][]byte, len(keys))
	for index, key := range keys {
		rowKeys[index] = key
	}
	lookupError := s.table.Load().GetMany(rowKeys, func(index int, row rowstore.Row) {
		if row.Body.Packed.Pack == number && err == nil {
			var stored StoredBody
			stored, err = describeBody(rowKeys[index], row)
			bodies = append(bodies, stored)
		}
	})
	return bodies, errors.Join(err, lookupError)
}

// ListMovedBodies reads up to limit rows that may have taken their body from another row, so that
// no manifest lists them. It starts at from, which is nil at first, and returns a nil next at the end.
func (s *Shard) ListMovedBodies(from BodyKey, limit int) (bodies []StoredBody, next BodyKey, err error) {
	iterator, err := s.table.Load().NewIterator([]byte{prefixRetained}, []byte{prefixRetained + 1})
	if err != nil {
		return nil, nil, err
	}
	for valid := iterator.SeekGE(from); valid && next == nil; valid = iterator.Next() {
		if key := bytes.Clone(iterator.Key()); len(bodies) == limit {
			next = key
		} else {
			bodies = append(bodies, StoredBody{Key: key, Body: iterator.Row().Body})
		}
	}
	return bodies, next, iterator.Close()
}

// ReadStoredBodies returns the verified bytes of bodies. An element is nil if its row has
// changed, or if it cannot be read, which the error then reports.
func (s *Shard) ReadStoredBodies(ctx context.Context, stored []StoredBody) (results [][]byte, firstError error) {
	results = s.ReadIntactBodies(ctx, stored)
	for index := range stored {
		if results[index] == nil {
			var err error
			results[index], err = s.RecoverBody(ctx, &stored[index])
			firstError = cmp.Or(firstError, err)
		}
	}
	return results, firstError
}

// ReadIntactBodies is ReadStoredBodies without repairs. An element is nil if it needs RecoverBody.
func (s *Shard) ReadIntactBodies(ctx context.Context, stored []StoredBody) [][]byte {
	bodies := make([]rowstore.Body, len(stored))
	for index := range stored {
		bodies[index] = stored[index].Body
	}
	return s.readBodies(ctx, bodies)
}

// RecoverBody reads a body from any source, which can take seconds. It returns nil if the row has changed.
func (s *Shard) RecoverBody(ctx context.Context, stored *StoredBody) ([]byte, error) {
	content, err := pack.FetchBody(ctx, s.packReader, nil, func() ([]byte, *pack.Address, error) { return s.locateBody(stored.Key, stored.Body, nil) })
	if errors.Is(err, rowstore.ErrBodyReplaced) {
		return nil, nil
	}
	return content, err
}
