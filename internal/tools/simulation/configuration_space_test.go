package simulation

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/tools/knownbug"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func failConfigurationWrite(operation errorfs.Op) error {
	if operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "configuration.json") {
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
	t.Parallel()
	var violation error
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, repairDelay: control.DefaultRepairDelay})
		time.Sleep(pastLease)
		m := d.listMachines(topology.ClusterB)[2]
		m.process.trap.Store(new(failConfigurationWrite))
		require.Value(d.operator.CreateUser(newRecoveryContext(t), "uploader", nil))
		time.Sleep(time.Minute)
		if isClosed(m.process.failed) {
			violation = fmt.Errorf("node %s stopped because its disk was full", m.id)
		}
		m.process.trap.Store(nil)
	})
	knownbug.ExpectFailure(t, "record-14-stop", violation)
}
