package shardrpc

import (
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// SettlementLookup returns an epoch such that the shard has merged every change to key that the other cluster made in an earlier one.
// It returns zero if it has no evidence.
type SettlementLookup func(id topology.ShardID, key object.Key) object.Epoch

// SetSettlementLookup makes reads report the result of lookup in ObjectReply.SettledEpoch.
func (s *Server) SetSettlementLookup(lookup SettlementLookup) { s.settlementLookup.Store(&lookup) }

// findSettledEpoch must precede the read of the record: in the other order, a merge between the two would settle a stale record.
func (s *Server) findSettledEpoch(request *Request, key object.Key) object.Epoch {
	lookup := s.settlementLookup.Load()
	if lookup == nil {
		return request.pulledEpoch
	}
	return max(request.pulledEpoch, (*lookup)(request.ID, key))
}
