package transport_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/transporttest"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	methodEcho transport.Method = 1000 + iota
	methodIdentify
	methodIgnore
	methodUnderTest
)

var (
	a0      = topology.NewNodeID(topology.ClusterA, 0)
	a1      = topology.NewNodeID(topology.ClusterA, 1)
	b0      = topology.NewNodeID(topology.ClusterB, 0)
	witness = topology.NewNodeID(topology.Witness, 0)
)

// runInBubble runs test in virtual time on a network whose nodes are stopped.
func runInBubble(t *testing.T, test func(*testing.T, *transporttest.Network)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) { test(t, transporttest.NewNetwork(t, a0, a1, b0, witness)) })
}

func registerHandlers(node *transport.Transport) *transport.Transport {
	node.Handle(methodEcho, func(request *transport.Request) { request.Reply(request.Payload) })
	node.Handle(methodIdentify, func(request *transport.Request) { request.Reply([]byte(request.From.String())) })
	node.Handle(methodIgnore, func(*transport.Request) {})
	return node
}

func startNode(network *transporttest.Network, id topology.NodeID) *transport.Transport {
	return registerHandlers(network.StartTransport(id))
}

func callEcho(from *transport.Transport, to topology.NodeID, lane transport.Lane) error {
	reply, err := from.Call(context.Background(), to, lane, methodEcho, []byte("pi"), []byte("ng"))
	if err == nil && string(reply) != "ping" {
		return fmt.Errorf("reply is %q, expected ping", reply)
	}
	return err
}

// callWithTimeout waits for the result of CallAsync.
func callWithTimeout(caller *transport.Transport, to topology.NodeID, lane transport.Lane, method transport.Method, timeout time.Duration) (reply []byte, err error) {
	done := make(chan struct{})
	caller.CallAsync(to, lane, method, timeout, func(payload []byte, failure error) {
		reply, err = payload, failure
		close(done)
	})
	<-done
	return reply, err
}

