package scheduler

import (
	"testing"

	"pgregory.net/rapid"
)

func TestQueueServesClassesInOrderWithAFloor(t *testing.T) {
	type item struct {
		class Class
		index int
	}
	rapid.Check(t, func(t *rapid.T) {
		var queue Queue[item]
		var pushedCounts, poppedCounts, waits [ClassCount]int
		highest := Class(ClassCount)
		for _, class := range rapid.SliceOfN(rapid.Uint8Range(0, ClassCount-1), 200, 400).Draw(t, "classes") {
			queue.Push(Class(class), item{Class(class), pushedCounts[class]})
			pushedCounts[class]++
			highest = min(highest, Class(class))
		}
		for count := 0; queue.Len() > 0; count++ {
			next := queue.Pop()
			if count < min(priorityRatio, pushedCounts[highest]) && next.class != highest {
				t.Fatalf("item %d has class %v, expected %v", count, next.class, highest)
			}
			if next.index != poppedCounts[next.class] {
				t.Fatalf("class %v returned item %d, expected %d", next.class, next.index, poppedCounts[next.class])
			}
			poppedCounts[next.class]++
			waits[next.class] = 0
			for class := range waits {
				if waits[class]++; poppedCounts[class] < pushedCounts[class] && waits[class] > priorityRatio+2*ClassCount {
					t.Fatalf("class %v has waited for %d items", Class(class), waits[class])
				}
			}
		}
	})
}
