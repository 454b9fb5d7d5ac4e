package writeback

import (
	"runtime"
	"slices"
)

// sortStepLength is the number of elements that are sorted without yielding the processor.
const sortStepLength = 1024

// sortedLists is an incremental merge sort. Each list is sorted, immutable, and more
// than twice as long as the next.
type sortedLists[T any] [][]T

// addList sorts in a copy of elements, at a cost that does not depend on the earlier ones, amortized.
func (s *sortedLists[T]) addList(elements []T, compare func(a, b T) int) {
	for step := range slices.Chunk(elements, sortStepLength) {
		list, lists := slices.Clone(step), *s
		slices.SortFunc(list, compare)
		for last := len(lists) - 1; last >= 0 && len(lists[last]) <= 2*len(list); last-- {
			list, lists = mergeLists(lists[last], list, compare), lists[:last]
		}
		lists = append(lists, list)
		if *s = lists; len(step) == sortStepLength {
			runtime.Gosched()
		}
	}
}

func mergeLists[T any](a, b []T, compare func(a, b T) int) []T {
	merged := make([]T, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if compare(a[0], b[0]) > 0 {
			a, b = b, a
		}
		if merged, a = append(merged, a[0]), a[1:]; len(merged)%(8*sortStepLength) == 0 {
			runtime.Gosched()
		}
	}
	return append(append(merged, a...), b...)
}
