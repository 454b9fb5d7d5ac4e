package rowstore

import (
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/object"
)

const (
	// maxBodyGap is about the amount that the kernel copies in the time of one more system call.
	maxBodyGap   = 8 << 10
	maxSpanBytes = 64 << 10
)

var spanBuffers = sync.Pool{New: func() any { return new([maxSpanBytes]byte) }}

// ReadBodies returns the verified bytes of small bodies, with one read for those that
// are close together in the log. An element is nil if its body is not in the log or could not be
// read; ReadBody then follows a relocation or repairs it.
func (t *Table) ReadBodies(bodies []Body) [][]byte {
	var order []int
	totalBytes := 0
	for index, body := range bodies {
		if body.IsInLog() {
			order, totalBytes = append(order, index), totalBytes+int(body.Location.Length)
		}
	}
	slices.SortFunc(order, func(a, b int) int {
		return compareLogPositions(bodies[a], bodies[b])
	})
	buffer := spanBuffers.Get().(*[maxSpanBytes]byte)
	defer spanBuffers.Put(buffer)

	results, copies := make([][]byte, len(bodies)), make([]byte, 0, totalBytes)
	for len(order) > 0 {
		span, count := bodies[order[0]].Location, 1
		for ; count < len(order); count++ {
			next := bodies[order[count]].Location
			length := next.Offset + next.Length - span.Offset
			if next.Segment != span.Segment || next.Offset < span.Offset || next.Offset > span.Offset+span.Length+maxBodyGap || length > maxSpanBytes {
				break
			}
			span.Length = length
		}
		if data, err := t.store.log.Read(span, buffer[:]); err == nil {
			for _, index := range order[:count] {
				body := bodies[index]
				if stored := data[body.Location.Offset-span.Offset:][:body.Location.Length]; object.ComputeCRC(stored) == body.CRC {
					copies = append(copies, stored...)
					results[index] = slices.Clip(copies[len(copies)-len(stored):])
				}
			}
		}
		order = order[count:]
	}
	return results
}
