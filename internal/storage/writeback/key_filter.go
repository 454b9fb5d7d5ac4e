package writeback

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/epochstore/epochstore/internal/base/wait"
)

const (
	// filterKeysPerWord is the load at which about 3% of absent keys pass.
	filterKeysPerWord = 8
	// A filter is built with room for half as many keys again. Each build scans the tree, so a smaller one grows faster:
	// by smallFilterGrowthFactor up to 1 MiB, and by mediumFilterGrowthFactor up to 8 MiB.
	smallFilterGrowthFactor, smallFilterWordCount   = 16, 128 << 10
	mediumFilterGrowthFactor, mediumFilterWordCount = 3, 1 << 20
	minFilterWordCount                              = 512
	filterPageWordCount                             = 4096
	// filterScanStepLength is the number of keys that a build reads between two pauses.
	filterScanStepLength = 2048
)

// keyFilter is a Bloom filter with each key's bits in one word. It answers for a new
// key with one memory access, where Pebble searches every level.
//
// It is stored in Pebble, so that a start need not scan the keys: an image in pages,
// and then one delta per flush, which lists the hashes that were added.
type keyFilter struct {
	words    []uint64 // Accessed atomically, except by loadKeyFilter, whose cache misses can then overlap.
	keyCount atomic.Int64

	// Store.flushLock guards the rest.
	deletionCount int64 // Of keys that were added.
	hasImage      bool
	deltaCount    int
	deltaBytes    int
}

func newKeyFilter(keyCount int64) *keyFilter {
	fullWordCount := keyCount / filterKeysPerWord
	smallWordCount := min(fullWordCount*smallFilterGrowthFactor, smallFilterWordCount)
	mediumWordCount := min(fullWordCount*mediumFilterGrowthFactor, mediumFilterWordCount)
	return &keyFilter{words: make([]uint64, max(fullWordCount*3/2, mediumWordCount, smallWordCount, minFilterWordCount))}
}

// newSaturatedKeyFilter returns a filter that passes every key, and whose rebuild for keyCount keys is due.
func newSaturatedKeyFilter(keyCount int64) *keyFilter {
	f := &keyFilter{words: []uint64{math.MaxUint64}}
	f.keyCount.Store(max(keyCount, filterKeysPerWord+1))
	return f
}

