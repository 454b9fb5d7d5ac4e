package transport

import (
	"sync"
	"time"
)

type pendingCall struct {
	done     func(reply []byte, err error)
	deadline time.Time // Zero if the call has no timeout.
}

type callHandle struct {
	table *callTable
	id    uint64
}

// callTable holds the calls that await a reply. Whoever removes a call runs its
// callback, outside every lock of this package.
type callTable struct {
	mutex    sync.Mutex
	calls    map[uint64]pendingCall
	lastID   uint64
	isClosed bool
}

// addCall returns the call's ID, or false if the table is closed. IDs rise from 1.
func (t *callTable) addCall(call pendingCall) (uint64, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed {
		return 0, false
	}
	if t.calls == nil {
		t.calls = map[uint64]pendingCall{}
	}
	t.lastID++
	t.calls[t.lastID] = call
	return t.lastID, true
}

func (t *callTable) removeCall(id uint64) (pendingCall, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	call, found := t.calls[id]
	delete(t.calls, id)
	return call, found
}

// completeCall delivers a reply frame, unless the call has already ended.
func (t *callTable) completeCall(id uint64, kind frameKind, payload []byte) {
	if call, found := t.removeCall(id); found {
		call.done(decodeReply(kind, payload))
	}
}

// expireCalls fails the calls whose deadline has passed and returns how many remain.
func (t *callTable) expireCalls(now time.Time) int {
	var expired []pendingCall
	t.mutex.Lock()
	for id, call := range t.calls {
		if !call.deadline.IsZero() && !now.Before(call.deadline) {
			expired = append(expired, call)
			delete(t.calls, id)
		}
	}
	remaining := len(t.calls)
	t.mutex.Unlock()
	for _, call := range expired {
		call.done(nil, ErrTimeout)
	}
	return remaining
}

// removeAll empties the table and returns the calls by ID.
func (t *callTable) removeAll() map[uint64]pendingCall {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	calls := t.calls
	t.calls = nil
	return calls
}

// close is removeAll, after which addCall fails.
func (t *callTable) close() map[uint64]pendingCall {
	t.mutex.Lock()
	t.isClosed = true
	t.mutex.Unlock()
	return t.removeAll()
}
