package admin

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/topology"
)

// ReportedBacklog is a cluster's backlog as its shards last reported it to the control group.
// It lacks the changes of about the last second before they fell silent, and those until their leases ended.
type ReportedBacklog struct {
	Objects    int64   `json:"objects"`
	Bytes      int64   `json:"bytes"`
	AgeSeconds float64 `json:"age_seconds"` // Of the oldest change, at the time of the report.
	// ReportedAt is zero until the control group has noticed the silence.
	ReportedAt time.Time `json:"reported_at,omitzero"`
	// MayLackWrites says that the cluster is the primary or has an undrained epoch, so it may have acknowledged writes after the report.
	MayLackWrites bool `json:"may_lack_writes"`
}

// findBacklogs returns the newest that a control voter holds.
func (s *snapshot) findBacklogs() (newest control.Backlogs) {
	for _, received := range s.responses {
		if received.err == nil && received.report.Backlogs.Sequence > newest.Sequence {
			newest = received.report.Backlogs
		}
	}
	return newest
}

// findReportedBacklog returns nil if cluster has never reported.
func (s *snapshot) findReportedBacklog(cluster topology.Site) *ReportedBacklog {
	total, isKnown := s.findBacklogs().GetTotal(cluster)
	if !isKnown {
		return nil
	}
	mayLackWrites := slices.ContainsFunc(s.deployment.Epochs, func(record control.EpochRecord) bool {
		return topology.GetOwner(record.Epoch) == cluster && (record.State == control.EpochActive || record.State == control.EpochUndrained)
	})
	return &ReportedBacklog{Objects: total.Objects, Bytes: total.Bytes, AgeSeconds: total.Age.Seconds(), ReportedAt: total.SilentSince, MayLackWrites: mayLackWrites}
}
