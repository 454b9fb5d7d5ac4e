package faultinject

import (
	"bytes"
	"context"
	"io"
	"net"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/network/rawsocket"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

// pollInterval is how often a blocked dial or a cut connection looks for the end of the cut.
const pollInterval = 20 * time.Millisecond

// Network opens the peer connections of one node. Each end of a connection applies
// the faults to the bytes that it writes. A dialing node sends its site as the first byte, so that the
// accepting end knows which link it writes to.
type Network struct {
	Table *Table
	Node  topology.NodeID
}

// Dial connects to node. It blocks while the link is cut in either direction.
func (n Network) Dial(ctx context.Context, node topology.Node) (net.Conn, error) {
	remoteSite := node.ID.GetSite()
	for n.Table.isCut(n.Node.GetSite(), remoteSite) || n.Table.isCut(remoteSite, n.Node.GetSite()) {
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return nil, err
		}
	}
	socket, err := transport.DialTCP(ctx, node)
	if err != nil {
		return nil, err
	}
	if _, err := socket.Write([]byte{byte(n.Node.GetSite())}); err != nil {
		_ = socket.Close()
		return nil, err
	}
	return n.wrapSocket(socket, remoteSite), nil
}

func (n Network) wrapSocket(socket net.Conn, remoteSite topology.Site) net.Conn {
	return &connection{
		Conn: rawsocket.Wrap(socket), link: &n.Table.state.links[n.Node.GetSite()][remoteSite],
		nodeDelay: n.Table.getNodeDelay(n.Node), closed: make(chan struct{}),
	}
}

// Listen accepts peer connections on address.
func (n Network) Listen(address string) (net.Listener, error) {
	socket, err := transport.ListenTCP(address)
	if err != nil {
		return nil, err
	}
	l := &listener{Listener: socket, network: n, identified: make(chan net.Conn)}
	l.ctx, l.cancel = context.WithCancelCause(context.Background())
	go l.acceptSockets()
	return l, nil
}

// listener reads the first byte of each connection before Accept returns it.
type listener struct {
	net.Listener
	network    Network
	identified chan net.Conn
	ctx        context.Context // Ends when the socket fails or closes.
	cancel     context.CancelCauseFunc
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case accepted := <-l.identified:
		return accepted, nil
	case <-l.ctx.Done():
		return nil, context.Cause(l.ctx)
	}
}

func (l *listener) acceptSockets() {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			l.cancel(err)
			return
		}
		go l.identifySocket(socket)
	}
}

func (l *listener) identifySocket(socket net.Conn) {
	keepOpen := context.AfterFunc(l.ctx, func() { _ = socket.Close() })
	defer keepOpen()
	first := make([]byte, 1)
	if _, err := io.ReadFull(socket, first); err != nil {
		_ = socket.Close()
		return
	}
	// An operator starts with a TLS record, whose first byte is no site, and is subject to no fault.
	var accepted net.Conn = &operatorConnection{socket, io.MultiReader(bytes.NewReader(first), socket)}
	if site := topology.Site(first[0]); site < siteCount {
		accepted = l.network.wrapSocket(socket, site)
	}
	select {
	case l.identified <- accepted:
	case <-l.ctx.Done():
		_ = socket.Close()
	}
}

// operatorConnection restores the byte that the listener consumed.
type operatorConnection struct {
	net.Conn
	reader io.Reader
}

func (c *operatorConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }
