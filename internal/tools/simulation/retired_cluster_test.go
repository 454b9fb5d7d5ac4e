package simulation

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/operator"
	"github.com/epochstore/epochstore/internal/control/placement"
	"github.com/epochstore/epochstore/internal/tools/knownbug"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestClusterThatARebuildRetiredCannotBeForced(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: 3, spareCount: placement.ReplicaCount, shardCount: 1, repairDelay: control.DefaultRepairDelay})
		retired := d.listMachines(topology.ClusterB)
		for _, m := range retired {
			m.stop(0)
		}
		successors := (&procedureRun{injector: &injector{deployment: d}}).startSpares(topology.ClusterB, placement.ReplicaCount)
		require.NoError(t, d.operator.Rebuild(newRecoveryContext(t), topology.ClusterB, successors, true))
		d.stopRunningMachines()
		for _, m := range retired {
			m.start()
		}
		d.operatorTransport.SetRetiredNodes(nil) // A new command knows only the file.
		d.operatorTransport.SetNodes(d.config.GetNodes())
		var violation error
		if _, err := operator.New(d.operatorTransport, d.config.GetNodes()).ForceFailover(newRecoveryContext(t), topology.ClusterB); err == nil {
			violation = errors.New("the retired nodes of cluster b were promoted")
		} else {
			t.Logf("the forced failover failed: %v", err)
		}
		knownbug.ExpectFailure(t, "forced-retired", violation)
	})
}
