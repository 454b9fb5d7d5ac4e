package workload

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// countedConnection decrements openCount when it is closed.
type countedConnection struct {
	net.Conn
	openCount *int
}

func (c countedConnection) Close() error {
	*c.openCount--
	return c.Conn.Close()
}

func TestIdleConnectionsToOtherNodesAreClosedAtTheDescriptorLimit(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	openCount := 0
	dialWithOneDescriptor := func(ctx context.Context, address string) (net.Conn, error) {
		if openCount > 0 {
			return nil, &net.OpError{Op: "dial", Err: os.NewSyscallError("socket", syscall.EMFILE)}
		}
		openCount++
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return countedConnection{conn, &openCount}, err
	}
	driver, err := NewDriver(Options{
		Endpoints: map[topology.Site][]string{topology.ClusterA: {server.URL}, topology.ClusterB: {server.URL}},
		Client:    s3client.Options{Timeout: time.Minute, Dial: dialWithOneDescriptor},
		Bucket:    "bucket",
	})
	require.NoError(t, err)
	defer driver.CloseIdleConnections()
	for _, cluster := range topology.Clusters {
		require.NoError(t, driver.CreateBucket(cluster))
	}
}
