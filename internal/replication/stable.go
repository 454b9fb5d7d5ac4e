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

// GetPeerShippedVersion returns a version through which shard id has merged the other cluster's writes. It is zero if the node does not lead the shard.
func (s *Service) GetPeerShippedVersion(id topology.ShardID) object.Version {
	if w := s.runner.GetWorker(id); w != nil {
		return w.getPeerShippedVersion()
	}
	return object.Version{}
}

func (w *worker) getPeerShippedVersion() object.Version {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.peerShipped
}
