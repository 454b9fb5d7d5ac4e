package replication

import (
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// GetStableVersion returns a version through which both clusters have shipped
// shard id. It is zero if the node does not lead the shard.
func (s *Service) GetStableVersion(id topology.ShardID) (object.Version, error) {
	w := s.runner.GetWorker(id)
	if w == nil {
		return object.Version{}, nil
	}
	shipped, err := w.getShippedVersion()
	return object.MinVersion(shipped, w.getPeerShippedVersion()), err
}

func (w *worker) getPeerShippedVersion() object.Version {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.peerShipped
}
