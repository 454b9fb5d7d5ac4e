package maintenance

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	blobInterval, blobIntervalWhenFull = 10 * time.Second, 2 * time.Second
	// releasedBlobTimeout is how long a read of replaced content may pause.
	releasedBlobTimeout = time.Minute
	// On a full disk, uploads wait for the space of deleted objects.
	releasedBlobTimeoutWhenFull = blobInterval / 2
	// stagedBlobTimeout is how long an upload or a transfer may pause and still resume.
	stagedBlobTimeout = 15 * time.Minute
	// On a full disk, a partial copy that nobody renews must make room for one that can complete.
	stagedBlobTimeoutWhenFull = shortStagedBlobTimeout
)

// blobCollector drops unreferenced blobs that nobody stages or reads. It
// measures idle time on the leader's monotonic clock, from zero in each term.
type blobCollector struct {
	*worker
	activities map[object.BlobID]blobActivity // By anchor.
	scannedAt  time.Time
}

type blobActivity struct {
	chunkCount uint32
	idleSince  time.Time
}

func (c *blobCollector) dropIdleBlobs(ctx context.Context) error {
	ctx = scheduler.WithClass(ctx, scheduler.ClassIngest)
	releasedTimeout, stagedTimeout := releasedBlobTimeout, stagedBlobTimeout
	switch {
	case c.isFull():
		releasedTimeout, stagedTimeout = releasedBlobTimeoutWhenFull, stagedBlobTimeoutWhenFull
	case c.options.IsFreeingUrgent():
		releasedTimeout = releasedBlobTimeoutWhenFull
	case time.Since(c.scannedAt) < blobInterval:
		return nil
	}
	c.scannedAt = time.Now()
	return c.dropBlobs(ctx, releasedTimeout, stagedTimeout)
}

// dropBlobs applies releasedTimeout to replaced content, and stagedTimeout to any blob.
func (c *blobCollector) dropBlobs(ctx context.Context, releasedTimeout, stagedTimeout time.Duration) error {
	blobs, err := c.Shard.ListUnreferencedBlobs()
	if err != nil {
		return err
	}
	now, activities := time.Now(), map[object.BlobID]blobActivity{}
	for _, blob := range blobs {
		activities[blob.Anchor] = blobActivity{chunkCount: activities[blob.Anchor].chunkCount + blob.ChunkCount, idleSince: now}
	}
	var idle []shard.UnreferencedBlob
	for _, blob := range blobs {
		previous, isKnown := c.activities[blob.Anchor]
		if !isKnown || blob.WasUsed || previous.chunkCount < activities[blob.Anchor].chunkCount {
			continue
		}
		activities[blob.Anchor] = blobActivity{chunkCount: activities[blob.Anchor].chunkCount, idleSince: previous.idleSince}
		idleTime := now.Sub(previous.idleSince)
		if idleTime > stagedTimeout || (blob.IsReleased && idleTime > releasedTimeout) {
			idle = append(idle, blob)
		}
	}
	c.activities = activities
	for _, command := range shard.PlanBlobDrops(idle) {
		if err := c.Commit(ctx, command); err != nil {
			return err
		}
	}
	return nil
}
