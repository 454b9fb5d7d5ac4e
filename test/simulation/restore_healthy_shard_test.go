package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestRestoreSkipsAShardWhoseLeaderOnlyTheOperatorCannotReach(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.putResource("key", "", "content")
		time.Sleep(20 * time.Second) // The preferred replica takes the leadership.
		leader := f.findShardLeader(topology.ClusterB)
		setCut := func(isCut bool) {
			f.network.SetCut(transport.Operator, leader, isCut)
			f.network.SetCut(leader, transport.Operator, isCut)
		}
		setCut(true)
		restored, _ := f.operator.RestoreShards(newRecoveryContext(f.t), topology.ClusterB, nil, false) // A refusal is correct too.
		setCut(false)
		var violation error
		if len(restored) > 0 {
			violation = fmt.Errorf("shards %v were restored although %s leads them, expected none", restored, leader)
		}
		knownbug.ExpectFailure(f.t, "runbook-10", violation)
	})
}
