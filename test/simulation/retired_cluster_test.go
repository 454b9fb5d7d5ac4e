package simulation

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/placement"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func startDeploymentWithSpares(t *testing.T) *deployment {
	return startDeployment(t, layout{nodeCount: 3, spareCount: placement.ReplicaCount, shardCount: 1, repairDelay: control.DefaultRepairDelay})
}

// rebuildStoppedStandby stops the machines of cluster b, rebuilds it on its spares, and returns the stopped ones.
func (d *deployment) rebuildStoppedStandby() []*machine {
	retired := d.listMachines(topology.ClusterB)
	for _, m := range retired {
		m.stop(0)
	}
	successors := (&procedureRun{injector: &injector{deployment: d}}).startSpares(topology.ClusterB, placement.ReplicaCount)
	require.NoError(d.t, d.operator.Rebuild(newRecoveryContext(d.t), topology.ClusterB, successors, true))
	require.Value(d.operator.WaitUntil(newRecoveryContext(d.t), func(c *control.Configuration) bool { return !c.Clusters[topology.ClusterB].Rebuilding }))
	return retired
}

// startOnlyRetiredNodes returns a deployment in which only the nodes that missed the rebuild of cluster b run.
func startOnlyRetiredNodes(t *testing.T) *deployment {
	d := startDeploymentWithSpares(t)
	retired := d.rebuildStoppedStandby()
	d.stopRunningMachines()
	for _, m := range retired {
		m.start()
	}
	return d
}

// newOperator returns the Operator of a new command whose configuration file has nodes.
func (d *deployment) newOperator(nodes []topology.Node) *operator.Operator {
	d.operatorTransport.SetRetiredNodes(nil)
	d.operatorTransport.SetNodes(nodes)
	return operator.New(d.operatorTransport, nodes)
}

func (d *deployment) forceStandbyWithFile(nodes []topology.Node, unused ...topology.NodeID) error {
	_, err := d.newOperator(nodes).ForceFailover(newRecoveryContext(d.t), topology.ClusterB, operator.ForkOptions{Unused: unused})
	return err
}

func TestClusterThatARebuildRetiredCannotBeForced(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startOnlyRetiredNodes(t)
		if err := d.forceStandbyWithFile(d.config.GetNodes()); !errors.Is(err, operator.ErrMayBeRetired) {
			t.Errorf("the forced failover returned %v, expected %v", err, operator.ErrMayBeRetired)
		}
	})
}

func TestClusterWithSparesIsForcedOnceTheyAreConfirmedAsUnused(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeploymentWithSpares(t)
		for _, m := range append(d.listMachines(topology.ClusterA), d.listMachines(topology.Witness)...) {
			m.stop(0)
		}
		if err := d.forceStandbyWithFile(d.config.GetNodes()); err == nil || !strings.Contains(err.Error(), "[b3 b4 b5]") {
			t.Fatalf("the forced failover returned %v, expected a refusal that names the spares of cluster b", err)
		}
		require.NoError(t, d.forceStandbyWithFile(d.config.GetNodes(), d.listSpareIDs()...))
	})
}

// requireStateFromBefore returns the date of err, which must be the refusal of a control state from before limit that has the member b0.
func requireStateFromBefore(t *testing.T, err error, limit time.Time) time.Time {
	t.Helper()
	refusal, isRefusal := errors.AsType[*operator.StateNotAcceptedError](err)
	if !isRefusal || !refusal.Date.Before(limit) || limit.Sub(refusal.Date) > time.Minute || !strings.Contains(err.Error(), "b0 b1 b2") {
		t.Fatalf("the command returned %v, expected a refusal with the old members and a date shortly before %v", err, limit)
	}
	return refusal.Date
}

