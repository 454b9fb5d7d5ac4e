package simulation

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// blockDataDisk blocks the syncs of the log and the probe. Other operations may hold a mutex, which would stop virtual time.
func (m *machine) blockDataDisk() {
	p := m.process
	p.trap.Store(new(func(operation errorfs.Op) error {
		isBlocked := isLogSync(operation) || (operation.Kind == errorfs.OpFileSync && strings.HasSuffix(operation.Path, "/replicas/probe"))
		for isBlocked && p.trap.Load() != nil && !p.hasCrashed() {
			time.Sleep(time.Second)
		}
		return nil
	}))
}

func TestNodesWithBlockedDataDisksAreDownUntilTheDisksRespond(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, repairDelay: control.DefaultRepairDelay})
		time.Sleep(pastLease)
		require.NoError(t, d.waitUntilReplicated())
		// One node of cluster b answers status. The other six, including the witness, are blocked.
		observer := d.listMachines(d.findPrimary().GetPeer())[0]
		for _, m := range d.machines {
			if m != observer {
				m.blockDataDisk()
			}
		}
		time.Sleep(time.Minute)
		require.NoError(t, d.waitForStatus(func(status *admin.Status) error {
			for _, node := range status.Nodes {
				if expected := node.ID == observer.id; node.IsReachable != expected {
					return fmt.Errorf("IsReachable of node %s is %t, expected %t", node.ID, node.IsReachable, expected)
				}
			}
			return nil
		}))
		for _, m := range d.machines {
			m.process.trap.Store(nil)
		}
		require.NoError(t, d.waitUntilReplicated())
		require.Value(d.operator.CreateUser(newRecoveryContext(t), "uploader", nil))
	})
}
