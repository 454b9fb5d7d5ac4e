package multiraft

import (
	"testing"
	"time"
)

func TestCrashingNodeEarnsLeadershipByStayingUp(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		for crashCount, probation := range []time.Duration{0, 10 * time.Second, 20 * time.Second} {
			c.crash(node0)
			c.waitUntil("another node leads", func() bool { return c.findLeader() != 0 })
			c.start(node0)
			start := time.Now()
			c.waitForLeader(node0)
			if elapsed := time.Since(start); elapsed < probation-tickInterval || elapsed > probation+3*time.Second {
				t.Errorf("after crash %d, the node led again after %v, expected %v", crashCount+1, elapsed, probation)
			}
			time.Sleep(time.Second)
		}
	})
}
