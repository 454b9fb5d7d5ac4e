package pull

import (
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/replication/peer"
)

// finishLegacyPull reports whether a reply without a unit has brought key up to date. It cannot show that for a current version.
func (p *Puller) finishLegacyPull(key object.Key, pulled pulledUnit) (isMerged bool) {
	isMerged = !key.IsCurrentVersion() && (len(pulled.outcomes) == 0 || pulled.outcomes[0].IsSettled())
	if isMerged && !p.worker.isVersioned(key) {
		p.keys.settleKey(peer.HashKey(key))
	}
	return isMerged
}

func (w *Worker) isVersioned(key object.Key) bool {
	bucket := w.Options.GetConfiguration().FindBucketByID(key.Bucket)
	return !key.IsObject() || bucket != nil && bucket.IsVersioned()
}
