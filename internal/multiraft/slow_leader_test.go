package multiraft

import (
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// slowTransferTimeout is below the interval at which a leader retries a failed transfer.
const slowTransferTimeout = 3 * time.Second

// delayedLoad proposes to node0 for duration, while the messages that node0 sends take about sendDelay.
type delayedLoad func(sendDelay, duration time.Duration)

// newLatencyLoad delays node0's links and spaces small entries evenly, so that the last entry is always recent.
func newLatencyLoad(c *testCluster) delayedLoad {
	return func(sendDelay, duration time.Duration) {
		c.SetDelay(node0, node1, sendDelay)
		c.SetDelay(node0, node2, sendDelay)
		interval := sendDelay/maxEntriesInFlight + 5*time.Millisecond
		for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(interval) {
			c.proposeAsync(c.getGroup(node0), 16)
		}
	}
}

// newSaturatingLoad limits the bandwidth to one entry per tick and follower, and keeps sendDelay's worth of entries in flight.
func newSaturatingLoad(c *testCluster) delayedLoad {
	c.SetHostRate(2 * pipelineBytes / tickInterval.Seconds())
	var outcomes []<-chan error
	return func(sendDelay, duration time.Duration) {
		for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
			outcomes = slices.DeleteFunc(outcomes, func(outcome <-chan error) bool { return len(outcome) > 0 })
			if len(outcomes) < int(sendDelay/tickInterval) {
				outcomes = append(outcomes, c.proposeAsync(c.getGroup(node0), pipelineBytes))
			}
		}
	}
}

// expectSlowLeaderTransfer adds node0 to SlowNodes under load and checks that expected leads after slowTransferTimeout.
func (c *testCluster) expectSlowLeaderTransfer(runLoad delayedLoad, sendDelay time.Duration, expected topology.NodeID) {
	// The delay rises in steps, so that no follower reaches its election timeout.
	for delay := tickInterval; delay < sendDelay; delay += tickInterval {
		runLoad(delay, 2*tickInterval)
	}
	runLoad(sendDelay, 2*time.Second)
	c.expectLeader(node0)
	c.assignment.SlowNodes = []topology.NodeID{node0}
	c.assign(node1, node2, node0)
	runLoad(sendDelay, slowTransferTimeout)
	c.expectLeader(expected)
}

func (c *testCluster) expectLeader(expected topology.NodeID) {
	c.t.Helper()
	if leader := c.findLeader(); leader != expected {
		c.t.Fatalf("the leader is %v, expected %v", leader, expected)
	}
}

func TestSlowLeaderWithDelayedSendsTransfersLeadership(t *testing.T) {
	for name, newLoad := range map[string]func(*testCluster) delayedLoad{"latency": newLatencyLoad, "saturation": newSaturatingLoad} {
		for _, sendDelay := range []time.Duration{300 * time.Millisecond, 500 * time.Millisecond, 800 * time.Millisecond} {
			t.Run(name+"/"+sendDelay.String(), func(t *testing.T) {
				runCluster(t, 0, threeNodes, func(c *testCluster) {
					c.expectSlowLeaderTransfer(newLoad(c), sendDelay, node1)
					c.verify(threeNodes...)
				})
			})
		}
	}
}

func TestSlowLeaderSkipsFollowerWithStalledApplier(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.nodes[node1].isApplyStalled.Store(true)
		c.expectSlowLeaderTransfer(newSaturatingLoad(c), 500*time.Millisecond, node2)
	})
}
