// Package memnet is an in-memory stream network with injectable faults. It
// blocks only on sync.Cond and timers, so it runs under testing/synctest.
//
// It behaves as TCP does: a cut delays bytes until it heals and drops none, and
// a reset discards the bytes in flight.
package memnet

import (
	"context"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// Network connects hosts, each named by a NodeID. A client may use the zero ID.
type Network struct {
	mutex        sync.Mutex
	routeChanged sync.Cond
	listeners    map[string]*listener
	streams      map[*stream]struct{}
	cuts         map[route]bool
	delays       map[route]time.Duration

	bytesPerSecond float64 // Of each queue; zero is unlimited.
	busyUntil      map[hostQueue]time.Time
}

// route is one direction between two hosts.
type route struct{ from, to topology.NodeID }

func (r route) reverse() route { return route{from: r.to, to: r.from} }

// New returns a network without faults or delay.
func New() *Network {
	n := &Network{
		listeners: map[string]*listener{},
		streams:   map[*stream]struct{}{},
		cuts:      map[route]bool{},
		delays:    map[route]time.Duration{},
	}
	n.routeChanged.L = &n.mutex
	return n
}

// Host is one machine's view of the network. Its Listen and Dial methods fit
// transport.Options.
type Host struct {
	network *Network
	id      topology.NodeID
}

// GetHost returns the host with the given ID.
func (n *Network) GetHost(id topology.NodeID) Host { return Host{network: n, id: id} }

// Listen binds address, which is any string that is unique in the network.
func (h Host) Listen(address string) (net.Listener, error) {
	n := h.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.listeners[address] != nil {
		return nil, fmt.Errorf("listen on %s: %w", address, syscall.EADDRINUSE)
	}
	l := &listener{host: h, address: address}
	l.changed.L = &n.mutex
	n.listeners[address] = l
	return l, nil
}

// Dial connects to node.PeerAddress.
func (h Host) Dial(ctx context.Context, node topology.Node) (net.Conn, error) {
	return h.DialAddress(ctx, node.ID, node.PeerAddress)
}

// DialAddress connects to address on host to. It blocks while either direction is cut.
func (h Host) DialAddress(ctx context.Context, to topology.NodeID, address string) (net.Conn, error) {
	n, outbound := h.network, route{from: h.id, to: to}
	defer context.AfterFunc(ctx, func() { n.update(func() {}) })()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for ctx.Err() == nil && (n.cuts[outbound] || n.cuts[outbound.reverse()]) {
		n.routeChanged.Wait()
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	l := n.listeners[address]
	if l == nil {
		return nil, fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)
	}
	toServer, toClient := n.newStream(outbound), n.newStream(outbound.reverse())
	l.backlog = append(l.backlog, &connection{input: toServer, output: toClient})
	l.changed.Broadcast()
	return &connection{input: toClient, output: toServer}, nil
}

// Cut holds back everything that from sends to to, until Heal.
func (n *Network) Cut(from, to topology.NodeID) { n.SetCut(from, to, true) }

// SetCut cuts or heals the one direction from from to to.
func (n *Network) SetCut(from, to topology.NodeID, isCut bool) {
	n.update(func() { n.cuts[route{from, to}] = isCut })
}

// Partition cuts both directions between each host of left and each host of right.
func (n *Network) Partition(left, right []topology.NodeID) {
	n.update(func() {
		for _, x := range left {
			for _, y := range right {
				n.cuts[route{x, y}], n.cuts[route{y, x}] = true, true
			}
		}
	})
}

// Heal removes every cut. Connections that are still open deliver what was held back.
func (n *Network) Heal() { n.update(func() { clear(n.cuts) }) }

// SetDelay sets the one-way delay of what from writes to to afterwards.
func (n *Network) SetDelay(from, to topology.NodeID, delay time.Duration) {
	n.update(func() { n.delays[route{from, to}] = delay })
}

// Reset breaks every open connection between x and y.
func (n *Network) Reset(x, y topology.NodeID) {
	n.resetStreams(func(r route) bool { return r == route{x, y} || r == route{y, x} })
}

// ResetHost breaks every open connection of a host.
func (n *Network) ResetHost(id topology.NodeID) {
	n.resetStreams(func(r route) bool { return r.from == id || r.to == id })
}

func (n *Network) resetStreams(matches func(route) bool) {
	n.update(func() {
		for s := range n.streams {
			if matches(s.route) {
				s.isReset, s.segments = true, nil
			}
		}
	})
}

// update applies change and wakes every blocked operation.
func (n *Network) update(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
	n.routeChanged.Broadcast()
	for s := range n.streams {
		s.changed.Broadcast()
	}
}

type listener struct {
	host     Host
	address  string
	changed  sync.Cond
	backlog  []*connection
	isClosed bool
}

func (l *listener) Accept() (net.Conn, error) {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	for len(l.backlog) == 0 && !l.isClosed {
		l.changed.Wait()
	}
	if l.isClosed {
		return nil, net.ErrClosed
	}
	c := l.backlog[0]
	l.backlog = l.backlog[1:]
	return c, nil
}

func (l *listener) Close() error {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	if l.isClosed {
		return net.ErrClosed
	}
	l.isClosed = true
	delete(l.host.network.listeners, l.address)
	for _, c := range l.backlog {
		c.closeLocked()
	}
	l.changed.Broadcast()
	return nil
}

func (l *listener) Addr() net.Addr { return hostAddress(l.host.id) }

// hostAddress is the net.Addr of every socket of a host.
type hostAddress topology.NodeID

func (hostAddress) Network() string  { return "memnet" }
func (a hostAddress) String() string { return topology.NodeID(a).String() }
