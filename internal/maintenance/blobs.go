package maintenance

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
)

const (
	blobInterval = 10 * time.Second
	// releasedBlobTimeout is how long a read of replaced content may pause.
	releasedBlobTimeout = time.Minute
	// On a full disk, uploads wait for the space of deleted objects.
	releasedBlobTimeoutWhenFull = blobInterval / 2
	// stagedBlobTimeout is how long an upload or a transfer may pause and still resume.
	stagedBlobTimeout  = 15 * time.Minute
	maxBlobsPerCommand = 64
)

// blobCollector drops unreferenced blobs that nobody stages or reads. It
// measures idle time on the leader's monotonic clock, from zero in each term.
type blobCollector struct {
	*worker
	activities map[object.BlobID]blobActivity // By anchor.
}

type blobActivity struct {
	chunkCount uint32
	idleSince  time.Time
}

func (c *blobCollector) dropIdleBlobs(ctx context.Context) error {
	blobs, err := c.Shard.ListUnreferencedBlobs()
	if err != nil {
		return err
	}
	now, activities := time.Now(), map[object.BlobID]blobActivity{}
	for _, blob := range blobs {
		activities[blob.Anchor] = blobActivity{chunkCount: activities[blob.Anchor].chunkCount + blob.ChunkCount, idleSince: now}
	}
	releasedTimeout := releasedBlobTimeout
	if c.Group.GetShortage() != segmentlog.ShortageNone {
		releasedTimeout = releasedBlobTimeoutWhenFull
	}
	var idle []object.BlobID
	for _, blob := range blobs {
		previous, isKnown := c.activities[blob.Anchor]
		if !isKnown || blob.WasRead || previous.chunkCount < activities[blob.Anchor].chunkCount {
			continue
		}
		activities[blob.Anchor] = blobActivity{chunkCount: activities[blob.Anchor].chunkCount, idleSince: previous.idleSince}
		if idleTime := now.Sub(previous.idleSince); idleTime > stagedBlobTimeout || blob.IsReleased && idleTime > releasedTimeout {
			idle = append(idle, blob.ID)
		}
	}
	c.activities = activities
	for ids := range slices.Chunk(idle, maxBlobsPerCommand) {
		if err := c.Commit(ctx, &shard.DropBlobs{Blobs: ids}); err != nil {
			return err
		}
	}
	return nil
}
