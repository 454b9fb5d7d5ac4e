package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/tools/knownbug"
)

// findLostItems returns an error if a leader is elected that serves reads without every acknowledged item.
func (c *testCluster) findLostItems() error {
	time.Sleep(20 * time.Second)
	leader := c.findLeader()
	if leader == 0 {
		return nil
	}
	group, outcome := c.getGroup(leader), make(chan error, 1)
	group.ReadIndex(func(err error) { outcome <- err })
	isServing := <-outcome == nil
	if length := getListMachine(group).published.Load(); isServing && length < uint64(len(c.acknowledged)) {
		return fmt.Errorf("%v serves %d of %d acknowledged items", leader, length, len(c.acknowledged))
	}
	return nil
}

func TestRestartedBareQuorumOfControlVotersWaitsForAnotherVoter(t *testing.T) {
	runCluster(t, ControlGroup, allNodes, func(c *testCluster) {
		c.verify(allNodes...)
		c.crash(node3, node4)
		disk := c.copyDisk(node2)
		c.write(10)
		c.crash(node0, node1)
		c.restartWithDisk(node2, disk)
		c.start(node3, node4)
		c.expectNoLeader()
		c.start(node0)
		c.verify(node0, node2, node3, node4)
	})
}

func TestControlVoterRestartsWhileTwoAreAbsent(t *testing.T) {
	runCluster(t, ControlGroup, allNodes, func(c *testCluster) {
		c.crash(node3, node4)
		c.write(10)
		c.crash(node0, node1)
		c.start(node0, node1)
		c.verify(threeNodes...)
	})
}

func TestControlRollbackBesidePartitionedVotersLosesNothing(t *testing.T) {
	runCluster(t, ControlGroup, allNodes, func(c *testCluster) {
		c.verify(allNodes...)
		c.Partition(threeNodes, allNodes[3:])
		time.Sleep(time.Minute) // The connections time out, so Heal delivers no buffered entry.
		disk := c.copyDisk(node2)
		c.write(10)
		c.crash(threeNodes...)
		c.Heal()
		c.restartWithDisk(node2, disk)
		knownbug.ExpectFailure(c.t, "fencing-12-partition", c.findLostItems())
	})
}

func TestRollbackWithoutWatermarkWaitsForTheAbsentReplica(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.verify(threeNodes...)
		disk := c.copyDisk(node1)
		commitWithoutNode2(c)
		c.crash(node0)
		c.restartWithDisk(node1, disk)
		c.start(node2)
		knownbug.ExpectFailure(c.t, "fencing-11", c.findLostItems())
	})
}

func TestOldDisksWithoutWatermarksServeNoRead(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.verify(threeNodes...)
		disks := []*vfs.MemFS{c.copyDisk(node0), c.copyDisk(node1), c.copyDisk(node2)}
		c.write(10)
		c.reportWatermarks()
		c.crash(threeNodes...)
		c.isControlReachable = false
		for index, id := range threeNodes {
			c.restartWithDisk(id, disks[index])
		}
		knownbug.ExpectFailure(c.t, "record-20", c.findLostItems())
	})
}

func TestShardWhoseLastEntryIsDamagedOnEveryCopyServesNoRead(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.verify(threeNodes...)
		c.crashWhenIdle(node2)
		c.write(1)
		time.Sleep(2 * time.Second) // The logs record that the entry is durable.
		c.crash(node0, node1)
		c.corruptItem(node0, c.nextItem)
		c.corruptItem(node1, c.nextItem)
		c.start(threeNodes...)
		knownbug.ExpectFailure(c.t, "storage-K01", c.findLostItems())
	})
}
