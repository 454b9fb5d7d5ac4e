// Package bodystore reads and verifies the bodies in a node's log, and finds other copies of corrupt ones. It knows no index.
package bodystore

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
)

const (
	// maxBodyGap is about the amount that the kernel copies in the time of one more system call.
	maxBodyGap   = 8 << 10
	maxSpanBytes = 64 << 10
)

var spanBuffers = sync.Pool{New: func() any { return new([maxSpanBytes]byte) }}

var errChecksumMismatch = errors.New("checksum mismatch")

// Reference names a body in the log. One of length zero names none.
type Reference struct {
	Location segmentlog.Location
	CRC      uint32 // object.ComputeCRC of the bytes.
}

// Read returns the verified bytes of body, in buffer if its capacity suffices.
func Read(log *segmentlog.Log, body Reference, buffer []byte) ([]byte, error) {
	if body.Location.Length == 0 {
		return buffer[:0], nil
	}
	data, err := log.Read(body.Location, buffer)
	if err == nil && object.ComputeCRC(data) != body.CRC {
		return nil, errChecksumMismatch
	}
	return data, err
}

// ReadMany returns the verified bytes of bodyCount bodies, with one read for those that
// are close together, and all reads in flight together. An element is nil if its body is empty or could not be read.
func ReadMany(log *segmentlog.Log, bodyCount int, getBody func(index int) Reference) [][]byte {
	var order []int
	bodies, totalBytes := make([]Reference, bodyCount), 0
	for index := range bodies {
		if bodies[index] = getBody(index); bodies[index].Location.Length > 0 {
			order, totalBytes = append(order, index), totalBytes+int(bodies[index].Location.Length)
		}
	}
	slices.SortFunc(order, func(a, b int) int {
		return cmp.Compare(bodies[a].Location.GetEndPosition(), bodies[b].Location.GetEndPosition())
	})
	buffer := spanBuffers.Get().(*[maxSpanBytes]byte)
	defer spanBuffers.Put(buffer)

	results, copies := make([][]byte, len(bodies)), make([]byte, 0, totalBytes)
	spans := joinSpans(bodies, order)
	for index := 0; index < len(spans) && len(spans) > 1; index++ { // The first too, or its miss could start a large readahead.
		log.StartRead(spans[index].location)
	}
	for _, next := range spans {
		span, count := next.location, next.bodyCount
		if count == 1 { // It needs no intermediate copy.
			if data, err := Read(log, bodies[order[0]], copies[len(copies):]); err == nil {
				copies, results[order[0]] = copies[:len(copies)+len(data)], slices.Clip(data)
			}
		} else if data, err := log.Read(span, buffer[:]); err == nil {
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

// bodySpan is a range of the log that one read covers.
type bodySpan struct {
	location  segmentlog.Location
	bodyCount int
}

// joinSpans divides the bodies with the indexes in order, which follows the log, into spans.
func joinSpans(bodies []Reference, order []int) (spans []bodySpan) {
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
		spans, order = append(spans, bodySpan{location: span, bodyCount: count}), order[count:]
	}
	return spans
}
