package s3

import (
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestHTTPSPortAnswersOnlyTheHealthCheckWithoutTLS(t *testing.T) {
	const (
		headerEnd   = "HTTP/1.1\r\nHost: host\r\n\r\n"
		responseEnd = "\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
		check       = plainHealthCheck + headerEnd
		objectRead  = "GET /photos/key " + headerEnd
	)
	for name, test := range map[string]struct {
		input, expected string
		healthError     error
	}{
		"primary":           {input: check, expected: "HTTP/1.1 200 OK" + responseEnd},
		"standby":           {input: check, expected: "HTTP/1.1 503 Service Unavailable" + responseEnd, healthError: control.ErrNotPrimary},
		"pipelined request": {input: check + objectRead, expected: "HTTP/1.1 200 OK" + responseEnd},
		"object":            {input: objectRead},
		"other check":       {input: "GET " + healthPathPrefix + "shards " + headerEnd},
		"longer path":       {input: "GET " + healthPathPrefix + "primary/key " + headerEnd},
	} {
		t.Run(name, func(t *testing.T) {
			client, accepted := net.Pipe()
			connection := &clientConnection{Conn: accepted, set: new(connectionSet), timeout: time.Minute, checkHealth: func() error { return test.healthError }}
			go func() {
				defer accepted.Close()
				if count, err := tls.Server(connection, new(tls.Config)).Read(make([]byte, 1)); count != 0 || err == nil {
					t.Errorf("the HTTP server read %d bytes with error %v, expected only an error", count, err)
				}
			}()
			require.Value(io.WriteString(client, test.input))
			if response := string(require.Value(io.ReadAll(client))); response != test.expected {
				t.Errorf("the response is %q, expected %q", response, test.expected)
			}
		})
	}
}
