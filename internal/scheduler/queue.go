package scheduler

import "slices"

// priorityRatio is how many items of higher classes overtake a waiting item before it is
// served. It is the floor of every class: none starves, however busy the others are.
const priorityRatio = 8

// Queue holds waiting work, first in first out within each class. The zero Queue is empty.
// It is not safe for concurrent use.
type Queue[T any] struct {
	items [ClassCount][]T
	// overtakenCounts holds, per class, the items of higher classes served since it was last served.
	overtakenCounts [ClassCount]int
	length          int
}

// Len returns the number of items.
func (q *Queue[T]) Len() int { return q.length }

// Push adds item to the end of its class.
func (q *Queue[T]) Push(class Class, item T) {
	q.items[class] = append(q.items[class], item)
	q.length++
}

// PushFront adds item to the front of its class.
func (q *Queue[T]) PushFront(class Class, item T) {
	q.items[class] = slices.Insert(q.items[class], 0, item)
	q.length++
}

// Pop removes the next item. The queue must not be empty.
func (q *Queue[T]) Pop() T { return q.popClass(q.selectClass()) }

func (q *Queue[T]) hasItem(class Class) bool { return len(q.items[class]) > 0 }

// popClass removes the first item of class, which must have one.
func (q *Queue[T]) popClass(class Class) T {
	item := q.items[class][0]
	clear(q.items[class][:1])
	q.items[class], q.overtakenCounts[class] = q.items[class][1:], 0
	q.length--
	for lower := class + 1; lower < ClassCount; lower++ {
		if len(q.items[lower]) > 0 {
			q.overtakenCounts[lower]++
		}
	}
	return item
}

// Remove removes the first item of class that isMatch accepts, and reports whether there was one.
func (q *Queue[T]) Remove(class Class, isMatch func(T) bool) bool {
	index := slices.IndexFunc(q.items[class], isMatch)
	if index >= 0 {
		q.items[class] = slices.Delete(q.items[class], index, index+1)
		q.length--
	}
	return index >= 0
}

// selectClass returns the highest class that is due its floor, or else the highest that has an item.
func (q *Queue[T]) selectClass() Class {
	highest := Class(ClassCount)
	for class := range Class(ClassCount) {
		if len(q.items[class]) == 0 {
			continue
		}
		if q.overtakenCounts[class] >= priorityRatio {
			return class
		}
		highest = min(highest, class)
	}
	return highest
}
