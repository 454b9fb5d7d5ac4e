package transport

import "time"

// One ticker per transport drives call timeouts and failure detection, so the
// hot path arms no timer. Silence is counted in ticks, not measured on a clock:
// a process that resumes from a pause must not count the pause as its peers' silence.
//
// Only the dialer detects failure, and only while it has traffic in flight, so
// an idle connection costs nothing. The acceptor acknowledges received bytes
// with a keepalive unless it sends a reply anyway. It does so from the monitor,
// so a large frame on a slow link is not mistaken for silence.
const (
	tickInterval = 100 * time.Millisecond

	keepaliveTicks = 2  // The interval of acknowledgements and probes.
	suspectTicks   = 5  // Silence after which control traffic takes the relay.
	refusalTicks   = 10 // Time that requests wait for a handshake.
	timeoutTicks   = 25 // Silence after which the connection is closed.
	// congestedTimeoutTicks replaces timeoutTicks for replication between the
	// clusters. It saturates that link by design, and TCP then stalls for seconds.
	congestedTimeoutTicks = 150
)

// liveness is a connection's failure detection state.
type liveness struct {
	// silentTicks counts, on a dialer, the ticks since the oldest send that no
	// received byte has followed, and before that the ticks of the handshake.
	silentTicks int
	// unacknowledgedTicks counts, on an acceptor, the ticks since the oldest
	// received byte that no send has followed.
	unacknowledgedTicks int
}

func (t *Transport) runMonitor() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-t.context.Done():
			return
		case <-ticker.C:
		}
		now := time.Now()
		t.local.expireCalls(now)
		for _, c := range t.listConnections() {
			if c.link == nil {
				c.acknowledgeReceipt()
			} else {
				c.checkPeer(now)
			}
		}
	}
}

// acknowledgeReceipt is the acceptor's tick. A send in the same tick as a
// receive may have preceded it; the dialer allows for that in checkPeer.
func (c *connection) acknowledgeReceipt() {
	hasReceived := c.hasReceived.Swap(false)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.hasSent || !c.isEstablished || c.isClosed:
		c.liveness.unacknowledgedTicks = 0
	case hasReceived || c.liveness.unacknowledgedTicks > 0:
		c.liveness.unacknowledgedTicks++
	}
	if c.liveness.unacknowledgedTicks >= keepaliveTicks {
		c.liveness.unacknowledgedTicks = 0
		c.enqueueLocked(frameHeader{kind: frameKeepalive}, nil)
	}
	c.hasSent = false
}

// checkPeer is the dialer's tick.
func (c *connection) checkPeer(now time.Time) {
	pendingCallCount := c.calls.expireCalls(now)
	hasReceived := c.hasReceived.Swap(false)
	failCalls := func() {}

	c.mutex.Lock()
	switch {
	case c.isEstablished && hasReceived:
		c.liveness.silentTicks = 0
	case !c.isEstablished || c.isAwaitingBytes.Load() || pendingCallCount > 0:
		c.liveness.silentTicks++
	}
	silentTicks := c.liveness.silentTicks
	switch {
	case c.isClosed:
	case c.isEstablished && silentTicks == keepaliveTicks:
		// The acceptor may have nothing to acknowledge; a probe requires an acknowledgement.
		c.isAwaitingBytes.Store(true)
		c.enqueueLocked(frameHeader{kind: frameKeepalive}, nil)
	case !c.isEstablished && silentTicks == refusalTicks:
		failCalls = c.discardQueueLocked(errPeerSilent)
	}
	c.mutex.Unlock()

	failCalls()
	if silentTicks >= c.getTimeoutTicks() {
		c.close(errPeerSilent)
	}
}

func (c *connection) getTimeoutTicks() int {
	l := c.link
	// A dial is never extended: a new one beats the kernel's backoff between SYN packets.
	if c.hasSocket.Load() && (l.lane == LaneReplication || l.lane == LaneBulk || l.lane == LaneBackground) && AreInOppositeClusters(c.transport.options.Self, l.node.ID) {
		return congestedTimeoutTicks
	}
	return timeoutTicks
}

// isSuspect reports whether the peer has been silent for suspectTicks.
func (c *connection) isSuspect() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.liveness.silentTicks >= suspectTicks
}
