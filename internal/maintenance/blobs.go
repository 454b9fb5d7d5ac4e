package maintenance

import (
	"context"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/blobtable"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
)

const (
	blobInterval = 10 * time.Second
	// releasedBlobTimeout is how long the renewals of a download of replaced content may fail.
	releasedBlobTimeout = time.Minute
	// shortReleasedBlobTimeout applies while an operator compacts, or uploads wait for space.
	shortReleasedBlobTimeout = 3 * shard.BlobRenewalInterval
	// stagedBlobTimeout is how long an upload or a transfer may pause and still resume.
	stagedBlobTimeout = 15 * time.Minute
)

// blobCollector drops unreferenced blobs that nobody stages or reads. It
// measures idle time on the leader's monotonic clock, from zero in each term.
type blobCollector struct {
	*worker
	mutex      sync.Mutex                     // Each listing consumes the shard's record of uses, so all callers share activities.
	activities map[object.BlobID]blobActivity // By anchor.
}

type blobActivity struct {
	chunkCount uint32
	idleSince  time.Time
}

func (c *blobCollector) dropIdleBlobs(ctx context.Context) error {
	ctx = admission.WithClass(ctx, admission.ClassIngest)
	if c.Group.GetDiskPressure() != segmentlog.PressureNone || c.options.ArePackDisksFull() {
		return c.dropBlobs(ctx, shortReleasedBlobTimeout, stagedBlobTimeout)
	}
	return c.dropBlobs(ctx, releasedBlobTimeout, stagedBlobTimeout)
}

// dropBlobs applies releasedTimeout to replaced content, and stagedTimeout to any blob.
func (c *blobCollector) dropBlobs(ctx context.Context, releasedTimeout, stagedTimeout time.Duration) error {
	idle, err := c.listIdleBlobs(releasedTimeout, stagedTimeout)
	if err != nil {
		return err
	}
	for _, command := range shard.PlanBlobDrops(idle) {
		if err := c.Commit(ctx, command); err != nil {
			return err
		}
	}
	return nil
}

func (c *blobCollector) listIdleBlobs(releasedTimeout, stagedTimeout time.Duration) ([]blobtable.Unreferenced, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	blobs, err := c.Shard.ListUnreferencedBlobs()
	if err != nil {
		return nil, err
	}
	now, activities := time.Now(), map[object.BlobID]blobActivity{}
	for _, blob := range blobs {
		activities[blob.Anchor] = blobActivity{chunkCount: activities[blob.Anchor].chunkCount + blob.ChunkCount, idleSince: now}
	}
	var idle []blobtable.Unreferenced
	for _, blob := range blobs {
		previous, isKnown := c.activities[blob.Anchor]
		if !isKnown || blob.WasUsed || previous.chunkCount < activities[blob.Anchor].chunkCount {
			continue
		}
		activities[blob.Anchor] = blobActivity{chunkCount: activities[blob.Anchor].chunkCount, idleSince: previous.idleSince}
		idleTime := now.Sub(previous.idleSince)
		if idleTime > stagedTimeout || blob.IsReleased && idleTime > releasedTimeout {
			idle = append(idle, blob)
		}
	}
	c.activities = activities
	return idle, nil
}
