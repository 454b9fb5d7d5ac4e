package blobtable

import (
	"sync"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard/rowcodec"
	"github.com/epochstore/epochstore/internal/shard/rowkey"
)

// Unreferenced describes a blob that DropChunks would delete.
type Unreferenced struct {
	ID, Anchor object.BlobID
	ChunkCount uint32
	IndexLimit uint32 // Above the index of every chunk.
	IsReleased bool   // Its content was replaced; otherwise it is being staged, or was abandoned.
	WasUsed    bool   // Its anchor was read or renewed since the previous listing.
}

// UseTracker records which blobs are being transferred. It is safe for concurrent use.
type UseTracker struct {
	mutex   sync.Mutex
	anchors map[object.BlobID]struct{} // Used since the last ListUnreferenced.
}

// RecordUse sets WasUsed in the next listing for the blobs of anchor.
func (u *UseTracker) RecordUse(anchor object.BlobID) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.anchors == nil {
		u.anchors = map[object.BlobID]struct{}{}
	}
	u.anchors[anchor] = struct{}{}
}

// ListUnreferenced returns every unreferenced blob.
func (u *UseTracker) ListUnreferenced(rows rowcodec.Reader) ([]Unreferenced, error) {
	u.mutex.Lock()
	readAnchors := u.anchors
	u.anchors = nil
	u.mutex.Unlock()

	var blobs []Unreferenced
	err := rowcodec.ScanValues(rows, []byte{rowkey.PrefixUnreferencedBlob}, []byte{rowkey.PrefixUnreferencedBlob + 1}, func(rowKey []byte, blob *blobState) bool {
		_, wasUsed := readAnchors[blob.Anchor]
		blobs = append(blobs, Unreferenced{
			ID: object.BlobID(rowKey[1:]), Anchor: blob.Anchor, ChunkCount: blob.ChunkCount, IndexLimit: blob.IndexLimit,
			IsReleased: blob.IsReleased, WasUsed: wasUsed,
		})
		return true
	})
	return blobs, err
}
