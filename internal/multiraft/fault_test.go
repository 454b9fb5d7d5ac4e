package multiraft

import (
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/topology"
)

var seedCount = flag.Int("seeds", 8, "number of seeds for TestRandomFaults")

func TestRandomFaults(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			id, voters := GroupID(0), threeNodes
			if seed%4 == 3 {
				id, voters = ControlGroup, allNodes
			}
			runCluster(t, id, voters, func(c *testCluster) { runRandomFaults(c, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func runRandomFaults(c *testCluster, random *rand.Rand) {
	c.start(allNodes[len(c.assignment.Replicas):]...)
	ctx, cancel := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	stopClients := func() {
		cancel()
		clients.Wait()
	}
	defer stopClients()
	for _, id := range allNodes {
		clients.Go(func() { runClient(ctx, c, id) })
		for _, to := range allNodes {
			c.SetDelay(id, to, time.Duration(random.IntN(20))*time.Millisecond)
		}
	}
	for range 5 {
		// Each round loses at most one disk, and only while every voter has caught up.
		c.waitUntilHealthy()
		victim := pickNode(random, c.assignment.Replicas)
		disk := []*vfs.MemFS{nil, vfs.NewCrashableMem(), c.copyDisk(victim)}[random.IntN(3)]
		for range 4 {
			injectTransientFault(c, random)
			time.Sleep(time.Duration(random.IntN(2000)) * time.Millisecond)
		}
		c.Heal()
		c.startMissingNodes()
		if disk != nil {
			c.restartWithDisk(victim, disk)
		}
		if random.IntN(2) == 0 {
			c.waitUntilHealthy()
			shuffled := random.Perm(len(allNodes))
			desired := make([]topology.NodeID, len(c.assignment.Replicas))
			for index := range desired {
				desired[index] = allNodes[shuffled[index]]
			}
			c.assign(desired...)
			injectTransientFault(c, random)
			// The second fault meets a later step of the move, such as a joint configuration.
			time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
			injectTransientFault(c, random)
			time.Sleep(time.Second)
			c.Heal()
			c.startMissingNodes()
		}
	}
	c.waitUntilHealthy()
	stopClients()
	c.verify(c.assignment.Replicas...)
}

// runClient sends requests to one node, whether or not it leads.
func runClient(ctx context.Context, c *testCluster, id topology.NodeID) {
	for ctx.Err() == nil {
		if group := c.getGroup(id); group != nil {
			first, second := c.proposeAsync(group, 500), c.proposeAsync(group, 50)
			// Any error is a correct answer here; read and verify check the effects.
			_, _, _ = c.read(group), <-first, <-second
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func pickNode(random *rand.Rand, nodes []topology.NodeID) topology.NodeID {
	return nodes[random.IntN(len(nodes))]
}

func injectTransientFault(c *testCluster, random *rand.Rand) {
	target := pickNode(random, allNodes)
	if leader := c.findLeader(); leader != 0 && random.IntN(2) == 0 {
		target = leader
	}
	switch random.IntN(7) {
	case 0:
		c.crash(target)
	case 1:
		c.crash(allNodes...)
		c.startMissingNodes()
	case 2:
		c.isolate(target)
	case 3:
		c.Cut(target, pickNode(random, allNodes))
	case 4:
		c.ResetHost(target)
	case 5:
		c.Heal()
		c.startMissingNodes()
	case 6:
		c.reportWatermarks()
	}
}

func (c *testCluster) startMissingNodes() {
	for _, id := range allNodes {
		if c.getHost(id) == nil {
			c.start(id)
		}
	}
}

// waitUntilHealthy waits until the desired voters are the voters and follow the preferred leader.
func (c *testCluster) waitUntilHealthy() {
	c.t.Helper()
	desired := newMembership(c.assignment.Replicas).voters
	c.waitUntil("the group is healthy", func() bool {
		for _, id := range desired {
			status := c.getGroup(id).GetStatus()
			if status.Recovering || status.Leader != c.assignment.Replicas[0] || !slices.Equal(status.Voters, desired) {
				return false
			}
		}
		return true
	})
}
