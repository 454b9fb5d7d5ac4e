package s3

import (
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/tools/knownbug"
)

// fullSocket has a full send buffer. Like Linux, it accepts what fits when a write
// begins, but wakes a blocked write only once a large part of the buffer is free.
type fullSocket struct {
	net.Conn
	bytesPerSecond   int
	filledAt, expiry time.Time
}

func (s *fullSocket) SetWriteDeadline(deadline time.Time) error {
	s.expiry = deadline
	return nil
}

func (s *fullSocket) Write(data []byte) (int, error) {
	count := min(len(data), int(time.Since(s.filledAt).Seconds())*s.bytesPerSecond)
	if s.filledAt = time.Now(); count == len(data) {
		return count, nil
	}
	time.Sleep(time.Until(s.expiry))
	return count, os.ErrDeadlineExceeded
}

func TestWriteTimesOutOnlyIfTheClientMakesNoProgress(t *testing.T) {
	for bytesPerSecond, expectsTimeout := range map[int]bool{0: true, 1 << 10: true, 15 << 10: false} {
		synctest.Test(t, func(t *testing.T) {
			socket := &fullSocket{bytesPerSecond: bytesPerSecond, filledAt: time.Now()}
			connection := &clientConnection{Conn: socket, set: new(connectionSet), timeout: defaultClientTimeout}
			if _, err := connection.Write(make([]byte, 1<<20)); (err != nil) != expectsTimeout {
				t.Errorf("Write at %d bytes per second = %v, expected a timeout: %t", bytesPerSecond, err, expectsTimeout)
			}
		})
	}
}

// proxySocket leads to a proxy that reads nothing until its client has taken a third of a send buffer of 4 MiB.
type proxySocket struct {
	fullSocket
}

func (s *proxySocket) Write(data []byte) (int, error) {
	if readAt := s.filledAt.Add(time.Duration((4<<20)/3/s.bytesPerSecond) * time.Second); readAt.Before(s.expiry) {
		time.Sleep(time.Until(readAt))
		s.filledAt = time.Now()
		return len(data), nil
	}
	time.Sleep(time.Until(s.expiry))
	return 0, os.ErrDeadlineExceeded
}

func TestSlowDownloadThroughAProxyContinues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		write := func(bytesPerSecond int) error {
			socket := &proxySocket{fullSocket{bytesPerSecond: bytesPerSecond, filledAt: time.Now()}}
			_, err := (&clientConnection{Conn: socket, set: new(connectionSet), timeout: defaultClientTimeout}).Write(make([]byte, 1<<20))
			return err
		}
		if err := write(64 << 10); err != nil {
			t.Fatalf("Write at 64 KiB/s = %v, expected no error", err)
		}
		knownbug.ExpectFailure(t, "client3-02", write(16<<10))
	})
}
