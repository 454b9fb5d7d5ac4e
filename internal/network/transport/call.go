package transport

import (
	"context"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// Send queues a one-way message and reports whether it was accepted. It never
// blocks, and an accepted message may still be lost.
func (t *Transport) Send(to topology.NodeID, lane Lane, method Method, parts ...[]byte) bool {
	_, err := t.submitRequest(to, lane, method, pendingCall{}, parts)
	return err == nil
}

// Connect starts to open the connection of lane to another node, unless that is open or has just failed. It never blocks.
func (t *Transport) Connect(to topology.NodeID, lane Lane) {
	_, _ = t.getConnection(to, lane) // The next request reports a failure.
}

// Call sends a request and waits for the reply, which the caller owns. It fails
// at once if the peer is known to be down. See ErrNotSent for the outcome of a
// failed call.
func (t *Transport) Call(ctx context.Context, to topology.NodeID, lane Lane, method Method, parts ...[]byte) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, newNotSentError(err)
	}
	results := make(chan callResult, 1)
	done := func(payload []byte, err error) { results <- callResult{payload, err} }
	handle, err := t.submitRequest(to, lane, method, pendingCall{done: done}, parts)
	if err != nil {
		return nil, err
	}
	select {
	case result := <-results:
		return result.payload, result.err
	case <-ctx.Done():
		handle.table.removeCall(handle.id)
		return nil, ctx.Err()
	}
}

// CallAsync is Call with a callback, and without the cost of a context and a timer. It
// reports ErrTimeout at most 100 ms after timeout has elapsed. done runs exactly once, possibly
// before CallAsync returns, and must not block.
func (t *Transport) CallAsync(to topology.NodeID, lane Lane, method Method, timeout time.Duration, done func(reply []byte, err error), parts ...[]byte) {
	if _, err := t.submitRequest(to, lane, method, pendingCall{done: done, deadline: time.Now().Add(timeout)}, parts); err != nil {
		done(nil, err)
	}
}

// submitRequest routes a request, which is one-way if call.done is nil. An error wraps
// ErrNotSent and means that call.done will not run.
func (t *Transport) submitRequest(to topology.NodeID, lane Lane, method Method, call pendingCall, parts [][]byte) (handle callHandle, err error) {
	if err := checkPayloadSize(getPayloadSize(parts)); err != nil {
		return callHandle{}, newNotSentError(err)
	}
	if to == t.options.Self {
		return t.submitLocal(method, call, parts)
	}
	if relay := t.findRelay(to, lane); relay != nil {
		handle, err = relay.submitRequest(methodRelay, call, prependRelayHeader(to, method, parts))
	} else {
		handle, err = t.submitDirect(to, lane, method, call, parts)
	}
	if err != nil {
		t.counters.requestsNotSent.Add(1)
	}
	return handle, err
}

func (t *Transport) submitDirect(to topology.NodeID, lane Lane, method Method, call pendingCall, parts [][]byte) (callHandle, error) {
	c, err := t.getConnection(to, lane)
	if err != nil {
		return callHandle{}, err
	}
	return c.sendRequest(method, call, parts)
}

func (t *Transport) getConnection(to topology.NodeID, lane Lane) (*connection, error) {
	target := (*t.peers.Load())[to]
	if target == nil {
		return nil, fmt.Errorf("%w: node %q has no known address", ErrNotSent, to)
	}
	return target.links[lane].getConnection()
}

// submitLocal runs the handler on the caller's goroutine.
func (t *Transport) submitLocal(method Method, call pendingCall, parts [][]byte) (callHandle, error) {
	request := &Request{From: t.options.Self, Payload: joinPayload(parts), transport: t}
	isOpen := t.context.Err() == nil
	if call.done != nil {
		request.callID, isOpen = t.local.addCall(call)
	}
	if !isOpen {
		return callHandle{}, newNotSentError(ErrClosed)
	}
	handle := callHandle{table: &t.local, id: request.callID}
	t.dispatchRequest(method, request)
	return handle, nil
}

type callResult struct {
	payload []byte
	err     error
}
