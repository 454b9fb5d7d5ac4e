package writeback

import (
	"bytes"
	"cmp"
	"sort"
	"sync"
)

// Periodic tasks scan the rows with one first byte, of which a tree often has none. Pebble's
// iterator would open every sublevel and read one of its blocks to find that out.

// firstByte stands for the rows of one tree whose keys start with value.
type firstByte struct {
	generation generation
	value      byte
}

// firstByteCache remembers whether one sstable has such rows, or deletions of them.
type firstByteCache struct {
	mutex   sync.Mutex
	hasRows map[firstByte]bool
}

// findRangeFirstByte reports whether all keys in [lower, upper) have one first byte.
func findRangeFirstByte(lower, upper []byte) (value byte, found bool) {
	if len(lower) == 0 || len(upper) == 0 {
		return 0, false
	}
	return lower[0], upper[0] == lower[0] || (len(upper) == 1 && int(upper[0]) == int(lower[0])+1)
}

// mayHaveRows reads at most one block of each sstable in its lifetime. It reports true after an error, which the caller's own read meets again.
func (s *sstableSet) mayHaveRows(rows firstByte) bool {
	prefix := rows.generation.makeKey(kindRow, []byte{rows.value})
	for _, run := range s.runs {
		first := sort.Search(len(run), func(index int) bool { return bytes.Compare(run[index].largest, prefix) >= 0 })
		for index := first; index < len(run); index++ {
			table := &run[index]
			if bytes.Compare(table.smallest, prefix) > 0 && !bytes.HasPrefix(table.smallest, prefix) {
				break
			}
			if table.mayHaveRows(rows, prefix) {
				return true
			}
		}
	}
	return false
}

// mayHaveRows takes the Pebble key with which those of rows start.
func (r *sstableReader) mayHaveRows(rows firstByte, prefix []byte) bool {
	cache := r.firstBytes
	cache.mutex.Lock()
	hasRows, isCached := cache.hasRows[rows]
	cache.mutex.Unlock()
	if isCached {
		return hasRows
	}
	buffers := blockBufferPool.Get().(*blockBuffers)
	defer blockBufferPool.Put(buffers)
	iterator, err := r.newIterator(buffers.pool)
	if err != nil {
		return true
	}
	first := iterator.SeekGE(prefix, 0)
	hasRows = first != nil && bytes.HasPrefix(first.K.UserKey, prefix)
	if cmp.Or(iterator.Error(), iterator.Close()) != nil {
		return true
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.hasRows[rows] = hasRows
	return hasRows
}
