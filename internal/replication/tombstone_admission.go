package replication

import (
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
)

// shouldDeferTombstones reports whether a standby must refuse offers, because each is a tombstone that frees nothing: that of
// a missing record or, without room to compact, of a small one. None can be collected while refused uploads hold back the stable version.
func (w *worker) shouldDeferTombstones(merge *shard.Merge, offers []shard.Offer, shortage segmentlog.Shortage) (bool, error) {
	if shortage < segmentlog.ShortageNoEdits || merge.IsPull || w.options.GetConfiguration().GetPrimary() == w.cluster {
		return false, nil
	}
	for index := range offers {
		offer := &offers[index]
		if !offer.Record.Content.Deleted || !offer.Key.IsObjectOrVersion() {
			return false, nil
		}
		local, err := w.Shard.GetRecord(offer.Key)
		if err != nil || (local != nil && (w.Group.HasRoomToCompact() || !w.Shard.ShouldAwaitCollection(local))) {
			return false, err
		}
	}
	return true, nil
}
