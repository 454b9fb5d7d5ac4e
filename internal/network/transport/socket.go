package transport

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
)

// maxSocketWriteSize bounds the plaintext that is encrypted for one system
// call, so that the ciphertext is still in the cache when the kernel copies it.
const maxSocketWriteSize = 256 << 10

// socket lies between crypto/tls and the network. It counts traffic and
// gathers TLS records, which crypto/tls would write 16 KiB at a time.
type socket struct {
	net.Conn
	owner *connection
	lane  Lane // Set during the handshake.

	// writeMutex orders the writer goroutine against the reader, which writes
	// TLS alerts. It is never held while the network blocks.
	writeMutex sync.Mutex
	isCorked   bool
	corked     []byte
}

// newSocket wraps raw and closes it when owner closes.
func newSocket(owner *connection, raw net.Conn) *socket {
	context.AfterFunc(owner.context, func() { _ = raw.Close() })
	owner.hasSocket.Store(true)
	return &socket{Conn: raw, owner: owner}
}

func (s *socket) Read(buffer []byte) (int, error) {
	size, err := s.Conn.Read(buffer)
	if size > 0 {
		s.owner.hasReceived.Store(true)
		s.owner.isAwaitingBytes.Store(false)
		s.countBytes(&s.owner.transport.counters.bytesReceived, size)
	}
	return size, err
}

func (s *socket) Write(data []byte) (int, error) {
	s.writeMutex.Lock()
	if s.isCorked {
		s.corked = append(s.corked, data...)
		s.writeMutex.Unlock()
		return len(data), nil
	}
	s.writeMutex.Unlock()
	return s.writeThrough(data)
}

// cork makes Write buffer its data until uncork.
func (s *socket) cork() {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.isCorked, s.corked = true, s.corked[:0]
}

func (s *socket) uncork() error {
	s.writeMutex.Lock()
	s.isCorked = false
	s.writeMutex.Unlock()
	_, err := s.writeThrough(s.corked)
	return err
}

func (s *socket) writeThrough(data []byte) (int, error) {
	counters := &s.owner.transport.counters
	counters.socketWrites.Add(1)
	s.countBytes(&counters.bytesSent, len(data))
	return s.Conn.Write(data)
}

func (s *socket) countBytes(total *atomic.Uint64, size int) {
	total.Add(uint64(size))
	if s.lane != LaneReplication && s.lane != LaneBackground {
		s.owner.transport.counters.foregroundBytes.Add(uint64(size))
	}
}
