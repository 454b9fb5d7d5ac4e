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
	directory []byte // Of the previous key.
	hashes    []uint64
	keyCount  int
}

func newPrefixCollector() pebble.BlockPropertyCollector { return new(prefixCollector) }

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

func (*prefixCollector) Name() string { return prefixFilterName }

// AddPointKey adds the directories of key that the previous key does not have.
func (c *prefixCollector) AddPointKey(key sstable.InternalKey, _ []byte) error {
	directory := findDirectory(key.UserKey)
	for added := directory; !bytes.HasPrefix(c.directory, added); {
		c.hashes = append(c.hashes, xxh3.Hash(added))
		added = added[:bytes.LastIndexByte(added[:len(added)-1], directorySeparator)+1]
	}
	c.directory, c.keyCount = append(c.directory[:0], directory...), c.keyCount+1
	return nil
}

// FinishTable appends one byte per directory, and at most two per key.
func (c *prefixCollector) FinishTable(buffer []byte) ([]byte, error) {
	words := make([]uint64, min(len(c.hashes), 2*c.keyCount)/filterKeysPerWord+1)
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
	sharedLength := 0
	for sharedLength < min(len(lower), len(upper)) && lower[sharedLength] == upper[sharedLength] {
		sharedLength++
	}
	directory := findDirectory(lower[:sharedLength])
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

func (f prefixFilter) SyntheticSuffixIntersects(property, _ []byte) (bool, error) {
	return f.Intersects(property)
}