// locateFilterBits returns the bits of hash in a Bloom filter of wordCount words.
func locateFilterBits(hash uint64, wordCount int) (index, mask uint64) {
	return hash >> 32 * uint64(wordCount) >> 32, 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

func (f *keyFilter) locateBits(hash uint64) (word *uint64, mask uint64) {
	index, mask := locateFilterBits(hash, len(f.words))
	return &f.words[index], mask
}

func (f *keyFilter) mayContain(hash uint64) bool {
	word, mask := f.locateBits(hash)
	return atomic.LoadUint64(word)&mask == mask
}

// addHash reports whether it changed the filter.
func (f *keyFilter) addHash(hash uint64) bool {
	word, mask := f.locateBits(hash)
	if atomic.LoadUint64(word)&mask == mask {
		return false
	}
	atomic.OrUint64(word, mask)
	f.keyCount.Add(1)
	return true
}

// filterAdder adds hashes to a large filter in groups, whose cache misses overlap.
type filterAdder struct {
	filter *keyFilter
	hashes []uint64
}

func (a *filterAdder) addHash(hash uint64) {
	if a.hashes = append(a.hashes, hash); len(a.hashes) == prefetchLength {
		a.flushHashes()
	}
}

// flushHashes makes the filter have every hash so far.
func (a *filterAdder) flushHashes() {
	var sum uint64
	for _, hash := range a.hashes {
		word, _ := a.filter.locateBits(hash)
		sum += atomic.LoadUint64(word)
	}
	runtime.KeepAlive(byte(sum))
	for _, hash := range a.hashes {
		a.filter.addHash(hash)
	}
	a.hashes = a.hashes[:0]
}

// EstimateKeyCount returns about the number of flushed keys. It overstates them if many were deleted since the filter was built.
func (t *Tree) EstimateKeyCount() int64 { return t.filter.Load().keyCount.Load() }

// isRebuildDue reports whether the filter is full.
func (f *keyFilter) isRebuildDue() bool {
	return f.keyCount.Load() > int64(len(f.words))*filterKeysPerWord
}

// save writes delta, or a new image once the deltas would outgrow it.
func (f *keyFilter) save(writer *sstable.Writer, g generation, delta []byte) error {
	if f.hasImage && len(delta) == 0 {
		return nil
	}
	if f.hasImage && f.deltaBytes+len(delta) < 8*len(f.words) {
		f.deltaCount, f.deltaBytes = f.deltaCount+1, f.deltaBytes+len(delta)
		return writer.Set(g.makeNumberedKey(kindFilterDelta, f.deltaCount-1), delta)
	}
	f.hasImage, f.deltaCount, f.deltaBytes = true, 0, 0
	page := make([]byte, 0, 8*min(len(f.words), filterPageWordCount))
	for index := range f.words {
		if page = binary.LittleEndian.AppendUint64(page, atomic.LoadUint64(&f.words[index])); len(page) == cap(page) || index == len(f.words)-1 {
			if err := writer.Set(g.makeNumberedKey(kindFilterPage, index/filterPageWordCount), page); err != nil {
				return err
			}
			page = page[:0]
		}
	}
	return nil
}

func (f *keyFilter) getInfo() filterInfo {
	return filterInfo{WordCount: len(f.words), KeyCount: f.keyCount.Load(), DeletionCount: f.deletionCount, DeltaCount: f.deltaCount}
}

// loadKeyFilter reads the filter that save wrote.
func (s *Store) loadKeyFilter(g generation, info filterInfo) (*keyFilter, error) {
	f := &keyFilter{words: make([]uint64, info.WordCount), deletionCount: info.DeletionCount, hasImage: true, deltaCount: info.DeltaCount}
	f.keyCount.Store(info.KeyCount)
	words := f.words
	pageError := s.readNumberedRows(g, kindFilterPage, (info.WordCount+filterPageWordCount-1)/filterPageWordCount, func(page []byte) {
		for word := range slices.Chunk(page, 8) {
			words[0] = binary.LittleEndian.Uint64(word)
			words = words[1:]
		}
	})
	deltaError := s.readNumberedRows(g, kindFilterDelta, info.DeltaCount, func(delta []byte) {
		f.deltaBytes += len(delta)
		for hash := range slices.Chunk(delta, 8) {
			word, mask := f.locateBits(binary.LittleEndian.Uint64(hash))
			*word |= mask
		}
	})
	return f, errors.Join(pageError, deltaError)
}

// readNumberedRows visits the rows numbered below count. Those above are left from earlier filters.
func (s *Store) readNumberedRows(g generation, kind keyKind, count int, visit func(value []byte)) error {
	foundCount := 0
	err := scanRange(s.database, g.makeNumberedKey(kind, 0), g.makeNumberedKey(kind, count), func(_, value []byte) bool {
		visit(value)
		foundCount++
		return true
	})
	if err == nil && foundCount != count {
		return fmt.Errorf("generation %d has %d filter rows of kind %d, expected %d", g, foundCount, kind, count)
	}
	return err
}

func (s *Store) runFilterBuilder() {
	for {
		select {
		case <-s.wakeFilterBuilder:
		case <-s.lifetime.Done():
			return
		}
		for _, tree := range s.getTrees() {
			if err := tree.rebuildFilterIfDue(); err != nil {
				s.fail(err)
			}
		}
	}
}

// rebuildFilterIfDue scans the keys that Pebble has, while flushes add those that follow.
func (t *Tree) rebuildFilterIfDue() error {
	s := t.store
	s.flushLock <- struct{}{}
	var next *keyFilter
	if current := t.filter.Load(); current.isRebuildDue() && t.nextFilter == nil { // Otherwise a Loader is building one.
		next = newKeyFilter(current.keyCount.Load() - current.deletionCount)
		t.nextFilter = next
	}
	<-s.flushLock
	if next == nil {
		return nil
	}
	scannedCount, adder := 0, filterAdder{filter: next}
	err := scanRange(s.database, t.generation.makeKey(kindRow, nil), t.generation.makeKey(kindRow+1, nil), func(key, _ []byte) bool {
		adder.addHash(s.hashKey(key[keyPrefixSize:]))
		if scannedCount++; scannedCount%filterScanStepLength == 0 {
			s.pauseCompaction()
			return s.lifetime.Err() == nil
		}
		return true
	})
	adder.flushHashes()
	s.flushLock <- struct{}{}
	defer func() { <-s.flushLock }()
	t.nextFilter = nil
	if err := errors.Join(err, context.Cause(s.lifetime)); err != nil {
		return err
	}
	t.filter.Store(next)
	wait.Notify(s.wakeFilterBuilder) // The estimate of its keys may have been too low.
	return nil
}
