package httpconn

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
)

// Set holds the open connections of a Server.
type Set struct {
	Timeout  time.Duration      // For each progressSize bytes.
	Throttle admission.Throttle // Of the reads of large bodies.
	Logger   *slog.Logger

	mutex   sync.Mutex
	members map[*Connection]struct{}
	clock   atomic.Uint64 // Counts accepted connections.
	// bufferedBytes is the size of the large writes and XML documents that wait
	// for their clients. The gateway bounds bodies; this bounds documents.
	bufferedBytes atomic.Int64
	// overdueWriteCount is the number of writes whose clients are behind by more than maxLagFactor.
	overdueWriteCount atomic.Int64
}

// WrapListener returns a listener whose connections are members of s. Once ctx has ended, a failure to accept is final.
func (s *Set) WrapListener(ctx context.Context, listener net.Listener) net.Listener {
	return &clientListener{Listener: listener, ctx: ctx, set: s}
}

// clientListener wraps accepted connections and bounds their number.
type clientListener struct {
	net.Listener
	ctx context.Context
	set *Set
}

func (l *clientListener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) || err != nil && l.ctx.Err() != nil {
			return nil, io.EOF
		}
		if err != nil { // fasthttp would stop serving for good, even after EMFILE.
			l.set.Logger.Warn("cannot accept an S3 connection", "error", err)
			time.Sleep(acceptBackoff)
			continue
		}
		connection := &Connection{Conn: accepted, set: l.set}
		if l.set.addConnection(connection, MaxCount) {
			return connection, nil
		}
		_ = accepted.Close()
	}
}

// CheckMemory refuses to buffer size more bytes for a client if slow clients
// already hold maxBufferedBytes. It never refuses a small request.
func (s *Set) CheckMemory(size int64) error {
	if size > object.MaxSmallBodySize && s.bufferedBytes.Load() > maxBufferedBytes {
		return gateway.ErrOverloaded
	}
	return nil
}

// AddBufferedBytes changes the size of the documents that CheckMemory counts.
func (s *Set) AddBufferedBytes(change int64) { s.bufferedBytes.Add(change) }

// addConnection reports whether connection fits within limit. At the limit it
// closes the least recently used connection that is not busy, so that idle and
// stalled clients cannot lock others out.
func (s *Set) addConnection(connection *Connection, limit int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.members) >= limit {
		var oldest *Connection
		for member := range s.members {
			if !member.IsBusy.Load() && (oldest == nil || member.lastUse.Load() < oldest.lastUse.Load()) {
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
		s.members = make(map[*Connection]struct{})
	}
	connection.lastUse.Store(s.clock.Add(1))
	s.members[connection] = struct{}{}
	return true
}

func (s *Set) removeConnection(connection *Connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.members, connection)
}

// CountConnections returns the number of open connections.
func (s *Set) CountConnections() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.members)
}

// CloseAll closes every connection at once.
func (s *Set) CloseAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for member := range s.members {
		_ = member.Conn.Close()
	}
}
