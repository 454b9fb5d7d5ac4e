package replication

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	tombstoneInterval = time.Second
	// unpacedCollections is the number of commands per interval that keep up with users' deletes.
	unpacedCollections = 2
	// collectionSpread is the number of intervals over which the tombstones of a
	// drain are collected, so that they do not slow the shards that still drain.
	collectionSpread = 30

	blobInterval = 10 * time.Second
	// releasedBlobTimeout is how long a read of replaced content may pause.
	releasedBlobTimeout = time.Minute
	// stagedBlobTimeout is how long an upload or a transfer may pause and still resume.
	stagedBlobTimeout  = 15 * time.Minute
	maxBlobsPerCommand = 64

	uploadInterval = time.Hour
	// uploadTimeout is the age at which an incomplete multipart upload is discarded.
	uploadTimeout = 7 * 24 * time.Hour
)

// collectTombstones removes the tombstones that no offer can contradict any more.
func (w *worker) collectTombstones(ctx context.Context) error {
	shipped, err := w.getShippedVersion()
	if err != nil {
		return err
	}
	w.mutex.Lock()
	stable := object.MinVersion(shipped, w.peerShipped)
	w.mutex.Unlock()
	if stable.Epoch < w.shard.GetEpoch() {
		return nil // An older epoch is draining, which is the better use of the CPU.
	}
	for commandCount := range unpacedCollections + w.shard.GetTombstoneCount()/collectionSpread/shard.MaxTombstonesPerCommand {
		if found, err := w.shard.HasCollectableTombstones(stable); err != nil || !found {
			return err
		}
		if commandCount >= unpacedCollections {
			if err := w.pacer.wait(ctx, shard.MaxTombstonesPerCommand); err != nil {
				return err
			}
		}
		if err := w.commit(ctx, &shard.CollectTombstones{Stable: stable}); err != nil {
			return err
		}
	}
	return nil
}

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
	blobs, err := c.shard.ListUnreferencedBlobs()
	if err != nil {
		return err
	}
	now, activities := time.Now(), map[object.BlobID]blobActivity{}
	for _, blob := range blobs {
		activities[blob.Anchor] = blobActivity{chunkCount: activities[blob.Anchor].chunkCount + blob.ChunkCount, idleSince: now}
	}
	var idle []object.BlobID
	for _, blob := range blobs {
		previous, isKnown := c.activities[blob.Anchor]
		if !isKnown || blob.WasRead || previous.chunkCount < activities[blob.Anchor].chunkCount {
			continue
		}
		activities[blob.Anchor] = blobActivity{chunkCount: activities[blob.Anchor].chunkCount, idleSince: previous.idleSince}
		if idleTime := now.Sub(previous.idleSince); idleTime > stagedBlobTimeout || blob.IsReleased && idleTime > releasedBlobTimeout {
			idle = append(idle, blob.ID)
		}
	}
	c.activities = activities
	for ids := range slices.Chunk(idle, maxBlobsPerCommand) {
		if err := c.commit(ctx, &shard.DropBlobs{Blobs: ids}); err != nil {
			return err
		}
	}
	return nil
}

func (w *worker) expireUploads(ctx context.Context) error {
	var expired []*shard.ExpireUpload
	deadline := w.options.Now().Add(-uploadTimeout).UnixMilli()
	err := w.shard.ScanUploads(object.Key{}, func(upload *shard.Upload) bool {
		if upload.CreatedAt < deadline {
			expired = append(expired, &shard.ExpireUpload{Key: upload.Key, ID: upload.ID})
		}
		return true
	})
	for index := 0; index < len(expired) && err == nil; index++ {
		err = w.commit(ctx, expired[index])
	}
	return err
}
