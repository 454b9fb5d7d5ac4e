package shard

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/object"
)

//msgp:ignore ContentWatch contentWatches

// ContentWatch keeps the last state of a record whose content is replaced or deleted. It is local to one replica.
type ContentWatch struct {
	version   object.Version
	replaced  atomic.Pointer[[]byte] // The encoded record.
	onReplace func()
}

type contentWatches struct {
	count atomic.Int64 // Spares a write the mutex while nothing is watched.
	mutex sync.Mutex
	byKey map[object.Key][]*ContentWatch
}

// WatchContent starts to watch the content of key that has the given version. The caller must call stop.
// onReplace, unless nil, is called before readers see the replacement, and must not block.
func (s *Shard) WatchContent(key object.Key, version object.Version, onReplace func()) (watch *ContentWatch, stop func()) {
	watch, watches := &ContentWatch{version: version, onReplace: onReplace}, &s.watches
	watches.mutex.Lock()
	defer watches.mutex.Unlock()
	if watches.byKey == nil {
		watches.byKey = map[object.Key][]*ContentWatch{}
	}
	watches.byKey[key] = append(watches.byKey[key], watch)
	watches.count.Add(1)
	return watch, func() {
		watches.mutex.Lock()
		defer watches.mutex.Unlock()
		watches.count.Add(-1)
		if watches.byKey[key] = slices.DeleteFunc(watches.byKey[key], func(other *ContentWatch) bool { return other == watch }); len(watches.byKey[key]) == 0 {
			delete(watches.byKey, key)
		}
	}
}

// GetReplaced returns the record as it was just before its content was replaced. It returns
// nil if that has not happened, happened before the watch began, or was the work of a purge.
func (w *ContentWatch) GetReplaced() (*object.Record, error) {
	encoded := w.replaced.Load()
	if encoded == nil {
		return nil, nil
	}
	record := new(object.Record)
	_, err := record.UnmarshalMsg(*encoded)
	return record, err
}

// recordReplacement precedes a change to the content of record.
func (c *contentWatches) recordReplacement(key object.Key, record *object.Record) {
	if c.count.Load() == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, watch := range c.byKey[key] {
		if watch.version == record.Content.Version {
			watch.replaced.Store(new(codec.Encode(record)))
			if watch.onReplace != nil {
				watch.onReplace()
			}
		}
	}
}
