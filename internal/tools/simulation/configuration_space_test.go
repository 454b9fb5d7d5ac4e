package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func failConfigurationWrite(operation errorfs.Op) error {
	if operation.Kind == errorfs.OpFileWrite && (strings.Contains(operation.Path, "configuration.json") || strings.Contains(operation.Path, "successor.json")) {
		return errors.Join(syscall.ENOSPC, errorfs.ErrInjected)
	}
	return nil
}

func TestControlCommandsSucceedWhileTheLeaderHasNoSpace(t *testing.T) {
	for _, fullNodeCount := range []int{1, 3} {
		t.Run(fmt.Sprint(fullNodeCount), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, repairDelay: control.DefaultRepairDelay})
				time.Sleep(pastLease)
				machines := d.listMachines(topology.ClusterA)[:fullNodeCount]
				checkLeader := func(*admin.Status) error {
					inventory, err := d.operator.GetInventory(newRecoveryContext(t), machines[0].id)
					if err == nil && !inventory.Statuses[multiraft.ControlGroup].IsLeader {
						return fmt.Errorf("node %s does not lead the control group", machines[0].id)
					}
					return err
				}
				require.NoError(t, d.waitForStatus(checkLeader))
				for _, m := range machines {
					m.process.trap.Store(new(failConfigurationWrite))
				}
				for _, name := range []string{"uploader", "downloader"} {
					if _, err := d.operator.CreateUser(newRecoveryContext(t), name, nil); err != nil {
						t.Errorf("create user %s: %v", name, err)
					}
				}
				for _, m := range machines {
					m.process.trap.Store(nil)
				}
				if fullNodeCount == 1 { // Otherwise the primary may have changed.
					require.NoError(t, d.waitForStatus(checkLeader))
				}
				require.NoError(t, d.waitUntilReplicated())
			})
		})
	}
}

func TestNodeWithoutSpaceForItsConfigurationKeepsRunning(t *testing.T) {
	// One full node loses its leaderships, and a full cluster the primary role.
	for fullNodeCount, expectedPrimary := range map[int]topology.Site{1: topology.ClusterA, 3: topology.ClusterB} {
		t.Run(fmt.Sprint(fullNodeCount), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, repairDelay: control.DefaultRepairDelay})
				time.Sleep(pastLease)
				require.Value(d.operator.Submit(newRecoveryContext(t), control.ChangeSettings{AutomaticFailover: new(true)}))
				machines := d.listMachines(topology.ClusterA)[:fullNodeCount]
				for _, m := range machines {
					m.process.trap.Store(new(failConfigurationWrite))
				}
				require.Value(d.operator.CreateUser(newRecoveryContext(t), "uploader", nil))
				time.Sleep(time.Minute)
				if primary := d.findPrimary(); primary != expectedPrimary {
					t.Errorf("the primary is %s, expected %s", primary, expectedPrimary)
				}
				if fullNodeCount == 1 && require.Value(d.operator.GetInventory(newRecoveryContext(t), machines[0].id)).Statuses[0].IsLeader {
					t.Errorf("node %s still leads shard 0", machines[0].id)
				}
				d.restoreSpace(machines)
			})
		})
	}
}

func TestNodeWithoutSpaceJoinsAForcedFailoverOnceItHasSpace(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, repairDelay: control.DefaultRepairDelay})
		time.Sleep(pastLease)
		for _, m := range slices.Concat(d.listMachines(topology.ClusterA), d.listMachines(topology.Witness)) {
			m.stop(100)
		}
		d.forceFailover(topology.ClusterB)
		heal := d.cutRoutes(route.isBetweenSites)
		d.startStoppedMachines()
		machines := d.listMachines(topology.ClusterA)[:1]
		machines[0].process.trap.Store(new(failConfigurationWrite))
		heal()
		time.Sleep(30 * time.Second)
		d.restoreSpace(machines)
	})
}

// restoreSpace requires that machines are running, ends their lack of space, and waits until they have the latest Configuration.
func (d *deployment) restoreSpace(machines []*machine) {
	d.t.Helper()
	revision := require.Value(d.operator.Refresh(newRecoveryContext(d.t))).Revision
	for _, m := range machines {
		if isClosed(m.process.failed) {
			d.t.Fatalf("node %s stopped because its disk was full", m.id)
		}
		m.process.trap.Store(nil)
	}
	require.NoError(d.t, d.waitForStatus(func(status *admin.Status) error {
		for _, m := range machines {
			o := d.newOperator(d.config.GetNodes())
			o.Exchange(newRecoveryContext(d.t), []topology.NodeID{m.id}, nil)
			if actual := o.GetConfiguration().Revision; actual < revision {
				return fmt.Errorf("node %s has revision %d, expected at least %d", m.id, actual, revision)
			}
		}
		return chaos.CheckReplicated(status)
	}))
}
