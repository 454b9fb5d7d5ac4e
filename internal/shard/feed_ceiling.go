package shard

import (
	"github.com/epochstore/epochstore/internal/feed"
	"github.com/epochstore/epochstore/internal/object"
)

// LimitEntryGrants removes from entry the grants that the access ceiling refuses for a read of its version.
//
// Only a null version has such limits. They end with its replacement, an edit of its ACL or a write-off,
// and each of those has an entry or a marker. So a consumer still ends with the shard's state.
func (s *Shard) LimitEntryGrants(entry *feed.Entry) error {
	if len(entry.Grants) == 0 {
		return nil
	}
	ceiling, err := s.FindCeiling(entry.Key)
	if err != nil || len(ceiling.limits)+len(ceiling.writtenOffLimits) == 0 {
		return err
	}
	record, err := s.GetRecord(entry.Key)
	if err != nil || record == nil || record.Content.Version != entry.Content.Version {
		return err
	}
	limits, err := ceiling.ListLimits(record)
	for _, limit := range limits {
		entry.Grants = object.IntersectGrants(entry.Grants, limit.Grants)
	}
	return err
}
