package replication

import (
	"sync"

	"github.com/epochstore/epochstore/internal/object"
)

// If each version of an object is removed before it has shipped, the peer gets none. So once a removal has cancelled a
// transfer, the next one is pinned: it continues after its version's removal, and the peer learns of that only afterwards.

// maxInterruptedObjects bounds the memory of pinnedVersions.
const maxInterruptedObjects = 4096

// pinnedVersions holds at most one pinned version per object.
type pinnedVersions struct {
	mutex       sync.Mutex
	interrupted map[object.Key]struct{}   // The objects whose latest transfer saw its version replaced.
	versions    map[object.Key]object.Key // By object.
}

func newPinnedVersions() *pinnedVersions {
	return &pinnedVersions{interrupted: map[object.Key]struct{}{}, versions: map[object.Key]object.Key{}}
}

// pinVersion reports whether it has pinned the version with the given key.
func (p *pinnedVersions) pinVersion(key object.Key) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	objectKey := key.GetObjectKey()
	_, isInterrupted := p.interrupted[objectKey]
	if _, hasPin := p.versions[objectKey]; hasPin || !isInterrupted {
		return false
	}
	p.versions[objectKey] = key
	return true
}

// endTransfer unpins the version with the given key if it is pinned. isReplaced says that it was removed beneath a higher one.
func (p *pinnedVersions) endTransfer(key object.Key, isReplaced bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	objectKey := key.GetObjectKey()
	if p.versions[objectKey] == key {
		delete(p.versions, objectKey)
	}
	if !isReplaced {
		delete(p.interrupted, objectKey)
		return
	}
	if len(p.interrupted) >= maxInterruptedObjects {
		clear(p.interrupted)
	}
	p.interrupted[objectKey] = struct{}{}
}

// getPinned returns the key of the pinned version of an object, or the zero key.
func (p *pinnedVersions) getPinned(objectKey object.Key) object.Key {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.versions[objectKey]
}

// beginVersionTransfer precedes the transfer of the chunks of record. It pins a current version if the object needs that.
func (w *worker) beginVersionTransfer(s *shipment, record *object.Record) (end func()) {
	if !s.key.IsVersion() || s.restoresMissing {
		return func() {}
	}
	current := w.findPinnableCurrent(s.key)
	s.isPinned = current != nil && current.Content.Version == record.Content.Version && w.pins.pinVersion(s.key)
	return func() { w.pins.endTransfer(s.key, w.isReplacedVersion(s.key, record)) }
}

// isReplacedVersion reports whether the version with the given key and record has been removed, and a higher one is current.
func (w *worker) isReplacedVersion(key object.Key, record *object.Record) bool {
	stored, err := w.Shard.GetRecord(key)
	if err != nil || stored == nil || !stored.Content.Deleted {
		return false
	}
	current := w.findPinnableCurrent(key)
	return current != nil && object.CompareVersions(current, record) > 0
}

// findPinnableCurrent returns the current version of the object of key. It returns nil if that has no content, and
// whenever the peer must go directly to the merged state: in a drain, and before it merges units.
func (w *worker) findPinnableCurrent(key object.Key) *object.Record {
	if !w.Shard.HoldsEpoch() || !w.hasUnits() || w.options.GetConfiguration().HasUndrainedEpoch() {
		return nil
	}
	current, err := w.Shard.GetRecord(key.GetObjectKey().MakeVersionKey(object.CurrentVersionID))
	if err != nil || current == nil || !current.HasContent() || current.Content.Source != nil {
		return nil
	}
	return current
}
