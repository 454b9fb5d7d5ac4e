package simulation

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestStandbyReplicaThatMissedTheReconciliationLosesNoLaterWrite(t *testing.T) {
	runWithIdleVoters(t, 1, func(f bucketFixture) {
		const a, b, objectCount = topology.ClusterA, topology.ClusterB, 10
		putObjects := func(prefix string) {
			for index := range objectCount {
				f.putResource(fmt.Sprint(prefix, index), "", "content")
				time.Sleep(time.Second) // Each object gets its own entry in the log of the standby.
			}
			time.Sleep(pastLease)
		}
		time.Sleep(pastLease)
		standby, backups := f.listMachines(b), f.copyDisks(b)
		f.restartMachines(b, f.copyDisks(b))
		putObjects("earlier")
		f.stopSites(b)
		wipeMachines(slices.Concat(f.listVoters(a), f.listMachines(topology.Witness)))
		for _, m := range f.listVoters(b) {
			m.disk = backups[m]
		}
		for _, m := range f.machines {
			if m.process == nil && m != standby[2] {
				m.start()
			}
		}
		time.Sleep(pastLease)
		require.NoError(f.t, f.recoverControlGroup(standby[2].id))
		time.Sleep(2 * pastLease)
		require.Value(f.operator.RestoreShards(newRecoveryContext(f.t), a, nil, true))
		require.Value(f.operator.WaitUntilRestored(newRecoveryContext(f.t), a))
		f.waitForProblem(problem.ClusterRebuilding, false)
		putObjects("later")

		standby[2].start()
		f.waitForProblem(problem.WritesLost, true)
		wipeMachines(standby[2:3])
		standby[2].start()
		f.waitForProblem(problem.WritesLost, false)
		require.Value(f.operator.Switchover(newRecoveryContext(f.t), b))
		for index := range objectCount {
			for _, prefix := range []string{"earlier", "later"} {
				f.requireStatus(b, s3client.Request{Method: http.MethodGet, Key: fmt.Sprint(prefix, index)}, http.StatusOK, "a shipped object")
			}
		}
	})
}
