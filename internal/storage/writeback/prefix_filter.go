package writeback

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/zeebo/xxh3"
)

// Each sstable has a Bloom filter of its keys' directories, which are their prefixes that end in
// directorySeparator. An iterator within one directory skips the sstables that lack it, without
// reading a block. Deletions count as keys, so a skipped sstable hides nothing in the range.
//
// The filter is a table property, which Pebble keeps in memory. An sstable without it is never skipped.
const (
	// prefixFilterName stamps the format. It must change with the constants below or the hash.
	prefixFilterName   = "epochstore.directories.1"
	directorySeparator = '/'
	maxDirectoryDepth  = 12
)

// prefixCollector builds the filter of one sstable. It implements pebble.BlockPropertyCollector.
type prefixCollector struct {
	tracker           directoryTracker
	hashes            []uint64
	keyCount          int
	bytesPerDirectory int
}

func newPrefixCollector() pebble.BlockPropertyCollector {
	return &prefixCollector{bytesPerDirectory: 1}
}

// newFlushPrefixCollector lowers the false positives from 3% to 0.1%. An iterator consults
// every sublevel of level 0, and reads a block for each false positive.
func newFlushPrefixCollector() pebble.BlockPropertyCollector {
	return &prefixCollector{bytesPerDirectory: 4}
}

// findDirectory returns the longest directory of key within maxDirectoryDepth. It is empty if key has none.
func findDirectory(key []byte) []byte {
	length := 0
	for range maxDirectoryDepth {
		index := bytes.IndexByte(key[length:], directorySeparator)
		if index < 0 {
			break
		}
		length += index + 1
	}
	return key[:length]
}

// directoryTracker finds the directories of a sequence of keys, each only once if the keys are sorted.
type directoryTracker struct {
	previous []byte // The directory of the previous key.
}

// visitNewDirectories visits the directories of key that the previous key does not have.
func (t *directoryTracker) visitNewDirectories(key []byte, visit func(directory []byte)) {
	directory := findDirectory(key)
	for added := directory; !bytes.HasPrefix(t.previous, added); {
		visit(added)
		added = added[:bytes.LastIndexByte(added[:len(added)-1], directorySeparator)+1]
	}
	t.previous = append(t.previous[:0], directory...)
}

// findRangeDirectory returns the longest directory that contains all keys in [lower, upper). It may be empty.
func findRangeDirectory(lower, upper []byte) []byte {
	return findDirectory(lower[:countSharedBytes(lower, upper)])
}

func (*prefixCollector) Name() string { return prefixFilterName }

func (c *prefixCollector) AddPointKey(key sstable.InternalKey, _ []byte) error {
	c.tracker.visitNewDirectories(key.UserKey, func(directory []byte) { c.hashes = append(c.hashes, xxh3.Hash(directory)) })
	c.keyCount++
	return nil
}

// FinishTable sizes the filter for at most two directories per key.
func (c *prefixCollector) FinishTable(buffer []byte) ([]byte, error) {
	words := make([]uint64, min(len(c.hashes), 2*c.keyCount)*c.bytesPerDirectory/filterKeysPerWord+1)
	for _, hash := range c.hashes {
		index, mask := locateFilterBits(hash, len(words))
		words[index] |= mask
	}
	return binary.Append(buffer, binary.LittleEndian, words)
}

// Blocks have empty properties, and the store uses neither range keys nor suffixes.

func (*prefixCollector) FinishDataBlock(buffer []byte) ([]byte, error)  { return buffer, nil }
func (*prefixCollector) FinishIndexBlock(buffer []byte) ([]byte, error) { return buffer, nil }
func (*prefixCollector) AddPrevDataBlockToIndexBlock()                  {}
func (*prefixCollector) AddRangeKeys(sstable.Span) error                { return nil }
func (*prefixCollector) SupportsSuffixReplacement() bool                { return false }
func (*prefixCollector) AddCollectedWithSuffixReplacement(_, _, _ []byte) error {
	return errors.ErrUnsupported
}

// prefixFilter is the hash of one directory. It implements pebble.BlockPropertyFilter.
type prefixFilter uint64

// makePrefixFilters returns the filter for the longest directory that contains all Pebble keys in [lower, upper), if any.
func makePrefixFilters(lower, upper []byte) []pebble.BlockPropertyFilter {
	directory := findRangeDirectory(lower, upper)
	if len(directory) == 0 {
		return nil
	}
	return append(make([]pebble.BlockPropertyFilter, 0, 2), prefixFilter(xxh3.Hash(directory))) // Pebble appends a filter of its own.
}

func (prefixFilter) Name() string { return prefixFilterName }

func (f prefixFilter) Intersects(property []byte) (bool, error) {
	if len(property) == 0 {
		return true, nil
	}
	if len(property)%8 != 0 {
		return false, fmt.Errorf("%w: property %s has %d bytes, expected a multiple of 8", ErrDamaged, prefixFilterName, len(property))
	}
	index, mask := locateFilterBits(uint64(f), len(property)/8)
	return binary.LittleEndian.Uint64(property[8*index:])&mask == mask, nil
}

// mayMatch is Intersects for the property of a whole sstable, which it does not copy.
func (f prefixFilter) mayMatch(property string) bool {
	index, mask := locateFilterBits(uint64(f), len(property)/8)
	return len(property) < 8 || binary.LittleEndian.Uint64([]byte(property[8*index:][:8]))&mask == mask
}

func (f prefixFilter) SyntheticSuffixIntersects(property, _ []byte) (bool, error) {
	return f.Intersects(property)
}
