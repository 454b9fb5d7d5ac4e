package replication

import (
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// findSettledEpoch is the node's shardrpc.SettlementLookup. A shard without a worker has no evidence.
func (s *Service) findSettledEpoch(id topology.ShardID, key object.Key) object.Epoch {
	if !s.mayPull(s.options.GetConfiguration()) {
		return 0
	}
	w := s.runner.GetOrStartWorker(id)
	if w == nil {
		return 0
	}
	if p := w.updatePuller(); p != nil && p.hasMergedKey(key) {
		return p.epoch
	}
	return w.getPeerShippedVersion().GetLastEndedEpoch() + 1
}

// hasMergedKey reports whether the peer's backlog cannot change the record of key, nor the current version of its object.
// Until the filter has arrived, the shard may lack a purge, which changes keys that have no offer of their own.
func (p *puller) hasMergedKey(key object.Key) bool {
	if !p.keys.hasFilter() || p.keys.contains(key) {
		return false
	}
	// A request that names a version may go on to write a new current one.
	for _, readKey := range [...]object.Key{key, key.GetObjectKey().MakeVersionKey(object.CurrentVersionID)} {
		if pending, err := p.worker.Shard.FindPending(readKey); err != nil || pending != nil {
			return false
		}
	}
	return true
}
