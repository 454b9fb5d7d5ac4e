package simulation

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func (d *deployment) bootstrapWithFile(nodes []topology.Node) error {
	initial := (&control.Configuration{Nodes: d.config.GetInitialNodes()}).ListMemberIDs()
	_, err := d.newOperator(nodes).Bootstrap(newRecoveryContext(d.t), initial, nil)
	return err
}

// waitForAwaitedStep waits until the status of a new command has a problem ControlUnavailable with text in its detail.
func (d *deployment) waitForAwaitedStep(text string) {
	d.t.Helper()
	d.admin = admin.NewClient(d.operatorTransport, d.config.GetNodes())
	require.NoError(d.t, d.waitForStatus(func(status *admin.Status) error {
		isExpected := func(found problem.Problem) bool {
			return found.Kind == problem.ControlUnavailable && strings.Contains(found.Detail, text)
		}
		if !slices.ContainsFunc(status.Problems, isExpected) {
			return fmt.Errorf("the problems are %+v, expected one with %q", status.Problems, text)
		}
		return nil
	}))
}

func TestEmptyNodesStartADeploymentOnlyOnCommand(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		wipeMachines(f.machines)
		f.startStoppedMachines()
		f.waitForAwaitedStep(`"epochstore bootstrap"`)
		f.requireNoEmptyStore()
		require.NoError(f.t, f.bootstrapWithFile(f.config.GetNodes()))
		f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodPut}, http.StatusOK, "a CreateBucket")
		f.putResource("key", "", "content")
		require.NoError(f.t, f.bootstrapWithFile(f.config.GetNodes()))
		f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodGet, Key: "key"}, http.StatusOK, "a GET after a repeated bootstrap")
	})
}

func TestEveryCopyOfTheBootstrapTokenEndsWithTheFirstStart(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		wipeMachines(f.machines)
		for _, m := range f.machines {
			require.NoError(f.t, f.config.GetBootstrapToken(m.disk).Write())
		}
		f.startStoppedMachines()
		time.Sleep(2 * pastLease)
		f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodPut}, http.StatusOK, "a CreateBucket")
		f.machines[0].stop(0)
		require.NoError(f.t, f.config.GetBootstrapToken(f.machines[0].disk).Write()) // The directory is installed again.
		f.machines[0].start()
		time.Sleep(pastLease)
		f.stopRunningMachines()
		for _, m := range f.machines {
			m.removeDurably(f.config.DataDirectory)
		}
		f.startStoppedMachines()
		time.Sleep(2 * pastLease)
		f.requireNoEmptyStore()
	})
}

func TestInterruptedFirstStartContinuesWithoutTheToken(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		wipeMachines(f.machines)
		require.NoError(f.t, f.config.GetBootstrapToken(f.machines[0].disk).Write())
		f.startStoppedMachines()
		command := f.newOperator(f.config.GetNodes())
		if revision := require.Value(command.WaitUntil(newRecoveryContext(f.t), func(*control.Configuration) bool { return true })).Revision; revision != control.InitialRevision {
			f.t.Fatalf("the first revision with a leader is %d, expected %d", revision, control.InitialRevision)
		}
		f.restartSites(topology.ClusterA, topology.ClusterB, topology.Witness)
		f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodPut}, http.StatusOK, "a CreateBucket")
	})
}

func TestBootstrapRefusesNodesWithData(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.startEmptyVotersFirst()
		f.startStoppedMachines()
		if err := f.bootstrapWithFile(f.config.GetNodes()); !errors.Is(err, operator.ErrNotNew) {
			f.t.Errorf("the bootstrap returned %v, expected %v", err, operator.ErrNotNew)
		}
	})
}

// stopStandbyUntilVotesMove stops cluster b, and returns when cluster a and the witness have all votes.
func (f bucketFixture) stopStandbyUntilVotesMove() {
	require.Value(f.operator.Submit(f.t.Context(), control.ChangeSettings{RepairDelay: new(shortRepairDelay)}))
	f.stopSites(topology.ClusterB)
	require.Value(f.operator.WaitUntil(newRecoveryContext(f.t), func(c *control.Configuration) bool {
		return len(control.SubtractNodes(c.ListPossibleVoters(), c.ListNodeIDs(topology.ClusterA, topology.Witness))) == 0
	}))
	time.Sleep(pastLease)
}

func (f bucketFixture) restartSites(sites ...topology.Site) {
	f.stopSites(sites...)
	for _, site := range sites {
		for _, m := range f.listMachines(site) {
			m.start()
		}
	}
	time.Sleep(2 * pastLease)
}

func TestRestartedControlGroupWaitsForTheOtherClusterOrTheOperator(t *testing.T) {
	for name, resolve := range map[string]func(bucketFixture){
		"start": func(f bucketFixture) { f.listMachines(topology.ClusterB)[2].start() },
		"force": func(f bucketFixture) { f.forceFailover(topology.ClusterA) },
	} {
		t.Run(name, func(t *testing.T) {
			runBucketTest(t, func(f bucketFixture) {
				f.stopStandbyUntilVotesMove()
				f.restartSites(topology.ClusterA, topology.Witness)
				f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodPut, Key: "refused"}, http.StatusServiceUnavailable, "a PUT")
				f.waitForAwaitedStep(`"epochstore failover --to a --force --confirm-stopped b"`)
				resolve(f)
				time.Sleep(pastLease)
				f.putResource("key", "", "content")
				f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodGet, Key: "refused"}, http.StatusNotFound, "the key of the refused PUT")
			})
		})
	}
}

func TestSitesRestartInTurnDuringALongOutageWithoutACommand(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.stopStandbyUntilVotesMove()
		for _, site := range []topology.Site{topology.ClusterA, topology.Witness, topology.ClusterA} {
			f.restartSites(site)
			f.putResource("key", "", "content")
		}
	})
}

func TestForcedClusterThatRestartsAloneResumesWhenTheOtherReturns(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.forceAlone(topology.ClusterB)
		f.restartSites(topology.ClusterB)
		f.waitForAwaitedStep(`"epochstore failover --to b --force --confirm-stopped a"`)
		f.startStoppedMachines()
		require.NoError(f.t, f.waitUntilDrained())
		f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodPut, Key: "key"}, http.StatusOK, "a PUT")
	})
}
