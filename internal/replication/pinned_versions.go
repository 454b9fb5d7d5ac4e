package replication

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

// If each version of an object is removed before it has shipped, the peer gets none. So once a removal has cancelled a
// transfer, the next one is pinned: it continues after its version's removal, and the peer learns of that only afterwards.

// These bound the memory of pinnedVersions.
const (
	maxInterruptedObjects = 4096
	maxPinnedBodyBytes    = 8 << 20
)

// pinnedVersions holds at most one pinned version per object.
type pinnedVersions struct {
	bodyBytes *semaphore.Weighted // Of the inline bodies that pinned shipments hold.

	mutex       sync.Mutex
	interrupted map[object.Key]struct{}   // The objects whose latest transfer saw its version replaced.
	versions    map[object.Key]object.Key // By object.
}

func newPinnedVersions() *pinnedVersions {
	return &pinnedVersions{bodyBytes: semaphore.NewWeighted(maxPinnedBodyBytes), interrupted: map[object.Key]struct{}{}, versions: map[object.Key]object.Key{}}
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
	p.markInterruptedLocked(objectKey)
}

// markInterrupted lets the next transfer of the current version of an object be pinned.
func (p *pinnedVersions) markInterrupted(objectKey object.Key) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.markInterruptedLocked(objectKey)
}

func (p *pinnedVersions) markInterruptedLocked(objectKey object.Key) {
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

// beginVersionTransfer precedes the first offer of record. It pins a current version if the object needs that.
func (w *worker) beginVersionTransfer(s *shipment, record *object.Record) (end func()) {
	if !s.key.IsVersion() || s.restoresMissing || !record.HasContent() {
		return func() {}
	}
	current := w.findPinnableCurrent(s.key)
	s.isPinned = current != nil && current.Content.Version == record.Content.Version && w.pins.pinVersion(s.key)
	return func() { w.pins.endTransfer(s.key, w.findReplacingVersion(s.key, record) != nil) }
}

// loadPinnedBody sets s.pinnedBody to the inline body of record, which a removal frees at once. It leaves
// that nil if the body exceeds the rest of maxPinnedBodyBytes, has been removed or cannot be read.
func (w *worker) loadPinnedBody(ctx context.Context, s *shipment, record *object.Record) (release func()) {
	if !w.pins.bodyBytes.TryAcquire(record.Content.Size) {
		return func() {}
	}
	if _, body, err := w.Shard.ReadObject(ctx, s.key, func(stored *object.Record) bool { return stored.Content.Version == record.Content.Version }); err == nil {
		s.pinnedBody = body
	}
	return func() {
		s.pinnedBody = nil
		w.pins.bodyBytes.Release(record.Content.Size)
	}
}

// selectPromotedKey returns the key to ship for an offer whose content the peer needs first. If that
// version was replaced during the round trip, it is the current one, whose transfer can then be pinned.
func (w *worker) selectPromotedKey(needed *shard.Offer) object.Key {
	current := w.findReplacingVersion(needed.Key, &needed.Record)
	if current == nil {
		return needed.Key
	}
	objectKey := needed.Key.GetObjectKey()
	w.pins.markInterrupted(objectKey)
	return objectKey.MakeVersionKey(current.GetVersionID())
}

// findReplacingVersion returns the current version if the one with the given key and record has been removed beneath it, or else nil.
func (w *worker) findReplacingVersion(key object.Key, record *object.Record) *object.Record {
	stored, err := w.Shard.GetRecord(key)
	if err != nil || stored == nil || !stored.Content.Deleted {
		return nil
	}
	if current := w.findPinnableCurrent(key); current != nil && object.CompareVersions(current, record) > 0 {
		return current
	}
	return nil
}

// isInCurrentEpoch reports whether this cluster wrote the content of record in the epoch that it still holds.
func (w *worker) isInCurrentEpoch(record *object.Record) bool {
	return w.Shard.HoldsEpoch() && record.Content.Version.Epoch == w.Shard.GetEpoch()
}

// findPinnableCurrent returns the current version of the object of key. It returns nil if that has no content, and
// whenever the peer must go directly to the merged state: for a version of an earlier epoch, and before it merges units.
func (w *worker) findPinnableCurrent(key object.Key) *object.Record {
	if !w.Shard.HoldsEpoch() || !w.hasUnits() {
		return nil
	}
	current, err := w.Shard.GetRecord(key.GetObjectKey().MakeVersionKey(object.CurrentVersionID))
	if err != nil || current == nil || !current.HasContent() || current.Content.Source != nil || !w.isInCurrentEpoch(current) {
		return nil
	}
	return current
}
