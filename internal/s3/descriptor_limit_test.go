package s3

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// observedListener sends the result of each Accept to results, unless that is full.
type observedListener struct {
	net.Listener
	results chan error
}

// Accept implements net.Listener.
func (l observedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	select {
	case l.results <- err:
	default:
	}
	return connection, err
}

// limitDescriptors leaves the process freeCount unused descriptors until the returned function is called.
func limitDescriptors(t *testing.T, freeCount int) (restore func()) {
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	files := make([]*os.File, freeCount)
	lowered := syscall.Rlimit{Max: original.Max}
	for index := range files {
		files[index] = require.Value(os.Open(os.DevNull))
		lowered.Cur = max(lowered.Cur, uint64(files[index].Fd())+1)
	}
	for _, file := range files {
		require.NoError(t, file.Close())
	}
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &lowered))
	return func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)) }
}

// The limit applies to the whole process, so this test is not parallel.
func TestIdleConnectionsLeaveDescriptorsForStorage(t *testing.T) {
	const connectionCount, freeDescriptorCount = 100, 16
	listener := observedListener{require.Value(net.Listen("tcp", "127.0.0.1:0")), make(chan error, connectionCount)}
	connections := make([]net.Conn, connectionCount)
	for index := range connections { // They wait in the listener's backlog.
		connections[index] = require.Value(net.Dial("tcp", listener.Addr().String()))
	}
	restoreLimit := limitDescriptors(t, freeDescriptorCount)
	server := NewServer(Options{Control: panickingControl{}, ClientTimeout: time.Hour, Logger: slog.New(slog.DiscardHandler)})
	go func() { _ = server.Serve(listener) }()
	var violation error
	for acceptedCount := 0; acceptedCount < connectionCount && violation == nil; acceptedCount++ {
		if err := <-listener.results; errors.Is(err, syscall.EMFILE) {
			violation = fmt.Errorf("%d idle connections took every descriptor: %w", acceptedCount, err)
		}
	}
	restoreLimit()
	for _, connection := range connections {
		require.NoError(t, connection.Close())
	}
	_ = server.Shutdown(context.Background()) // Serve may have closed the listener.
	_ = listener.Close()
	knownbug.ExpectFailure(t, "limits-02", violation)
}
