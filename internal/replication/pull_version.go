package replication

import "github.com/epochstore/epochstore/internal/object"

// maxPulledVersions bounds the versions of one object that a pull checks for a delete or an edit by the peer.
const maxPulledVersions = 4

// getFilterKey returns the key that stands for key in the filter. All versions of an object but the null version share one.
func getFilterKey(key object.Key) object.Key {
	if key.IsVersion() {
		return key.GetObjectKey().MakeVersionKey(object.CurrentVersionID)
	}
	return key
}

// confirmCurrentVersion follows the pull of the peer's current version, which has the key offered. If another version
// is current here, the peer may have deleted it, so it pulls that one too. It reports whether no such doubt remains.
func (p *puller) confirmCurrentVersion(currentKey, offered object.Key) (isConfirmed bool, err error) {
	if offered != (object.Key{}) {
		if record, err := p.worker.Shard.GetRecord(offered); record == nil || !record.IsVisible() {
			return false, err // It is deleted here, and the peer may have others beneath it.
		}
	}
	for pulled, count := offered, 0; count < maxPulledVersions; count++ {
		local, err := p.worker.Shard.GetRecord(currentKey)
		if err != nil || local == nil || !local.IsVisible() || local.Content.Version.Epoch >= p.epoch {
			return err == nil, err
		}
		key := currentKey.GetObjectKey().MakeVersionKey(local.GetVersionID())
		if key == offered || key == pulled {
			return true, nil
		}
		pulled = key
		if _, isMerged, err := p.mergePeerRecord(&pullRequest{Epoch: p.epoch, Key: key, ContentVersion: local.Content.Version}); !isMerged {
			return false, err
		}
	}
	return false, nil
}
