package builder

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

func TestLeaderWithOnlyUnfinishedJobsYieldsToAFasterReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const helperDuration = 700 * time.Millisecond
		leader, helper := topology.NewNodeID(topology.ClusterA, 0), topology.NewNodeID(topology.ClusterA, 1)
		var loads loadTable
		loads.assignJob(leader, []topology.NodeID{leader})
		loads.assignJob(leader, []topology.NodeID{helper})
		time.Sleep(helperDuration)
		loads.endJob(helper, helperDuration)
		time.Sleep(helperDuration)
		if chosen := loads.assignJob(leader, []topology.NodeID{leader, helper}); chosen != helper {
			t.Errorf("assignJob returned %s, whose first job is unfinished after %v; expected %s, which needed %v", chosen, 2*helperDuration, helper, helperDuration)
		}
	})
}
