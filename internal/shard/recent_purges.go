package shard

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:vartuple recentPurges

// recentPurges describes the prefix tombstones that merges on the primary have stored, each within ReplacedStateWindow
// of the previous one. A purge leaves no replacedState, because that would outlast the erasure of its objects.
// So an upload that drains in after it may have replaced any grants.
type recentPurges struct {
	Time          int64 // Of the latest such merge, as in replacedState.
	LowestVersion object.Version
}

// recordMergedPurge notes that the current merge, which has a time, stores a prefix tombstone at version.
func (tx *transaction) recordMergedPurge(version object.Version) {
	purges := &tx.state.RecentPurges
	if isWithinWindow(purges.Time, tx.mergeTime) {
		version = object.MinVersion(version, purges.LowestVersion)
	}
	*purges, tx.state.LastReplacementTime = recentPurges{Time: tx.mergeTime, LowestVersion: version}, tx.mergeTime
}

// followsRecentPurge reports whether one of the recent purges covers the object key, and versions, which loadRecentVersions
// has returned for it, include drained content or a copy of it. The prefix tombstone may have been collected.
func (tx *transaction) followsRecentPurge(key object.Key, versions []*recordRow, now int64) (bool, error) {
	purges := &tx.state.RecentPurges
	hasDrainedContent := func(row *recordRow) bool {
		return row.Record.Content.GetOrigin().Epoch < tx.state.Version.Epoch || row.Replaced.selectRecent(now).HasSelfCopy
	}
	if !isWithinWindow(purges.Time, now) || !slices.ContainsFunc(versions, hasDrainedContent) {
		return false, nil
	}
	stored, err := tx.getView().findPrefixVersion(key)
	if err != nil {
		return false, err
	}
	collected, _, err := findCollectedPurge(tx.batch, key)
	return !purges.LowestVersion.After(object.MaxVersion(stored, collected)), err
}
