package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// protocolName is negotiated by ALPN and carries the wire format version.
	protocolName = "epochstore/3"

	acceptHandshakeTimeout = 10 * time.Second
	acceptRetryDelay       = 100 * time.Millisecond
)

// session is an authenticated byte stream. After the TLS handshake the dialer
// sends its lane in one byte and the acceptor echoes it, which tells the dialer
// that its certificate was accepted before any request leaves its queue.
type session struct {
	tls    *tls.Conn
	socket *socket
	peer   topology.NodeID
	// operator is set if peer is Operator.
	operator *pki.OperatorIdentity
}

func (t *Transport) newTLSConfig() *tls.Config {
	base := t.options.TLS
	if t.options.GetRenewedTLS != nil {
		base = t.options.GetRenewedTLS()
	}
	config := base.Clone()
	config.MinVersion = tls.VersionTLS13
	config.NextProtos = []string{protocolName}
	config.ClientAuth = tls.RequireAndVerifyClientCert
	config.ClientCAs = config.RootCAs
	config.DynamicRecordSizingDisabled = true
	config.SessionTicketsDisabled = true
	return config
}

// GetCertificateName returns the name in the certificate of a node or the Operator.
func GetCertificateName(id topology.NodeID) string {
	if id == Operator {
		return pki.Operator
	}
	return id.String()
}

// handshake runs the TLS handshake and sets s.peer from the certificate.
func (s *session) handshake(c *connection) (err error) {
	if err := s.tls.HandshakeContext(c.context); err != nil {
		return err
	}
	state := s.tls.ConnectionState()
	if state.NegotiatedProtocol != protocolName {
		return fmt.Errorf("peer does not speak wire format %q", protocolName)
	}
	c.peerCertificate.Store(state.PeerCertificates[0])
	if s.operator = pki.ParseOperator(state.PeerCertificates[0]); s.operator == nil {
		s.peer, err = topology.ParseNodeID(state.PeerCertificates[0].Subject.CommonName)
	}
	return err
}

// write encrypts data and sends it with as few system calls as possible.
func (s *session) write(data []byte) error {
	for len(data) > 0 {
		size := min(len(data), maxSocketWriteSize)
		s.socket.cork()
		_, err := s.tls.Write(data[:size])
		if err := errors.Join(err, s.socket.uncork()); err != nil {
			return err
		}
		data = data[size:]
	}
	return nil
}

func (t *Transport) dialSession(c *connection, node topology.Node, lane Lane) (*session, error) {
	raw, err := t.options.Dial(c.context, node)
	if err != nil {
		return nil, err
	}
	config := t.newTLSConfig()
	config.ServerName = node.ID.String()
	t.offerHistory(config)
	s := &session{socket: newSocket(c, raw)}
	s.tls = tls.Client(s.socket, config)
	if err := s.handshake(c); err != nil {
		return nil, err
	}
	if s.peer != node.ID {
		return nil, fmt.Errorf("address %s presented certificate %q, expected %q", node.PeerAddress, GetCertificateName(s.peer), node.ID)
	}
	s.socket.lane = lane
	preface := []byte{byte(lane)}
	if err := s.write(preface); err != nil {
		return nil, err
	}
	_, err = io.ReadFull(s.tls, preface)
	return s, err
}

func (t *Transport) acceptConnections(listener net.Listener) {
	for {
		raw, err := listener.Accept()
		if err != nil {
			if t.context.Err() != nil || errors.Is(err, net.ErrClosed) {
				return
			}
			t.options.Logger.Warn("accepting a peer connection failed", "error", err)
			_ = wait.Sleep(t.context, acceptRetryDelay)
			continue
		}
		c := newConnection(t, nil)
		s := &session{socket: newSocket(c, raw)}
		if !t.startConnection(c, func() error { return t.serveAccepted(c, s) }) {
			_ = raw.Close()
			return
		}
	}
}

func (t *Transport) serveAccepted(c *connection, s *session) error {
	var historyID string
	config := t.newTLSConfig()
	captureHistory(config, &historyID)
	s.tls = tls.Server(s.socket, config)
	timeout := time.AfterFunc(acceptHandshakeTimeout, c.cancel)
	defer timeout.Stop()
	if err := s.handshake(c); err != nil {
		t.options.Logger.Debug("peer handshake failed", "address", s.socket.RemoteAddr(), "error", err)
		return err
	}
	if s.operator != nil {
		c.caller = &Caller{OperatorIdentity: *s.operator, Address: s.socket.RemoteAddr().String()}
	}
	c.dialer.Store(&dialerHistory{node: s.peer, historyID: historyID})
	if err := t.checkDialerHistory(c); err != nil {
		return err
	}
	preface := make([]byte, 1)
	if _, err := io.ReadFull(s.tls, preface); err != nil {
		return err
	}
	if s.socket.lane = Lane(preface[0]); s.socket.lane >= laneCount {
		return fmt.Errorf("lane %d is unknown", preface[0])
	}
	if err := s.write(preface); err != nil {
		return err
	}
	timeout.Stop()
	if dialer := (*t.peers.Load())[s.peer]; dialer != nil {
		// The peer runs, so stop waiting before dialing it.
		for lane := range laneCount {
			dialer.links[lane].resetBackoff()
		}
	}
	return c.serve(s)
}
