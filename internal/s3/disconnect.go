package s3

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/object"
)

const (
	// disconnectProbeTimeout is how long a write that may have outlasted its epoch reads from its connection.
	disconnectProbeTimeout = 25 * time.Millisecond
	// heldProbeTimeout lets a load balancer relay the close that follows the body of a held write.
	heldProbeTimeout = time.Second
	// probeLifetime lets the writes of one DeleteObjects share a probe.
	probeLifetime = 100 * time.Millisecond
)

// clientPresence records when a request's client was last known to wait for the response.
type clientPresence struct {
	mutex           sync.Mutex    // The writes of DeleteObjects are concurrent.
	probeDone       chan struct{} // Not nil during a probe.
	epoch           object.Epoch  // The earliest in which the client may have abandoned the request.
	connectedEpoch  object.Epoch  // The latest in which the client was known to wait.
	probedAt        time.Time
	hasDisconnected bool
}

// HasDisconnectedBefore implements gateway.Client.
func (r *request) HasDisconnectedBefore(epoch object.Epoch) bool {
	presence := &r.presence
	presence.mutex.Lock()
	defer presence.mutex.Unlock()
	for presence.probeDone != nil {
		probeDone := presence.probeDone
		presence.mutex.Unlock()
		<-probeDone
		presence.mutex.Lock()
	}
	switch isHeld := r.hasLoadBalancerHeader(headerHeld); {
	case isHeld && presence.probedAt.IsZero():
		r.updatePresence(heldProbeTimeout)
	case (isHeld || epoch > presence.epoch) && !presence.hasDisconnected && time.Since(presence.probedAt) > probeLifetime:
		r.updatePresence(disconnectProbeTimeout)
	}
	if !presence.hasDisconnected {
		presence.connectedEpoch = max(presence.connectedEpoch, epoch)
	}
	return presence.hasDisconnected
}

// updatePresence needs presence.mutex. It releases it during the probe, because virtual time does not advance while a goroutine waits for a mutex.
func (r *request) updatePresence(timeout time.Duration) {
	presence := &r.presence
	presence.probeDone = make(chan struct{})
	presence.mutex.Unlock()
	hasDisconnected := r.probeDisconnect(timeout)
	presence.mutex.Lock()
	close(presence.probeDone)
	presence.probedAt, presence.hasDisconnected, presence.probeDone = time.Now(), hasDisconnected, nil
}

// probeDisconnect reports whether the client has closed its connection. The handler must have read what it needs of the body.
func (r *request) probeDisconnect(timeout time.Duration) bool {
	connection := r.http.Conn()
	for {
		_ = connection.SetReadDeadline(time.Now().Add(timeout)) // If it fails, so does the read.
		discardedSize, err := io.Copy(io.Discard, connection)
		if discardedSize > 0 { // A client repeats pipelined requests on a new connection.
			r.http.SetConnectionClose()
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return true
		}
		// If the process stalled for timeout, the read expired without examining the socket.
		if discardedSize > 0 || !hasPendingInput(unwrapConnection(connection)) {
			return false
		}
	}
}

// unwrapConnection returns the connection that the listener of Serve accepted.
func unwrapConnection(connection net.Conn) net.Conn {
	switch wrapper := connection.(type) {
	case *tls.Conn:
		return unwrapConnection(wrapper.NetConn())
	case *clientConnection:
		return wrapper.Conn
	}
	return connection
}
