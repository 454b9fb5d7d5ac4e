package shard

import (
	"context"
	"fmt"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard/rowkey"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/topology"
)

// MakeInlineReference returns the BodyReference of the inline content of the record at key.
func MakeInlineReference(key object.Key, content *object.Content) BodyReference {
	return BodyReference{RowKey: rowkey.MakeRecord(key), Version: content.Version, CRC: content.InlineCRC, Size: content.Size}
}

// GetChunkReference returns the BodyReference of a chunk, and calls RecordBlobUse.
func (s *Shard) GetChunkReference(anchor, blob object.BlobID, index uint32) (BodyReference, error) {
	s.RecordBlobUse(anchor)
	rowKey := rowkey.MakeChunk(blob, index)
	row, found, err := s.table.Load().Get(rowKey)
	if err == nil && !found {
		err = fmt.Errorf("blob %x, index %d: %w", blob, index, ErrChunkDropped)
	}
	return BodyReference{RowKey: rowKey, CRC: row.Body.CRC, Size: int64(row.Body.GetLength())}, err
}

// HasBody reports whether the object has an inline body that is needed, whether or not it has been loaded.
func (d *DirtyObject) HasBody() bool { return d.Body != nil || !d.neededBody.IsEmpty() }

// GetBodyReference returns the BodyReference of the inline body.
func (d *DirtyObject) GetBodyReference() BodyReference {
	reference := MakeInlineReference(d.Entry.Key, &d.Record.Content)
	reference.location = d.neededBody
	return reference
}

// ReadReferencedBodies is ReadQueriedBodies, but needs no lookup for a reference that a DirtyObject of this replica has made.
func (s *Shard) ReadReferencedBodies(ctx context.Context, references []BodyReference) ([][]byte, error) {
	locations := make([]rowstore.Body, len(references))
	for index := range references {
		locations[index] = references[index].location
	}
	bodies := s.readBodies(ctx, locations)
	return bodies, CompleteBodies(references, bodies, func(query *BodyQuery) (BodyReply, error) { return s.ReadQueriedBodies(ctx, query) })
}

// CompleteBodies fills the nil elements of bodies with the copies that fetch returns for their references, if those are intact.
func CompleteBodies(references []BodyReference, bodies [][]byte, fetch func(*BodyQuery) (BodyReply, error)) error {
	var query BodyQuery
	var indexes []int
	for index, body := range bodies {
		if body == nil {
			query.Bodies, indexes = append(query.Bodies, references[index]), append(indexes, index)
		}
	}
	if len(indexes) == 0 {
		return nil
	}
	reply, err := fetch(&query)
	if err != nil {
		return err
	}
	if len(reply.Bodies) != len(indexes) {
		return fmt.Errorf("the reply has %d of %d bodies", len(reply.Bodies), len(indexes))
	}
	for position, body := range reply.Bodies {
		if len(body) > 0 && object.ComputeCRC(body) == query.Bodies[position].CRC {
			bodies[indexes[position]] = body
		}
	}
	return nil
}

//msgp:vartuple ContentID

// ContentID names one content of a record.
type ContentID struct {
	Key     object.Key
	Version object.Version
}

// IsSuperseded reports whether a delete or a write of the peer has replaced content. A later upload
// to this cluster does not count, or a key that changes faster than it ships would never ship.
func (s *Shard) IsSuperseded(content ContentID) bool {
	current, err := s.GetRecord(content.Key)
	return err == nil && current != nil && current.Content.Version != content.Version &&
		(current.Content.Deleted || topology.GetOwner(current.Content.Version.Epoch) != s.cluster)
}
