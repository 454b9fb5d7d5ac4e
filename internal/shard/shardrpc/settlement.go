package shardrpc

import (
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// SettlementLookup returns an epoch such that the shard has merged every change that the other cluster made in an earlier
// one to the record of key, and to the current version of its object. It returns zero if it has no evidence.
type SettlementLookup func(id topology.ShardID, key object.Key) object.Epoch

// SetSettlementLookup makes reads report the result of lookup in ObjectReply.SettledEpoch.
func (s *Server) SetSettlementLookup(lookup SettlementLookup) { s.settlementLookup.Store(&lookup) }

// findSettledEpoch must precede the read of the record: in the other order, a merge between the two would settle a stale record.
func (s *Server) findSettledEpoch(request *Request, key object.Key) object.Epoch {
	lookup := s.settlementLookup.Load()
	if lookup == nil {
		return 0
	}
	return (*lookup)(request.ID, key)
}

// replyOnceConfirmed confirms the leadership again before it reads the record. The peer reports what it has shipped to any replica
// that it takes for the leader, so the evidence of a leader that has stalled since the read began may rest on its successor's merges.
func (s *Server) replyOnceConfirmed(request Request, input objectRequest, settledEpoch object.Epoch) {
	submitRead(request, s.readWorkers, func(request Request) error { return s.replyWithRecord(request, &input, settledEpoch) })
}