func TestRetiredClusterCannotBeForcedWithAFileFromBeforeTheRebuild(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeploymentWithSpares(t)
		time.Sleep(time.Minute)
		require.Value(d.operator.Submit(t.Context(), control.CreateUser{Name: "ann", Key: control.GenerateAccessKey()}))
		time.Sleep(pastLease)
		rebuiltAt, retired := time.Now(), d.rebuildStoppedStandby()
		d.stopRunningMachines()
		for _, m := range retired {
			m.start()
		}
		otherDate := requireStateFromBefore(t, d.forceStandbyWithFile(d.config.GetInitialNodes()), rebuiltAt).Add(time.Second)
		command := d.newOperator(d.config.GetInitialNodes())
		_, err := command.ForceFailover(newRecoveryContext(t), topology.ClusterB, operator.ForkOptions{AcceptedStateDate: &otherDate})
		requireStateFromBefore(t, err, rebuiltAt)
		command.Exchange(t.Context(), command.GetConfiguration().ListMemberIDs(), nil)
		if generation := command.GetConfiguration().GetGeneration(); generation != 0 {
			t.Errorf("the generation is %d after two refusals, expected 0", generation)
		}
	})
}

func TestControlGroupIsNotRecoveredFromRetiredNodesWithAFileFromBeforeTheRebuild(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeploymentWithSpares(t)
		time.Sleep(pastLease)
		rebuiltAt, retired := time.Now(), d.rebuildStoppedStandby()
		d.stopRunningMachines()
		wiped := slices.Concat(d.listMachines(topology.ClusterA), d.listMachines(topology.Witness))
		wipeMachines(wiped)
		for _, m := range slices.Concat(wiped, retired) {
			m.start()
		}
		_, err := d.newOperator(d.config.GetInitialNodes()).RecoverControlGroup(newRecoveryContext(t), operator.ForkOptions{})
		requireStateFromBefore(t, err, rebuiltAt)
	})
}

func TestControlRecoveryDoesNotReviveRetiredNodes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeploymentWithSpares(t)
		retired := d.rebuildStoppedStandby()
		d.stopRunningMachines()
		wiped := slices.Concat(d.listMachines(topology.ClusterA), d.listMachines(topology.Witness))
		wipeMachines(wiped)
		for _, started := range [][]*machine{wiped, retired} {
			for _, m := range started {
				m.start()
			}
			if err := d.recoverControlGroup(); !errors.Is(err, operator.ErrMayBeRetired) || !strings.Contains(err.Error(), "[b3 b4 b5]") {
				t.Errorf("after the start of %s the recovery returned %v, expected %v with the rebuilt nodes", started[0].id, err, operator.ErrMayBeRetired)
			}
		}
		(&procedureRun{injector: &injector{deployment: d}}).discardMachines(retired)
		d.startStoppedMachines()
		require.NoError(t, d.recoverControlGroup())
		if c := require.Value(d.newOperator(d.config.GetNodes()).Refresh(t.Context())); !c.IsRetired(retired[0].id) {
			t.Errorf("cluster b has the nodes %v, expected the rebuilt ones", c.ListNodeIDs(topology.ClusterB))
		}
	})
}

func TestVerifyIgnoresTheDisksOfARunningSpare(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeploymentWithSpares(t)
		(&procedureRun{injector: &injector{deployment: d}}).startSpares(topology.ClusterB, 1)
		time.Sleep(pastLease)
		d.operatorTransport.SetNodes(d.config.GetNodes()) // A new command asks every node of the file.
		_, err := admin.NewClient(d.operatorTransport, d.config.GetNodes()).Verify(t.Context(), admin.VerifyOptions{Bodies: true, ShippingTimeout: time.Second})
		require.NoError(t, err)
	})
}

func TestFailoverSucceedsDirectlyAfterARebuild(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeploymentWithSpares(t)
		d.rebuildStoppedStandby()
		require.Value(d.operator.WaitUntilRebuilt(newRecoveryContext(t), topology.ClusterB))
		for _, m := range d.listMachines(topology.ClusterA) {
			m.stop(0)
		}
		_, err := d.operator.Failover(newRecoveryContext(t), topology.ClusterB)
		require.NoError(t, err)
	})
}
