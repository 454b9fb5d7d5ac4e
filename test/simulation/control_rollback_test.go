package simulation

import (
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// rollBackVoters creates the bucket "late", and stops the control voters on disks from before that. It returns them, and the other members.
func (f bucketFixture) rollBackVoters() (voters, others []*machine) {
	time.Sleep(pastLease)
	backups := f.copyDisks(topology.ClusterA)
	maps.Copy(backups, f.copyDisks(topology.ClusterB))
	maps.Copy(backups, f.copyDisks(topology.Witness))
	f.requireBucketStatus(topology.ClusterA, http.MethodPut, "late", http.StatusOK)
	voterIDs := require.Value(f.operator.Refresh(f.t.Context())).Voters
	for _, m := range f.machines {
		if slices.Contains(voterIDs, m.id) {
			m.stop(0)
			m.disk, voters = backups[m], append(voters, m)
		} else if m.process != nil {
			others = append(others, m)
		}
	}
	return voters, others
}

func TestControlVotersOnBackupsServeNothingUntilTheyAreRecovered(t *testing.T) {
	runControlLoss(t, func(f bucketFixture) {
		f.rollBackVoters()
		time.Sleep(pastLease)
		f.startStoppedMachines()
		for deadline := time.Now().Add(2 * pastLease); time.Now().Before(deadline); time.Sleep(pollInterval) {
			if endpoint := f.config.GetEndpoints(topology.ClusterA)[0]; f.passesHealthCheck(endpoint) {
				f.t.Fatalf("%s holds a lease of the rolled-back control group", endpoint)
			}
		}
		f.requireBucketStatus(topology.ClusterA, http.MethodPut, "refused", http.StatusServiceUnavailable)
		problems := require.Value(f.admin.GetStatus(f.t.Context())).Problems
		if !slices.ContainsFunc(problems, func(found problem.Problem) bool {
			return found.Kind == problem.ControlUnavailable && strings.Contains(found.Detail, "old disks")
		}) {
			f.t.Errorf("the problems are %+v, expected %s because of old disks", problems, problem.ControlUnavailable)
		}
		require.NoError(f.t, f.recoverControlGroup())
		require.NoError(f.t, f.waitUntilReplicated())
		f.requireBucketStatus(topology.ClusterA, http.MethodHead, "late", http.StatusOK)
	})
}

// The voters start on the disks that rollBackVoters copies, and hear from the same nodes as in TestControlVotersOnBackupsWaitForStoppedNodes.
func TestControlVotersServeAfterAPowerLossWithoutTheOtherNodes(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		time.Sleep(pastLease)
		voterIDs := require.Value(f.operator.Refresh(f.t.Context())).Voters
		f.stopSites(topology.ClusterA, topology.ClusterB, topology.Witness)
		for _, m := range f.machines {
			if slices.Contains(voterIDs, m.id) {
				m.start()
			}
		}
		time.Sleep(2 * pastLease)
		f.requireBucketStatus(topology.ClusterA, http.MethodPut, "later", http.StatusOK)
		f.putResource("later", "", "content")
	})
}
