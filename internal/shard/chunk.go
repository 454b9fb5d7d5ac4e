package shard

import (
	"context"
	"errors"
	"fmt"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:vartuple StagePackedChunks PackedChunk

// ErrChunkDropped reports that a chunk's content was replaced and then dropped.
var ErrChunkDropped = errors.New("chunk has been dropped")

func (c *StageChunk) apply(tx *transaction) (any, error) {
	body := rowstore.Body{Location: tx.bodies, CRC: c.CRC}
	tx.detectPlaceholder(body, tx.bodyData)
	return nil, tx.stageChunk(c.Blob, c.Anchor, c.Index, body)
}

// StagePackedChunks is StageChunk for chunks in open packs. It is idempotent. Its result is a
// PackResult, which is a refusal if a chunk remains absent because its pack is not open.
type StagePackedChunks struct {
	// Pack, if set, is committed before the chunks are staged and closed afterwards.
	Pack   *CommitPack
	Chunks []PackedChunk
}

// PackedChunk is the location of one chunk. The other fields are those of StageChunk.
type PackedChunk struct {
	Blob, Anchor object.BlobID
	Index        uint32
	Extent       pack.Extent
}

func (c *StagePackedChunks) apply(tx *transaction) (any, error) {
	var result PackResult
	err := tx.usePack(c.Pack, func() error {
		for index := range c.Chunks {
			isStaged, err := tx.stagePackedChunk(&c.Chunks[index])
			if err != nil {
				return err
			}
			result.IsRefused = result.IsRefused || !isStaged
		}
		return nil
	})
	return result, err
}

func (tx *transaction) stagePackedChunk(chunk *PackedChunk) (isStaged bool, err error) {
	body, err := tx.findPackedBody(chunk.Extent)
	if err != nil {
		return false, err
	}
	if body.IsEmpty() {
		_, isStaged, err = tx.batch.Get(makeChunkKey(chunk.Blob, chunk.Index))
		return isStaged, err
	}
	return true, tx.stageChunk(chunk.Blob, chunk.Anchor, chunk.Index, body)
}

func (tx *transaction) stageChunk(id, anchor object.BlobID, index uint32, body rowstore.Body) error {
	chunkKey, blobKey := makeChunkKey(id, index), makeBlobKey(prefixUnreferencedBlob, id)
	for _, rowKey := range [][]byte{chunkKey, makeBlobKey(prefixReferencedBlob, id)} {
		if _, found, err := tx.batch.Get(rowKey); err != nil || found {
			return err
		}
	}
	blob := blobState{Anchor: anchor}
	if _, err := getValue(tx.batch, blobKey, &blob); err != nil {
		return err
	}
	blob.ChunkCount++
	blob.IndexLimit = max(blob.IndexLimit, index+1)
	blob.Size += int64(body.GetLength())
	tx.setValue(blobKey, &blob)
	tx.batch.Set(chunkKey, nil, body)
	return tx.referenceBody(body)
}

// RecordBlobUse postpones the dropping of all blobs of the content whose first blob is anchor.
func (s *Shard) RecordBlobUse(anchor object.BlobID) {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	if s.readAnchors == nil {
		s.readAnchors = map[object.BlobID]struct{}{}
	}
	s.readAnchors[anchor] = struct{}{}
}

// LocateChunk returns a verified chunk from the log, in buffer if it fits, or the address of a packed one.
func (s *Shard) LocateChunk(blob object.BlobID, index uint32, buffer []byte) (chunk []byte, address *pack.Address, err error) {
	chunkKey := makeChunkKey(blob, index)
	for {
		row, found, err := s.table.Load().Get(chunkKey)
		if err != nil {
			return nil, nil, err
		}
		if !found {
			return nil, nil, fmt.Errorf("blob %x, index %d: %w", blob, index, ErrChunkDropped)
		}
		if chunk, address, err = s.locateBody(chunkKey, row.Body, buffer); !errors.Is(err, rowstore.ErrBodyReplaced) {
			return chunk, address, err
		}
	}
}

// ReadChunk returns a verified chunk from wherever it is, in buffer if it fits, and calls RecordBlobUse.
func (s *Shard) ReadChunk(ctx context.Context, anchor, blob object.BlobID, index uint32, buffer []byte) (chunk []byte, crc uint32, err error) {
	s.RecordBlobUse(anchor)
	chunk, err = pack.FetchBody(ctx, s.packReader, buffer, func() ([]byte, *pack.Address, error) { return s.LocateChunk(blob, index, buffer) })
	return chunk, object.ComputeCRC(chunk), err
}

// GetChunkCRC returns the checksum of a chunk without reading its bytes.
func (s *Shard) GetChunkCRC(blob object.BlobID, index uint32) (uint32, error) {
	row, found, err := s.table.Load().Get(makeChunkKey(blob, index))
	if err == nil && !found {
		err = fmt.Errorf("blob %x, index %d: %w", blob, index, ErrChunkDropped)
	}
	return row.Body.CRC, err
}

// HasChunk reports whether the shard stores a chunk.
func (s *Shard) HasChunk(blob object.BlobID, index uint32) (bool, error) {
	_, found, err := s.table.Load().Get(makeChunkKey(blob, index))
	return found, err
}
