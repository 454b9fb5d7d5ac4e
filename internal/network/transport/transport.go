// Package transport carries messages and calls between the processes of a
// deployment over mutual TLS 1.3.
//
// A process dials one connection for each (peer, lane) on first use. Requests
// travel from the dialer to the acceptor and replies travel back. Messages on
// one connection arrive in order and at most once.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/network/rawsocket"
	"github.com/epochstore/epochstore/internal/topology"
)

// Operator is the identity of a process that holds an operator certificate.
const Operator topology.NodeID = 0

// MaxPayloadSize is the largest payload of a message, a call or a reply.
const MaxPayloadSize = 64 << 20

// Lane selects one of the connections to a peer. A full lane delays no other.
type Lane uint8

// The lanes.
const (
	LaneControl     Lane = iota // Leases and control Raft; relayed by the witness across a cut.
	LaneRaft                    // Shard Raft.
	LaneRequest                 // Gateway to shard leader, and admin commands.
	LaneReplication             // Offers to the other cluster.
	LaneBulk                    // Users' large bodies.
	LaneBackground              // Bytes that no user waits for: fragments of packs and replicated content.
	laneCount
)

// Method selects the handler of a request. Each package declares its own
// constants: multiraft 100-199, control 200-299, shardrpc 300-399,
// replication 400-499, admin 500-599. Values below 100 belong to this package.
type Method uint16

// ListenFunc opens the listener for a node's PeerAddress.
type ListenFunc func(address string) (net.Listener, error)

// DialFunc connects to node.PeerAddress.
type DialFunc func(ctx context.Context, node topology.Node) (net.Conn, error)

// ListenTCP is the ListenFunc of a production node.
func ListenTCP(address string) (net.Listener, error) {
	listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return rawsocket.WrapListener(listener), nil
}

// DialTCP is the DialFunc of a production node.
func DialTCP(ctx context.Context, node topology.Node) (net.Conn, error) {
	dialed, err := new(net.Dialer).DialContext(ctx, "tcp", node.PeerAddress)
	return rawsocket.Wrap(dialed), err
}

// Options configures a Transport.
type Options struct {
	Self  topology.NodeID // Operator for a process that only dials.
	Nodes []topology.Node
	// TLS needs Certificates and RootCAs. The transport clones it and sets the
	// protocol version, client authentication and server names.
	TLS *tls.Config
	// GetRenewedTLS, if set, returns the configuration that replaces TLS in each handshake.
	GetRenewedTLS func() *tls.Config

	Listen ListenFunc   // Defaults to ListenTCP.
	Dial   DialFunc     // Defaults to DialTCP.
	Logger *slog.Logger // Defaults to discarding.
}

// Transport is one process's endpoint. It is safe for concurrent use.
//
// Every method that takes parts sends their concatenation and copies them
// before it returns, so the caller may reuse the buffers.
type Transport struct {
	options  Options
	context  context.Context // Canceled by Close.
	cancel   context.CancelFunc
	counters counters
	buffers  bufferPool
	local    callTable // Calls to Options.Self.

	startTime time.Time // The origin of readClock.

	unsentReplyBytes atomic.Int64 // The sum over all connections.
	pieceMemory      atomic.Int64 // The sum over all connections.

	// Copy-on-write maps: readers take no lock, writers hold mutex.
	peers        atomic.Pointer[map[topology.NodeID]*peer]
	handlers     atomic.Pointer[map[Method]registration]
	retiredNodes atomic.Pointer[map[topology.NodeID]bool]

	revocations atomic.Pointer[[]pki.Revocation]
	auditor     func(OperatorEvent)

	historyID      atomic.Pointer[string]
	foreignDialers sync.Map // Maps each refused dialerHistory to the time.Time of its last refusal.

	mutex       sync.Mutex
	connections map[*connection]struct{}
	isSuspended bool
	goroutines  sync.WaitGroup
}