func requireErrorIs(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func requireUnknownOutcome(t *testing.T, err error) {
	t.Helper()
	if _, isHandlerError := errors.AsType[*transport.Error](err); err == nil || isHandlerError || errors.Is(err, transport.ErrNotSent) {
		t.Fatalf("error is %v, expected an unknown outcome", err)
	}
}

func requireElapsedAtMost(t *testing.T, start time.Time, limit time.Duration) {
	t.Helper()
	if elapsed := time.Since(start); elapsed > limit {
		t.Fatalf("%v elapsed, expected at most %v", elapsed, limit)
	}
}

// checkConcurrentEchoes sends payloads of mixed sizes from several goroutines.
func checkConcurrentEchoes(t *testing.T, from *transport.Transport, to topology.NodeID) {
	t.Helper()
	var callers sync.WaitGroup
	for seed := range byte(8) {
		callers.Go(func() {
			source := rand.NewChaCha8([32]byte{seed})
			random := rand.New(source)
			for range 50 {
				payload := make([]byte, random.IntN(1<<random.IntN(22)))
				_, _ = source.Read(payload)
				reply, err := from.Call(t.Context(), to, transport.LaneBulk, methodEcho, payload)
				if err != nil || !bytes.Equal(reply, payload) {
					t.Errorf("echo of %d bytes returned %d bytes and error %v", len(payload), len(reply), err)
				}
			}
		})
	}
	callers.Wait()
}

func TestConcurrentCallsReceiveTheirOwnReplies(t *testing.T) {
	runInBubble(t, func(t *testing.T, network *transporttest.Network) {
		caller := startNode(network, a0)
		startNode(network, a1)
		checkConcurrentEchoes(t, caller, a1)
		checkConcurrentEchoes(t, caller, a0)
	})
}

func TestMessagesArriveInOrder(t *testing.T) {
	runInBubble(t, func(t *testing.T, network *transporttest.Network) {
		sender := startNode(network, a0)
		var received, expected []byte
		startNode(network, a1).Handle(methodUnderTest, func(request *transport.Request) { received = append(received, request.Payload...) })
		buffer := make([]byte, 1) // Reused, because Send copies it.
		for buffer[0] = range byte(255) {
			sender.Send(a1, transport.LaneRaft, methodUnderTest, buffer)
			expected = append(expected, buffer...)
		}
		synctest.Wait()
		if !bytes.Equal(received, expected) {
			t.Fatalf("received %v, expected %v", received, expected)
		}
	})
}

func TestHandlerErrorKeepsOnlyItsCode(t *testing.T) {
	runInBubble(t, func(t *testing.T, network *transporttest.Network) {
		sentinel := transport.NewError(1000, "sentinel")
		caller := startNode(network, a0)
		startNode(network, a1).Handle(methodUnderTest, func(request *transport.Request) {
			request.ReplyError(fmt.Errorf("%w after a nested %w", sentinel, transport.ErrNotSent))
		})
		_, err := caller.Call(t.Context(), a1, transport.LaneRequest, methodUnderTest)
		requireErrorIs(t, err, sentinel)
		if errors.Is(err, transport.ErrNotSent) || errors.Is(err, transport.NewError(1001, "sentinel")) {
			t.Fatalf("error %v matches an unrelated sentinel", err)
		}
	})
}

func TestAccessFollowsTheCertificate(t *testing.T) {
	runInBubble(t, func(t *testing.T, network *transporttest.Network) {
		node, operator, server := startNode(network, a0), network.StartTransport(transport.Operator), startNode(network, a1)
		transport.HandleJSON(server, methodUnderTest, transport.AccessOperator, func(_ context.Context, _ topology.NodeID, input int) (int, error) {
			return input + 1, nil
		})
		if output, err := transport.CallJSON[int](t.Context(), operator, a1, transport.LaneRequest, methodUnderTest, 1); err != nil || output != 2 {
			t.Fatalf("operator call returned %d and %v, expected 2", output, err)
		}
		_, err := transport.CallJSON[int](t.Context(), node, a1, transport.LaneRequest, methodUnderTest, 1)
		requireErrorIs(t, err, transport.ErrNotSent)
		requireErrorIs(t, callEcho(operator, a1, transport.LaneRequest), transport.ErrNotSent)
	})
}

func TestForeignCertificateIsRefused(t *testing.T) {
	runInBubble(t, func(t *testing.T, network *transporttest.Network) {
		startNode(network, a1)
		options := network.NewOptions(a0)
		options.TLS.Certificates = transporttest.NewNetwork(t).NewOptions(a0).TLS.Certificates
		foreign, err := transport.New(options)
		require.NoError(t, err)
		requireErrorIs(t, callEcho(foreign, a1, transport.LaneRequest), transport.ErrNotSent)
		require.NoError(t, foreign.Close())
	})
}

func TestSetNodesRedirectsAndVerifiesTheName(t *testing.T) {
	runInBubble(t, func(t *testing.T, network *transporttest.Network) {
		caller := startNode(network, a0)
		startNode(network, a1)
		startNode(network, b0)
		require.NoError(t, callEcho(caller, a1, transport.LaneRequest))
		caller.SetNodes([]topology.Node{{ID: a1, PeerAddress: b0.String()}})
		err := callEcho(caller, a1, transport.LaneRequest)
		if !errors.Is(err, transport.ErrNotSent) || !strings.Contains(err.Error(), "valid for b0, not a1") {
			t.Fatalf("error is %v, expected a certificate name mismatch", err)
		}
		requireErrorIs(t, callEcho(caller, b0, transport.LaneRequest), transport.ErrNotSent)
	})
}

func TestInvalidRequestIsNotSent(t *testing.T) {
	runInBubble(t, func(t *testing.T, network *transporttest.Network) {
		caller := startNode(network, a0)
		startNode(network, a1)
		_, err := caller.Call(t.Context(), a1, transport.LaneRequest, methodUnderTest)
		requireErrorIs(t, err, transport.ErrNotSent)
		_, err = caller.Call(t.Context(), a1, transport.LaneBulk, methodEcho, make([]byte, transport.MaxPayloadSize+1))
		requireErrorIs(t, err, transport.ErrNotSent)
	})
}

func TestTimeouts(t *testing.T) {
	runInBubble(t, func(t *testing.T, network *transporttest.Network) {
		caller := startNode(network, a0)
		startNode(network, a1).Handle(methodUnderTest, func(request *transport.Request) {
			time.AfterFunc(time.Minute, func() { request.Reply() })
		})
		for _, to := range []topology.NodeID{a0, a1} {
			start := time.Now()
			_, err := callWithTimeout(caller, to, transport.LaneRequest, methodIgnore, 250*time.Millisecond)
			requireErrorIs(t, err, transport.ErrTimeout)
			requireElapsedAtMost(t, start, 350*time.Millisecond)
		}

		_, err := caller.Call(t.Context(), a1, transport.LaneRequest, methodUnderTest) // A slow handler is not a silent peer.
		require.NoError(t, err)
	})
}

func TestCloseFailsPendingCalls(t *testing.T) {
	runInBubble(t, func(t *testing.T, network *transporttest.Network) {
		startNode(network, a1)
		for _, to := range []topology.NodeID{a0, a1} {
			caller := startNode(network, a0)
			callError := make(chan error)
			go func() {
				_, err := caller.Call(t.Context(), to, transport.LaneRequest, methodIgnore)
				callError <- err
			}()
			synctest.Wait()
			require.NoError(t, caller.Close())
			requireUnknownOutcome(t, <-callError)
			requireErrorIs(t, callEcho(caller, to, transport.LaneRequest), transport.ErrNotSent)
		}
	})
}

func TestRetiredNodeIsRefused(t *testing.T) {
	runInBubble(t, func(t *testing.T, network *transporttest.Network) {
		caller, server := startNode(network, a0), startNode(network, b0)
		startNode(network, witness)
		server.HandleWithAccess(methodUnderTest, transport.AccessRetired, func(request *transport.Request) { request.Reply() })
		require.NoError(t, callEcho(caller, b0, transport.LaneRequest))
		server.SetRetiredNodes([]topology.NodeID{a0})
		requireErrorIs(t, callEcho(caller, b0, transport.LaneRequest), transport.ErrNotSent)

		network.Partition([]topology.NodeID{a0}, []topology.NodeID{b0})
		_ = callEcho(caller, b0, transport.LaneControl) // Makes the caller notice the partition.
		time.Sleep(5 * time.Second)
		_, err := caller.Call(t.Context(), b0, transport.LaneControl, methodUnderTest)
		require.NoError(t, err)
		requireErrorIs(t, callEcho(caller, b0, transport.LaneControl), transport.ErrNotSent)
	})
}

func TestUnsentRepliesAreBounded(t *testing.T) {
	runInBubble(t, func(t *testing.T, network *transporttest.Network) {
		const requestCount = 100
		slow, other, server := startNode(network, a0), startNode(network, a1), startNode(network, b0)
		requests := make(chan *transport.Request, requestCount)
		server.Handle(methodUnderTest, func(request *transport.Request) { requests <- request })
		receiveRequests := func(from *transport.Transport, count int) []*transport.Request {
			received := make([]*transport.Request, count)
			for index := range received {
				from.CallAsync(b0, transport.LaneBulk, methodUnderTest, time.Minute, func([]byte, error) {})
				received[index] = <-requests
			}
			return received
		}
		reply := make([]byte, 1<<20)
		countReplies := func(pending []*transport.Request) (count int) {
			for _, request := range pending {
				if request.TryReply(reply) {
					count++
				}
			}
			return count
		}

		pending := receiveRequests(slow, requestCount)
		network.Cut(b0, a0)
		if count := countReplies(pending); count < 64 || count > 70 {
			t.Errorf("queued %d replies of 1 MiB for a stalled peer, expected about 64", count)
		}
		if !pending[requestCount-1].TryReply([]byte("small")) || countReplies(receiveRequests(other, 1)) != 1 {
			t.Error("a stalled peer blocked a small reply or another peer's reply")
		}
		network.Reset(a0, b0)
		time.Sleep(time.Second)
		if count := countReplies(receiveRequests(other, 32)); count != 32 {
			t.Errorf("queued %d replies after the stalled connection ended, expected 32", count)
		}
	})
}
