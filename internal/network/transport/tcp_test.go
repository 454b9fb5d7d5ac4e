package transport_test

import (
	"encoding/binary"
	"fmt"
	"net"
	"testing"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/network/transport/transporttest"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// startTCPPair returns a0 and a1, which a0 reaches over loopback TCP.
func startTCPPair(t testing.TB) (dialer, acceptor *transport.Transport) {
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
	acceptor = startTransport(a1)
	require.NoError(t, acceptor.Listen(listener.Addr().String()))
	return startTransport(a0), acceptor
}

func TestCallsOverTCP(t *testing.T) {
	dialer, _ := startTCPPair(t)
	checkConcurrentEchoes(t, dialer, a1)
}

func TestRaftMessagesKeepTheirOrderAndNeverBlockOnAFullSocket(t *testing.T) {
	const messageCount, messageSize = 1000, 20 << 10
	sender, receiver := startTCPPair(t)
	numbers := make(chan uint32)
	receiver.Handle(methodUnderTest, func(request *transport.Request) {
		select { // The receiver reads nothing more until all are sent.
		case numbers <- binary.LittleEndian.Uint32(request.Payload):
		case <-t.Context().Done():
		}
	})
	require.NoError(t, callEcho(sender, a1, transport.LaneRaft))
	for number := range uint32(messageCount) {
		if !sender.Send(a1, transport.LaneRaft, methodUnderTest, binary.LittleEndian.AppendUint32(nil, number), make([]byte, messageSize)) {
			t.Fatalf("message %d was refused", number)
		}
	}
	for expected := range uint32(messageCount) {
		if number := <-numbers; number != expected {
			t.Fatalf("received message %d, expected %d", number, expected)
		}
	}
}

func BenchmarkConcurrentEchoes(b *testing.B) {
	for _, size := range []int{1 << 10, 1 << 20} {
		b.Run(fmt.Sprint(size, "B"), func(b *testing.B) {
			caller, _ := startTCPPair(b)
			payload := make([]byte, size)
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
