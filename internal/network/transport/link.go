package transport

import (
	"errors"
	"fmt"
	"sync"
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

// peer holds the links to one node.
type peer struct {
	node  topology.Node
	links [laneCount]link
}

func newPeer(t *Transport, node topology.Node) *peer {
	p := &peer{node: node}
	returnDelays := new(returnDelayMeter)
	for lane := range laneCount {
		p.links[lane] = link{transport: t, node: node, lane: lane, returnDelays: returnDelays}
	}
	return p
}

func (p *peer) close() {
	for lane := range laneCount {
		l := &p.links[lane]
		l.mutex.Lock()
		l.isRemoved = true
		c := l.connection
		l.mutex.Unlock()
		if c != nil {
			c.close(errNodeRemoved)
		}
	}
}

// link dials the connection of one (peer, lane) on demand, with backoff.
type link struct {
	transport *Transport
	node      topology.Node
	lane      Lane
	// returnDelays is shared by the lanes of the peer, because a lane's first piece may already meet a queue.
	returnDelays *returnDelayMeter

	mutex       sync.Mutex
	connection  *connection // Dialing or established; nil between attempts.
	failure     error       // Why the last connection ended; nil once one is established.
	failedAt    time.Time
	redialDelay time.Duration
	isRemoved   bool
}

func (l *link) submitRequest(method Method, call pendingCall, parts [][]byte) (callHandle, error) {
	c, err := l.getConnection()
	if err != nil {
		return callHandle{}, err
	}
	return c.sendRequest(method, call, parts)
}

// getConnection returns the current connection, and dials one if the backoff allows.
func (l *link) getConnection() (*connection, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.connection != nil {
		return l.connection, nil
	}
	if l.isRemoved {
		return nil, newNotSentError(errNodeRemoved)
	}
	sinceFailure := time.Since(l.failedAt)
	if sinceFailure < l.redialDelay {
		return nil, l.failure
	}
	c := newConnection(l.transport, l)
	if sinceFailure < silenceMemory && errors.Is(l.failure, errPeerSilent) {
		c.refusal = l.failure
	}
	if !l.transport.startConnection(c, func() error { return l.dial(c) }) {
		c.cancel()
		return nil, newNotSentError(ErrClosed)
	}
	l.connection = c
	return c, nil
}

func (l *link) dial(c *connection) error {
	s, err := l.transport.dialSession(c, l.node, l.lane)
	if err != nil {
		return err
	}
	l.mutex.Lock()
	if l.connection == c {
		l.failure, l.failedAt, l.redialDelay = nil, time.Time{}, 0
	}
	l.mutex.Unlock()
	return c.serve(s)
}

// detachConnection records that c has ended.
func (l *link) detachConnection(c *connection, wasEstablished bool, cause error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.connection != c {
		return
	}
	if l.failure == nil && l.transport.context.Err() == nil {
		l.transport.counters.connectionFailures.Add(1)
		l.transport.options.Logger.Info("peer connection failed", "peer", l.node.ID, "lane", l.lane, "error", cause)
	}
	l.connection = nil
	l.failure = fmt.Errorf("%w: connection to %s: %w", ErrNotSent, l.node.ID, cause)
	l.failedAt = time.Now()
	if wasEstablished || errors.Is(cause, errPeerSilent) {
		l.redialDelay = 0 // Only a dial that fails quickly needs a backoff.
	} else {
		l.redialDelay = min(max(2*l.redialDelay, minRedialDelay), maxRedialDelay)
	}
}

// resetBackoff lets the next request dial at once and wait for the handshake.
func (l *link) resetBackoff() {
	l.mutex.Lock()
	c := l.connection
	l.mutex.Unlock()
	if c != nil && !c.hasSocket.Load() && c.isRefusing() {
		// The kernel may be backing off between this dial's SYN packets.
		c.close(errPeerSilent)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.failedAt, l.redialDelay = time.Time{}, 0
}

// isUsable reports whether the link is believed to work. It starts a dial if
// one is due, so that a link that nobody uses while it is down still recovers.
func (l *link) isUsable() bool {
	c, err := l.getConnection()
	l.mutex.Lock()
	hasFailed := l.failure != nil
	l.mutex.Unlock()
	return err == nil && !hasFailed && !c.isSuspect()
}
