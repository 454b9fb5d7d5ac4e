package replication

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard"
)

// mayOffer holds back the offers of a restored shard. Its dirty list may name changes that
// were shipped and overwritten long ago, which the peer would report as superseded and the shard
// would retain. A peer that is being restored too needs the offers first.
func (w *worker) mayOffer() bool {
	return w.isReconciled() || w.options.GetConfiguration().Clusters[w.cluster.GetPeer()].IsRestoring(w.ID)
}

func (w *worker) waitUntilReconciled(ctx context.Context) error {
	for !w.mayOffer() {
		if err := wait.Sleep(ctx, retryDelay); err != nil {
			return err
		}
	}
	return nil
}

// allowsPlaceholder reports whether a complete copy may continue without a body whose reads have failed for failedFor.
// A restore or a rebuild needs the operator's write-off. The copy after a forced failover has no such command, and the
// peer holds the content that the placeholder replaces, so it waits only as long as for a node that may return.
func (w *worker) allowsPlaceholder(failedFor time.Duration) bool {
	if failedFor < writeOffTimeout {
		return false
	}
	configuration := w.options.GetConfiguration()
	peer := configuration.Clusters[w.cluster.GetPeer()]
	if peer.AwaitsCopy(w.ID) {
		return peer.HasBodyWriteOff(w.ID)
	}
	if configuration.ClusterVersion < release.VersionSettledKeys || failedFor < configuration.Settings.RepairDelay {
		return false
	}
	status, err := w.Shard.GetStatus()
	return err == nil && status.IsCopying && status.PeerIncarnation == uint64(peer.ForcedIncarnation)
}

func (w *worker) isReconciled() bool {
	return w.Shard.IsReconciled(w.Group.GetStatus().GetIncarnation())
}

// trackRemovals precedes mergeOffers, which overwrites merge. A shard that awaits a complete copy may have served a version that
// it now lacks. The removal of that version merges at once, but deferRemovals keeps it in the sender's backlog, for which the copy waits.
func (w *worker) trackRemovals(merge *shard.Merge) (deferRemovals func(outcomes []byte) error) {
	if cluster := w.options.GetConfiguration().Clusters[w.cluster]; len(merge.Units) == 0 || (!cluster.AwaitsCopy(w.ID) && !cluster.Reconciling) {
		return func([]byte) error { return nil }
	}
	offers, units := slices.Clone(merge.Offers), slices.Clone(merge.Units)
	return func(outcomes []byte) error {
		for _, unit := range units {
			if err := w.deferUnitRemovals(offers[unit.Start:unit.End], outcomes[unit.Start:unit.End]); err != nil {
				return err
			}
		}
		return nil
	}
}

// deferUnitRemovals answers shard.OutcomeWaiting to each removal that follows the current version, while a higher one lacks its body.
// Any version from after the removal ends the wait. A self-copy causes none, because it cannot be pinned and so may never arrive.
func (w *worker) deferUnitRemovals(offers []shard.Offer, outcomes []byte) error {
	first := slices.Index(outcomes, byte(shard.OutcomeNeedContentFirst))
	if first < 0 || offers[first].Record.Content.Source != nil || !hasRemovalAfterWaitingUpload(offers, outcomes) {
		return nil
	}
	current, err := w.Shard.GetRecord(offers[first].Key.GetObjectKey().MakeVersionKey(object.CurrentVersionID))
	if err != nil {
		return err
	}
	var currentVersion object.Version
	if current != nil && current.IsVisible() {
		if object.CompareVersions(&offers[first].Record, current) <= 0 {
			return nil
		}
		currentVersion = current.Content.Version
	}
	for index := range offers {
		content := &offers[index].Record.Content
		if content.Deleted && offers[index].Key.IsObjectOrVersion() && content.Version.After(currentVersion) && shard.Outcome(outcomes[index]).IsSettled() {
			outcomes[index] = byte(shard.OutcomeWaiting)
		}
	}
	return nil
}

// hasRemovalAfterWaitingUpload reports whether merging only the removals among offers gives a state that the sender never had.
func hasRemovalAfterWaitingUpload(offers []shard.Offer, outcomes []byte) bool {
	var latestRemoval object.Version
	for index := range offers {
		if content := &offers[index].Record.Content; content.Deleted && offers[index].Key.IsObjectOrVersion() {
			latestRemoval = object.MaxVersion(latestRemoval, content.Version)
		}
	}
	for index := range offers {
		content := &offers[index].Record.Content
		if !content.Deleted && offers[index].Key.IsObjectOrVersion() && !shard.Outcome(outcomes[index]).IsSettled() && latestRemoval.After(content.Version) {
			return true
		}
	}
	return false
}
