package shard

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:ignore ChangeRecorder changeRecorders

// Under load the clusters' digests never agree, because some changes are in flight. But once everything from before the start of
// two recorders has shipped, each such key has changed in one of them. So their digests at the start must agree without those keys.

// maxRecordedKeyCount bounds the memory of a ChangeRecorder, and the size of a reply with its keys.
const maxRecordedKeyCount = 1 << 14

// ErrRecordingLost reports a ChangeRecorder that has stopped, or whose replica has installed a snapshot or changed too many keys.
var ErrRecordingLost = errors.New("the recording of the shard's changes is incomplete")

// ChangeRecorder remembers the digests that a replica and its changed records had at the start. It is safe for concurrent use.
type ChangeRecorder struct {
	shard *Shard
	// changeRecorders.mutex guards the rest.
	start    Digest                // Valid once previous has a key.
	previous map[object.Key]Digest // Nil once the recording is lost.
}

// changeRecorders holds the active recorders of a replica.
type changeRecorders struct {
	isActive atomic.Bool
	mutex    sync.Mutex
	active   []*ChangeRecorder
}

// recordChange precedes the commit of a change to the record of key. previous is its digest before the change, and total the shard's.
func (r *changeRecorders) recordChange(key object.Key, previous, total Digest) {
	if !r.isActive.Load() {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, recorder := range r.active {
		if len(recorder.previous) == 0 {
			recorder.start = total
		}
		if _, found := recorder.previous[key]; !found {
			recorder.previous[key] = previous
		}
	}
	r.stopLocked(func(recorder *ChangeRecorder) bool { return len(recorder.previous) > maxRecordedKeyCount })
}

func (r *changeRecorders) stopLocked(isStopped func(*ChangeRecorder) bool) {
	r.active = slices.DeleteFunc(r.active, func(recorder *ChangeRecorder) bool {
		if isStopped(recorder) {
			recorder.previous = nil
		}
		return recorder.previous == nil
	})
	r.isActive.Store(len(r.active) > 0)
}

func (r *changeRecorders) stopRecorders(isStopped func(*ChangeRecorder) bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stopLocked(isStopped)
}

// StartRecorder returns nil until the digest covers every record. The caller must call Stop.
func (s *Shard) StartRecorder() *ChangeRecorder {
	if !s.published.Load().hasDigest() {
		return nil
	}
	recorder := &ChangeRecorder{shard: s, previous: map[object.Key]Digest{}}
	s.recorders.mutex.Lock()
	defer s.recorders.mutex.Unlock()
	s.recorders.active = append(s.recorders.active, recorder)
	s.recorders.isActive.Store(true)
	return recorder
}

// Stop ends the recording. It may be called more than once.
func (c *ChangeRecorder) Stop() {
	c.shard.recorders.stopRecorders(func(recorder *ChangeRecorder) bool { return recorder == c })
}

// ListChangedKeys returns the keys whose digests have changed since the start, in any order.
func (c *ChangeRecorder) ListChangedKeys() ([]object.Key, error) {
	c.shard.recorders.mutex.Lock()
	defer c.shard.recorders.mutex.Unlock()
	if c.previous == nil {
		return nil, ErrRecordingLost
	}
	return slices.Collect(maps.Keys(c.previous)), nil
}

// ComputeStartDigests returns the digest that the replica had at the start, and that of its records with the given distinct keys.
func (c *ChangeRecorder) ComputeStartDigests(keys []object.Key) (total, selected Digest, err error) {
	// Whatever has changed by the time of these reads is recorded before they return.
	total, current := c.shard.published.Load().Digest, make([]Digest, len(keys))
	var row recordRow
	for index, key := range keys {
		if err := row.loadStored(c.shard.table.Load(), key); err != nil {
			return total, selected, err
		}
		current[index] = row.storedDigest
	}
	c.shard.recorders.mutex.Lock()
	defer c.shard.recorders.mutex.Unlock()
	if c.previous == nil {
		return total, selected, ErrRecordingLost
	}
	if len(c.previous) > 0 {
		total = c.start
	}
	for index, key := range keys {
		if previous, found := c.previous[key]; found {
			current[index] = previous
		}
		selected = selected.Add(current[index])
	}
	return total, selected, nil
}

// HasUnsweptPrefixes reports whether some rows, and so the digest, may not include a prefix tombstone yet.
func (s *Shard) HasUnsweptPrefixes() bool { return s.published.Load().prefixes.UnsweptCount > 0 }
