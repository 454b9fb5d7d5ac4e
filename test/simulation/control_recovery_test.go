package simulation

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// listVoterMajority returns three control voters with five of the nine votes, no two of which share a shard.
func (d *deployment) listVoterMajority() []*machine {
	return []*machine{d.listMachines(topology.ClusterA)[0], d.listMachines(topology.ClusterB)[0], d.listMachines(topology.Witness)[0]}
}

func (d *deployment) recoverControlGroup(stopped ...topology.NodeID) error {
	return runAcceptingState(operator.ForkOptions{Stopped: stopped, Unused: d.listSpareIDs()}, func(options operator.ForkOptions) error {
		_, err := d.newOperator(d.config.GetNodes()).RecoverControlGroup(newRecoveryContext(d.t), options)
		return err
	})
}

// runControlLoss checks that the object from before the loss and a later one reach both clusters.
func runControlLoss(t *testing.T, loseAndRecover func(bucketFixture)) {
	runWithIdleVoters(t, 1, func(f bucketFixture) {
		f.putResource("before", "", "content")
		time.Sleep(time.Second)
		loseAndRecover(f)
		require.NoError(f.t, f.waitUntilReplicated())
		f.putResource("after", "", "content")
		time.Sleep(time.Second)
		f.requireObjectStatus("before", http.StatusOK, "the object from before the loss")
		f.requireObjectStatus("after", http.StatusOK, "the object from after the recovery")
	})
}

func TestControlGroupRecoversFromThreeWipedVoters(t *testing.T) {
	runControlLoss(t, func(f bucketFixture) {
		wipeMachines(f.listVoterMajority())
		f.startStoppedMachines()
		f.waitForProblem(problem.ControlUnavailable, true)
		require.NoError(f.t, f.recoverControlGroup())
		if err := f.recoverControlGroup(); !errors.Is(err, operator.ErrHasQuorum) {
			f.t.Errorf("a second recovery returned %v, expected %v", err, operator.ErrHasQuorum)
		}
	})
}

func TestControlRecoveryNeedsEverySilentNodeConfirmedAsStopped(t *testing.T) {
	runControlLoss(t, func(f bucketFixture) {
		lost := f.listVoterMajority()
		wipeMachines(lost)
		if err := f.recoverControlGroup(lost[0].id, lost[1].id); err == nil || !strings.Contains(err.Error(), "[witness0] do not answer") {
			f.t.Fatalf("the recovery returned %v, expected an error that names the witness", err)
		}
		require.NoError(f.t, f.recoverControlGroup(lost[0].id, lost[1].id, lost[2].id))
		f.startStoppedMachines()
	})
}

// These are the initial voters. The two that the group has added since keep their disks.
func TestFiveWipedVotersDoNotStartANewDeployment(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		wipeMachines(append(f.listVoterMajority(), f.listMachines(topology.ClusterA)[1], f.listMachines(topology.ClusterB)[1]))
		f.requireNoNewDeployment()
	})
}

func TestAllWipedVotersDoNotStartANewDeployment(t *testing.T) {
	runWithIdleVoters(t, 1, func(f bucketFixture) {
		wipeMachines(slices.Concat(f.listVoters(topology.ClusterA), f.listVoters(topology.ClusterB), f.listVoters(topology.Witness)))
		f.requireNoNewDeployment()
	})
}

// requireNoNewDeployment starts the wiped voters, and checks that they elect no leader until a recovery, which keeps the catalog.
func (f bucketFixture) requireNoNewDeployment() {
	f.startStoppedMachines()
	time.Sleep(pastLease)
	if configuration, err := operator.New(f.operatorTransport, f.config.GetNodes()).Refresh(f.t.Context()); err == nil {
		f.t.Fatalf("the wiped voters serve revision %d, expected no leader", configuration.Revision)
	}
	f.waitForProblem(problem.ControlUnavailable, true)
	require.NoError(f.t, f.recoverControlGroup())
	if require.Value(f.operator.DownloadCatalog(f.t.Context())).GetBucket("simulation") == nil {
		f.t.Error("the recovered catalog has no bucket")
	}
}

// The stopped primary may have started a group of the same generation.
func TestControlRecoveryNeedsAMajorityOfThePrimary(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		var stopped []topology.NodeID
		for _, m := range append(f.listMachines(topology.ClusterA), f.listMachines(topology.Witness)...) {
			m.stop(0)
			stopped = append(stopped, m.id)
		}
		time.Sleep(pastLease)
		if err := f.recoverControlGroup(stopped...); err == nil || !strings.Contains(err.Error(), "failover --force") {
			f.t.Errorf("the recovery returned %v, expected a refusal that names failover --force", err)
		}
	})
}

// A later forced failover of the stopped standby would not know the new epoch, and would get a lower one.
func TestControlRecoveryNeedsAMajorityOfTheStandby(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		wipeMachines(f.listMachines(topology.Witness))
		var stopped []topology.NodeID
		for _, m := range f.listMachines(topology.ClusterB)[:2] {
			m.stop(0)
			stopped = append(stopped, m.id)
		}
		f.listMachines(topology.Witness)[0].start()
		time.Sleep(pastLease)
		if err := f.recoverControlGroup(stopped...); err == nil || !strings.Contains(err.Error(), "nodes of cluster b are stopped") {
			f.t.Errorf("the recovery returned %v, expected a refusal that names cluster b", err)
		}
	})
}

func TestControlRecoveryKeepsTheBacklogThatBlocksAFailover(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		require.Value(f.operator.Submit(f.t.Context(), control.ChangeSettings{AutomaticFailover: new(true), MaxFailoverLag: new(time.Second)}))
		heal := f.cutRoutes(isBetweenClusters)
		f.putResource("unshipped", "", "content")
		time.Sleep(2 * pastLease)
		wipeMachines(append(f.listMachines(topology.ClusterA), f.listMachines(topology.Witness)...))
		heal()
		f.startStoppedMachines()
		time.Sleep(pastLease)
		require.NoError(f.t, f.recoverControlGroup())
		time.Sleep(4 * pastLease)
		if c := require.Value(f.operator.Refresh(f.t.Context())); c.GetPrimary() != topology.ClusterA || !c.Clusters[topology.ClusterA].Health.IsFailoverBlocked {
			f.t.Errorf("the epochs are %+v, expected a blocked failover", c.Epochs)
		}
	})
}
