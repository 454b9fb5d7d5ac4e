package maintenance

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/admission/wait"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

// CollectNow has a shorter timeout than stagedBlobTimeout. A gateway renews the blob of a
// running upload even while its client pauses, and the other cluster sends dropped chunks again.
const (
	shortStagedBlobTimeout = 5 * shard.BlobRenewalInterval
	shortBlobInterval      = 500 * time.Millisecond
)

// CollectNow removes the rows of a shard whose bodies are dead and only await a periodic task.
func (s *Service) CollectNow(ctx context.Context, id topology.ShardID) error {
	w := s.runner.GetWorker(id)
	if w == nil || !w.Shard.IsReconciled(w.Group.GetStatus().GetIncarnation()) {
		return multiraft.ErrNotLeader
	}
	if _, err := s.options.Control.Refresh(ctx); err != nil { // The tasks must know every deleted bucket.
		return err
	}
	for _, task := range []func(context.Context) error{
		w.WaitForReadIndex, w.sweepPrefixes, w.expireRetained, w.convertLocalUploads, w.abortAbandonedUploads, w.removeObsoleteParts,
	} {
		if err := task(ctx); err != nil {
			return err
		}
	}
	w.blobs.resetIdleTimes()
	err := w.blobs.dropBlobs(ctx, shortReleasedBlobTimeout, shortStagedBlobTimeout)
	for start := time.Now(); err == nil && w.blobs.hasBlobIdleSince(start); {
		if err = wait.Sleep(ctx, shortBlobInterval); err == nil {
			err = w.blobs.dropBlobs(ctx, shortReleasedBlobTimeout, shortStagedBlobTimeout)
		}
	}
	return err
}

func (c *blobCollector) resetIdleTimes() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.activities = nil
}

func (c *blobCollector) hasBlobIdleSince(start time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, activity := range c.activities {
		if !activity.idleSince.After(start) {
			return true
		}
	}
	return false
}
