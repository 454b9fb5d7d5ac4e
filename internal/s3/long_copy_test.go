package s3

import (
	"context"
	"errors"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// idleTimeoutConnection fails a read that gets no byte for a minute, as a connection of boto3 does.
type idleTimeoutConnection struct{ net.Conn }

func (c idleTimeoutConnection) Read(buffer []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(time.Minute)) // If it fails, so does the read.
	return c.Conn.Read(buffer)
}

// runLongCopy sends a copy of three minutes through transport. It returns the client's error, and the error that stops the commit.
func runLongCopy(t *testing.T, transport *http.Transport) (clientError, copyError error) {
	clientEnd, serverEnd := net.Pipe()
	server := fasthttp.Server{NoDefaultDate: true, Handler: func(http *fasthttp.RequestCtx) {
		r := &request{server: &Server{ctx: t.Context()}, http: http, startedAt: time.Now()}
		copyError = r.copyRange(new(gateway.Object), nil, byteRange{}, checksumClaim{}, func(body gateway.Body) error {
			time.Sleep(3 * time.Minute)
			_, err := body.Reader.Finish()
			return err
		})
	}}
	served := make(chan struct{})
	go func() {
		defer close(served)
		_ = server.ServeConn(serverEnd) // It fails if the client has gone.
	}()
	transport.DisableKeepAlives = true
	transport.DialContext = func(context.Context, string, string) (net.Conn, error) { return idleTimeoutConnection{clientEnd}, nil }
	response, clientError := transport.RoundTrip(require.Value(http.NewRequestWithContext(t.Context(), http.MethodPut, "http://node/bucket/copy", nil)))
	if clientError == nil {
		clientError = response.Body.Close()
	}
	<-served
	return clientError, copyError
}

func TestLongCopyOutlastsTheReadTimeoutOfItsClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, errors.Join(runLongCopy(t, new(http.Transport))))
	})
}

func TestAbandonedCopyIsNotCommitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, err := runLongCopy(t, &http.Transport{ResponseHeaderTimeout: 10 * time.Second}); !errors.Is(err, errCopyAbandoned) {
			t.Errorf("the copy ended with %v, expected %v", err, errCopyAbandoned)
		}
	})
}

// A minute is the default of minio-go.
func TestLongCopyOutlastsTheHeaderTimeoutOfItsClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clientError, _ := runLongCopy(t, &http.Transport{ResponseHeaderTimeout: time.Minute})
		knownbug.ExpectFailure(t, "clients-06-header-timeout", clientError)
	})
}

func TestCopyRefusedAfterAnInterimResponseAsksForNoRepetition(t *testing.T) {
	for duration, expected := range map[time.Duration]int{time.Second: http.StatusServiceUnavailable, time.Minute: http.StatusTooManyRequests} {
		synctest.Test(t, func(t *testing.T) {
			clientEnd, serverEnd := net.Pipe()
			server := fasthttp.Server{NoDefaultDate: true, Handler: func(http *fasthttp.RequestCtx) {
				r := &request{server: &Server{ctx: t.Context()}, http: http, startedAt: time.Now()}
				r.Headers = r.Headers.Add(headerRepeats503, "true")
				err := r.copyRange(new(gateway.Object), nil, byteRange{}, checksumClaim{}, func(gateway.Body) error {
					time.Sleep(duration)
					return gateway.ErrNotPrimary
				})
				http.SetStatusCode(fasthttp.StatusServiceUnavailable)
				r.regulateRepetition(err)
			}}
			go func() { _ = server.ServeConn(serverEnd) }() // If it fails, so does the client.
			transport := http.Transport{DisableKeepAlives: true, DialContext: func(context.Context, string, string) (net.Conn, error) { return clientEnd, nil }}
			response, err := transport.RoundTrip(require.Value(http.NewRequestWithContext(t.Context(), http.MethodPut, "http://node/bucket/copy", nil)))
			require.NoError(t, err)
			if _ = response.Body.Close(); response.StatusCode != expected {
				t.Errorf("a copy refused after %s has status %d, expected %d", duration, response.StatusCode, expected)
			}
		})
	}
}
