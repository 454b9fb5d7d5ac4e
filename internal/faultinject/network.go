package faultinject

import (
	"context"
	"net"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// pollInterval is how often a blocked dial or a cut connection looks for the end of the cut.
const pollInterval = 20 * time.Millisecond

// Network opens the peer connections of one node. Each end of a connection applies the faults to
// the bytes that it writes. A dialing node sends its site as the first byte, so that the accepting
// end knows which link it writes to. Connections without that byte, such as an operator's, have no faults.
type Network struct {
	Table *Table
	Site  topology.Site
	// FindSite returns the site of the node with the peer address.
	FindSite func(address string) (topology.Site, error)
}

// Dial connects to the node at address. It blocks while the link is cut in either direction.
func (n *Network) Dial(ctx context.Context, address string) (net.Conn, error) {
	remoteSite, err := n.FindSite(address)
	if err != nil {
		return nil, err
	}
	outbound, inbound := &n.Table.state.links[n.Site][remoteSite], &n.Table.state.links[remoteSite][n.Site]
	for outbound.isCut.Load() || inbound.isCut.Load() {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(pollInterval):
		}
	}
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	if _, err := socket.Write([]byte{byte(n.Site)}); err != nil {
		_ = socket.Close()
		return nil, err
	}
	dialed := newConnection(socket, n)
	dialed.link.Store(outbound)
	return dialed, nil
}

// Listen accepts peer connections on address.
func (n *Network) Listen(address string) (net.Listener, error) {
	socket, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return &listener{Listener: socket, network: n}, nil
}

type listener struct {
	net.Listener
	network *Network
}

func (l *listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newConnection(socket, l.network), nil
}
