package transport_test

import (
	"fmt"
	"net"
	"testing"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/transporttest"
	"github.com/epochstore/epochstore/internal/topology"
)

// startTCPPair returns a0, which reaches a1 over loopback TCP.
func startTCPPair(t testing.TB) *transport.Transport {
	t.Helper()
	listener, err := transport.ListenTCP("127.0.0.1:0")
	require.NoError(t, err)
	network := transporttest.NewNetwork(t)
	startTransport := func(id topology.NodeID) *transport.Transport {
		options := network.NewOptions(id)
		options.Nodes = []topology.Node{{ID: a1, PeerAddress: listener.Addr().String()}}
		options.Dial, options.Listen = transport.DialTCP, func(string) (net.Listener, error) { return listener, nil }
		started, err := transport.New(options)
		require.NoError(t, err)
		t.Cleanup(func() { _ = started.Close() })
		return registerHandlers(started)
	}
	require.NoError(t, startTransport(a1).Listen(listener.Addr().String()))
	return startTransport(a0)
}

func TestCallsOverTCP(t *testing.T) { checkConcurrentEchoes(t, startTCPPair(t), a1) }

func BenchmarkConcurrentEchoes(b *testing.B) {
	for _, size := range []int{1 << 10, 1 << 20} {
		b.Run(fmt.Sprint(size, "B"), func(b *testing.B) {
			caller, payload := startTCPPair(b), make([]byte, size)
			b.SetBytes(2 * int64(size))
			b.ReportAllocs()
			b.SetParallelism(4)
			b.RunParallel(func(iterations *testing.PB) {
				for iterations.Next() {
					if _, err := caller.Call(b.Context(), a1, transport.LaneBulk, methodEcho, payload); err != nil {
						b.Error(err)
						return
					}
				}
			})
		})
	}
}
