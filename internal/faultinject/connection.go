package faultinject

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// maxDelayedWrites bounds the writes in flight on a delayed connection, as a TCP window does.
	// A TLS record has at most 16 KiB, so the window is at most 16 MiB.
	maxDelayedWrites = 1024
	// maxSendQueue is how far ahead of a capped link a writer may run. It absorbs timer granularity.
	maxSendQueue = 2 * time.Millisecond
)

// connection applies the faults of one link to its writes. As with TLS, which it carries, the first
// Read of an accepted connection precedes its first Write, and Writes do not overlap.
type connection struct {
	net.Conn
	network *Network
	link    atomic.Pointer[link] // Nil until the remote site is known.

	hasLostBytes bool
	delayed      chan delayedWrite // Nil until the first delayed write; used for all later writes.

	closeOnce sync.Once
	closed    chan struct{}
}

type delayedWrite struct {
	data      []byte
	deliverAt time.Time
}

func newConnection(socket net.Conn, network *Network) *connection {
	return &connection{Conn: socket, network: network, closed: make(chan struct{})}
}

func (c *connection) Read(buffer []byte) (int, error) {
	if c.link.Load() != nil || len(buffer) == 0 {
		return c.Conn.Read(buffer)
	}
	if _, err := c.Conn.Read(buffer[:1]); err != nil {
		return 0, err
	}
	if site := topology.Site(buffer[0]); site < siteCount {
		c.link.Store(&c.network.Table.state.links[c.network.Site][site])
		return c.Conn.Read(buffer)
	}
	c.link.Store(new(link))
	return 1, nil
}

func (c *connection) Write(data []byte) (int, error) {
	link := c.link.Load()
	switch {
	case link == nil:
		return c.Conn.Write(data)
	case c.hasLostBytes || link.isCut.Load():
		return c.discard(link, data)
	case c.delayed == nil && link.delay.Load() == 0 && link.bytesPerSecond.Load() == 0:
		return c.Conn.Write(data)
	default:
		return c.writeDelayed(link, data)
	}
}

// discard drops data silently. The stream then has a gap, so the connection closes when the cut ends.
func (c *connection) discard(link *link, data []byte) (int, error) {
	if !c.hasLostBytes {
		c.hasLostBytes = true
		go func() {
			for link.isCut.Load() {
				if !c.sleep(pollInterval) {
					return
				}
			}
			_ = c.Close()
		}()
	}
	select {
	case <-c.closed:
		return 0, net.ErrClosed
	default:
		return len(data), nil
	}
}

func (c *connection) writeDelayed(link *link, data []byte) (int, error) {
	if c.delayed == nil {
		c.delayed = make(chan delayedWrite, maxDelayedWrites)
		go c.deliverDelayed()
	}
	sentAt := link.reserve(len(data), time.Now())
	select {
	case c.delayed <- delayedWrite{slices.Clone(data), sentAt.Add(time.Duration(link.delay.Load()))}:
	case <-c.closed:
		return 0, net.ErrClosed
	}
	if !c.sleep(time.Until(sentAt) - maxSendQueue) {
		return 0, net.ErrClosed
	}
	return len(data), nil
}

func (c *connection) deliverDelayed() {
	for {
		select {
		case write := <-c.delayed:
			if !c.sleep(time.Until(write.deliverAt)) {
				return
			}
			if _, err := c.Conn.Write(write.data); err != nil {
				_ = c.Close()
				return
			}
		case <-c.closed:
			return
		}
	}
}

// sleep waits for duration. It returns false if the connection closes first.
func (c *connection) sleep(duration time.Duration) bool {
	if duration <= 0 {
		return true
	}
	select {
	case <-time.After(duration):
		return true
	case <-c.closed:
		return false
	}
}

func (c *connection) Close() error {
	c.closeOnce.Do(func() { close(c.closed) })
	return c.Conn.Close()
}
