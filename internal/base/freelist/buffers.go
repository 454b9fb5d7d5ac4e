package freelist

import "math/bits"

// stepsPerDoubling limits the unused capacity of a buffer to a quarter of its size.
const stepsPerDoubling = 4

// Buffers reuses buffers of any size. It keeps them apart by capacity, or every buffer would
// grow to the largest size that is ever needed. The zero value is empty, and it is safe for concurrent use.
type Buffers struct {
	lists [bits.UintSize][stepsPerDoubling]List[[]byte]
}

func (b *Buffers) findList(size int) (list *List[[]byte], capacity int) {
	last := max(size-1, stepsPerDoubling)
	shift := bits.Len(uint(last/stepsPerDoubling)) - 1
	return &b.lists[shift][last>>shift-stepsPerDoubling], (last>>shift + 1) << shift
}

// Get returns a buffer of size bytes with any content.
func (b *Buffers) Get(size int) []byte {
	list, capacity := b.findList(size)
	if pooled := list.Get(); pooled != nil {
		return (*pooled)[:size]
	}
	return make([]byte, size, capacity)
}

// Put adds a buffer from Get that the caller no longer uses.
func (b *Buffers) Put(buffer []byte) {
	if list, capacity := b.findList(cap(buffer)); capacity == cap(buffer) {
		list.Put(&buffer)
	}
}
