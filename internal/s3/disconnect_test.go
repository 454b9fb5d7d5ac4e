package s3

import (
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/valyala/fasthttp"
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
