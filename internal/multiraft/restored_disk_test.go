package multiraft

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/topology"
)

// restoreFiles is restartWithDisk for a copy that the node detects.
func (c *testCluster) restoreFiles(id topology.NodeID, disk *vfs.MemFS) {
	c.nodes[id].isRestored = true
	c.restartWithDisk(id, disk)
}

// restartOnCopies stops the nodes and starts them on current copies of their files.
func (c *testCluster) restartOnCopies(ids ...topology.NodeID) {
	c.crashWhenIdle(ids...)
	for _, id := range ids {
		c.restoreFiles(id, c.copyDisk(id))
	}
}

func (c *testCluster) hasStatus(ids []topology.NodeID, condition func(Status) bool) bool {
	return !slices.ContainsFunc(ids, func(id topology.NodeID) bool { return !condition(c.getGroup(id).GetStatus()) })
}

func TestRestoredReplicaNeedsAllPeersOnlyAtItsFirstStart(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.verify(threeNodes...)
		c.crash(node2)
		c.restartOnCopies(node1)
		time.Sleep(2 * time.Second)
		c.expectNoLeader()
		c.start(node2)
		c.verify(threeNodes...)
		c.waitUntil("node1 is verified", func() bool { return !c.getGroup(node1).GetStatus().IsRestored })
		c.crashWhenIdle(node1, node2)
		c.start(node1)
		c.verify(node0, node1)
	})
}

func TestRestoredControlVotersWaitForTheMembers(t *testing.T) {
	runCluster(t, ControlGroup, allNodes, func(c *testCluster) {
		c.verify(allNodes...)
		c.crashWhenIdle(allNodes...)
		c.restartOnCopies(threeNodes...)
		c.start(node3, node4)
		c.expectNoLeader()
		if !c.hasStatus(allNodes, func(status Status) bool { return status.AwaitsMembers }) {
			c.logStatuses()
			c.t.Fatal("a voter lacks AwaitsMembers")
		}
		for _, id := range allNodes {
			c.getGroup(id).ConfirmMembers()
		}
		c.verify(allNodes...)
	})
}

func TestRestoredMinorityOfControlVotersNeedsNoMembers(t *testing.T) {
	runCluster(t, ControlGroup, allNodes, func(c *testCluster) {
		c.verify(allNodes...)
		c.crashWhenIdle(allNodes...)
		c.restartOnCopies(node3, node4)
		c.start(threeNodes...)
		c.verify(allNodes...)
	})
}

func TestRestoredQuorumOfAShardStartsOnlyWithCompleteWatermarks(t *testing.T) {
	for name, test := range map[string]struct {
		restored                []topology.NodeID
		areWatermarksIncomplete bool
		areWatermarksLate       bool
		expectsStale            bool
	}{
		"complete watermarks":   {restored: threeNodes},
		"one restored replica":  {restored: threeNodes[:1], areWatermarksIncomplete: true},
		"two restored replicas": {restored: threeNodes[:2], areWatermarksIncomplete: true, expectsStale: true},
		"late watermarks":       {restored: threeNodes, areWatermarksIncomplete: true, areWatermarksLate: true, expectsStale: true},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 0, threeNodes, func(c *testCluster) {
				c.verify(threeNodes...)
				c.crashWhenIdle(threeNodes...)
				c.isControlReachable, c.areWatermarksIncomplete = !test.areWatermarksLate, test.areWatermarksIncomplete && !test.areWatermarksLate
				c.restartOnCopies(test.restored...)
				c.start(threeNodes[len(test.restored):]...)
				time.Sleep(5 * time.Second)
				if test.areWatermarksLate {
					c.waitForLeader(node0)
					for _, id := range threeNodes {
						c.getHost(id).MarkWatermarksIncomplete()
						c.getHost(id).ConfirmWatermarks(Watermarks{})
					}
				}
				if test.expectsStale {
					c.waitUntil("the restored replicas are stale", func() bool {
						return c.hasStatus(test.restored, func(status Status) bool { return status.IsStale })
					})
					c.expectNoLeader()
					c.chooseSeed(node0)
					c.assign(threeNodes...)
					c.waitUntil("the incarnation has three voters", func() bool {
						status := c.getGroup(node0).GetStatus()
						return status.GetIncarnation() > 0 && len(status.Voters) == 3
					})
				}
				c.verify(threeNodes...)
			})
		})
	}
}

