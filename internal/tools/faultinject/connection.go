package faultinject

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxPacketSize and maxPacketsInFlight bound the data on a delayed connection, as a TCP window does.
	maxPacketSize      = 32 << 10
	maxPacketsInFlight = 1024
	// maxSendQueue is how far ahead of a capped link a writer may run. It absorbs timer granularity.
	maxSendQueue = 2 * time.Millisecond
)

// connection applies the faults of one link and one node to its writes.
type connection struct {
	net.Conn
	link      *link
	nodeDelay *atomic.Int64

	writeMutex   sync.Mutex
	hasLostBytes bool
	delayed      chan packet // Nil until the first delayed write; used for all later writes.

	closeOnce sync.Once
	closed    chan struct{}
}

type packet struct {
	data      []byte
	deliverAt time.Time
}

func (c *connection) getDelay() time.Duration {
	return time.Duration(c.link.delay.Load() + c.nodeDelay.Load())
}

func (c *connection) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	switch {
	case c.hasLostBytes || c.link.isCut.Load():
		return c.discardWrite(data)
	case c.delayed == nil && c.getDelay() == 0 && c.link.bytesPerSecond.Load() == 0:
		return c.Conn.Write(data)
	default:
		return c.delayWrite(data)
	}
}

// discardWrite drops data silently. The stream then has a gap, so the connection closes when the cut ends.
func (c *connection) discardWrite(data []byte) (int, error) {
	if !c.hasLostBytes {
		c.hasLostBytes = true
		go func() {
			for c.link.isCut.Load() {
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

func (c *connection) delayWrite(data []byte) (int, error) {
	if c.delayed == nil {
		c.delayed = make(chan packet, maxPacketsInFlight)
		go c.deliverPackets()
	}
	for chunk := range slices.Chunk(slices.Clone(data), maxPacketSize) {
		sentAt := c.link.reserve(len(chunk), time.Now())
		select {
		case c.delayed <- packet{chunk, sentAt.Add(c.getDelay())}:
		case <-c.closed:
			return 0, net.ErrClosed
		}
		if !c.sleep(time.Until(sentAt) - maxSendQueue) {
			return 0, net.ErrClosed
		}
	}
	return len(data), nil
}

func (c *connection) deliverPackets() {
	for {
		select {
		case next := <-c.delayed:
			if !c.sleep(time.Until(next.deliverAt)) {
				return
			}
			if _, err := c.Conn.Write(next.data); err != nil {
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
