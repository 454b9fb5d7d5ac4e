package transport

import "sync"

// maxPrivateBufferSize is the largest queue buffer that an idle connection keeps.
const maxPrivateBufferSize = 32 << 10

// bufferPool shares large queue buffers among a transport's connections, so that
// their memory follows the traffic in flight and not the number of peers.
type bufferPool struct{ pool sync.Pool }

// grow returns buffer, or a copy in a pooled buffer if size more bytes need a large one.
func (p *bufferPool) grow(buffer []byte, size int) []byte {
	if len(buffer)+size <= max(cap(buffer), maxPrivateBufferSize) {
		return buffer
	}
	if pooled, found := p.pool.Get().(*[]byte); found && cap(*pooled) > cap(buffer) {
		return append(*pooled, buffer...)
	}
	return buffer
}

// recycle returns buffer emptied, or nil if the pool took it.
func (p *bufferPool) recycle(buffer []byte) []byte {
	if cap(buffer) <= maxPrivateBufferSize {
		return buffer[:0]
	}
	p.pool.Put(new(buffer[:0]))
	return nil
}
