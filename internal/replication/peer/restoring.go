package peer

import (
	"context"

	"github.com/epochstore/epochstore/internal/admission/wait"
)

// MayOffer holds back the offers of a restored shard. Its dirty list may name changes that
// were shipped and overwritten long ago, which the peer would report as superseded and the shard
// would retain. A peer that is being restored too needs the offers first.
func (s *Session) MayOffer() bool {
	return s.isReconciled() || s.Options.GetConfiguration().Clusters[s.Cluster.GetPeer()].IsRestoring(s.ID)
}

func (s *Session) isReconciled() bool {
	return s.Shard.IsReconciled(s.Group.GetStatus().GetIncarnation())
}

func (s *Session) waitUntilReconciled(ctx context.Context) error {
	for !s.MayOffer() {
		if err := wait.Sleep(ctx, RetryDelay); err != nil {
			return err
		}
	}
	return nil
}
