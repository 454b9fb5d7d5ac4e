package shard

import (
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

//msgp:vartuple recentPurges
//msgp:ignore recentPurge

// recentPurges describes the prefix tombstones that merges on the primary have stored, each within ReplacedStateWindow
// of the previous one. A purge leaves no replacedState, because that would outlast the erasure of its objects.
// So an upload that drains in after it may have replaced any state.
type recentPurges struct {
	Time          int64 // Of the latest such merge, as in replacedState.
	LowestVersion object.Version
	Epoch         object.Epoch // In which that merge ran. The content of a later one has not drained.
}

// recordMergedPurge notes that the current merge, which has a time, stores a prefix tombstone at version.
func (tx *transaction) recordMergedPurge(version object.Version) {
	purges := &tx.state.RecentPurges
	if isWithinWindow(purges.Time, tx.mergeTime) {
		version = object.MinVersion(version, purges.LowestVersion)
	}
	*purges = recentPurges{Time: tx.mergeTime, LowestVersion: version, Epoch: tx.state.Version.Epoch}
	tx.state.LastReplacementTime = tx.mergeTime
}

// recentPurge is a purge of one key that a primary has lacked within ReplacedStateWindow. The zero value is none.
type recentPurge struct {
	time      int64
	cluster   topology.Site // That made it.
	lastEpoch object.Epoch  // That may have been undrained with it.
}

// precedesContent reports whether the primary that lacked p may have lacked the content of record too.
func (p *recentPurge) precedesContent(record *object.Record) bool {
	epoch := record.Content.GetOrigin().Epoch
	return p.time != 0 && epoch <= p.lastEpoch && topology.GetOwner(epoch) == p.cluster
}

// findRecentPurge returns the purge of the object key if it has recently drained, or was unshipped
// when an epoch from staleEpoch on ended. The prefix tombstone may have been collected.
func (tx *transaction) findRecentPurge(key object.Key, staleEpoch object.Epoch, now int64) (recentPurge, error) {
	purges := &tx.state.RecentPurges
	hasMergedPurge := isWithinWindow(purges.Time, now)
	if !hasMergedPurge && staleEpoch == 0 {
		return recentPurge{}, nil
	}
	stored, err := tx.getView().findPrefixVersion(key)
	if err != nil {
		return recentPurge{}, err
	}
	collected, _, err := findCollectedPurge(tx.batch, key)
	switch version := object.MaxVersion(stored, collected); {
	case tx.state.wasUnshipped(staleEpoch, version):
		return recentPurge{time: now, cluster: tx.cluster, lastEpoch: tx.state.Version.Epoch - 1}, err
	case hasMergedPurge && !purges.LowestVersion.After(version):
		return recentPurge{time: purges.Time, cluster: tx.cluster.GetPeer(), lastEpoch: purges.Epoch}, err
	}
	return recentPurge{}, err
}
