package s3

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// panickingControl has only the method that accepting a connection needs. Every other one panics.
type panickingControl struct{ Control }

func (panickingControl) GetConfiguration() *control.Configuration { return new(control.Configuration) }

func TestPanicOfAnyCallbackFailsOnlyItsRequest(t *testing.T) {
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	server := NewServer(Options{Control: panickingControl{}, Logger: slog.New(slog.DiscardHandler)})
	go func() { _ = server.Serve(listener) }()
	defer func() { require.NoError(t, server.Shutdown(context.Background())) }()
	for callback, head := range map[string]string{
		"ExpectHandler": formatHead("PUT /photos/key", "host", "Content-Length: 1\r\nExpect: 100-continue"),
		"ErrorHandler":  formatHead("PUT /photos/key", "host", "Content-Length: none"),
		"Handler":       formatHead("GET /photos/key", "host", ""),
	} {
		connection := require.Value(net.Dial("tcp", listener.Addr().String()))
		require.Value(io.WriteString(connection, head))
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		body := string(require.Value(io.ReadAll(response.Body)))
		if response.StatusCode != http.StatusInternalServerError || !response.Close || !strings.Contains(body, "<Code>InternalError</Code>") {
			t.Errorf("%s: the response has status %d, Close=%t and the body %q, expected InternalError and a closed connection", callback, response.StatusCode, response.Close, body)
		}
		require.NoError(t, response.Body.Close())
		require.NoError(t, connection.Close())
	}
}
