package httpconn

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/epochstore/epochstore/internal/object"
)

// The limits of a client's connection.
const (
	// IdleTimeout exceeds that of common clients, so that they close first and
	// never send a request on a connection that is being closed.
	IdleTimeout = 5 * time.Minute
	MaxCount    = 8192

	// progressSize is how much of a body must move within Set.Timeout.
	progressSize = 64 << 10
	// maxLagFactor is how far a download may fall behind that rate, in multiples of Set.Timeout.
	maxLagFactor = 2
	// A proxy buffers megabytes for a slow client, and then reads nothing for minutes.
	// So maxOverdueWrites downloads at a time may fall behind by IdleTimeout.
	maxOverdueWrites = 64
	// writesPerTimeout is how often a blocked write is repeated. Linux wakes it only once a third
	// of the send buffer is free, which hides more than a megabyte of a slow client's progress.
	writesPerTimeout = 30
	// maxBufferedBytes exceeds the gateway's budget for downloads, which count too.
	maxBufferedBytes = 192 << 20
	// Large bodies are read in slices of BulkSliceSize bytes, because each is then copied and hashed.
	BulkSliceSize = 256 << 10
	lingerTimeout = 2 * time.Second
	acceptBackoff = 100 * time.Millisecond
)

// Connection times out a client that stops reading. fasthttp's own write
// timeout covers a whole response, which is useless for large objects.
type Connection struct {
	net.Conn
	set      *Set
	writeLag time.Duration // How far the client is behind the minimum rate. Only Write uses it.

	// IsBusy is set while a read or an authenticated write is being handled.
	IsBusy atomic.Bool
	// lastUse is Set.clock as of the accept or the last write.
	lastUse atomic.Uint64
	// HasUnreadBody makes Close wait for the client to read the response.
	HasUnreadBody atomic.Bool
}

// GetConnection returns the connection of a request, which a listener of Set.WrapListener must have accepted.
func GetConnection(http *fasthttp.RequestCtx) *Connection {
	connection := http.Conn()
	if encrypted, ok := connection.(*tls.Conn); ok {
		connection = encrypted.NetConn()
	}
	return connection.(*Connection)
}

// Write fails once the client is too far behind a rate of progressSize bytes per timeout.
func (c *Connection) Write(data []byte) (int, error) {
	if size := int64(len(data)); size > object.MaxSmallBodySize {
		c.set.bufferedBytes.Add(size)
		defer c.set.bufferedBytes.Add(-size)
	}
	c.lastUse.Store(c.set.clock.Load())
	isOverdue := false
	for total, interval := 0, c.set.Timeout/writesPerTimeout; ; {
		if err := c.SetWriteDeadline(time.Now().Add(interval)); err != nil {
			return total, err
		}
		count, err := c.Conn.Write(data[total:])
		total += count
		c.writeLag = max(0, c.writeLag-time.Duration(count)*(c.set.Timeout/progressSize))
		if !errors.Is(err, os.ErrDeadlineExceeded) || c.writeLag >= IdleTimeout {
			return total, err
		}
		if !isOverdue && c.writeLag >= maxLagFactor*c.set.Timeout {
			isOverdue = true
			defer c.set.overdueWriteCount.Add(-1)
			if c.set.overdueWriteCount.Add(1) > maxOverdueWrites {
				return total, err
			}
		}
		if c.writeLag += interval; count > 0 {
			c.lastUse.Store(c.set.clock.Load())
		}
	}
}

// Close first discards input for a moment if the client may still be sending.
// Closing a socket with unread data sends a reset, which can destroy the
// response before the client has read it.
func (c *Connection) Close() error {
	if halfCloser, ok := c.Conn.(interface{ CloseWrite() error }); ok && c.HasUnreadBody.Load() {
		if halfCloser.CloseWrite() == nil {
			c.discardInput()
		}
	}
	c.set.removeConnection(c)
	return c.Conn.Close()
}

// discardInput reads for up to lingerTimeout, not counting the waits for the throttle.
func (c *Connection) discardInput() {
	for remaining := lingerTimeout; remaining > 0; {
		c.set.Throttle.YieldProcessor()
		start := time.Now()
		_ = c.SetReadDeadline(start.Add(remaining)) // If it fails, so does the read.
		if _, err := io.CopyN(io.Discard, c.Conn, BulkSliceSize); err != nil {
			return
		}
		remaining -= time.Since(start)
	}
}
