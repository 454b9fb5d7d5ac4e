package s3

import (
	"net"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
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
	for name, test := range map[string]struct {
		bytesPerSecond                              int
		awaitsProxy, isShuttingDown, expectsTimeout bool
	}{
		"fast":                    {bytesPerSecond: 64 << 10},
		"slow":                    {bytesPerSecond: 16 << 10, awaitsProxy: true},
		"slowest":                 {bytesPerSecond: progressSize / 30, awaitsProxy: true},
		"stalled":                 {bytesPerSecond: 1, awaitsProxy: true, expectsTimeout: true},
		"slow without the header": {bytesPerSecond: 16 << 10, expectsTimeout: true},
		"slow during a shutdown":  {bytesPerSecond: 16 << 10, awaitsProxy: true, isShuttingDown: true, expectsTimeout: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			socket := &proxySocket{fullSocket{bytesPerSecond: test.bytesPerSecond, filledAt: time.Now()}}
			connection := &clientConnection{Conn: socket, set: new(connectionSet), timeout: defaultClientTimeout, awaitsProxy: test.awaitsProxy, isShuttingDown: new(atomic.Bool)}
			connection.isShuttingDown.Store(test.isShuttingDown)
			if _, err := connection.Write(make([]byte, 1<<20)); (err != nil) != test.expectsTimeout {
				t.Errorf("%s: Write = %v, expected a timeout: %t", name, err, test.expectsTimeout)
			}
		})
	}
}
