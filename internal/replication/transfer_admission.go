package replication

import (
	"fmt"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
)

// errContentTooLarge answers methodFindChunks. It is no refusal of a chunk, so the sender needs no transfer token and only repeats the query.
var errContentTooLarge = transport.NewError(1030, "the receiver's disks cannot fit the object")

// admitTransfer renews the blobs of query, unless their missing chunks cannot fit. A partial copy would then only fill the
// disks, block other content and cost held copies, so it is left to expire. isStored is the reply to query.
func (w *worker) admitTransfer(query chunkQuery, isStored []byte) error {
	var missingBytes, stagedBytes uint64
	for _, run := range query.Blobs {
		for _, stored := range isStored[:max(run.Count, 1)-1] { // The size of the last chunk is unknown.
			if stored == 0 {
				missingBytes += object.ChunkSize
			} else {
				stagedBytes += object.ChunkSize
			}
		}
		isStored = isStored[run.Count:]
	}
	usesPacks := missingBytes+stagedBytes >= minPackedBacklogBytes && w.packs.isAvailable() // The log may have room for other content.
	if usesPacks && w.options.AdmitContent != nil && !w.options.AdmitContent(missingBytes, stagedBytes) {
		return fmt.Errorf("%w: at least %d of its bytes are missing", errContentTooLarge, missingBytes)
	}
	for _, run := range query.Blobs {
		w.Shard.RecordBlobUse(run.Blob)
	}
	return nil
}
