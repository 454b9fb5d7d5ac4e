package s3

import (
	"context"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestTimeoutIsAnsweredOnlyAfterPartOfARequest(t *testing.T) {
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	server := NewServer(Options{Control: panickingControl{}, ClientTimeout: time.Second, Logger: slog.New(slog.DiscardHandler)})
	go func() { _ = server.Serve(listener) }()
	defer func() { require.NoError(t, server.Shutdown(context.Background())) }()
	for _, sent := range []string{"", "GET /photos"} {
		connection := require.Value(net.Dial("tcp", listener.Addr().String()))
		require.Value(io.WriteString(connection, sent))
		if response := require.Value(io.ReadAll(connection)); (len(response) == 0) != (sent == "") {
			t.Errorf("after sending %q, the response is %q", sent, response)
		}
		require.NoError(t, connection.Close())
	}
}
