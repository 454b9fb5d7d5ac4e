package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/topology"
)

const year = 365 * 24 * time.Hour

func TestStartTermRisesWithinItsIncarnationAtAnyClock(t *testing.T) {
	now := time.Unix(termOriginSeconds+5000, 0)
	for _, incarnation := range []uint32{0, 7} {
		base := getInitialTerm(incarnation)
		for name, test := range map[string]struct {
			storedTerm       uint64
			now              time.Time
			minTerm, maxTerm uint64
		}{
			"clock ahead of the term":       {base + 4999, now, base + 5000, base + 5000},
			"clock equal to the term":       {base + 5000, now, base + 5000, base + 5000},
			"clock 300 s behind":            {base + 5300, now, base + 5300, base + 5300},
			"clock 301 s behind":            {base + 5301, now, base + 5302, base + 5301 + maxRandomTermRise},
			"clock before the origin":       {base + 9000, time.Unix(0, 0), base + 9001, base + 9000 + maxRandomTermRise},
			"clock centuries ahead":         {base + 9, now.Add(250 * year), base + maxClockTerm, base + maxClockTerm},
			"term beyond the clock's limit": {base + maxClockTerm + 9000, now.Add(250 * year), base + maxClockTerm + 9001, base + maxClockTerm + 9000 + maxRandomTermRise},
		} {
			distinctTerms := map[uint64]bool{}
			for range 100 {
				term := chooseStartTerm(test.storedTerm, test.now)
				if term < test.minTerm || term > test.maxTerm || getIncarnation(term) != incarnation {
					t.Fatalf("%s: the term is %d, expected %d to %d in incarnation %d", name, term, test.minTerm, test.maxTerm, incarnation)
				}
				distinctTerms[term] = true
			}
			if test.minTerm < test.maxTerm && len(distinctTerms) < 50 {
				t.Errorf("%s: 100 starts chose %d distinct terms, expected at least 50", name, len(distinctTerms))
			}
		}
	}
}

func (c *testCluster) requireLeaderInTerm(leader topology.NodeID, term uint64) {
	c.t.Helper()
	if status := c.getGroup(leader).GetStatus(); !status.IsLeader || status.Term != term {
		c.t.Fatalf("%v has status %+v, expected it to lead in term %d", leader, status, term)
	}
}

func TestRestartBesideALeaderChangesNoTerm(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.verify(threeNodes...)
		time.Sleep(time.Minute)
		term := c.getGroup(node0).GetStatus().Term
		c.Partition([]topology.NodeID{node1}, []topology.NodeID{node2})
		c.crash(node1)
		c.start(node1)
		c.verify(threeNodes...)
		c.requireLeaderInTerm(node0, term)
	})
}

func TestReplicaThatIsConfirmedBeforeItReachesTheLeaderChangesNoTerm(t *testing.T) {
	for name, test := range map[string]struct {
		group  GroupID
		voters []topology.NodeID
	}{"control voter": {ControlGroup, allNodes}, "new replica of a shard": {0, threeNodes}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, test.group, test.voters, func(c *testCluster) {
				c.verify(test.voters...)
				time.Sleep(time.Minute)
				term := c.getGroup(node0).GetStatus().Term
				c.crash(node3)
				c.Partition([]topology.NodeID{node0}, []topology.NodeID{node3})
				c.start(node3)
				time.Sleep(3 * time.Second)
				if actual := c.getGroup(node3).GetStatus().Term; actual != term {
					c.t.Fatalf("node3 has term %d, expected the leader's %d", actual, term)
				}
				c.Heal()
				c.verify(test.voters...)
				c.requireLeaderInTerm(node0, term)
			})
		})
	}
}

func TestStartWithDifferentClocksWaitsForNoElectionTimeout(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		for _, offset := range []time.Duration{30 * time.Second, 200 * year, -20 * year} {
			c.verify(threeNodes...)
			c.crashWhenIdle(threeNodes...)
			c.nodes[node1].clockOffset.Store(int64(offset))
			c.nodes[node2].clockOffset.Store(int64(offset + time.Minute))
			c.start(threeNodes...)
			startTime := time.Now()
			c.waitForLeader(node0)
			if elapsed := time.Since(startTime); elapsed >= shardElectionTicks*tickInterval {
				c.t.Errorf("the election took %v at a clock offset of %v, expected less than an election timeout", elapsed, offset)
			}
		}
		c.verify(threeNodes...)
		if incarnation := c.getGroup(node0).GetStatus().GetIncarnation(); incarnation != 0 {
			c.t.Errorf("the incarnation is %d, expected 0", incarnation)
		}
	})
}

func TestCampaignThatAStartTermRejectsIsRepeatedAtOnce(t *testing.T) {
	runCluster(t, ControlGroup, allNodes, func(c *testCluster) {
		c.crash(node3, node4)
		time.Sleep(time.Second)
		c.crash(node2)
		time.Sleep(time.Minute)
		c.start(node2)
		c.waitUntil("node2 is confirmed", func() bool { return !c.getGroup(node2).GetStatus().Recovering })
		host := c.getHost(node0)
		c.check(host.runOnLoop(func() { _ = host.loop.replicasByID[ControlGroup].node.Campaign() }))
		time.Sleep(tickInterval / 2)
		if c.findLeader() == 0 {
			c.t.Error("no voter leads half a tick after the campaign of node0")
		}
	})
}

func TestControlVotersThatRestartTogetherKeepTheRunningLeader(t *testing.T) {
	runCluster(t, ControlGroup, allNodes, func(c *testCluster) {
		c.verify(allNodes...)
		leader := c.getGroup(node0)
		term := leader.GetStatus().Term
		c.requireLeaderInTerm(node0, term)
		c.crash(node3, node4)
		time.Sleep(time.Minute)
		c.Partition([]topology.NodeID{node0, node1}, []topology.NodeID{node3, node4}) // With node2, the restarted voters are a bare quorum.
		c.start(node3, node4)
		time.Sleep(1500 * time.Millisecond)
		c.Heal()
		c.verify(allNodes...)
		var violation error
		if status := leader.GetStatus(); !status.IsLeader || status.Term != term {
			violation = fmt.Errorf("node0 has status %+v, expected it to lead in term %d", status, term)
		}
		knownbug.ExpectFailure(c.t, "open10-05", violation)
	})
}
