package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

// powerLossFixture is a deployment whose cluster a has lost power node by node, with unshipped uploads of the keys 1 and 2.
type powerLossFixture struct {
	*deployment
	driver *workload.Driver
	// first stopped before the upload of key 2. lost never starts again.
	first, survivor, lost *machine
	// backup is the disk of survivor before both uploads.
	backup *vfs.MemFS
}

// runPowerLoss calls test once b is the primary. order holds the indexes of first, survivor and lost.
func runPowerLoss(t *testing.T, order [3]int, test func(powerLossFixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: 3, shardCount: 2, hasAutomaticFailover: true, repairDelay: control.DefaultRepairDelay})
		nodes := d.listMachines(topology.ClusterA)
		f := powerLossFixture{deployment: d, driver: d.newDriver(func(history.Value) int { return 100 }), first: nodes[order[0]], survivor: nodes[order[1]], lost: nodes[order[2]]}
		time.Sleep(pastLease)
		f.backup = f.survivor.disk.CrashClone(vfs.CrashCloneCfg{})
		heal := d.cutRoutes(func(r route) bool {
			return r.isBetweenSites() && r.from.GetSite() != topology.Witness && r.to.GetSite() != topology.Witness
		})
		f.requireSuccess(workload.Request{Kind: history.Put, Key: 1, Cluster: topology.ClusterA, Node: order[1]})
		time.Sleep(pastLease)
		f.first.stop(0)
		f.driver.CloseIdleConnections()
		f.requireSuccess(workload.Request{Kind: history.Put, Key: 2, Cluster: topology.ClusterA, Node: order[1]})
		f.survivor.stop(0)
		f.lost.stop(0)
		heal()
		require.Value(d.operator.WaitUntil(newRecoveryContext(t), func(c *control.Configuration) bool { return c.GetPrimary() == topology.ClusterB }))
		test(f)
	})
}

func (f powerLossFixture) requireSuccess(request workload.Request) {
	f.t.Helper()
	if operation := f.driver.Execute(request); operation.Outcome != history.Succeeded {
		f.t.Fatalf("%v failed, expected success", &operation)
	}
}

// startOneNodeShort starts the two remaining nodes, and checks that the drain waits and that status names the command.
func (f powerLossFixture) startOneNodeShort() {
	f.t.Helper()
	f.first.start()
	f.survivor.start()
	time.Sleep(15 * time.Second)
	status, expected := require.Value(f.admin.GetStatus(f.t.Context())), "epochstore shard resume --without "+f.lost.id.String()
	namesCommand := slices.ContainsFunc(status.Problems, func(found problem.Problem) bool { return strings.Contains(found.Detail, expected) })
	if len(status.UndrainedEpochs) == 0 || !namesCommand {
		f.t.Fatalf("epochs %v are undrained with the problems %+v, expected one epoch and the command %q", status.UndrainedEpochs, status.Problems, expected)
	}
}

func TestClusterThatLostPowerNodeByNodeDrainsOneNodeShort(t *testing.T) {
	for _, order := range [][3]int{{0, 1, 2}, {1, 2, 0}, {2, 0, 1}} {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			runPowerLoss(t, order, func(f powerLossFixture) {
				f.startOneNodeShort()
				for _, mistaken := range []topology.NodeID{f.survivor.id, topology.NewNodeID(topology.Witness, 0), topology.NewNodeID(topology.ClusterA, 9)} {
					if _, err := f.operator.ResumeShards(newRecoveryContext(f.t), mistaken); err == nil {
						f.t.Errorf("ResumeShards accepted %s, expected an error", mistaken)
					}
				}
				if resumed := require.Value(f.operator.ResumeShards(newRecoveryContext(f.t), f.lost.id)); len(resumed) == 0 {
					f.t.Error("ResumeShards returned no shard, expected at least one")
				}
				require.NoError(f.t, f.waitForStatus(func(status *admin.Status) error {
					if state := status.Epochs[0].State; state != control.EpochDrained {
						return fmt.Errorf("epoch 1 is %s, expected %s", state, control.EpochDrained)
					}
					return nil
				}))
				f.lost.disk = vfs.NewCrashableMem()
				f.lost.start()
				f.driver.CloseIdleConnections()
				f.checkHistory(f.driver)
			})
		})
	}
}

func TestShardsDoNotResumeOnADiskThatIsKnownToBeOld(t *testing.T) {
	runPowerLoss(t, [3]int{0, 1, 2}, func(f powerLossFixture) {
		f.survivor.disk = f.backup
		f.startOneNodeShort()
		if _, err := f.operator.ResumeShards(newRecoveryContext(f.t), f.lost.id); err == nil || !strings.Contains(err.Error(), "shard restore") {
			f.t.Errorf("ResumeShards returned %v, expected an error that names shard restore", err)
		}
		require.NoError(f.t, f.checkFirstEpochIsUndrained())
	})
}
