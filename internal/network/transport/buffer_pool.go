package transport

import (
	"math/bits"

	"github.com/epochstore/epochstore/internal/base/freelist"
)

// maxPrivateBufferSize is the largest queue buffer that an idle connection keeps.
const maxPrivateBufferSize = 32 << 10

// bufferPool shares large queue buffers among a transport's connections, so that
// their memory follows the traffic in flight and not the number of peers.
type bufferPool struct {
	pools [bits.UintSize]freelist.List[[]byte] // Those at index i hold at least 1<<i bytes.
}

// growBuffer returns buffer, or a copy in a pooled buffer if size more bytes need a large one.
// The caller must not use buffer afterwards.
func (p *bufferPool) growBuffer(buffer []byte, size int) []byte {
	if len(buffer)+size <= max(cap(buffer), maxPrivateBufferSize) {
		return buffer
	}
	defer p.recycleBuffer(buffer)
	exponent := bits.Len(uint(len(buffer) + size - 1))
	if pooled := p.pools[exponent].Get(); pooled != nil {
		return append(*pooled, buffer...)
	}
	return append(make([]byte, 0, 1<<exponent), buffer...)
}

// recycleBuffer returns buffer emptied, or nil if the pool took it.
func (p *bufferPool) recycleBuffer(buffer []byte) []byte {
	if cap(buffer) <= maxPrivateBufferSize {
		return buffer[:0]
	}
	p.pools[bits.Len(uint(cap(buffer)))-1].Put(new(buffer[:0]))
	return nil
}
