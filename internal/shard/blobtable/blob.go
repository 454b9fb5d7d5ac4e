package blobtable

import (
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard/rowcodec"
	"github.com/epochstore/epochstore/internal/shard/rowkey"
)

//go:generate go tool msgp -file blob.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:vartuple blobState

type blobState struct {
	Anchor     object.BlobID
	ChunkCount uint32
	IndexLimit uint32 // Above the index of every chunk.
	Size       int64
	IsReleased bool // It has been referenced before.
	// ExtraReferenceCount is the number of references to a referenced blob beyond the first.
	ExtraReferenceCount uint32
}

func makeBlobStateKey(id object.BlobID, isReferenced bool) []byte {
	if isReferenced {
		return rowkey.MakeBlob(rowkey.PrefixReferencedBlob, id)
	}
	return rowkey.MakeBlob(rowkey.PrefixUnreferencedBlob, id)
}

// loadBlob returns the state of a blob, which is zero if it has no chunk.
func loadBlob(reader rowcodec.Reader, id object.BlobID) (blob blobState, isReferenced bool, err error) {
	if isReferenced, err = rowcodec.GetValue(reader, rowkey.MakeBlob(rowkey.PrefixReferencedBlob, id), &blob); err == nil && !isReferenced {
		_, err = rowcodec.GetValue(reader, rowkey.MakeBlob(rowkey.PrefixUnreferencedBlob, id), &blob)
	}
	return blob, isReferenced, err
}

// AreComplete reports whether the shard stores every chunk of parts.
func AreComplete(reader rowcodec.Reader, parts []object.Part) (bool, error) {
	for _, part := range parts {
		blob, _, err := loadBlob(reader, part.Blob)
		if chunkCount := object.CountChunks(part.Size); err != nil || blob.Size != part.Size || blob.ChunkCount != chunkCount || blob.IndexLimit != chunkCount {
			return false, err
		}
	}
	return true, nil
}
