package simulation

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/placement"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// waitUntilWitnessIsWeighted returns when the witness has applied the change that gives each site three votes.
func (d *deployment) waitUntilWitnessIsWeighted() error {
	return d.waitForStatus(func(*admin.Status) error {
		configuration, err := d.operator.Refresh(context.Background())
		if err != nil {
			return err
		}
		inventory, err := d.operator.GetInventory(context.Background(), configuration.ListNodeIDs(topology.Witness)[0])
		if status := inventory.Statuses[configuration.GetControlGroup()]; err == nil && !status.IsWitnessWeighted {
			return fmt.Errorf("the witness has one vote among the voters %v", status.Voters)
		}
		return err
	})
}

// runWithIdleVoters is runBucketTest with one more node in each cluster than its shards need. That node and the nodes 0 and 1 have the control
// votes. So every shard has a replica on a node without a vote, which keeps its objects when every control voter loses its disk.
func runWithIdleVoters(t *testing.T, shardCount int, test func(bucketFixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: placement.ReplicaCount*shardCount + 1, shardCount: shardCount, repairDelay: control.DefaultRepairDelay})
		configuration := require.Value(d.operator.Refresh(t.Context()))
		voters := slices.DeleteFunc(configuration.ListMemberIDs(), func(node topology.NodeID) bool {
			return node.GetIndex() > 1 && slices.Contains(slices.Concat(configuration.Clusters[node.GetSite()].Placement...), node)
		})
		require.Value(d.operator.Submit(t.Context(), control.SetVoters{Revision: configuration.Revision, Voters: voters, IsWitnessWeighted: true}))
		require.Value(d.operator.WaitUntilSettled(newRecoveryContext(t)))
		d.newDriver(drawBodySize)
		test(bucketFixture{d, d.makeWorkloadOptions("", nil).Client})
	})
}

// listVoters returns the machines of site that have a control vote, as far as the operator knows.
func (d *deployment) listVoters(site topology.Site) []*machine {
	return slices.DeleteFunc(d.listMachines(site), func(m *machine) bool { return !slices.Contains(d.operator.GetConfiguration().Voters, m.id) })
}

// isolateWitnessUntilItsVotesHaveMoved leaves three votes in the primary and two in the standby, and the witness cut off.
func (d *deployment) isolateWitnessUntilItsVotesHaveMoved() (heal func()) {
	heal = (&injector{deployment: d}).isolate(d.listMachines(topology.Witness))
	require.Value(d.operator.Submit(d.t.Context(), control.ChangeSettings{RepairDelay: new(shortRepairDelay)}))
	require.Value(d.operator.WaitUntil(newRecoveryContext(d.t), func(c *control.Configuration) bool {
		return !c.IsWitnessWeighted && len(c.DepartingVoters) == 0
	}))
	require.Value(d.operator.Submit(d.t.Context(), control.ChangeSettings{RepairDelay: new(control.DefaultRepairDelay)}))
	return heal
}

func TestStatusNamesTheVotersToStartAfterTheLossOfAClusterAndTheWitness(t *testing.T) {
	for _, started := range []topology.Site{topology.Witness, topology.ClusterB} {
		t.Run(started.String(), func(t *testing.T) {
			runBucketTest(t, func(f bucketFixture) {
				f.stopSites(topology.ClusterB)
				time.Sleep(time.Second)
				f.stopSites(topology.Witness)
				time.Sleep(pastLease)
				const expected = "have 3 of 9 votes. If the others are down, start witness0, or b0 and b1 and b2."
				problems := require.Value(f.admin.GetStatus(f.t.Context())).Problems
				if !slices.ContainsFunc(problems, func(found problem.Problem) bool { return strings.Contains(found.Detail, expected) }) {
					f.t.Errorf("the problems are %+v, expected one with %q", problems, expected)
				}
				for _, m := range f.listMachines(started) {
					m.start()
				}
				time.Sleep(pastLease)
				f.putResource("later", "", "content")
			})
		})
	}
}

// hasProblemDetail reports whether the status has a problem whose detail contains text.
func (d *deployment) hasProblemDetail(text string) bool {
	status, err := d.admin.GetStatus(d.t.Context())
	return err == nil && slices.ContainsFunc(status.Problems, func(found problem.Problem) bool { return strings.Contains(found.Detail, text) })
}

func formatForceCommand(lost topology.Site) string {
	return fmt.Sprintf("epochstore failover --to %s --force --confirm-stopped %s", lost.GetPeer(), lost)
}

func TestStatusNamesTheForcedFailoverIfTheWitnessStoppedTogetherWithACluster(t *testing.T) {
	for _, lost := range topology.Clusters {
		t.Run(lost.String(), func(t *testing.T) {
			runBucketTest(t, func(f bucketFixture) {
				f.stopSites(lost, topology.Witness)
				time.Sleep(pastLease)
				f.listMachines(topology.Witness)[0].start()
				time.Sleep(2 * pastLease)
				if command := formatForceCommand(lost); !f.hasProblemDetail(command) {
					f.t.Fatalf("the problems are %+v, expected one with %q", require.Value(f.admin.GetStatus(f.t.Context())).Problems, command)
				}
				f.forceFailover(lost.GetPeer())
				f.requireStatus(lost.GetPeer(), s3client.Request{Method: http.MethodPut, Key: "later", Body: []byte("content")}, http.StatusOK, "a PUT")
			})
		})
	}
}
