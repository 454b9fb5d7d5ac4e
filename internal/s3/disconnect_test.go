package s3

import (
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

// Virtual time stops for good if a write waits for a mutex that the probe holds.
func TestConcurrentWritesShareOneDisconnectProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection, client := net.Pipe()
		r := &request{server: new(Server), http: new(fasthttp.RequestCtx)}
		r.http.Init2(connection, nil, false)
		time.AfterFunc(disconnectProbeTimeout/2, func() { _ = client.Close() })
		var writes sync.WaitGroup
		for range 3 {
			writes.Go(func() {
				if !r.HasDisconnectedBefore(2) {
					t.Error("HasDisconnectedBefore = false for a client that closed during the probe")
				}
			})
		}
		writes.Wait()
	})
}

// A write is sent again after its body has been copied to the new primary, which can take minutes.
func TestLaterAttemptOfAWriteProbesAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection, client := net.Pipe()
		r := &request{server: new(Server), http: new(fasthttp.RequestCtx)}
		r.http.Init2(connection, nil, false)
		if r.HasDisconnectedBefore(2) {
			t.Fatal("HasDisconnectedBefore = true for a connected client")
		}
		_ = client.Close()
		time.Sleep(time.Second)
		if !r.HasDisconnectedBefore(2) {
			t.Error("HasDisconnectedBefore = false for a client that closed after the first probe")
		}
	})
}

// stalledConnection lets its first read deadline expire before the read, as a pause of the process does.
type stalledConnection struct {
	*net.TCPConn
	hasStalled bool
}

func (c *stalledConnection) SetReadDeadline(deadline time.Time) error {
	if !c.hasStalled {
		c.hasStalled, deadline = true, time.Unix(1, 0)
	}
	return c.TCPConn.SetReadDeadline(deadline)
}

func TestStalledProbeDetectsAClose(t *testing.T) {
	listener := require.Value(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	require.NoError(t, require.Value(net.Dial("tcp", listener.Addr().String())).Close())
	connection := require.Value(listener.AcceptTCP())
	defer connection.Close()
	require.Value(io.ReadAll(connection)) // It returns once the close has arrived.
	r := &request{server: new(Server), http: new(fasthttp.RequestCtx)}
	r.http.Init2(&clientConnection{Conn: &stalledConnection{TCPConn: connection}}, nil, false)
	if !r.HasDisconnectedBefore(2) {
		t.Error("HasDisconnectedBefore = false for a client that closed before the probe")
	}
}