// startRestoredBesideEmpty starts node0 on restored files and node1 on an empty disk. Both have lost the writes that node2 missed, and no watermark shows that.
func (c *testCluster) startRestoredBesideEmpty(isControlReachable bool) {
	c.verify(threeNodes...)
	c.crashWhenIdle(threeNodes...)
	backup := c.copyDisk(node0)
	c.start(node0, node1)
	c.write(10)
	c.crash(node0, node1)
	for _, node := range c.nodes {
		node.watermarks = Watermarks{}
	}
	clear(c.voterMarks)
	c.isControlReachable, c.areWatermarksIncomplete = isControlReachable, isControlReachable
	c.nodes[node1].disk = vfs.NewCrashableMem()
	c.restoreFiles(node0, backup)
	c.start(node1, node2)
	time.Sleep(5 * time.Second)
}

// The start of the shard would let its epoch drain without the lost writes.
func TestRestoredReplicaBesideAnEmptyOneStartsNoShardWithIncompleteWatermarks(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.startRestoredBesideEmpty(true)
		c.expectNoLeader()
		if status := c.getGroup(node0).GetStatus(); !status.IsStale {
			c.t.Errorf("node0 has the status %+v, expected IsStale", status)
		}
	})
}

// node1 catches up before the watermarks arrive. It must neither form a quorum with node2 then, nor count as current at the next start of node0.
func TestRestoredReplicaBesideAnEmptyOneIsCheckedByLateWatermarks(t *testing.T) {
	for name, test := range map[string]struct{ restartsRestoredNode, areWatermarksIncomplete bool }{
		"complete":                   {},
		"incomplete":                 {areWatermarksIncomplete: true},
		"incomplete after a restart": {restartsRestoredNode: true, areWatermarksIncomplete: true},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 0, threeNodes, func(c *testCluster) {
				c.startRestoredBesideEmpty(false)
				c.waitForLeader(node0) // A forced failover needs a shard with a leader.
				if test.restartsRestoredNode {
					c.crash(node0)
					c.start(node0)
					time.Sleep(5 * time.Second)
				}
				for _, id := range threeNodes {
					if test.areWatermarksIncomplete {
						c.getHost(id).MarkWatermarksIncomplete()
					}
					c.getHost(id).ConfirmWatermarks(Watermarks{})
				}
				time.Sleep(5 * time.Second)
				if !test.areWatermarksIncomplete {
					c.waitForLeader(node0)
					c.waitUntil("every replica is verified", func() bool {
						return c.hasStatus(threeNodes, func(status Status) bool { return !status.IsRestored })
					})
					return
				}
				c.expectNoLeader()
				c.waitUntil("node0 is stale", func() bool { return c.getGroup(node0).GetStatus().IsStale })
			})
		})
	}
}

func TestAcceptedRestoredQuorumResumesOnlyIfItReachesItsWatermark(t *testing.T) {
	for name, test := range map[string]struct{ areWatermarksLate, isBehind bool }{
		"current":                 {},
		"current, late watermark": {areWatermarksLate: true},
		"behind":                  {isBehind: true},
		"behind, late watermark":  {areWatermarksLate: true, isBehind: true},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 0, threeNodes, func(c *testCluster) {
				c.verify(threeNodes...)
				shard, watermarks := c.getGroup(node0).GetID(), Watermarks{}
				if test.isBehind {
					watermarks[shard] = EntryID{Term: c.getGroup(node0).GetStatus().Term, Index: 1000}
				}
				c.crashWhenIdle(threeNodes...)
				c.isControlReachable, c.areWatermarksIncomplete = !test.areWatermarksLate, !test.areWatermarksLate
				for _, node := range c.nodes {
					node.watermarks.Merge(watermarks)
				}
				c.restartOnCopies(threeNodes...)
				time.Sleep(5 * time.Second)
				if test.areWatermarksLate {
					for _, id := range threeNodes {
						c.getHost(id).MarkWatermarksIncomplete()
						c.getHost(id).ConfirmWatermarks(watermarks)
					}
				}
				c.waitUntil("the replicas are stale, and AwaitsPromotion differs from isBehind", func() bool {
					return c.hasStatus(threeNodes, func(status Status) bool { return status.IsStale && status.AwaitsPromotion != test.isBehind })
				})
				for _, id := range threeNodes {
					c.getHost(id).AcceptRestoredQuorums([]GroupID{shard})
				}
				if test.isBehind {
					c.expectNoLeader()
				} else {
					c.verify(threeNodes...)
				}
			})
		})
	}
}
