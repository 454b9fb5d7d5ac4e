package writeback

const (
	chunkOffsetBits = 16
	chunkSize       = 1 << chunkOffsetBits
)

// position locates an allocation in an arena: the chunk's number, from 1, above the
// offset. Later allocations have higher positions, and zero means none.
type position uint32

// chunkList is the memory of an arena. It only grows, so a copy of the list stays
// valid for the allocations that existed when it was taken.
type chunkList [][]byte

// getBytes returns the chunk of p from p on.
func (c chunkList) getBytes(p position) []byte { return c[p>>chunkOffsetBits-1][p%chunkSize:] }

// chunkPool keeps the chunks of flushed memtables, because the first write to
// fresh memory costs a page fault.
type chunkPool chan []byte

// arena allocates bytes from chunks that hold no pointers.
type arena struct {
	pool   chunkPool
	chunks chunkList
	free   []byte // The unused end of the last chunk.
}

// allocate returns an empty slice with a capacity of size, and its position.
func (a *arena) allocate(size int) ([]byte, position) {
	if size > len(a.free) {
		a.free = a.pool.takeChunk(size)
		a.chunks = append(a.chunks, a.free)
	}
	offset := len(a.chunks[len(a.chunks)-1]) - len(a.free)
	allocated := a.free[:0:size]
	a.free = a.free[size:]
	return allocated, position(len(a.chunks)<<chunkOffsetBits + offset)
}

// release returns the chunks to the pool.
func (a *arena) release() {
	for _, chunk := range a.chunks {
		if len(chunk) == chunkSize {
			select {
			case a.pool <- chunk:
			default:
			}
		}
	}
}

// takeChunk returns a chunk of at least size bytes. An allocation above chunkSize fills a chunk of its own.
func (p chunkPool) takeChunk(size int) []byte {
	if size <= chunkSize {
		select {
		case chunk := <-p:
			return chunk
		default:
		}
	}
	return make([]byte, max(size, chunkSize))
}
