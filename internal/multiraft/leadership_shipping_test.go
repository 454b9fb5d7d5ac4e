package multiraft

import (
	"testing"
	"time"
)

func TestLeaderThatShipsABacklogDelaysTheReturnOfItsPreferredLeader(t *testing.T) {
	const maxDelay = shippingLeadershipTicks * tickInterval
	for shippingDuration, expectedDelay := range map[time.Duration]time.Duration{0: 0, 10 * time.Second: 10 * time.Second, time.Hour: maxDelay - 5*time.Second} {
		t.Run(shippingDuration.String(), func(t *testing.T) {
			runCluster(t, 0, threeNodes, func(c *testCluster) {
				c.verify(threeNodes...)
				c.crash(node0)
				c.verify(node1, node2)
				c.start(node0)
				start := time.Now()
				for ; !c.getGroup(node0).GetStatus().IsLeader && time.Since(start) < 2*maxDelay; time.Sleep(tickInterval) {
					if time.Since(start) < shippingDuration {
						c.getHost(node1).options.Scheduler.ObserveShipping()
						c.getHost(node2).options.Scheduler.ObserveShipping()
					}
				}
				if delay := time.Since(start); delay < expectedDelay || delay > expectedDelay+6*time.Second {
					t.Errorf("with %v of shipping, node0 led again after %v, expected %v and at most 6 s more", shippingDuration, delay, expectedDelay)
				}
			})
		})
	}
}
