package multiraft

import (
	"testing"
	"time"
)

// Raft v3.6.0 answers the ReadIndex of a sole voter before that voter has committed an entry of its term.
func TestSoleVoterReadsItsLastWriteAfterARestart(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.write(20)
		c.verify(threeNodes...)
		c.crash(node0, node1)
		c.chooseSeed(node2)
		c.assign(threeNodes...)
		c.write(1)
		time.Sleep(2 * time.Second)
		c.write(5)
		c.reportWatermarks()
		time.Sleep(5 * time.Second)
		if voters := c.getGroup(node2).GetStatus().Voters; len(voters) != 1 {
			c.t.Fatalf("the voters are %v, expected only %v", voters, node2)
		}
		c.crash(node2)
		c.nodes[node2].syncDelay.Store(int64(20 * time.Millisecond))
		c.start(node2)
		c.waitUntil("a read succeeds", func() bool { return c.read(c.getGroup(node2)) == nil })
		c.nodes[node2].syncDelay.Store(0)
	})
}
