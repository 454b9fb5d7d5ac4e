package shardrpc

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/testutil/transporttest"
	"github.com/epochstore/epochstore/internal/topology"
)

const methodTest transport.Method = 399

var (
	replicas   = []topology.NodeID{topology.NewNodeID(topology.ClusterA, 0), topology.NewNodeID(topology.ClusterA, 1), topology.NewNodeID(topology.ClusterA, 2)}
	routerNode = topology.NewNodeID(topology.ClusterA, 3)
)

// scriptedShard is one shard whose leader and answers a test controls.
type scriptedShard struct {
	network      *transporttest.Network
	router       *Router
	leader       atomic.Uint32
	requestCount atomic.Int32 // That reached a leader.
	probeCount   atomic.Int32
}

func startScriptedShard(t *testing.T, leader topology.NodeID, serve func(node topology.NodeID, request *transport.Request)) *scriptedShard {
	s := &scriptedShard{network: transporttest.NewNetwork(t, append([]topology.NodeID{routerNode}, replicas...)...)}
	s.leader.Store(uint32(leader))
	for _, node := range replicas {
		endpoint := s.network.StartTransport(node)
		endpoint.Handle(methodTest, func(request *transport.Request) {
			if leader := topology.NodeID(s.leader.Load()); leader != node {
				request.ReplyError(newNotLeaderError(leader))
				return
			}
			s.requestCount.Add(1)
			serve(node, request)
		})
		endpoint.Handle(methodFindLeader, func(request *transport.Request) {
			s.probeCount.Add(1)
			if s.leader.Load() == uint32(node) {
				endpoint.Send(request.From, transport.LaneRequest, methodAnnounceLeader, request.Payload)
			}
		})
	}
	s.router = newTestRouter(s.network.StartTransport(routerNode))
	return s
}

func newTestRouter(endpoint *transport.Transport) *Router {
	configuration := &control.Configuration{ShardCount: 1, Clusters: map[topology.Site]*control.Cluster{topology.ClusterA: {Placement: [][]topology.NodeID{replicas}}}}
	return NewRouter(endpoint, func() *control.Configuration { return configuration })
}

func (s *scriptedShard) call(t *testing.T) (string, error) {
	reply, err := s.router.Call(t.Context(), Address{Cluster: topology.ClusterA}, transport.LaneRequest, methodTest)
	return string(reply), err
}

func replyWithName(node topology.NodeID, request *transport.Request) {
	request.Reply([]byte(node.String()))
}

func TestRouterFollowsRedirectAndCachesLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shard := startScriptedShard(t, replicas[2], replyWithName)
		for range 3 {
			if reply, err := shard.call(t); reply != "a2" {
				t.Fatalf("reply is %q with error %v, expected a2", reply, err)
			}
		}
		if count := shard.router.GetRetryCount(); count != 1 {
			t.Errorf("three calls took %d retries, expected 1", count)
		}
	})
}

func TestRouterDoesNotRepeatSlowRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shard := startScriptedShard(t, replicas[0], func(_ topology.NodeID, request *transport.Request) {
			time.AfterFunc(3*time.Second, func() { request.Reply() })
		})
		if _, err := shard.call(t); err != nil || shard.requestCount.Load() != 1 {
			t.Fatalf("the leader got %d requests and the error is %v, expected one successful request", shard.requestCount.Load(), err)
		}
	})
}

func TestCanceledCallDoesNotDisturbAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shard := startScriptedShard(t, replicas[0], func(_ topology.NodeID, request *transport.Request) {
			time.AfterFunc(3*time.Second, func() { request.Reply() })
		})
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Second, cancel)
		go func() {
			_, _ = shard.router.Call(ctx, Address{Cluster: topology.ClusterA}, transport.LaneRequest, methodTest)
		}()
		if _, err := shard.call(t); err != nil || shard.requestCount.Load() != 2 {
			t.Fatalf("the leader got %d requests and the error is %v, expected one request for each call", shard.requestCount.Load(), err)
		}
	})
}

// A restored shard refuses users' requests and pulls while it receives the copy that they wait for.
func TestRequestThatLeaderCannotServeYetDoesNotDisturbAnother(t *testing.T) {
	for _, refusal := range []error{ErrUnavailable, newNotLeaderError(replicas[0])} {
		synctest.Test(t, func(t *testing.T) {
			var isBusy atomic.Bool
			shard := startScriptedShard(t, replicas[0], func(_ topology.NodeID, request *transport.Request) {
				if isBusy.Swap(true) {
					request.ReplyError(refusal)
				} else {
					time.AfterFunc(3*time.Second, func() { request.Reply() })
				}
			})
			refused := make(chan error)
			time.AfterFunc(time.Second, func() {
				_, err := shard.call(t)
				refused <- err
			})
			_, err := shard.call(t)
			if otherError := <-refused; err != nil || !errors.Is(otherError, ErrUnavailable) {
				t.Errorf("with the refusal %q the calls returned %v and %v, expected a success and ErrUnavailable", refusal, err, otherError)
			}
		})
	}
}

func TestRouterDoesNotProbeDuringShortQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shard := startScriptedShard(t, replicas[0], func(_ topology.NodeID, request *transport.Request) {
			time.AfterFunc(300*time.Millisecond, func() { request.Reply() })
		})
		if _, err := shard.call(t); err != nil || shard.probeCount.Load() != 0 {
			t.Fatalf("the router sent %d probes and the error is %v, expected a success without probes", shard.probeCount.Load(), err)
		}
	})
}

func TestGracePeriodAppliesOnlyToSentRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shard := startScriptedShard(t, replicas[0], func(_ topology.NodeID, request *transport.Request) {
			time.AfterFunc(2*defaultTimeout, func() { request.Reply() })
		})
		sendRequest := func() error {
			_, err := shard.router.callWithGracePeriod(t.Context(), Address{Cluster: topology.ClusterA}, transport.LaneBulk, methodTest, largeWriteGracePeriod)
			return err
		}
		if err := sendRequest(); err != nil || shard.requestCount.Load() != 1 {
			t.Fatalf("the leader got %d requests and the error is %v, expected one successful request", shard.requestCount.Load(), err)
		}
		shard.leader.Store(0)
		start := time.Now()
		if err := sendRequest(); !errors.Is(err, ErrUnavailable) || time.Since(start) > defaultTimeout {
			t.Fatalf("the error is %v after %v, expected ErrUnavailable within %v", err, time.Since(start), defaultTimeout)
		}
	})
}

func TestRouterLeavesSilentLeaderSoonAfterElection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shard := startScriptedShard(t, replicas[0], func(node topology.NodeID, request *transport.Request) {
			if node != replicas[0] {
				replyWithName(node, request)
			}
		})
		const electionTime = time.Second
		start := time.Now()
		time.AfterFunc(electionTime, func() { shard.leader.Store(uint32(replicas[2])) })
		if reply, err := shard.call(t); reply != "a2" || time.Since(start) > electionTime+3*tickInterval {
			t.Fatalf("reply is %q with error %v after %v, expected a2 within three ticks of the election", reply, err, time.Since(start))
		}
	})
}

func TestRouterReportsWhetherRequestMayHaveHadEffect(t *testing.T) {
	for name, test := range map[string]struct {
		leader   topology.NodeID
		replies  []error // The last one repeats.
		expected error
	}{
		"no leader":                      {0, nil, ErrUnavailable},
		"overload":                       {replicas[0], []error{ErrOverloaded}, ErrOverloaded},
		"full disk":                      {replicas[1], []error{ErrDiskFull}, ErrDiskFull},
		"overload after unknown outcome": {replicas[0], []error{ErrOutcomeUnknown, ErrOverloaded}, ErrOutcomeUnknown},
		"redirect after unknown outcome": {replicas[0], []error{ErrOutcomeUnknown, newNotLeaderError(0)}, ErrOutcomeUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var replyCount atomic.Int32
				_, err := startScriptedShard(t, test.leader, func(_ topology.NodeID, request *transport.Request) {
					request.ReplyError(test.replies[min(int(replyCount.Add(1)), len(test.replies))-1])
				}).call(t)
				for _, candidate := range []error{ErrUnavailable, ErrOverloaded, ErrDiskFull, ErrOutcomeUnknown} {
					if errors.Is(err, candidate) != errors.Is(test.expected, candidate) {
						t.Fatalf("error is %v, expected only %v", err, test.expected)
					}
				}
			})
		})
	}
}

func TestRefusalEndsReplicationCallOfUnknownOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasReplied atomic.Bool
		shard := startScriptedShard(t, replicas[0], func(_ topology.NodeID, request *transport.Request) {
			if hasReplied.Swap(true) {
				request.ReplyError(errors.New("the layout names a lost disk"))
			} else {
				request.ReplyError(ErrOutcomeUnknown)
			}
		})
		_, err := shard.router.Call(t.Context(), Address{Cluster: topology.ClusterA}, transport.LaneReplication, methodTest)
		if !errors.Is(err, ErrOutcomeUnknown) || shard.requestCount.Load() != 2 {
			t.Fatalf("the leader got %d requests and the error is %v, expected 2 and ErrOutcomeUnknown", shard.requestCount.Load(), err)
		}
	})
}
