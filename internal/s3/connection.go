package s3

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sys/unix"

	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler"
)

const (
	// progressSize is how much of a body must move within Options.ClientTimeout.
	progressSize = 64 << 10
	// maxBufferedBytes exceeds the gateway's budget for downloads, which count too.
	maxBufferedBytes = 192 << 20
	// Large bodies are read in slices of bulkSliceSize bytes, because each is then copied and hashed.
	bulkSliceSize      = 256 << 10
	bulkSlotsPerThread = 2
	lingerTimeout      = 2 * time.Second
	// writeRetryTimeout is the duration of the write that measures a client's progress after a timeout.
	writeRetryTimeout = 100 * time.Millisecond
	// proxyTimeout replaces Options.ClientTimeout for a download through a proxy that times out its clients. It exceeds
	// twice the "timeout client" of haproxy.cfg, because the proxy may have to read twice before its TCP window opens.
	proxyTimeout  = 30 * time.Minute
	acceptBackoff = 100 * time.Millisecond
	// evictionSampleSize bounds the work of each accept in a flood of connections.
	evictionSampleSize = 128
)

// clientListener wraps accepted connections and bounds their number.
type clientListener struct {
	net.Listener
	server *Server
	// epoch is a lower bound for the epoch in which each connection in the listen backlog was opened.
	epoch object.Epoch
}

// advanceEpoch raises l.epoch to the current epoch if the listen backlog is empty.
func (l *clientListener) advanceEpoch() {
	if epoch := l.server.control.GetConfiguration().Epoch; epoch > l.epoch && !hasPendingInput(l.Listener) {
		l.epoch = epoch
	}
}

// hasPendingInput reports whether the kernel holds a connection for socket, if that is a listener, or else data
// or a close. It returns true on an error, and false for a socket without a file descriptor.
func hasPendingInput(socket io.Closer) (isPending bool) {
	kernelSocket, hasDescriptor := socket.(syscall.Conn)
	if !hasDescriptor {
		return false
	}
	raw, err := kernelSocket.SyscallConn()
	if err != nil {
		return true
	}
	err = raw.Control(func(descriptor uintptr) {
		readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
		isPending = err != nil || readyCount > 0
	})
	return err != nil || isPending
}

func (l *clientListener) Accept() (net.Conn, error) {
	for {
		l.advanceEpoch()
		accepted, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) || (err != nil && l.server.ctx.Err() != nil) {
			return nil, io.EOF
		}
		if err != nil { // fasthttp would stop serving for good, even after EMFILE.
			l.server.options.Logger.Warn("cannot accept an S3 connection", "error", err)
			time.Sleep(acceptBackoff)
			continue
		}
		connection := &clientConnection{Conn: accepted, set: &l.server.connections, throttle: l.server.throttle, timeout: l.server.options.ClientTimeout, epoch: l.epoch}
		connection.isShuttingDown = &l.server.isShuttingDown
		if l.server.options.TLSConfig != nil {
			connection.checkHealth = l.server.checkPrimaryHealth
		}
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
	set      *connectionSet
	throttle scheduler.Throttle
	timeout  time.Duration
	// awaitsProxy applies proxyTimeout to the current response, until isShuttingDown is set.
	awaitsProxy    bool
	isShuttingDown *atomic.Bool
	checkHealth    func() error // Set on an HTTPS port, until the first Read.
	// epoch is the listener's at the accept, and then the latest in which a probe found the connection open.
	// A request can wait in the socket for any time, as while the process is paused, so it may date from this epoch.
	epoch object.Epoch

	// isBusy is set while a read or an authenticated write is being handled.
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
	if size := int64(len(data)); size > object.MaxSmallBodySize {
		c.set.bufferedBytes.Add(size)
		defer c.set.bufferedBytes.Add(-size)
	}
	for total, stallDuration := 0, time.Duration(0); ; {
		c.lastUse.Store(c.set.clock.Load())
		count, err := c.writeWithTimeout(data[total:], c.timeout)
		if count < progressSize && errors.Is(err, os.ErrDeadlineExceeded) {
			// The kernel wakes a blocked write only once a third of the send buffer is free. A new write takes any free space.
			var retriedCount int
			retriedCount, err = c.writeWithTimeout(data[total+count:], writeRetryTimeout)
			count += retriedCount
		}
		total += count
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return total, err
		}
		if count >= progressSize {
			stallDuration = 0
		} else if stallDuration += c.timeout; !c.awaitsProxy || stallDuration >= proxyTimeout || c.isShuttingDown.Load() {
			return total, err
		}
	}
}

func (c *clientConnection) writeWithTimeout(data []byte, timeout time.Duration) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(timeout)); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}

// Close first discards input for a moment if the client may still be sending.
// Closing a socket with unread data sends a reset, which can destroy the
// response before the client has read it.
func (c *clientConnection) Close() error {
	if halfCloser, ok := c.Conn.(interface{ CloseWrite() error }); ok && c.hasUnreadBody.Load() {
		if halfCloser.CloseWrite() == nil {
			c.discardInput()
		}
	}
	c.set.removeConnection(c)
	return c.Conn.Close()
}

// discardInput reads for up to lingerTimeout, not counting the waits for the throttle.
func (c *clientConnection) discardInput() {
	for remaining := lingerTimeout; remaining > 0; {
		c.throttle.YieldProcessor()
		start := time.Now()
		_ = c.SetReadDeadline(start.Add(remaining)) // If it fails, so does the read.
		if _, err := io.CopyN(io.Discard, c.Conn, bulkSliceSize); err != nil {
			return
		}
		remaining -= time.Since(start)
	}
}

// connectionSet holds the open connections of a Server.
type connectionSet struct {
	mutex   sync.Mutex
	members map[*clientConnection]struct{}
	clock   atomic.Uint64 // Counts accepted connections.
	// bufferedBytes is the size of the large writes and XML documents that wait
	// for their clients. The gateway bounds bodies; this bounds documents.
	bufferedBytes atomic.Int64
}

// checkMemory refuses to buffer size more bytes for a client if slow clients
// already hold maxBufferedBytes. It never refuses a small request.
func (s *connectionSet) checkMemory(size int64) error {
	if size > object.MaxSmallBodySize && s.bufferedBytes.Load() > maxBufferedBytes {
		return gateway.ErrOverloaded
	}
	return nil
}

// addConnection reports whether connection fits within limit. At the limit it
// closes the least recently used of a sample of the connections that are not busy,
// so that idle and
// stalled clients cannot lock others out.
func (s *connectionSet) addConnection(connection *clientConnection, limit int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.members) >= limit {
		var oldest *clientConnection
		sampleCount := 0
		for member := range s.members {
			if member.isBusy.Load() {
				continue
			}
			if oldest == nil || member.lastUse.Load() < oldest.lastUse.Load() {
				oldest = member
			}
			if sampleCount++; sampleCount == evictionSampleSize {
				break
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
