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

// hasMergedKey reports whether the peer's backlog lacks key, or its whole unit has merged and no offer of it is pending.
func (p *puller) hasMergedKey(key object.Key) bool {
	if p.keys.contains(key) {
		return false
	}
	pending, err := p.worker.Shard.FindPending(key)
	return err == nil && pending == nil
}
