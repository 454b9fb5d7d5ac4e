package transport

import (
	"slices"
	"sync"
)

// maxPrivateBufferSize is the largest queue buffer that an idle connection keeps.
const maxPrivateBufferSize = 32 << 10

// bufferPool shares large queue buffers among a transport's connections, so that
// their memory follows the traffic in flight and not the number of peers.
type bufferPool struct{ pool sync.Pool }

// grow returns buffer, or a copy with room for size more bytes if those need a large buffer.
func (p *bufferPool) grow(buffer []byte, size int) []byte {
	if len(buffer)+size <= max(cap(buffer), maxPrivateBufferSize) {
		return buffer
	}
	if pooled, found := p.pool.Get().(*[]byte); found && cap(*pooled) >= len(buffer)+size {
		return append(*pooled, buffer...)
	}
	// append would grow a large buffer by a quarter at a time, and so copy each byte four times.
	return slices.Grow(buffer, len(buffer)+size)
}

// recycle returns buffer emptied, or nil if the pool took it.
func (p *bufferPool) recycle(buffer []byte) []byte {
	if cap(buffer) <= maxPrivateBufferSize {
		return buffer[:0]
	}
	p.pool.Put(new(buffer[:0]))
	return nil
}
