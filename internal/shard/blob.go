package shard

import (
	"errors"
	"fmt"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:tuple blobState DropBlobs
//msgp:ignore UnreferencedBlob

// A blob is unreferenced while it is staged, referenced while a record or an
// upload's part names it, and unreferenced again after that. The leader drops
// unreferenced blobs that have been idle for a while, which lets a read of
// replaced content finish.

// ErrChunkDropped reports that a chunk's content was replaced and then dropped.
var ErrChunkDropped = errors.New("chunk has been dropped")

type blobState struct {
	Anchor     object.BlobID
	ChunkCount uint32
	IndexLimit uint32 // Above the index of every chunk.
	Size       int64
	IsReleased bool // It has been referenced before.
}

func (c *StageChunk) apply(tx *transaction) (any, error) {
	chunkKey, blobKey := makeChunkKey(c.Blob, c.Index), makeBlobKey(prefixUnreferencedBlob, c.Blob)
	for _, rowKey := range [][]byte{chunkKey, makeBlobKey(prefixReferencedBlob, c.Blob)} {
		if _, found, err := tx.batch.Get(rowKey); err != nil || found {
			return nil, err
		}
	}
	blob := blobState{Anchor: c.Anchor}
	if _, err := getValue(tx.batch, blobKey, &blob); err != nil {
		return nil, err
	}
	blob.ChunkCount++
	blob.IndexLimit = max(blob.IndexLimit, c.Index+1)
	blob.Size += int64(tx.bodies.Length)
	tx.setValue(blobKey, &blob)
	tx.batch.Set(chunkKey, nil, rowstore.Body{Location: tx.bodies, CRC: c.CRC})
	return nil, nil
}

// areBlobsStaged reports whether the blob of every part is complete and unreferenced.
func areBlobsStaged(reader rowReader, parts []object.Part) (bool, error) {
	for _, part := range parts {
		var blob blobState // An empty part has no chunk and no row.
		if _, err := getValue(reader, makeBlobKey(prefixUnreferencedBlob, part.Blob), &blob); err != nil {
			return false, err
		}
		if chunkCount := object.CountChunks(part.Size); blob.Size != part.Size || blob.ChunkCount != chunkCount || blob.IndexLimit != chunkCount {
			return false, nil
		}
	}
	return true, nil
}

// referenceBlobs protects the staged blobs of parts from being dropped. It
// changes nothing unless all are complete.
func (tx *transaction) referenceBlobs(parts []object.Part) (WriteStatus, error) {
	if isStaged, err := areBlobsStaged(tx.batch, parts); err != nil || !isStaged {
		return StatusMissingChunks, err
	}
	return StatusApplied, tx.moveBlobs(parts, prefixUnreferencedBlob, prefixReferencedBlob)
}

// releaseBlobs lets the blobs of parts be dropped, all at the same time.
func (tx *transaction) releaseBlobs(parts []object.Part) error {
	return tx.moveBlobs(parts, prefixReferencedBlob, prefixUnreferencedBlob)
}

func (tx *transaction) moveBlobs(parts []object.Part, fromPrefix, toPrefix byte) error {
	for _, part := range parts {
		var blob blobState
		fromKey := makeBlobKey(fromPrefix, part.Blob)
		found, err := getValue(tx.batch, fromKey, &blob)
		if err != nil {
			return err
		}
		if found {
			blob.Anchor, blob.IsReleased = parts[0].Blob, true
			tx.batch.Delete(fromKey)
			tx.setValue(makeBlobKey(toPrefix, part.Blob), &blob)
		}
	}
	return nil
}

// DropBlobs deletes those of Blobs that are unreferenced. It has no result.
type DropBlobs struct {
	Blobs []object.BlobID
}

func (d *DropBlobs) apply(tx *transaction) (any, error) {
	for _, id := range d.Blobs {
		var blob blobState
		blobKey := makeBlobKey(prefixUnreferencedBlob, id)
		if _, err := getValue(tx.batch, blobKey, &blob); err != nil {
			return nil, err
		}
		for index := range blob.IndexLimit {
			if err := tx.deleteRow(makeChunkKey(id, index)); err != nil {
				return nil, err
			}
		}
		tx.batch.Delete(blobKey)
	}
	return nil, nil
}

// ReadChunk returns a verified chunk, in buffer if it fits. anchor is the first
// blob of the content being read; the read postpones the dropping of all its blobs.
func (s *Shard) ReadChunk(anchor, blob object.BlobID, index uint32, buffer []byte) (chunk []byte, crc uint32, err error) {
	s.readMutex.Lock()
	if s.readAnchors == nil {
		s.readAnchors = map[object.BlobID]struct{}{}
	}
	s.readAnchors[anchor] = struct{}{}
	s.readMutex.Unlock()
	return s.ReadStoredChunk(blob, index, buffer)
}

// ReadStoredChunk is ReadChunk without recording the read for ListUnreferencedBlobs.
func (s *Shard) ReadStoredChunk(blob object.BlobID, index uint32, buffer []byte) (chunk []byte, crc uint32, err error) {
	table, chunkKey := s.table.Load(), makeChunkKey(blob, index)
	row, found, err := table.Get(chunkKey)
	if found {
		chunk, err = table.ReadBody(chunkKey, row.Body, buffer)
	}
	if errors.Is(err, rowstore.ErrBodyReplaced) || err == nil && !found {
		err = fmt.Errorf("blob %x, index %d: %w", blob, index, ErrChunkDropped)
	}
	return chunk, row.Body.CRC, err
}

// HasChunk reports whether the shard stores a chunk.
func (s *Shard) HasChunk(blob object.BlobID, index uint32) (bool, error) {
	_, found, err := s.table.Load().Get(makeChunkKey(blob, index))
	return found, err
}

// UnreferencedBlob describes a blob that DropBlobs would delete.
type UnreferencedBlob struct {
	ID, Anchor object.BlobID
	ChunkCount uint32
	IsReleased bool // Its content was replaced; otherwise it is being staged, or was abandoned.
	WasRead    bool // Its anchor was read since the previous listing.
}

// ListUnreferencedBlobs returns every unreferenced blob.
func (s *Shard) ListUnreferencedBlobs() ([]UnreferencedBlob, error) {
	s.readMutex.Lock()
	readAnchors := s.readAnchors
	s.readAnchors = nil
	s.readMutex.Unlock()

	var blobs []UnreferencedBlob
	err := scanValues(s.table.Load(), []byte{prefixUnreferencedBlob}, []byte{prefixUnreferencedBlob + 1}, func(rowKey []byte, blob *blobState) bool {
		_, wasRead := readAnchors[blob.Anchor]
		blobs = append(blobs, UnreferencedBlob{
			ID: object.BlobID(rowKey[1:]), Anchor: blob.Anchor, ChunkCount: blob.ChunkCount, IsReleased: blob.IsReleased, WasRead: wasRead,
		})
		return true
	})
	return blobs, err
}
