package transport

import (
	"context"
	"crypto/x509"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/epochstore/epochstore/internal/topology"
)

// maxQueueSize bounds the bytes that wait for one connection's writer. A dialer
// refuses requests above it; an acceptor stops reading requests.
const maxQueueSize = 32 << 20

// connection is one TLS session with its send queue. Senders append frames to
// the queue and one writer goroutine drains it, so frames that are queued
// together share one TLS record and one system call.
type connection struct {
	transport       *Transport
	link            *link           // The owner of a dialed connection; nil for an accepted one.
	context         context.Context // Canceled by close, which also closes the socket.
	cancel          context.CancelFunc
	calls           callTable
	hasSocket       atomic.Bool                      // The dial has succeeded; the handshake may still run.
	dialer          atomic.Pointer[dialerHistory]    // Set by the handshake of an accepted connection.
	caller          *Caller                          // Set by that handshake if the dialer is an operator.
	peerCertificate atomic.Pointer[x509.Certificate] // Set by every handshake.
	// hasReceived is set by every socket read and cleared by the monitor.
	hasReceived atomic.Bool
	// isAwaitingBytes is set by every request and cleared by every socket read.
	isAwaitingBytes atomic.Bool
	// unsentReplyBytes counts the bytes that an acceptor has queued or is writing.
	unsentReplyBytes atomic.Int64
	// receivedPieces holds the incomplete requests of CallPaced by ID. Only the reader uses it.
	receivedPieces map[string][][]byte
	pieceMemory    int64 // The bytes that receivedPieces occupies.

	mutex         sync.Mutex
	queueFilled   sync.Cond
	queueDrained  sync.Cond
	queue         sendQueue
	queuedCallID  uint64 // The highest call ID that entered the queue.
	writtenCallID uint64 // Calls above this ID have not left the queue.
	hasSent       bool   // An acceptor queued a frame since the last monitor tick.
	isEstablished bool
	refusal       error // If set, new requests fail with it.
	isClosed      bool
	liveness      liveness
}

func newConnection(t *Transport, owner *link) *connection {
	c := &connection{transport: t, link: owner, receivedPieces: map[string][][]byte{}}
	c.context, c.cancel = context.WithCancel(t.context)
	c.queueFilled.L, c.queueDrained.L = &c.mutex, &c.mutex
	return c
}

// sendRequest queues a message, or a call if call.done is set.
func (c *connection) sendRequest(method Method, call pendingCall, parts [][]byte) (callHandle, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.refusal != nil {
		return callHandle{}, c.refusal
	}
	if c.queue.byteCount >= maxQueueSize {
		return callHandle{}, ErrQueueFull
	}
	header := frameHeader{kind: frameMessage, method: method}
	if call.done != nil {
		header.kind = frameCall
		header.callID, _ = c.calls.addCall(call) // The table of a connection is never closed.
		c.queuedCallID = header.callID
	}
	c.isAwaitingBytes.Store(true)
	c.enqueueLocked(header, parts)
	return callHandle{table: &c.calls, id: header.callID}, nil
}

func (c *connection) isRefusing() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.refusal != nil
}

// sendFrame queues a frame regardless of maxQueueSize.
func (c *connection) sendFrame(header frameHeader, parts [][]byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed {
		c.enqueueLocked(header, parts)
	}
}

func (c *connection) enqueueLocked(header frameHeader, parts [][]byte) {
	c.addUnsentBytes(c.queue.addFrame(&c.transport.buffers, header, parts))
	c.hasSent = true
	c.transport.counters.framesSent.Add(1)
	c.queueFilled.Signal()
}

func (c *connection) addUnsentBytes(size int) {
	if c.link == nil {
		c.unsentReplyBytes.Add(int64(size))
		c.transport.unsentReplyBytes.Add(int64(size))
	}
}

// serve runs the writer and the reader of a completed handshake until either fails.
func (c *connection) serve(s *session) error {
	c.mutex.Lock()
	c.isEstablished = true
	c.liveness = liveness{}
	if !c.isClosed {
		c.refusal = nil
	}
	c.mutex.Unlock()
	if !c.transport.startGoroutine(func() { c.close(c.writeFrames(s)) }) {
		return ErrClosed
	}
	return c.readFrames(s)
}

func (c *connection) writeFrames(s *session) error {
	var batch sendQueue
	for {
		c.mutex.Lock()
		for c.queue.byteCount == 0 && !c.isClosed {
			c.queueFilled.Wait()
		}
		if c.isClosed {
			c.mutex.Unlock()
			return nil
		}
		batch, c.queue = c.queue, batch
		c.writtenCallID = c.queuedCallID
		c.queueDrained.Signal()
		c.mutex.Unlock()

		byteCount := batch.byteCount
		err := batch.flushSegments(&c.transport.buffers, s.write)
		c.addUnsentBytes(-byteCount)
		if err != nil {
			return err
		}
	}
}

func (c *connection) readFrames(s *session) error {
	defer c.discardPieces()
	reader := frameReader{source: s.tls}
	for {
		header, payload, err := reader.readFrame()
		if err != nil {
			return err
		}
		c.transport.counters.framesReceived.Add(1)
		isRequest := header.kind == frameMessage || header.kind == frameCall
		switch {
		case header.kind == frameKeepalive:
		case isRequest != (c.link == nil):
			return fmt.Errorf("frame kind %d arrived in the wrong direction", header.kind)
		case isRequest:
			c.serveRequest(s.peer, header, payload)
		default:
			c.calls.completeCall(header.callID, header.kind, payload)
		}
	}
}

func (c *connection) serveRequest(from topology.NodeID, header frameHeader, payload []byte) {
	c.mutex.Lock()
	for c.queue.byteCount >= maxQueueSize {
		c.queueDrained.Wait()
	}
	c.mutex.Unlock()
	c.transport.dispatchRequest(header.method, &Request{
		From: from, Payload: payload, transport: c.transport, connection: c, callID: header.callID,
	})
}

// close ends the connection and fails its calls. Only the first cause counts.
func (c *connection) close(cause error) {
	c.mutex.Lock()
	if c.isClosed {
		c.mutex.Unlock()
		return
	}
	c.isClosed = true
	wasEstablished := c.isEstablished
	failCalls := c.discardQueueLocked(cause)
	c.queueFilled.Signal()
	c.queueDrained.Signal()
	c.mutex.Unlock()

	c.cancel()
	if c.link != nil {
		c.link.detachConnection(c, wasEstablished, cause)
	}
	failCalls()
}

// discardQueueLocked drops the queued frames and refuses new requests. The
// returned function fails the pending calls and must run without the mutex.
func (c *connection) discardQueueLocked(cause error) (failCalls func()) {
	if c.link != nil {
		cause = fmt.Errorf("connection to %s: %w", c.link.node.ID, cause)
	}
	c.addUnsentBytes(-c.queue.byteCount)
	c.queue, c.refusal = sendQueue{}, newNotSentError(cause)
	calls, writtenCallID, refusal := c.calls.removeAll(), c.writtenCallID, c.refusal
	return func() {
		for _, id := range slices.Sorted(maps.Keys(calls)) {
			if id > writtenCallID {
				calls[id].done(nil, refusal)
			} else {
				calls[id].done(nil, cause)
			}
		}
	}
}
