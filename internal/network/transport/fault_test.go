package transport_test

import (
	"errors"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/transporttest"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestSilentPeerIsDetectedThenFailsFast(t *testing.T) {
	for name, cut := range map[string][2]topology.NodeID{"requests": {a0, a1}, "replies": {a1, a0}} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T, network *transporttest.Network) {
				caller := startNode(network, a0)
				startNode(network, a1)
				require.NoError(t, callEcho(caller, a1, transport.LaneRequest))
				network.Cut(cut[0], cut[1])
				start := time.Now()
				requireUnknownOutcome(t, callEcho(caller, a1, transport.LaneRequest))
				requireElapsedAtMost(t, start, 2600*time.Millisecond)

				for range 100 {
					start = time.Now()
					requireErrorIs(t, callEcho(caller, a1, transport.LaneRequest), transport.ErrNotSent)
					requireElapsedAtMost(t, start, 0)
					time.Sleep(100 * time.Millisecond)
				}

				synctest.Wait()
				network.Heal()
				_ = callEcho(caller, a1, transport.LaneRequest) // Starts a dial if none is in progress.
				synctest.Wait()
				require.NoError(t, callEcho(caller, a1, transport.LaneRequest))
			})
		})
	}
}

func TestReplicationOutlastsAStalledLink(t *testing.T) {
	runInBubble(t, func(t *testing.T, network *transporttest.Network) {
		caller := startNode(network, a0)
		startNode(network, b0)
		require.NoError(t, callEcho(caller, b0, transport.LaneReplication))
		network.Cut(a0, b0)
		time.AfterFunc(10*time.Second, network.Heal)
		require.NoError(t, callEcho(caller, b0, transport.LaneReplication))

		network.Cut(a0, b0)
		start := time.Now()
		requireUnknownOutcome(t, callEcho(caller, b0, transport.LaneReplication))
		requireElapsedAtMost(t, start, 15200*time.Millisecond)
	})
}

func TestRestartedPeerIsReachedWithoutBackoff(t *testing.T) {
	runInBubble(t, func(t *testing.T, network *transporttest.Network) {
		caller := startNode(network, a0)
		for range 10 {
			time.Sleep(time.Second)
			requireErrorIs(t, callEcho(caller, b0, transport.LaneReplication), transport.ErrNotSent)
		}
		require.NoError(t, callEcho(startNode(network, b0), a0, transport.LaneControl))
		require.NoError(t, callEcho(caller, b0, transport.LaneReplication))
	})
}

func TestOneWayTrafficKeepsTheConnectionAndIdleSendsNothing(t *testing.T) {
	runInBubble(t, func(t *testing.T, network *transporttest.Network) {
		sender, receiver := startNode(network, a0), startNode(network, b0)
		network.SetDelay(a0, b0, 150*time.Millisecond)
		network.SetDelay(b0, a0, 150*time.Millisecond)
		random := rand.New(rand.NewPCG(1, 1))
		for range 200 {
			sender.Send(b0, transport.LaneRaft, methodIgnore)
			time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
		}
		time.Sleep(5 * time.Second)
		before := [2]transport.Statistics{sender.GetStatistics(), receiver.GetStatistics()}
		time.Sleep(time.Minute)
		after := [2]transport.Statistics{sender.GetStatistics(), receiver.GetStatistics()}
		if before != after || after[0].ConnectionFailures != 0 {
			t.Fatalf("statistics went from %+v to %+v, expected no change and no failure", before, after)
		}
	})
}

func TestForegroundBytesOmitBackgroundLanes(t *testing.T) {
	const size = 1 << 20
	for lane, expectedCount := range map[transport.Lane]uint64{transport.LaneRaft: 1, transport.LaneReplication: 0, transport.LaneBackground: 0} {
		runInBubble(t, func(t *testing.T, network *transporttest.Network) {
			sender, receiver := startNode(network, a0), startNode(network, b0)
			sender.Send(b0, lane, methodIgnore, make([]byte, size))
			time.Sleep(time.Second)
			if sent, received := sender.GetStatistics().ForegroundBytes, receiver.GetStatistics().ForegroundBytes; sent/size != expectedCount || received/size != expectedCount {
				t.Errorf("lane %d counted %d sent and %d received bytes, expected %d payloads of %d", lane, sent, received, expectedCount, size)
			}
		})
	}
}

