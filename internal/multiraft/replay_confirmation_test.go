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

// node2 missed the move of its replica to node3. Its reply and that of node1 intersect every quorum only of the voters before the move.
func TestRestoredReplicaOfAShardIsNotConfirmedUnderTheMembershipOfACheckpoint(t *testing.T) {
	for name, isBackupBeforeMove := range map[string]bool{"own checkpoint": false, "checkpoint of a peer": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 0, threeNodes, func(c *testCluster) {
				c.verify(threeNodes...) // A stalled replay stops at this command, before the change of the membership.
				time.Sleep(time.Second)
				backup := c.copyDisk(node0)
				c.crash(node2)
				c.start(node3)
				voters := []topology.NodeID{node0, node1, node3}
				c.assign(voters...)
				c.waitUntil("the move has ended", func() bool { return slices.Equal(c.getGroup(node1).GetStatus().Voters, voters) })
				c.verify(voters...)
				time.Sleep(time.Second)
				if !isBackupBeforeMove {
					backup = c.copyDisk(node0)
				}
				c.crash(node1)
				c.write(5)
				c.crash(node0, node3)

				c.nodes[node0].isApplyStalled.Store(!isBackupBeforeMove)
				c.nodes[node1].isApplyStalled.Store(true)
				c.restoreFiles(node0, backup)
				c.start(node1)
				c.assignment.Replicas = threeNodes // The stored configuration of node2 precedes the move.
				c.start(node2)
				c.assignment.Replicas = voters
				time.Sleep(2 * time.Second)
				c.nodes[node0].isApplyStalled.Store(false)
				c.nodes[node1].isApplyStalled.Store(false)
				c.expectNoLeader()
				c.start(node3)
				c.verify(voters...)
			})
		})
	}
}
