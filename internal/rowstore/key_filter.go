package rowstore

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/wait"
)

const (
	// filterKeysPerWord is the load at which about 3% of absent keys pass.
	filterKeysPerWord  = 8
	filterPollInterval = 10 * time.Second
	// The build pauses after each run of keys. It starts with the node, and must
	// leave the CPU to the replay of the log.
	filterRunLength = 1024
	filterRunPause  = 10 * time.Millisecond
)

var errFilterSaturated = errors.New("too many rows for the key filter")

// keyFilter is a Bloom filter over the keys of all rows, with each key's bits in
// one word. It answers for a new key with one memory access, where Pebble
// searches every memtable and level.
type keyFilter struct {
	words    []atomic.Uint64
	keyCount atomic.Int64
}

func (f *keyFilter) locate(hash uint64) (word *atomic.Uint64, mask uint64) {
	mask = 1<<(hash>>32&63) | 1<<(hash>>38&63) | 1<<(hash>>44&63) | 1<<(hash>>50&63)
	return &f.words[uint32(hash)%uint32(len(f.words))], mask
}

// add does nothing on a nil filter.
func (f *keyFilter) add(hash uint64) {
	if f == nil {
		return
	}
	if word, mask := f.locate(hash); word.Load()&mask != mask {
		word.Or(mask)
		f.keyCount.Add(1)
	}
}

// mayContain is true for every key on a nil filter.
func (f *keyFilter) mayContain(hash uint64) bool {
	if f == nil {
		return true
	}
	word, mask := f.locate(hash)
	return word.Load()&mask == mask
}

// keyFilters is the filter that answers reads and the one that is being built.
// Either may be nil. Writers add to both.
type keyFilters struct{ current, next *keyFilter }

// maintainKeyFilter builds the filter, and rebuilds it when deleted keys have
// filled it. The filter's size is fixed: a store that outgrows it relies on
// Pebble's own filters until it is reopened.
func (s *Store) maintainKeyFilter(ctx context.Context) {
	wordCount := s.options.MemoryBytes / keyFilterMemoryDivisor / 8
	capacity := int64(wordCount * filterKeysPerWord)
	for {
		filter := &keyFilter{words: make([]atomic.Uint64, wordCount)}
		if err := s.fillKeyFilter(ctx, filter, capacity); err != nil {
			s.filters.Store(&keyFilters{})
			if ctx.Err() == nil {
				s.options.Logger.Info("the key filter is disabled", "reason", err)
			}
			return
		}
		s.filters.Store(&keyFilters{current: filter})
		for limit := filter.keyCount.Load() + capacity/2; filter.keyCount.Load() < limit; {
			if wait.Sleep(ctx, filterPollInterval) != nil {
				return
			}
		}
	}
}

func (s *Store) fillKeyFilter(ctx context.Context, filter *keyFilter, capacity int64) error {
	s.filters.Store(&keyFilters{current: s.filters.Load().current, next: filter})
	for _, table := range s.getTables() {
		table.NewBatch().Abort() // Waits for a batch that added keys only to the current filter.
	}
	rowCount := 0
	err := scanRange(s.database, []byte{namespaceRows}, []byte{namespaceRows + 1}, func(fullKey, _ []byte) bool {
		filter.add(s.hashKey(fullKey))
		rowCount++
		return filter.keyCount.Load() <= capacity && (rowCount%filterRunLength != 0 || wait.Sleep(ctx, filterRunPause) == nil)
	})
	if filter.keyCount.Load() > capacity {
		return errFilterSaturated
	}
	return errors.Join(err, ctx.Err())
}
