package multiraft

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/topology"
)

// stopGracefully stops the nodes in order, as SIGTERM does. Each reports its watermarks until it exits.
func (c *testCluster) stopGracefully(ids ...topology.NodeID) {
	for _, id := range ids {
		ctx, cancel := context.WithTimeout(c.t.Context(), 3*time.Second)
		_ = c.getHost(id).HandOffLeadership(ctx) // The last nodes have no successor.
		cancel()
		for _, node := range c.nodes {
			if host := node.host.Load(); host != nil {
				node.watermarks.Merge(host.GetWatermarks())
			}
		}
		c.crash(id)
		time.Sleep(time.Second)
	}
}

func TestControlVotersRestartGracefullyWhileTwoAreAbsent(t *testing.T) {
	for _, order := range [][]topology.NodeID{{node0, node1, node2}, {node1, node0, node0}, {node2, node1, node0}} {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			runCluster(t, ControlGroup, allNodes, func(c *testCluster) {
				c.crash(node3, node4)
				time.Sleep(2 * time.Second)
				for _, id := range order {
					c.stopGracefully(id)
					time.Sleep(3 * time.Second)
					c.start(id)
					c.verify(threeNodes...)
				}
			})
		})
	}
}

func TestControlVoterCrashesDirectlyAfterAnElectionWhileTwoAreAbsent(t *testing.T) {
	runCluster(t, ControlGroup, allNodes, func(c *testCluster) {
		c.crash(node3, node4)
		time.Sleep(2 * time.Second)
		for _, id := range []topology.NodeID{node0, node1, node2, node0} {
			c.crash(id)
			time.Sleep(5 * time.Second)
			c.start(id)
			c.write(1)
		}
	})
}

func TestAbsentControlVoterReturnsAfterTwoStoppedGracefully(t *testing.T) {
	runCluster(t, ControlGroup, allNodes, func(c *testCluster) {
		c.crash(node4)
		time.Sleep(2 * time.Second)
		c.stopGracefully(node0, node1)
		time.Sleep(3 * time.Second)
		c.start(node4)
		c.verify(node2, node3, node4)
	})
}

func TestIdleShardReturnsOneNodeShortAfterGracefulStops(t *testing.T) {
	for _, order := range [][]topology.NodeID{
		{node0, node1, node2}, {node0, node2, node1}, {node1, node0, node2},
		{node1, node2, node0}, {node2, node0, node1}, {node2, node1, node0},
	} {
		for _, absent := range threeNodes {
			t.Run(fmt.Sprint(order, absent), func(t *testing.T) {
				runCluster(t, 0, threeNodes, func(c *testCluster) {
					c.verify(threeNodes...)
					time.Sleep(time.Second)
					c.stopGracefully(order...)
					started := removeNode(threeNodes, absent)
					c.start(started[1]) // A start without a peer must keep the record of the graceful stop.
					time.Sleep(time.Second)
					c.crash(started[1])
					c.start(started...)
					c.verify(started...)
				})
			})
		}
	}
}

func TestLoadedShardReturnsOneNodeShortAfterASimultaneousShutdown(t *testing.T) {
	for _, first := range threeNodes { // node0 is the leader.
		t.Run(first.String(), func(t *testing.T) {
			runCluster(t, 0, threeNodes, func(c *testCluster) {
				c.verify(threeNodes...)
				for _, id := range threeNodes {
					c.getHost(id).AnnounceShutdown()
				}
				handedOff := make(chan topology.NodeID, len(threeNodes))
				for _, id := range threeNodes {
					host, requestDuration := c.getHost(id), 1500*time.Millisecond
					if id == first {
						requestDuration = time.Second
					}
					time.AfterFunc(requestDuration, func() {
						ctx, cancel := context.WithTimeout(c.t.Context(), 3*time.Second)
						defer cancel()
						_ = host.HandOffLeadership(ctx) // The last leader has no successor.
						handedOff <- id
					})
				}
				for runningCount := len(threeNodes); runningCount > 0; time.Sleep(tickInterval / 4) {
					if leader := c.findLeader(); leader != 0 {
						c.proposeAsync(c.getGroup(leader), 100)
					}
					for _, node := range c.nodes {
						if host := node.host.Load(); host != nil {
							node.watermarks.Merge(host.GetWatermarks())
						}
					}
					if len(handedOff) > 0 {
						c.crash(<-handedOff)
						runningCount--
					}
				}
				disks := []*vfs.MemFS{c.copyDisk(node0), c.copyDisk(node1), c.copyDisk(node2)}
				for _, absent := range threeNodes {
					started := removeNode(threeNodes, absent)
					for _, id := range started {
						c.nodes[id].disk = disks[slices.Index(threeNodes, id)].CrashClone(vfs.CrashCloneCfg{})
					}
					c.start(started...)
					c.waitUntil("a leader is elected without "+absent.String(), func() bool { return c.findLeader() != 0 })
					c.check(c.read(c.getGroup(c.findLeader())))
					c.crash(started...)
				}
			})
		})
	}
}

func TestRollbackAfterGracefulStopsWaitsForTheOtherHolder(t *testing.T) {
	restartNode1 := func(c *testCluster) {
		c.start(node1)
		c.waitUntil("node1 is confirmed", func() bool { return !c.getGroup(node1).GetStatus().Recovering })
		// Until the confirmation is synced, a snapshot is that of the stopped node, which only a watermark exposes.
		c.check(c.getHost(node1).options.Log.WaitDurable())
	}
	// Each function stops node2, and leaves node1 stopped or running on the disk to which it is rolled back.
	for name, prepare := range map[string]func(*testCluster){
		"snapshot of a running node": func(c *testCluster) { c.stopGracefully(node2); c.reportWatermarks() },
		"snapshot after a restart":   func(c *testCluster) { c.stopGracefully(node2, node1); restartNode1(c) },
		"peer crashed":               func(c *testCluster) { c.crash(node2); time.Sleep(2 * time.Second); c.stopGracefully(node1) },
		"peer missed a write": func(c *testCluster) {
			c.stopGracefully(node2)
			c.write(1)
			c.reportWatermarks()
			c.stopGracefully(node1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithAndWithoutMarkStore(t, func(c *testCluster) {
				c.verify(threeNodes...)
				prepare(c)
				disk := c.copyDisk(node1)
				if c.getHost(node1) == nil {
					restartNode1(c)
				}
				c.write(10)
				c.crash(node0)
				c.restartWithDisk(node1, disk)
				c.stopGracefully(node1) // The graceful stop of an unconfirmed replica is no evidence.
				c.start(node1, node2)
				c.expectNoLeader()
				c.start(node0)
				c.verify(threeNodes...)
			})
		})
	}
}

func TestWatermarkExposesTheBackupOfAGracefullyStoppedReplica(t *testing.T) {
	runWithAndWithoutMarkStore(t, func(c *testCluster) {
		c.verify(threeNodes...)
		c.stopGracefully(node2)
		c.reportWatermarks()
		c.check(c.getHost(node1).HandOffLeadership(t.Context()))
		c.crash(node1)
		disk := c.copyDisk(node1)
		c.start(node1)
		time.Sleep(3 * time.Second)
		c.reportWatermarks()
		c.write(10)
		c.crash(node0)
		c.restartWithDisk(node1, disk)
		c.start(node2)
		c.expectNoLeader()
	})
}
