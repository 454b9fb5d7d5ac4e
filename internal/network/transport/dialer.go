package transport

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

const (
	minRedialDelay = 10 * time.Millisecond
	maxRedialDelay = 250 * time.Millisecond
	// silenceMemory is how long after a timeout a new dial refuses requests
	// instead of queueing them behind a handshake that is likely to hang.
	silenceMemory = 2 * time.Second
)

var errNodeRemoved = errors.New("node was removed or its address changed")

// peer holds the dialers of one node.
type peer struct {
	node    topology.Node
	dialers [laneCount]laneDialer
	// readCount counts the socket reads on all connections with a node of the other cluster.
	readCount atomic.Uint64
}

func newPeer(t *Transport, node topology.Node) *peer {
	p := &peer{node: node}
	for lane := range laneCount {
		p.dialers[lane] = laneDialer{transport: t, node: node, lane: lane}
	}
	return p
}

func (p *peer) close() {
	for lane := range laneCount {
		d := &p.dialers[lane]
		d.mutex.Lock()
		d.isRemoved = true
		c := d.connection
		d.mutex.Unlock()
		if c != nil {
			c.close(errNodeRemoved)
		}
	}
}

// laneDialer dials the connection of one (peer, lane) on demand, with backoff.
type laneDialer struct {
	transport *Transport
	node      topology.Node
	lane      Lane

	mutex       sync.Mutex
	connection  *connection // Dialing or established; nil between attempts.
	failure     error       // Why the last connection ended; nil once one is established.
	failedAt    time.Time
	redialDelay time.Duration
	isRemoved   bool
}

func (d *laneDialer) submitRequest(method Method, call pendingCall, parts [][]byte) (callHandle, error) {
	c, err := d.getConnection()
	if err != nil {
		return callHandle{}, err
	}
	return c.sendRequest(method, call, parts)
}

// getConnection returns the current connection, and dials one if the backoff allows.
func (d *laneDialer) getConnection() (*connection, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.connection != nil {
		return d.connection, nil
	}
	if d.isRemoved {
		return nil, newNotSentError(errNodeRemoved)
	}
	sinceFailure := time.Since(d.failedAt)
	if sinceFailure < d.redialDelay {
		return nil, d.failure
	}
	c := newConnection(d.transport, d)
	if sinceFailure < silenceMemory && errors.Is(d.failure, errPeerSilent) {
		c.refusal = d.failure
	}
	if !d.transport.startConnection(c, func() error { return d.dial(c) }) {
		c.cancel()
		return nil, newNotSentError(ErrClosed)
	}
	d.connection = c
	return c, nil
}

func (d *laneDialer) dial(c *connection) error {
	s, err := d.transport.dialSession(c, d.node, d.lane)
	if err != nil {
		return err
	}
	d.mutex.Lock()
	if d.connection == c {
		d.failure, d.failedAt, d.redialDelay = nil, time.Time{}, 0
	}
	d.mutex.Unlock()
	return c.serve(s)
}

// detachConnection records that c has ended.
func (d *laneDialer) detachConnection(c *connection, wasEstablished bool, cause error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.connection != c {
		return
	}
	if d.failure == nil && d.transport.context.Err() == nil {
		d.transport.counters.connectionFailures.Add(1)
		d.transport.options.Logger.Info("peer connection failed", "peer", d.node.ID, "lane", d.lane, "error", cause)
	}
	d.connection = nil
	d.failure = fmt.Errorf("%w: connection to %s: %w", ErrNotSent, d.node.ID, cause)
	d.failedAt = time.Now()
	if wasEstablished || errors.Is(cause, errPeerSilent) {
		d.redialDelay = 0 // Only a dial that fails quickly needs a backoff.
	} else {
		d.redialDelay = min(max(2*d.redialDelay, minRedialDelay), maxRedialDelay)
	}
}

// resetBackoff lets the next request dial at once and wait for the handshake.
func (d *laneDialer) resetBackoff() {
	d.mutex.Lock()
	c := d.connection
	d.mutex.Unlock()
	if c != nil && !c.hasSocket.Load() && c.isRefusing() {
		// The kernel may be backing off between this dial's SYN packets.
		c.close(errPeerSilent)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.failedAt, d.redialDelay = time.Time{}, 0
}

// isUsable reports whether the lane is believed to work. It starts a dial if
// one is due, so that a lane that nobody uses while it is down still recovers.
func (d *laneDialer) isUsable() bool {
	c, err := d.getConnection()
	d.mutex.Lock()
	hasFailed := d.failure != nil
	d.mutex.Unlock()
	return err == nil && !hasFailed && !c.isSuspect()
}
