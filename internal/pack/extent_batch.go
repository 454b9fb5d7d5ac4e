package pack

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
)

const (
	// maxExtentGap is about the amount that the network carries at the cost of one more request.
	maxExtentGap       = 32 << 10
	maxSpanBytes       = 2 << 20
	maxConcurrentSpans = 8
)

// ReadExtents stores the verified body of extents[i] in bodies[i], with one read for those that are
// close together in a pack. It leaves an element unchanged if its extent is empty or cannot be
// read; FetchBody then finds the body or the error. getLayout returns nil for a dropped pack.
func ReadExtents(ctx context.Context, reader Reader, getLayout func(number uint64) (*Layout, error), extents []Extent, bodies [][]byte) {
	var order []int
	for index, extent := range extents {
		if !extent.IsEmpty() {
			order = append(order, index)
		}
	}
	slices.SortFunc(order, func(a, b int) int {
		return cmp.Or(cmp.Compare(extents[a].Pack, extents[b].Pack), cmp.Compare(extents[a].Offset, extents[b].Offset))
	})
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentSpans)
	for len(order) > 0 {
		span, count := findSpan(extents, order)
		indexes := order[:count]
		order = order[count:]
		reads.Go(func() error {
			layout, err := getLayout(span.Pack)
			if err != nil || layout == nil {
				return err
			}
			data := make([]byte, span.Length)
			if err := reader.Read(ctx, layout, int64(span.Offset), data); err != nil {
				return err
			}
			for position, index := range indexes {
				extent := extents[index]
				if position > 0 && extent == extents[indexes[position-1]] { // It is decrypted already.
					bodies[index] = bodies[indexes[position-1]]
				} else if body := slices.Clip(data[extent.Offset-span.Offset:][:extent.Length]); extent.Decrypt(body) == nil {
					bodies[index] = body
				}
			}
			return nil
		})
	}
	_ = reads.Wait() // The caller sees which bodies are missing.
}

// findSpan returns the range of a pack that covers the first count extents in order.
func findSpan(extents []Extent, order []int) (span Extent, count int) {
	for span, count = extents[order[0]], 1; count < len(order); count++ {
		next := extents[order[count]]
		length := next.Offset + next.Length - span.Offset
		if next.Pack != span.Pack || next.Offset > span.Offset+span.Length+maxExtentGap || length > maxSpanBytes {
			break
		}
		span.Length = length
	}
	return span, count
}
