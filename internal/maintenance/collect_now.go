package maintenance

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/scheduler/wait"
	"github.com/epochstore/epochstore/internal/topology"
)

// readObservationPeriod is how long CollectNow watches for downloads of replaced content, and for transfers that advance.
const readObservationPeriod = 3 * time.Second

// CollectNow removes the rows of a shard whose bodies are dead and only await a periodic task.
func (s *Service) CollectNow(ctx context.Context, id topology.ShardID) error {
	w := s.runner.GetWorker(id)
	if w == nil || !w.Shard.IsReconciled(w.Group.GetStatus().GetIncarnation()) {
		return multiraft.ErrNotLeader
	}
	for _, task := range []func(context.Context) error{w.WaitForReadIndex, w.sweepPrefixes, w.expireRetained, w.removeObsoleteParts} {
		if err := task(ctx); err != nil {
			return err
		}
	}
	blobs := blobCollector{worker: w}
	if err := blobs.dropBlobs(ctx, 0, 0); err != nil || len(blobs.activities) == 0 {
		return err
	}
	if err := wait.Sleep(ctx, readObservationPeriod); err != nil {
		return err
	}
	return blobs.dropBlobs(ctx, 0, 0)
}
