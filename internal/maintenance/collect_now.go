package maintenance

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

// CollectNow has shorter timeouts than releasedBlobTimeout and stagedBlobTimeout. A gateway renews the
// blob of a running upload or download even while its client pauses, and the other cluster sends dropped chunks again.
const (
	shortReleasedBlobTimeout = 5 * shard.BlobRenewalInterval / 2
	shortStagedBlobTimeout   = 5 * shard.BlobRenewalInterval
	shortBlobInterval        = 500 * time.Millisecond
)

// CollectNow removes the rows of a shard whose bodies are dead and only await a periodic task.
func (s *Service) CollectNow(ctx context.Context, id topology.ShardID) error {
	w := s.runner.GetWorker(id)
	if w == nil || !w.Shard.IsReconciled(w.Group.GetStatus().GetIncarnation()) {
		return multiraft.ErrNotLeader
	}
	for _, task := range []func(context.Context) error{
		w.WaitForReadIndex, w.sweepPrefixes, w.scanBoundEdits, w.expireRetained, w.expireHeld, w.convertLocalUploads, w.abortAbandonedUploads, w.removeObsoleteParts,
	} {
		if err := task(ctx); err != nil {
			return err
		}
	}
	blobs := blobCollector{worker: w}
	err := blobs.dropBlobs(ctx, shortReleasedBlobTimeout, shortStagedBlobTimeout)
	for start := time.Now(); err == nil && blobs.hasBlobIdleSince(start); {
		if err = wait.Sleep(ctx, shortBlobInterval); err == nil {
			err = blobs.dropBlobs(ctx, shortReleasedBlobTimeout, shortStagedBlobTimeout)
		}
	}
	return err
}

func (c *blobCollector) hasBlobIdleSince(start time.Time) bool {
	for _, activity := range c.activities {
		if !activity.idleSince.After(start) {
			return true
		}
	}
	return false
}
