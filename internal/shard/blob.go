package shard

import (
	"cmp"
	"math"
	"time"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:vartuple DropBlobs blobState
//msgp:ignore UnreferencedBlob

// A blob is unreferenced while it is staged, referenced while any record names
// it, and unreferenced again after that. The leader drops
// unreferenced blobs that have been idle for a while, which lets a read of
// replaced content finish.

// BlobRenewalInterval is how often a gateway tells the leader that the upload or download of a blob continues.
const BlobRenewalInterval = 2 * time.Second

type blobState struct {
	Anchor     object.BlobID
	ChunkCount uint32
	IndexLimit uint32 // Above the index of every chunk.
	Size       int64
	IsReleased bool // It has been referenced before.
	// ExtraReferenceCount is the number of references to a referenced blob beyond the first.
	ExtraReferenceCount uint32
}

// loadBlob returns the state of a blob, which is zero if it has no chunk.
func loadBlob(reader rowReader, id object.BlobID) (blob blobState, isReferenced bool, err error) {
	if isReferenced, err = getValue(reader, makeBlobKey(prefixReferencedBlob, id), &blob); err == nil && !isReferenced {
		_, err = getValue(reader, makeBlobKey(prefixUnreferencedBlob, id), &blob)
	}
	return blob, isReferenced, err
}

// areBlobsComplete reports whether the shard stores every chunk of parts.
func areBlobsComplete(reader rowReader, parts []object.Part) (bool, error) {
	for _, part := range parts {
		blob, _, err := loadBlob(reader, part.Blob)
		if chunkCount := object.CountChunks(part.Size); err != nil || blob.Size != part.Size || blob.ChunkCount != chunkCount || blob.IndexLimit != chunkCount {
			return false, err
		}
	}
	return true, nil
}

// referenceBlobs adds a reference to each blob of parts, which protects it from being
// dropped. It changes nothing unless all are complete.
func (tx *transaction) referenceBlobs(parts []object.Part) (WriteStatus, error) {
	if isComplete, err := areBlobsComplete(tx.batch, parts); err != nil || !isComplete {
		return StatusMissingChunks, err
	}
	return StatusApplied, tx.updateBlobs(parts, func(blob *blobState, isReferenced bool) bool {
		if isReferenced {
			blob.ExtraReferenceCount++
		}
		return true
	})
}

// releaseBlobs removes a reference from each blob of parts. Those that have no other are dropped at the same time.
func (tx *transaction) releaseBlobs(parts []object.Part) error {
	return tx.updateBlobs(parts, func(blob *blobState, _ bool) bool {
		if blob.ExtraReferenceCount == 0 {
			return false
		}
		blob.ExtraReferenceCount--
		return true
	})
}

// updateBlobs passes each stored blob of parts to update, which reports whether it is referenced afterwards.
func (tx *transaction) updateBlobs(parts []object.Part, update func(blob *blobState, isReferenced bool) bool) error {
	for _, part := range parts {
		blob, wasReferenced, err := loadBlob(tx.batch, part.Blob)
		if err != nil {
			return err
		}
		if blob.ChunkCount == 0 {
			continue
		}
		if blob.IsReleased = true; len(parts) > 1 { // An uploaded part leaves the anchor of its object alone.
			blob.Anchor = parts[0].Blob
		}
		isReferenced := update(&blob, wasReferenced)
		if isReferenced != wasReferenced {
			tx.batch.Delete(makeBlobStateKey(part.Blob, wasReferenced))
		}
		tx.setValue(makeBlobStateKey(part.Blob, isReferenced), &blob)
	}
	return nil
}

func makeBlobStateKey(id object.BlobID, isReferenced bool) []byte {
	if isReferenced {
		return makeBlobKey(prefixReferencedBlob, id)
	}
	return makeBlobKey(prefixUnreferencedBlob, id)
}

// DropBlobs deletes those of Blobs that are unreferenced. It has no result.
type DropBlobs struct {
	Blobs []object.BlobID
	// MaxChunkCount, unless zero, limits the chunks that are deleted of each blob.
	MaxChunkCount uint32
}

// maxDroppedChunks limits how long one DropBlobs delays a user's write.
const maxDroppedChunks = 128

// PlanBlobDrops returns the commands that delete blobs.
func PlanBlobDrops(blobs []UnreferencedBlob) (commands []*DropBlobs) {
	var capacity uint32 // Of the last command, in chunks.
	for _, blob := range blobs {
		for remaining := blob.IndexLimit; remaining > 0; {
			count := min(remaining, maxDroppedChunks)
			if count > capacity {
				commands, capacity = append(commands, &DropBlobs{MaxChunkCount: maxDroppedChunks}), maxDroppedChunks
			}
			last := commands[len(commands)-1]
			last.Blobs, remaining, capacity = append(last.Blobs, blob.ID), remaining-count, capacity-count
		}
	}
	return commands
}

func (d *DropBlobs) apply(tx *transaction) (any, error) {
	for _, id := range d.Blobs {
		if err := tx.dropChunks(id, cmp.Or(d.MaxChunkCount, math.MaxUint32)); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// dropChunks deletes up to maxCount chunks from the end of an unreferenced blob, and the blob with its first.
func (tx *transaction) dropChunks(id object.BlobID, maxCount uint32) error {
	var blob blobState
	blobKey := makeBlobKey(prefixUnreferencedBlob, id)
	if _, err := getValue(tx.batch, blobKey, &blob); err != nil {
		return err
	}
	for range min(blob.IndexLimit, maxCount) {
		blob.IndexLimit--
		chunkKey := makeChunkKey(id, blob.IndexLimit)
		row, found, err := tx.batch.Get(chunkKey)
		if found {
			tx.batch.Delete(chunkKey)
			blob.ChunkCount, blob.Size = blob.ChunkCount-1, blob.Size-int64(row.Body.GetLength())
			err = tx.releaseBody(row.Body)
		}
		if err != nil {
			return err
		}
	}
	if blob.IndexLimit == 0 {
		tx.batch.Delete(blobKey)
	} else {
		tx.setValue(blobKey, &blob)
	}
	return nil
}

// UnreferencedBlob describes a blob that DropBlobs would delete.
type UnreferencedBlob struct {
	ID, Anchor object.BlobID
	ChunkCount uint32
	IndexLimit uint32 // Above the index of every chunk.
	IsReleased bool   // Its content was replaced; otherwise it is being staged, or was abandoned.
	WasUsed    bool   // Its anchor was read or renewed since the previous listing.
}

// ListUnreferencedBlobs returns every unreferenced blob.
func (s *Shard) ListUnreferencedBlobs() ([]UnreferencedBlob, error) {
	s.readMutex.Lock()
	readAnchors := s.readAnchors
	s.readAnchors = nil
	s.readMutex.Unlock()

	var blobs []UnreferencedBlob
	err := scanValues(s.table.Load(), []byte{prefixUnreferencedBlob}, []byte{prefixUnreferencedBlob + 1}, func(rowKey []byte, blob *blobState) bool {
		_, wasUsed := readAnchors[blob.Anchor]
		blobs = append(blobs, UnreferencedBlob{
			ID: object.BlobID(rowKey[1:]), Anchor: blob.Anchor, ChunkCount: blob.ChunkCount, IndexLimit: blob.IndexLimit,
			IsReleased: blob.IsReleased, WasUsed: wasUsed,
		})
		return true
	})
	return blobs, err
}
