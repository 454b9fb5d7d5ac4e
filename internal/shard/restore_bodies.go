package shard

import (
	"bytes"
	"context"
	"errors"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/snapshot"
)

//msgp:vartuple BodyQuery BodyReference BodyReply

// BodyQuery asks the peer for its copies of bodies that this cluster cannot read.
type BodyQuery struct {
	Bodies []BodyReference
}

// BodyReference identifies the same bytes in both clusters.
type BodyReference struct {
	RowKey  []byte
	Version object.Version // As in StoredBody.
	CRC     uint32
}

// BodyReply has one element for each of BodyQuery.Bodies, which is empty if the peer has no readable copy.
type BodyReply struct {
	Bodies [][]byte
}

// GetReference returns the BodyReference of b.
func (b *StoredBody) GetReference() BodyReference {
	return BodyReference{RowKey: b.Key, Version: b.Version, CRC: b.Body.CRC}
}

// GetBlob returns the blob of a chunk's row. It reports false for any other row.
func (k BodyKey) GetBlob() (object.BlobID, bool) {
	if k[0] != prefixChunk {
		return object.BlobID{}, false
	}
	return object.BlobID(k[1:]), true
}

// MakeBodyReference returns the BodyReference of the body of row.
func MakeBodyReference(row snapshot.Row) (BodyReference, error) {
	stored, err := describeBody(row.Key, rowstore.Row{Value: row.Value, Body: rowstore.Body{CRC: row.BodyCRC}})
	return stored.GetReference(), err
}

// ReadQueriedBodies answers query from the applied state. It never asks the other cluster, which is the caller.
func (s *Shard) ReadQueriedBodies(ctx context.Context, query *BodyQuery) (BodyReply, error) {
	var matches []rowstore.Row
	var bodies []rowstore.Body
	var indexes []int
	for index, reference := range query.Bodies {
		row, found, err := s.table.Load().Get(reference.RowKey)
		var stored StoredBody
		if found {
			stored, err = describeBody(reference.RowKey, row)
		}
		if err != nil {
			return BodyReply{}, err
		}
		if !stored.Body.IsEmpty() && stored.Version == reference.Version && stored.Body.CRC == reference.CRC {
			matches, bodies, indexes = append(matches, row), append(bodies, row.Body), append(indexes, index)
		}
	}
	reply := BodyReply{Bodies: make([][]byte, len(query.Bodies))}
	for match, content := range s.readBodies(ctx, bodies) {
		if content == nil && bodies[match].IsInLog() {
			content = s.table.Load().FetchReplicaCopy(query.Bodies[indexes[match]].RowKey, matches[match])
		}
		reply.Bodies[indexes[match]] = content
	}
	return reply, ctx.Err()
}

// ListPackedBodies returns the packed bodies among up to rowLimit rows. It starts
// at from, which is nil at first, and returns a nil next at the end.
func (s *Shard) ListPackedBodies(from BodyKey, rowLimit int) (bodies []StoredBody, next BodyKey, err error) {
	return s.listBodies(from, rowLimit, rowstore.Body.IsPacked)
}

func (s *Shard) listBodies(from BodyKey, rowLimit int, isSelected func(rowstore.Body) bool) (bodies []StoredBody, next BodyKey, err error) {
	iterator, err := s.table.Load().NewIterator(from, nil)
	if err != nil {
		return nil, nil, err
	}
	for valid := iterator.First(); valid && next == nil && err == nil; valid = iterator.Next() {
		if rowLimit--; rowLimit < 0 {
			next = bytes.Clone(iterator.Key())
		} else if row := iterator.Row(); isSelected(row.Body) {
			var stored StoredBody
			stored, err = describeBody(bytes.Clone(iterator.Key()), row)
			bodies = append(bodies, stored)
		}
	}
	return bodies, next, errors.Join(err, iterator.Close())
}
