package blobtable

import (
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard/packtable"
	"github.com/epochstore/epochstore/internal/shard/rowcodec"
	"github.com/epochstore/epochstore/internal/shard/rowkey"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

// Transaction changes a blob table in one batch.
type Transaction struct {
	batch *rowcodec.Batch
	packs *packtable.Transaction
}

// NewTransaction returns a transaction that counts packed chunks in packs.
func NewTransaction(batch *rowcodec.Batch, packs *packtable.Transaction) Transaction {
	return Transaction{batch: batch, packs: packs}
}

// StageChunk stores body as a chunk of blob id, unless that chunk exists or the blob is referenced.
func (tx *Transaction) StageChunk(id, anchor object.BlobID, index uint32, body rowstore.Body) error {
	chunkKey, blobKey := rowkey.MakeChunk(id, index), rowkey.MakeBlob(rowkey.PrefixUnreferencedBlob, id)
	for _, rowKey := range [][]byte{chunkKey, rowkey.MakeBlob(rowkey.PrefixReferencedBlob, id)} {
		if _, found, err := tx.batch.Get(rowKey); err != nil || found {
			return err
		}
	}
	blob := blobState{Anchor: anchor}
	if _, err := rowcodec.GetValue(tx.batch, blobKey, &blob); err != nil {
		return err
	}
	blob.ChunkCount++
	blob.IndexLimit = max(blob.IndexLimit, index+1)
	blob.Size += int64(body.GetLength())
	tx.batch.SetValue(blobKey, &blob)
	tx.batch.Set(chunkKey, nil, body)
	return tx.packs.ReferenceBody(body)
}

// Reference adds a reference to each blob of parts, which protects it from being
// dropped. It reports false and changes nothing unless all are complete.
func (tx *Transaction) Reference(parts []object.Part) (bool, error) {
	if isComplete, err := AreComplete(tx.batch, parts); err != nil || !isComplete {
		return false, err
	}
	return true, tx.updateBlobs(parts, func(blob *blobState, isReferenced bool) bool {
		if isReferenced {
			blob.ExtraReferenceCount++
		}
		return true
	})
}

// Release removes a reference from each blob of parts. Those that have no other are dropped at the same time.
func (tx *Transaction) Release(parts []object.Part) error {
	return tx.updateBlobs(parts, func(blob *blobState, _ bool) bool {
		if blob.ExtraReferenceCount == 0 {
			return false
		}
		blob.ExtraReferenceCount--
		return true
	})
}

// updateBlobs passes each stored blob of parts to update, which reports whether it is referenced afterwards.
func (tx *Transaction) updateBlobs(parts []object.Part, update func(blob *blobState, isReferenced bool) bool) error {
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
		tx.batch.SetValue(makeBlobStateKey(part.Blob, isReferenced), &blob)
	}
	return nil
}

// DropChunks deletes up to maxCount chunks from the end of an unreferenced blob, and the blob with its first.
func (tx *Transaction) DropChunks(id object.BlobID, maxCount uint32) error {
	var blob blobState
	blobKey := rowkey.MakeBlob(rowkey.PrefixUnreferencedBlob, id)
	if _, err := rowcodec.GetValue(tx.batch, blobKey, &blob); err != nil {
		return err
	}
	for range min(blob.IndexLimit, maxCount) {
		blob.IndexLimit--
		chunkKey := rowkey.MakeChunk(id, blob.IndexLimit)
		row, found, err := tx.batch.Get(chunkKey)
		if found {
			tx.batch.Delete(chunkKey)
			blob.ChunkCount, blob.Size = blob.ChunkCount-1, blob.Size-int64(row.Body.GetLength())
			err = tx.packs.ReleaseBody(row.Body)
		}
		if err != nil {
			return err
		}
	}
	if blob.IndexLimit == 0 {
		tx.batch.Delete(blobKey)
	} else {
		tx.batch.SetValue(blobKey, &blob)
	}
	return nil
}
