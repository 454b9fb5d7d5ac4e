package shard

import (
	"cmp"
	"math"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard/blobtable"
)

//msgp:vartuple DropBlobs

// BlobRenewalInterval is how often a gateway tells the leader that the transfer of a blob continues.
const BlobRenewalInterval = 2 * time.Second

// referenceBlobs protects the blobs of parts from being dropped, if all are complete.
func (tx *transaction) referenceBlobs(parts []object.Part) (WriteStatus, error) {
	if isComplete, err := tx.blobs.Reference(parts); err != nil || !isComplete {
		return StatusMissingChunks, err
	}
	return StatusApplied, nil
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
func PlanBlobDrops(blobs []blobtable.Unreferenced) (commands []*DropBlobs) {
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
		if err := tx.blobs.DropChunks(id, cmp.Or(d.MaxChunkCount, math.MaxUint32)); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// ListUnreferencedBlobs returns every unreferenced blob.
func (s *Shard) ListUnreferencedBlobs() ([]blobtable.Unreferenced, error) {
	return s.blobUses.ListUnreferenced(s.table.Load())
}