// New returns a transport that can send at once. A node registers its handlers
// and then calls Listen.
func New(options Options) (*Transport, error) {
	if options.TLS == nil || len(options.TLS.Certificates) == 0 || options.TLS.RootCAs == nil {
		return nil, errors.New("transport: Options.TLS needs Certificates and RootCAs")
	}
	if options.Listen == nil {
		options.Listen = ListenTCP
	}
	if options.Dial == nil {
		options.Dial = DialTCP
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	t := &Transport{options: options, startTime: time.Now(), connections: map[*connection]struct{}{}}
	t.context, t.cancel = context.WithCancel(context.Background())
	t.peers.Store(&map[topology.NodeID]*peer{})
	t.handlers.Store(&map[Method]registration{})
	t.SetNodes(options.Nodes)
	t.SetRetiredNodes(nil)
	t.SetRevocations(nil)
	t.SetAuditor(func(OperatorEvent) {})
	t.registerRelay()
	t.Handle(methodPiece, receivePiece)
	t.Handle(methodAssemble, t.assembleRequest)
	t.startGoroutine(t.runMonitor)
	if options.GetRenewedTLS != nil {
		t.startGoroutine(t.closeUntrustedConnections)
	}
	return t, nil
}

// GetSelf returns Options.Self.
func (t *Transport) GetSelf() topology.NodeID { return t.options.Self }

// Listen starts to accept connections on address.
func (t *Transport) Listen(address string) error {
	listener, err := t.options.Listen(address)
	if err != nil {
		return fmt.Errorf("listen on peer address %s: %w", address, err)
	}
	closeListener := func() {
		<-t.context.Done()
		_ = listener.Close()
	}
	if !t.startGoroutine(closeListener) {
		return errors.Join(ErrClosed, listener.Close())
	}
	t.startGoroutine(func() { t.acceptConnections(listener) })
	return nil
}

// SetNodes replaces the set of nodes that can be dialed. It closes the
// connections to a node that was removed or whose address changed.
func (t *Transport) SetNodes(nodes []topology.Node) {
	t.mutex.Lock()
	obsolete := maps.Clone(*t.peers.Load())
	peers := make(map[topology.NodeID]*peer, len(nodes))
	for _, node := range nodes {
		if known := obsolete[node.ID]; known != nil && known.node.PeerAddress == node.PeerAddress {
			peers[node.ID] = known
			delete(obsolete, node.ID)
		} else {
			peers[node.ID] = newPeer(t, node)
		}
	}
	t.peers.Store(&peers)
	t.mutex.Unlock()
	for _, removed := range obsolete {
		// Callbacks of the failed calls must not run under the caller's locks.
		t.startGoroutine(removed.close)
	}
}

// SetRetiredNodes replaces the set of nodes whose requests need AccessRetired.
// It also applies to open connections and to relayed requests.
func (t *Transport) SetRetiredNodes(ids []topology.NodeID) {
	retired := make(map[topology.NodeID]bool, len(ids))
	for _, id := range ids {
		retired[id] = true
	}
	t.retiredNodes.Store(&retired)
}

// SetSuspended closes all connections if isSuspended is true, and fails every dial and accepted connection until
// SetSuspended(false). Calls to Options.Self continue. It never blocks.
func (t *Transport) SetSuspended(isSuspended bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isSuspended = isSuspended; isSuspended {
		for c := range t.connections {
			c.cancel() // Closes the socket. The connection's goroutines then fail its calls.
		}
	}
}

// Close fails every call in progress, closes the listener and all connections,
// and waits for the transport's goroutines, JSON handlers included.
func (t *Transport) Close() error {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	for _, c := range t.listConnections() {
		c.close(ErrClosed)
	}
	for _, call := range t.local.close() {
		call.done(nil, ErrClosed)
	}
	t.goroutines.Wait()
	return nil
}

// startGoroutine runs function on a goroutine that Close waits for. It reports
// false, without running function, if the transport is closed.
func (t *Transport) startGoroutine(function func()) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.context.Err() != nil {
		return false
	}
	t.goroutines.Go(function)
	return true
}

// startConnection registers c for monitoring and runs serve until it fails. It
// reports false if the transport is closed.
func (t *Transport) startConnection(c *connection, serve func() error) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.context.Err() != nil {
		return false
	}
	if t.isSuspended {
		serve = func() error { return errSuspended }
	}
	t.connections[c] = struct{}{}
	t.goroutines.Go(func() {
		c.close(serve())
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.connections, c)
	})
	return true
}

func (t *Transport) listConnections() []*connection {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	connections := make([]*connection, 0, len(t.connections))
	for c := range t.connections {
		connections = append(connections, c)
	}
	return connections
}
