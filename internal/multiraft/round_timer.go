package multiraft

import (
	"sync"
	"time"
)

// roundTimer runs a round when paced work becomes due. It is safe for concurrent use.
type roundTimer struct {
	getUptime func() time.Duration
	runRound  func()

	mutex    sync.Mutex
	deadline time.Duration // The uptime at which the timer fires or has fired.
}

// scheduleRound arranges a round at the uptime dueAt or earlier. That round must call it again if it is too early.
func (t *roundTimer) scheduleRound(dueAt time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.getUptime()
	if now < t.deadline && t.deadline <= dueAt {
		return
	}
	t.deadline = dueAt
	time.AfterFunc(dueAt-now, t.runRound)
}