func TestFullLaneRefusesAndDelaysNoOther(t *testing.T) {
	runInBubble(t, func(t *testing.T, network *transporttest.Network) {
		caller := startNode(network, a0)
		release := make(chan struct{})
		defer close(release)
		startNode(network, a1).Handle(methodUnderTest, func(*transport.Request) { <-release })
		chunk := make([]byte, 1<<20)
		for count := 0; caller.Send(a1, transport.LaneBulk, methodUnderTest, chunk); count++ {
			if synctest.Wait(); count > 64 {
				t.Fatalf("the queue accepted %d MiB", count)
			}
		}
		requireErrorIs(t, callEcho(caller, a1, transport.LaneBulk), transport.ErrQueueFull)
		require.NoError(t, callEcho(caller, a1, transport.LaneRequest))
	})
}

func TestWitnessRelaysOnlyControlTraffic(t *testing.T) {
	runInBubble(t, func(t *testing.T, network *transporttest.Network) {
		caller, relay := startNode(network, a0), startNode(network, witness)
		messages := make(chan topology.NodeID, 1)
		startNode(network, b0).Handle(methodUnderTest, func(request *transport.Request) { messages <- request.From })
		require.NoError(t, callEcho(caller, b0, transport.LaneControl))

		network.Partition([]topology.NodeID{a0}, []topology.NodeID{b0})
		caller.Send(b0, transport.LaneControl, methodIgnore)
		time.Sleep(700 * time.Millisecond)
		for range 100 {
			origin, err := callWithTimeout(caller, b0, transport.LaneControl, methodIdentify, time.Millisecond)
			if err != nil || string(origin) != "a0" {
				t.Fatalf("relayed call returned %q and %v, expected a0", origin, err)
			}
			time.Sleep(100 * time.Millisecond)
		}
		caller.Send(b0, transport.LaneControl, methodUnderTest)
		if origin := <-messages; origin != a0 {
			t.Fatalf("relayed message came from %s, expected a0", origin)
		}
		requireErrorIs(t, callEcho(caller, b0, transport.LaneReplication), transport.ErrNotSent)

		// The witness cannot know the outcome of a call whose reply it loses.
		network.Cut(b0, witness)
		requireUnknownOutcome(t, callEcho(caller, b0, transport.LaneControl))
		requireErrorIs(t, callEcho(caller, b0, transport.LaneControl), transport.ErrNotSent)

		synctest.Wait()
		network.Heal()
		require.NoError(t, relay.Close())
		_ = callEcho(caller, b0, transport.LaneControl)
		synctest.Wait()
		require.NoError(t, callEcho(caller, b0, transport.LaneControl))
	})
}

// Under random faults, a request runs at most once, and never if its call
// failed with ErrNotSent.
func TestOutcomesMatchExecutions(t *testing.T) {
	for seed := range uint64(20) {
		runInBubble(t, func(t *testing.T, network *transporttest.Network) {
			const callCount = 500
			var mutex sync.Mutex
			executions, outcomes := map[string]int{}, map[string]error{}
			caller := startNode(network, a0)
			startNode(network, witness)
			startNode(network, b0).Handle(methodUnderTest, func(request *transport.Request) {
				mutex.Lock()
				executions[string(request.Payload)]++
				mutex.Unlock()
				request.Reply()
			})
			random := rand.New(rand.NewPCG(seed, 0))
			for index := range callCount {
				injectRandomFault(network, random)
				id := strconv.Itoa(index)
				caller.CallAsync(b0, transport.Lane(random.IntN(2)), methodUnderTest, 5*time.Second, func(_ []byte, err error) {
					mutex.Lock()
					defer mutex.Unlock()
					if _, found := outcomes[id]; found {
						t.Errorf("seed %d: call %s ended twice", seed, id)
					}
					outcomes[id] = err
				}, []byte(id))
				time.Sleep(time.Duration(random.IntN(3)) * 50 * time.Millisecond)
			}
			network.Heal()
			time.Sleep(10 * time.Second)
			synctest.Wait()
			if len(outcomes) != callCount {
				t.Errorf("seed %d: %d of %d calls ended", seed, len(outcomes), callCount)
			}
			for id, err := range outcomes {
				if count := executions[id]; count > 1 || (err == nil && count == 0) || (errors.Is(err, transport.ErrNotSent) && count == 1) {
					t.Errorf("seed %d: call %s returned %v and ran %d times", seed, id, err, count)
				}
			}
		})
	}
}

func injectRandomFault(network *transporttest.Network, random *rand.Rand) {
	hosts := []topology.NodeID{a0, b0, witness}
	from, to := hosts[random.IntN(len(hosts))], hosts[random.IntN(len(hosts))]
	switch random.IntN(50) {
	case 0, 1:
		network.Cut(from, to)
	case 2, 3:
		network.Reset(from, to)
	case 4:
		network.SetDelay(from, to, time.Duration(random.IntN(200))*time.Millisecond)
	case 5:
		network.Heal()
	}
}
