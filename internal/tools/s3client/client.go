// Package s3client is a minimal signed S3 client for load generation. It never
// retries and never follows a redirect, so one call is at most one request, and
// it allocates almost nothing, so it takes little CPU from the servers under test.
package s3client

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"sync"
	"syscall"
	"time"

	"github.com/epochstore/epochstore/internal/network/rawsocket"
)

// ErrNotSent marks a failure that certainly had no effect on the server.
var ErrNotSent = errors.New("request not sent")

const (
	// maxIdleTime is below the keep-alive timeout of common servers. Without
	// retries, a request on a connection that the server is closing would fail.
	maxIdleTime    = 10 * time.Second
	readBufferSize = 8 << 10
)

// DialFunc opens a TCP connection to a host:port address.
type DialFunc func(ctx context.Context, address string) (net.Conn, error)

// Options configures a Client.
type Options struct {
	Credentials Credentials
	Timeout     time.Duration // Of one request, including the connection setup.
	Dial        DialFunc      // Defaults to the operating system's TCP.
	TLS         *tls.Config   // For https endpoints; nil uses the system roots.
	ClockOffset time.Duration // Added to the time of each signature.
	// ReleaseDescriptors, if set, runs when the process has no file descriptor for a new connection. The client then dials once more.
	ReleaseDescriptors func()
}

// Client sends path-style requests to one endpoint. It is safe for concurrent
// use, opens one connection per concurrent request and starts no goroutine.
type Client struct {
	host    string
	address string
	useTLS  bool
	options Options

	mutex           sync.Mutex
	idleConnections []*connection // The most recently used is last.
}

// New returns a client for an endpoint URL such as http://127.0.0.1:9000.
func New(endpoint string, options Options) (*Client, error) {
	parsed, err := url.Parse(endpoint)
	if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return nil, fmt.Errorf("endpoint %q is not an http:// or https:// URL", endpoint)
	}
	if options.Timeout <= 0 {
		return nil, fmt.Errorf("timeout %v is not positive", options.Timeout)
	}
	if options.Dial == nil {
		options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			return rawsocket.Wrap(conn), err
		}
	}
	client := &Client{host: parsed.Host, address: parsed.Host, useTLS: parsed.Scheme == "https", options: options}
	if parsed.Port() == "" {
		client.address = net.JoinHostPort(parsed.Hostname(), parsed.Scheme)
	}
	if client.useTLS {
		client.options.TLS = new(tls.Config)
		if options.TLS != nil {
			client.options.TLS = options.TLS.Clone()
		}
		client.options.TLS.ServerName = parsed.Hostname()
	}
	return client, nil
}

// Do sends request and fills response. Any HTTP status is a nil error. Unless
// an error wraps ErrNotSent, the server may have executed the request.
func (c *Client) Do(request *Request, response *Response) error {
	now := time.Now()
	conn, err := c.acquireConnection(now)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	if err := conn.exchange(request, response, now.Add(c.options.ClockOffset), now.Add(c.options.Timeout)); err != nil {
		_ = conn.Close()
		// The other connections to a failed server are broken too.
		c.CloseIdleConnections()
		return err
	}
	if response.Header.ConnectionClose() {
		_ = conn.Close()
		return nil
	}
	conn.lastUsedAt = now
	c.mutex.Lock()
	c.idleConnections = append(c.idleConnections, conn)
	c.mutex.Unlock()
	return nil
}

// CloseIdleConnections closes every connection that has no request in flight.
func (c *Client) CloseIdleConnections() {
	c.mutex.Lock()
	connections := c.idleConnections
	c.idleConnections = nil
	c.mutex.Unlock()
	for _, conn := range connections {
		_ = conn.Close()
	}
}

func (c *Client) acquireConnection(now time.Time) (*connection, error) {
	for {
		c.mutex.Lock()
		last := len(c.idleConnections) - 1
		if last < 0 {
			c.mutex.Unlock()
			return c.dialConnection()
		}
		conn := c.idleConnections[last]
		c.idleConnections = c.idleConnections[:last]
		c.mutex.Unlock()
		if now.Sub(conn.lastUsedAt) < maxIdleTime {
			return conn, nil
		}
		_ = conn.Close()
	}
}

func (c *Client) dialConnection() (*connection, error) {
	ctx, cancel := context.WithTimeout(context.Background(), c.options.Timeout)
	defer cancel()
	conn, err := c.options.Dial(ctx, c.address)
	if errors.Is(err, syscall.EMFILE) && c.options.ReleaseDescriptors != nil {
		c.options.ReleaseDescriptors()
		conn, err = c.options.Dial(ctx, c.address)
	}
	if err != nil {
		return nil, err
	}
	if c.useTLS {
		tlsConn := tls.Client(conn, c.options.TLS)
		if err := tlsConn.HandshakeContext(ctx); err != nil {
			_ = conn.Close()
			return nil, err
		}
		conn = tlsConn
	}
	return &connection{
		Conn:   conn,
		reader: bufio.NewReaderSize(conn, readBufferSize),
		signer: signer{host: c.host, credentials: c.options.Credentials},
	}, nil
}
