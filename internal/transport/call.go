package transport

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// Send queues a one-way message and reports whether it was accepted. It never
// blocks, and an accepted message may still be lost.
func (t *Transport) Send(to topology.NodeID, lane Lane, method Method, parts ...[]byte) bool {
	_, err := t.submit(to, lane, method, pendingCall{}, parts)
	return err == nil
}

// Call sends a request and waits for the reply, which the caller owns. It fails
// at once if the peer is known to be down. See ErrNotSent for the outcome of a
// failed call.
func (t *Transport) Call(ctx context.Context, to topology.NodeID, lane Lane, method Method, parts ...[]byte) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, newNotSentError(err)
	}
	results := make(chan callResult, 1)
	handle, err := t.submit(to, lane, method, newPendingCall(0, sendResultTo(results)), parts)
	if err != nil {
		return nil, err
	}
	select {
	case result := <-results:
		return result.payload, result.err
	case <-ctx.Done():
		handle.table.remove(handle.id)
		return nil, fmt.Errorf("call to %s: %w", to, ctx.Err())
	}
}

// CallWithTimeout is Call without the cost of a context and a timer. It returns
// ErrTimeout at most 100 ms after timeout has elapsed.
func (t *Transport) CallWithTimeout(to topology.NodeID, lane Lane, method Method, timeout time.Duration, parts ...[]byte) ([]byte, error) {
	results := make(chan callResult, 1)
	t.CallAsync(to, lane, method, timeout, sendResultTo(results), parts...)
	result := <-results
	return result.payload, result.err
}

// CallAsync is CallWithTimeout with a callback. done runs exactly once, possibly
// before CallAsync returns, and must not block.
func (t *Transport) CallAsync(to topology.NodeID, lane Lane, method Method, timeout time.Duration, done func(reply []byte, err error), parts ...[]byte) {
	if _, err := t.submit(to, lane, method, newPendingCall(max(timeout, 1), done), parts); err != nil {
		done(nil, err)
	}
}

// submit routes a request, which is one-way if call.done is nil. An error wraps
// ErrNotSent and means that call.done will not run.
func (t *Transport) submit(to topology.NodeID, lane Lane, method Method, call pendingCall, parts [][]byte) (handle callHandle, err error) {
	if err := checkPayloadSize(getPayloadSize(parts)); err != nil {
		return callHandle{}, newNotSentError(err)
	}
	if to == t.options.Self {
		return t.submitLocal(method, call, parts)
	}
	if relay := t.findRelay(to, lane); relay != nil {
		handle, err = relay.submit(methodRelay, call, prependRelayHeader(to, method, parts))
	} else {
		handle, err = t.submitDirect(to, lane, method, call, parts)
	}
	if err != nil {
		t.counters.requestsNotSent.Add(1)
	}
	return handle, err
}

func (t *Transport) submitDirect(to topology.NodeID, lane Lane, method Method, call pendingCall, parts [][]byte) (callHandle, error) {
	target := (*t.peers.Load())[to]
	if target == nil {
		return callHandle{}, fmt.Errorf("%w: node %q has no known address", ErrNotSent, to)
	}
	return target.links[lane].submit(method, call, parts)
}

// submitLocal runs the handler on the caller's goroutine.
func (t *Transport) submitLocal(method Method, call pendingCall, parts [][]byte) (callHandle, error) {
	request := &Request{From: t.options.Self, Payload: slices.Concat(parts...), transport: t}
	isOpen := t.context.Err() == nil
	if call.done != nil {
		request.callID, isOpen = t.local.add(call)
	}
	if !isOpen {
		return callHandle{}, newNotSentError(ErrClosed)
	}
	handle := callHandle{table: &t.local, id: request.callID}
	t.dispatch(method, request)
	return handle, nil
}

type callResult struct {
	payload []byte
	err     error
}

func sendResultTo(results chan<- callResult) func([]byte, error) {
	return func(payload []byte, err error) { results <- callResult{payload, err} }
}

type pendingCall struct {
	done     func(reply []byte, err error)
	deadline time.Time // Zero if the call has no timeout.
}

func newPendingCall(timeout time.Duration, done func([]byte, error)) pendingCall {
	call := pendingCall{done: done}
	if timeout > 0 {
		call.deadline = time.Now().Add(timeout)
	}
	return call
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

// add returns the call's ID, or false if the table is closed. IDs rise from 1.
func (t *callTable) add(call pendingCall) (uint64, bool) {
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

func (t *callTable) remove(id uint64) (pendingCall, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	call, found := t.calls[id]
	delete(t.calls, id)
	return call, found
}

// complete delivers a reply frame, unless the call has already ended.
func (t *callTable) complete(id uint64, kind frameKind, payload []byte) {
	if call, found := t.remove(id); found {
		call.done(decodeReply(kind, payload))
	}
}

// expire fails the calls whose deadline has passed and returns how many remain.
func (t *callTable) expire(now time.Time) int {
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

// close is removeAll, after which add fails.
func (t *callTable) close() map[uint64]pendingCall {
	t.mutex.Lock()
	t.isClosed = true
	t.mutex.Unlock()
	return t.removeAll()
}
