package simulation

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/placement"
	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

// checkControlLeaderIsElected returns an error if the control group has no leader after 30 s.
func (d *deployment) checkControlLeaderIsElected() error {
	const electionTimeout = 30 * time.Second
	time.Sleep(electionTimeout)
	if d.hasProblemDetail("The nodes have not reached a control leader") {
		return fmt.Errorf("the control group has no leader after %v, although the running voters have a majority", electionTimeout)
	}
	return nil
}

// The returning voter is confirmed by cluster b, whose last entry becomes its vote floor. No other voter has that entry.
func TestControlLeaderIsElectedIfThePrimaryFailsJustAfterAVoterReturns(t *testing.T) {
	for name, applyRemedy := range map[string]func(powerLossFixture){
		"start the missing node": func(f powerLossFixture) { f.lost.start() },
		"start the other cluster": func(f powerLossFixture) {
			for _, m := range f.listMachines(topology.ClusterB) {
				m.start()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runPowerLoss(t, [3]int{1, 2, 0}, func(f powerLossFixture) {
				f.first.start()
				time.Sleep(3 * pastLease) // The control leadership moves to cluster b.
				f.requireSuccess(workload.Request{Kind: history.Put, Key: 3, Cluster: topology.ClusterB})
				heal := f.cutRoutes(func(r route) bool {
					return crossesClusterB(r) && r.from != f.survivor.id && r.to != f.survivor.id
				})
				ctx, cancel := context.WithTimeout(f.t.Context(), pastLease)
				defer cancel()
				if _, err := f.operator.Submit(ctx, control.ChangeSettings{RepairDelay: new(2 * control.DefaultRepairDelay)}); err == nil {
					f.t.Fatal("the control group committed a command without a quorum, expected an error")
				}
				time.Sleep(pastLease) // The leader steps down, so it does not replicate the entry to survivor.
				f.survivor.start()
				time.Sleep(pastLease)
				f.stopSites(topology.ClusterB)
				heal()
				violation := f.checkControlLeaderIsElected()

				applyRemedy(f)
				require.NoError(f.t, f.checkControlLeaderIsElected())
				f.startStoppedMachines()
				f.driver.CloseIdleConnections()
				f.checkHistory(f.driver)
				knownbug.ExpectFailure(f.t, "ci-22", violation)
			})
		})
	}
}

// The control leader loses its quorum before it reports cluster b as absent, so cluster a cannot confirm the restarted witness.
func TestControlLeaderIsElectedIfTheWitnessRestartsInAPartitionThatBeganWithTheLossOfACluster(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const site = topology.ClusterB
		d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, spareCount: placement.ReplicaCount, repairDelay: control.DefaultRepairDelay})
		p := &procedureRun{injector: &injector{deployment: d}, driver: d.newDriver(drawBodySize)}
		if operation := p.driver.Execute(workload.Request{Kind: history.Put, Key: 1, Cluster: topology.ClusterA}); !operation.IsAcknowledgedWrite() {
			t.Fatalf("%v failed, expected success", &operation)
		}
		time.Sleep(pastLease)
		witness := d.listMachines(topology.Witness)[0]
		heal := p.isolate([]*machine{witness})
		p.discardMachines(d.listMachines(site))
		time.Sleep(pastLease)
		witness.stop(0)
		witness.start()
		heal()
		violation := d.checkControlLeaderIsElected()

		if violation != nil && !d.hasProblemDetail(formatForceCommand(site)) {
			t.Errorf("the status lacks the command %q", formatForceCommand(site))
		}
		replacements := p.startSpares(site, placement.ReplicaCount)
		require.NoError(t, p.forceFailoverWithout(newRecoveryContext(t), d.newOperator(d.config.GetNodes()), site, replacements))
		command := d.newOperator(d.config.GetNodes())
		err := command.Rebuild(newRecoveryContext(t), site, replacements, false)
		if errors.Is(err, control.ErrUndrained) { // The epochs that the forced failover skipped have no write.
			err = command.Rebuild(newRecoveryContext(t), site, replacements, true)
		}
		require.NoError(t, err)
		require.Value(command.WaitUntil(newRecoveryContext(t), func(c *control.Configuration) bool { return !c.Clusters[site].Rebuilding }))
		d.checkHistory(p.driver)
		knownbug.ExpectFailure(t, "ci-23", violation)
	})
}
