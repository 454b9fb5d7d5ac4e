package disk

import (
	"container/list"
	"sync"
	"time"
)

// operationTracker holds the start times of the file operations in progress, oldest first. It is safe for concurrent use.
type operationTracker struct {
	mutex      sync.Mutex
	startTimes list.List
}

// beginOperation records an operation until its result is passed to endOperation.
func (t *operationTracker) beginOperation() *list.Element {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.startTimes.PushBack(time.Now())
}

func (t *operationTracker) endOperation(operation *list.Element) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startTimes.Remove(operation)
}

// trackOperation records operation while it runs.
func (t *operationTracker) trackOperation(operation func() error) error {
	defer t.endOperation(t.beginOperation())
	return operation()
}

// getOldestAge returns the duration of the oldest operation in progress, or zero.
func (t *operationTracker) getOldestAge() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if oldest := t.startTimes.Front(); oldest != nil {
		return time.Since(oldest.Value.(time.Time))
	}
	return 0
}
