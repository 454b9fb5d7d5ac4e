package segmentlog

import (
	"slices"
	"sort"
)

const maxBufferSize = 256 << 10

// extent is a run of bytes within one segment.
type extent struct {
	position uint64
	data     []byte
}

func (e extent) getEndPosition() uint64 { return e.position + uint64(len(e.data)) }

// tailCache holds the end of the log in memory: everything that is not yet
// durable, and the most recent bytes that are. Log.mutex guards it.
type tailCache struct {
	bufferSize int
	capacity   int

	extents     []extent // Ascending, without gaps within a segment.
	freeBuffers [][]byte
	endPosition uint64
}

func (c *tailCache) startSegment(segment uint32) {
	c.endPosition = makePosition(segment, 0)
	c.addExtent()
}

func (c *tailCache) addExtent() {
	var buffer []byte
	if count := len(c.freeBuffers); count > 0 {
		buffer, c.freeBuffers = c.freeBuffers[count-1], c.freeBuffers[:count-1]
	} else {
		buffer = make([]byte, 0, c.bufferSize)
	}
	c.extents = append(c.extents, extent{position: c.endPosition, data: buffer})
}

func (c *tailCache) append(data []byte) {
	for len(data) > 0 {
		last := &c.extents[len(c.extents)-1]
		length := min(len(data), c.bufferSize-len(last.data))
		if length == 0 {
			c.addExtent()
			continue
		}
		last.data = append(last.data, data[:length]...)
		c.endPosition += uint64(length)
		data = data[length:]
	}
}

// findExtent returns the index of the first extent that ends after position.
func (c *tailCache) findExtent(position uint64) int {
	return sort.Search(len(c.extents), func(index int) bool { return c.extents[index].getEndPosition() > position })
}

// read copies the cached suffix of the range at position to destination, and
// returns the length of the prefix that must come from the disk. It reports
// false if the range includes bytes that were never appended.
func (c *tailCache) read(position uint64, destination []byte) (uncachedLength int, isValid bool) {
	if oldest := c.extents[0].position; position < oldest {
		uncachedLength = int(min(oldest-position, uint64(len(destination))))
		position, destination = oldest, destination[uncachedLength:]
	}
	if len(destination) == 0 {
		return uncachedLength, true
	}
	for _, extent := range c.extents[c.findExtent(position):] {
		if extent.position > position {
			break
		}
		length := copy(destination, extent.data[position-extent.position:])
		if length == len(destination) {
			return uncachedLength, true
		}
		position, destination = position+uint64(length), destination[length:]
	}
	return 0, false
}

// appendExtents adds the bytes from position onwards to extents. They stay
// valid without the mutex until evict is called with a later position.
func (c *tailCache) appendExtents(extents []extent, position uint64) []extent {
	for _, cached := range c.extents[c.findExtent(position):] {
		start := max(position, cached.position)
		extents = append(extents, extent{position: start, data: cached.data[start-cached.position:]})
	}
	return extents
}

// evict drops the oldest extents that exceed the capacity and are durable.
func (c *tailCache) evict(durablePosition uint64) {
	maxCount := max(1, c.capacity/c.bufferSize)
	count := 0
	for len(c.extents)-count > maxCount && c.extents[count].getEndPosition() <= durablePosition {
		if len(c.freeBuffers) < maxCount {
			c.freeBuffers = append(c.freeBuffers, c.extents[count].data[:0])
		}
		count++
	}
	c.extents = slices.Delete(c.extents, 0, count)
}
