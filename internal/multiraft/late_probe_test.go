package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/knownbug"
)

// The probe arrives after the acknowledgements that followed it, as when those take the witness's relay.
func TestLateProbeStartsNoElection(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.verify(threeNodes...)
		follower, probes := c.getHost(node1).loop, make(chan probe, 1)
		follower.inbox.postTask(func() {
			r := follower.replicasByID[0]
			probes <- probe{nonce: r.confirmation.nonce, last: r.log.getLast(), incarnation: r.getIncarnation()}
		})
		late := <-probes
		c.write(10)
		c.verify(threeNodes...)
		time.Sleep(time.Second)

		term, leader := c.getGroup(node0).GetStatus().Term, c.getHost(node0).loop
		leader.inbox.postTask(func() { leader.replicasByID[0].handleProbe(node1, late) })
		time.Sleep(time.Second)
		c.verify(threeNodes...)

		var violation error
		if current := c.getGroup(node0).GetStatus().Term; current != term {
			violation = fmt.Errorf("the term rose from %d to %d although no entry was lost", term, current)
		}
		knownbug.ExpectFailure(c.t, "lead5-03", violation)
	})
}
