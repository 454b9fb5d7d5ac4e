// Package freelist reuses large buffers. A sync.Pool keeps one item for each processor that no other
// can take, so on a large machine it holds many times the buffers that were ever in use at once.
package freelist

import (
	"sync"
	"weak"
)

// List holds unused items until the second garbage collection. The zero value is empty, and it is safe for concurrent use.
type List[Item any] struct {
	mutex    sync.Mutex
	items    []weak.Pointer[Item]
	retainer sync.Pool // Only keeps the items reachable.
}

// Get removes and returns the item that was put last, or nil.
func (l *List[Item]) Get() (item *Item) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for item == nil && len(l.items) > 0 {
		last := len(l.items) - 1
		item, l.items = l.items[last].Value(), l.items[:last]
	}
	return item
}

// GetOrNew is Get, but returns a new zero item if the list is empty.
func (l *List[Item]) GetOrNew() *Item {
	if item := l.Get(); item != nil {
		return item
	}
	return new(Item)
}

// Put adds an item that the caller no longer uses.
func (l *List[Item]) Put(item *Item) {
	l.retainer.Put(item)
	pointer := weak.Make(item)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.items = append(l.items, pointer)
}
