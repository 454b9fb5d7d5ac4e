package replication

import (
	"context"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

// Before release.VersionKeyUnits, the peer merges the offers of a unit one by one, and may answer a pull with a single record.

// guardLegacyRemovals sets shard.Offer.CurrentVersion in the offers of object key, if the peer does not merge units.
func (w *worker) guardLegacyRemovals(key object.Key, offers []shard.Offer) error {
	if w.hasUnits() {
		return nil
	}
	var current object.Version
	record, err := w.Shard.GetRecord(key.MakeVersionKey(object.CurrentVersionID))
	if record != nil && record.IsVisible() {
		current = record.Content.Version
	}
	setCurrentVersion(offers, &current)
	return err
}

func setCurrentVersion(offers []shard.Offer, current *object.Version) {
	for index := range offers {
		offers[index].CurrentVersion = current
	}
}

// resolveLegacyRemoval returns the outcomes of a unit that the peer has merged offer by offer. If the first is a removal
// that was refused, it waits for the highest version. Unless the peer needs that, it is sent again unguarded.
func (w *worker) resolveLegacyRemoval(ctx context.Context, merge *shard.Merge, outcomes []shard.Outcome) ([]shard.Outcome, error) {
	if outcomes[0].IsSettled() || !merge.Offers[0].Record.Content.Deleted {
		return outcomes, nil
	}
	if highest := findHighestVersion(merge.Offers); highest >= 0 && !outcomes[highest].IsSettled() {
		outcomes[0], outcomes[highest] = shard.OutcomeWaiting, shard.OutcomeNeedContentFirst
		return outcomes, nil
	}
	setCurrentVersion(merge.Offers, nil)
	return w.sendOffers(ctx, request{}, merge, nil)
}

// finishLegacyPull reports whether a reply without a unit has brought key up to date. It cannot show that for a current version.
func (p *puller) finishLegacyPull(key object.Key, pulled pulledUnit) (isMerged bool) {
	isMerged = !key.IsCurrentVersion() && (len(pulled.outcomes) == 0 || pulled.outcomes[0].IsSettled())
	if isMerged && !p.worker.isVersioned(key) {
		p.keys.settleKey(makeSettledHash(key))
	}
	return isMerged
}

func (w *worker) isVersioned(key object.Key) bool {
	bucket := w.options.GetConfiguration().FindBucketByID(key.Bucket)
	return !key.IsObject() || (bucket != nil && bucket.IsVersioned())
}
