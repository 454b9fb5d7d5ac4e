package transport

import (
	"context"
	"fmt"
	"slices"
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
	call, err := t.Start(to, lane, method, parts...)
	if err != nil {
		return nil, err
	}
	return call.Wait(ctx, 0)
}

// StartedCall is a call whose reply one goroutine can wait for repeatedly.
type StartedCall struct {
	handle  callHandle
	results chan callResult // Holds at most one ErrStillPending and the result.
}

// Start sends a request without waiting. An error wraps ErrNotSent. Otherwise
// the caller must Wait until the call ends, or Cancel it.
func (t *Transport) Start(to topology.NodeID, lane Lane, method Method, parts ...[]byte) (*StartedCall, error) {
	results := make(chan callResult, 2)
	handle, err := t.submit(to, lane, method, pendingCall{done: sendResultTo(results), waiter: results}, parts)
	if err != nil {
		return nil, err
	}
	return &StartedCall{handle: handle, results: results}, nil
}

// Wait returns the call's result. If timeout is positive and elapses first, it
// returns ErrStillPending at most 100 ms later and the call stays valid. Any
// other return ends the call.
func (c *StartedCall) Wait(ctx context.Context, timeout time.Duration) ([]byte, error) {
	if timeout > 0 {
		c.handle.table.setDeadline(c.handle.id, time.Now().Add(timeout))
	}
	select {
	case result := <-c.results:
		return result.payload, result.err
	case <-ctx.Done():
		c.Cancel()
		return nil, ctx.Err()
	}
}

// Cancel ends the call and discards its reply. The request may still take effect.
func (c *StartedCall) Cancel() { c.handle.table.remove(c.handle.id) }

// CallAsync is Call with a callback, and without the cost of a context and a timer. It
// reports ErrTimeout at most 100 ms after timeout has elapsed. done runs exactly once, possibly
// before CallAsync returns, and must not block.
func (t *Transport) CallAsync(to topology.NodeID, lane Lane, method Method, timeout time.Duration, done func(reply []byte, err error), parts ...[]byte) {
	if _, err := t.submit(to, lane, method, pendingCall{done: done, deadline: time.Now().Add(timeout)}, parts); err != nil {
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
