package s3

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
)

const (
	// progressSize is how much of a body must move within Options.ClientTimeout.
	progressSize  = 64 << 10
	lingerTimeout = 2 * time.Second
	acceptBackoff = 100 * time.Millisecond
)

// clientListener wraps accepted connections and bounds their number.
type clientListener struct {
	net.Listener
	server *Server
}

func (l *clientListener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) || err != nil && l.server.ctx.Err() != nil {
			return nil, io.EOF
		}
		if err != nil { // fasthttp would stop serving for good, even after EMFILE.
			l.server.options.Logger.Warn("cannot accept an S3 connection", "error", err)
			time.Sleep(acceptBackoff)
			continue
		}
		connection := &clientConnection{Conn: accepted, set: &l.server.connections, timeout: l.server.options.ClientTimeout}
		if l.server.connections.addConnection(connection, maxConnectionCount) {
			return connection, nil
		}
		_ = accepted.Close()
	}
}

// clientConnection times out a client that stops reading. fasthttp's own write
// timeout covers a whole response, which is useless for large objects.
type clientConnection struct {
	net.Conn
	set     *connectionSet
	timeout time.Duration

	// isBusy is set while an authorized operation runs.
	isBusy atomic.Bool
	// lastUse is connectionSet.clock as of the accept or the last write.
	lastUse atomic.Uint64
	// hasUnreadBody makes Close wait for the client to read the response.
	hasUnreadBody atomic.Bool
}

func getConnection(http *fasthttp.RequestCtx) *clientConnection {
	connection := http.Conn()
	if encrypted, ok := connection.(*tls.Conn); ok {
		connection = encrypted.NetConn()
	}
	return connection.(*clientConnection)
}

// Write fails if less than progressSize bytes are sent within the timeout.
func (c *clientConnection) Write(data []byte) (int, error) {
	for total := 0; ; {
		c.lastUse.Store(c.set.clock.Load())
		if err := c.SetWriteDeadline(time.Now().Add(c.timeout)); err != nil {
			return total, err
		}
		count, err := c.Conn.Write(data[total:])
		total += count
		if count < progressSize || !errors.Is(err, os.ErrDeadlineExceeded) {
			return total, err
		}
	}
}

// Close first discards input for a moment if the client may still be sending.
// Closing a socket with unread data sends a reset, which can destroy the
// response before the client has read it.
func (c *clientConnection) Close() error {
	if halfCloser, ok := c.Conn.(interface{ CloseWrite() error }); ok && c.hasUnreadBody.Load() {
		if halfCloser.CloseWrite() == nil && c.SetReadDeadline(time.Now().Add(lingerTimeout)) == nil {
			_, _ = io.Copy(io.Discard, c.Conn)
		}
	}
	c.set.removeConnection(c)
	return c.Conn.Close()
}

// connectionSet holds the open connections of a Server.
type connectionSet struct {
	mutex   sync.Mutex
	members map[*clientConnection]struct{}
	clock   atomic.Uint64 // Counts accepted connections.
}

// addConnection reports whether connection fits within limit. At the limit it
// closes the least recently used connection that is not busy, so that idle and
// stalled clients cannot lock others out.
func (s *connectionSet) addConnection(connection *clientConnection, limit int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.members) >= limit {
		var oldest *clientConnection
		for member := range s.members {
			if !member.isBusy.Load() && (oldest == nil || member.lastUse.Load() < oldest.lastUse.Load()) {
				oldest = member
			}
		}
		if oldest == nil {
			return false
		}
		delete(s.members, oldest)
		_ = oldest.Conn.Close()
	}
	if s.members == nil {
		s.members = make(map[*clientConnection]struct{})
	}
	connection.lastUse.Store(s.clock.Add(1))
	s.members[connection] = struct{}{}
	return true
}

func (s *connectionSet) removeConnection(connection *clientConnection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.members, connection)
}

func (s *connectionSet) countConnections() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.members)
}

func (s *connectionSet) closeAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for member := range s.members {
		_ = member.Conn.Close()
	}
}
