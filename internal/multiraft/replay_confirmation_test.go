package multiraft

import (
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// The witness and two nodes are a quorum of the weighted voters, but not of those in the replicas' checkpoints.
func TestControlVotersAreNotConfirmedUnderTheMembershipOfTheirCheckpoint(t *testing.T) {
	runCluster(t, ControlGroup, sevenVoters, func(c *testCluster) {
		c.write(1) // A stalled replay stops at this command, before the change of the membership.
		c.assignment.IsWitnessWeighted = true
		c.assign(sevenVoters...)
		c.waitUntil("the witness is weighted", func() bool { return c.getGroup(witnessNode).GetStatus().IsWitnessWeighted })
		c.write(1)
		time.Sleep(2 * time.Second)
		backup, holders := c.copyDisk(witnessNode), []topology.NodeID{threeNodes[2], nodesOfB[2]}
		lagging := subtractNodes(sevenVoters[:6], holders)
		c.crash(lagging...)
		c.write(5)
		c.crash(append(slices.Clone(holders), witnessNode)...)

		setApplyStalled := func(isStalled bool) {
			for _, id := range sevenVoters {
				c.nodes[id].isApplyStalled.Store(isStalled)
			}
		}
		setApplyStalled(true)
		c.start(lagging...)
		c.restartWithDisk(witnessNode, backup)
		time.Sleep(2 * time.Second)
		setApplyStalled(false)
		c.expectNoLeader()
		c.start(holders...)
		c.verify(sevenVoters...)
	})
}
