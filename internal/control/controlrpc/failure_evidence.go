package controlrpc

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// maxEvidenceAge covers several elections in a row. After a longer time without a leader, any node may have recovered and failed again.
const maxEvidenceAge = 15 * time.Second

// FailureEvidence is what the control leaders have observed of the present failures. A leader sends it to each voter
// with every renewal, and its successor continues from it. It holds only durations, so no two clocks are compared.
type FailureEvidence struct {
	// FailureDurations holds how long each failed node has been failing.
	FailureDurations map[topology.NodeID]time.Duration `json:"failure_durations,omitempty"`
	// TimesSinceOutage holds how long ago each cluster last had no live node.
	TimesSinceOutage map[topology.Site]time.Duration `json:"times_since_outage,omitempty"`
	// SilentRounds holds the failure detector's count for each shard without a report.
	SilentRounds map[topology.Site]map[topology.ShardID]int `json:"silent_rounds,omitempty"`

	// StandbyRounds and OutageRounds are the failure detector's counts for the primary of Epoch.
	Epoch         object.Epoch `json:"epoch"`
	StandbyRounds int          `json:"standby_rounds,omitempty"`
	OutageRounds  int          `json:"outage_rounds,omitempty"`
}

type publishedEvidence struct {
	term     uint64
	evidence FailureEvidence
}

type receivedEvidence struct {
	requestedAt time.Time
	evidence    FailureEvidence
}

// PublishFailureEvidence adds evidence to the voters' renewals while this node leads in term. The caller must not modify it afterwards.
func (s *Server) PublishFailureEvidence(term uint64, evidence FailureEvidence) {
	s.evidence.Store(&publishedEvidence{term, evidence})
}

// findFailureEvidence returns the evidence for a renewal of node in term, or nil.
func (s *Server) findFailureEvidence(configuration *control.Configuration, term uint64, node topology.NodeID) *FailureEvidence {
	published := s.evidence.Load()
	if published == nil || published.term != term || configuration.ClusterVersion < release.VersionRecoveryRules || !slices.Contains(configuration.ListPossibleVoters(), node) {
		return nil
	}
	return &published.evidence
}

func (c *Client) recordFailureEvidence(answer *renewal) {
	if evidence := answer.response.FailureEvidence; evidence != nil {
		c.evidence.Store(&receivedEvidence{answer.sentAt, *evidence})
	}
}

// GetFailureEvidence returns the evidence of the latest renewal that had any. It is empty if that is older than maxEvidenceAge.
func (c *Client) GetFailureEvidence() FailureEvidence {
	if received := c.evidence.Load(); received != nil && time.Since(received.requestedAt) < maxEvidenceAge {
		return received.evidence
	}
	return FailureEvidence{}
}
