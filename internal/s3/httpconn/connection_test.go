package httpconn

import (
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// linuxSocket models a TCP socket on Linux. A write takes whatever fits in the send
// buffer, but a blocked writer is woken only once a third of that buffer is free.
type linuxSocket struct {
	net.Conn
	bytesPerSecond, freeBytes int
	deadline                  time.Time
}

const (
	sendBufferSize = 4 << 20
	clientTimeout  = 30 * time.Second
)

func (s *linuxSocket) SetWriteDeadline(deadline time.Time) error {
	s.deadline = deadline
	return nil
}

func (s *linuxSocket) Write(data []byte) (total int, err error) {
	for {
		count := min(s.freeBytes, len(data)-total)
		if total, s.freeBytes = total+count, s.freeBytes-count; total == len(data) {
			return total, nil
		}
		for ; s.freeBytes < sendBufferSize/3; s.freeBytes += s.bytesPerSecond {
			if time.Until(s.deadline) <= 0 {
				return total, os.ErrDeadlineExceeded
			}
			time.Sleep(time.Second)
		}
	}
}

func TestDownloadFailsOnlyBelowTheMinimumRate(t *testing.T) {
	for bytesPerSecond, expectsSuccess := range map[int]bool{0: false, 1000: false, 3000: true, 15_000: true, 30_000: true} {
		synctest.Test(t, func(t *testing.T) {
			socket := &linuxSocket{bytesPerSecond: bytesPerSecond, freeBytes: sendBufferSize}
			connection := &Connection{Conn: socket, set: &Set{Timeout: clientTimeout}}
			var err error
			for index := 0; index < 8 && err == nil; index++ {
				_, err = connection.Write(make([]byte, sendBufferSize/4))
			}
			if (err == nil) != expectsSuccess {
				t.Errorf("at %d bytes a second, Write returned %v, expected success: %t", bytesPerSecond, err, expectsSuccess)
			}
		})
	}
}

func TestOnlyFewDownloadsMayPauseForMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connectionCount = 2 * maxOverdueWrites
		set, failures := &Set{Timeout: clientTimeout}, make(chan error, connectionCount)
		for range connectionCount {
			go func() {
				_, err := (&Connection{Conn: new(linuxSocket), set: set}).Write([]byte("body"))
				failures <- err
			}()
		}
		for _, expectedCount := range []int{connectionCount - maxOverdueWrites, connectionCount} {
			if time.Sleep(IdleTimeout * 2 / 3); len(failures) != expectedCount {
				t.Errorf("%d writes have failed, expected %d", len(failures), expectedCount)
			}
		}
	})
}

func TestFullConnectionSetEvictsOldestIdleConnection(t *testing.T) {
	var set Set
	connections := make([]*Connection, 5)
	for index := range connections {
		local, _ := net.Pipe()
		connections[index] = &Connection{Conn: local, set: &set}
	}
	for _, connection := range connections[:3] {
		set.addConnection(connection, 3)
	}
	connections[0].IsBusy.Store(true)
	if !set.addConnection(connections[3], 3) {
		t.Fatal("a connection was refused although two were idle")
	}
	if _, isMember := set.members[connections[1]]; isMember || set.CountConnections() != 3 {
		t.Fatalf("the oldest idle connection is still among the %d members", set.CountConnections())
	}
	connections[2].IsBusy.Store(true)
	connections[3].IsBusy.Store(true)
	if set.addConnection(connections[4], 3) {
		t.Fatal("a connection was admitted although all three were busy")
	}
}
