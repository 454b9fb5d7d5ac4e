package memnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// windowSize is the number of unread bytes at which a writer blocks.
const windowSize = 1 << 20

// stream is one direction of a connection. The network's mutex guards it.
type stream struct {
	network                     *Network
	route                       route
	changed                     sync.Cond
	segments                    []segment
	unreadSize                  int
	readDeadline, writeDeadline time.Time
	isReaderClosed              bool
	isWriterClosed              bool
	isReset                     bool
}

type segment struct {
	data      []byte
	arrivesAt time.Time
}

func (n *Network) newStream(r route) *stream {
	s := &stream{network: n, route: r}
	s.changed.L = &n.mutex
	n.streams[s] = struct{}{}
	return s
}

// wait blocks until the stream changes or the earliest non-zero time of wakeTimes.
func (s *stream) wait(wakeTimes ...time.Time) {
	for _, wakeTime := range wakeTimes {
		if !wakeTime.IsZero() {
			timer := time.AfterFunc(time.Until(wakeTime), func() { s.update(func() {}) })
			defer timer.Stop()
		}
	}
	s.changed.Wait()
}

func (s *stream) update(change func()) {
	s.changed.L.Lock()
	defer s.changed.L.Unlock()
	change()
	s.changed.Broadcast()
}

func hasExpired(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

// connection is one end of a pair of streams.
type connection struct{ input, output *stream }

func (c *connection) Read(buffer []byte) (int, error) {
	s := c.input
	s.changed.L.Lock()
	defer s.changed.L.Unlock()
	for {
		var arrivesAt time.Time
		switch {
		case s.isReaderClosed:
			return 0, net.ErrClosed
		case s.isReset:
			return 0, syscall.ECONNRESET
		case hasExpired(s.readDeadline):
			return 0, os.ErrDeadlineExceeded
		case s.network.cuts[s.route]:
		case len(s.segments) == 0 && s.isWriterClosed:
			return 0, io.EOF
		case len(s.segments) == 0:
		case hasExpired(s.segments[0].arrivesAt):
			return s.consume(buffer), nil
		default:
			arrivesAt = s.segments[0].arrivesAt
		}
		s.wait(s.readDeadline, arrivesAt)
	}
}

func (s *stream) consume(buffer []byte) int {
	first := &s.segments[0]
	size := copy(buffer, first.data)
	if first.data = first.data[size:]; len(first.data) == 0 {
		*first = segment{}
		s.segments = s.segments[1:]
	}
	s.unreadSize -= size
	s.changed.Broadcast()
	return size
}

func (c *connection) Write(data []byte) (int, error) {
	s := c.output
	s.changed.L.Lock()
	defer s.changed.L.Unlock()
	for {
		switch {
		case s.isWriterClosed:
			return 0, net.ErrClosed
		case s.isReset, s.isReaderClosed && !s.network.cuts[s.route] && !s.network.cuts[s.route.reverse()]:
			return 0, syscall.ECONNRESET
		case hasExpired(s.writeDeadline):
			return 0, os.ErrDeadlineExceeded
		case len(data) == 0:
			return 0, nil
		case s.unreadSize < windowSize:
			s.segments = append(s.segments, segment{data: bytes.Clone(data), arrivesAt: s.network.queueBytesLocked(s.route, len(data)).Add(s.network.delays[s.route])})
			s.unreadSize += len(data)
			s.changed.Broadcast()
			return len(data), nil
		}
		s.wait(s.writeDeadline)
	}
}

func (c *connection) Close() error {
	c.input.changed.L.Lock()
	defer c.input.changed.L.Unlock()
	c.closeLocked()
	return nil
}

func (c *connection) closeLocked() {
	c.input.isReaderClosed, c.output.isWriterClosed = true, true
	for _, s := range []*stream{c.input, c.output} {
		s.changed.Broadcast()
		if s.isReaderClosed && s.isWriterClosed {
			delete(s.network.streams, s)
		}
	}
}

func (c *connection) LocalAddr() net.Addr  { return hostAddress(c.output.route.from) }
func (c *connection) RemoteAddr() net.Addr { return hostAddress(c.output.route.to) }

func (c *connection) SetDeadline(deadline time.Time) error {
	_ = c.SetReadDeadline(deadline)
	return c.SetWriteDeadline(deadline)
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.input.update(func() { c.input.readDeadline = deadline })
	return nil
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	c.output.update(func() { c.output.writeDeadline = deadline })
	return nil
}
