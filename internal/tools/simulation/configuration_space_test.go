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

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/tools/knownbug"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestNodeWithoutSpaceForItsConfigurationKeepsRunning(t *testing.T) {
	t.Parallel()
	var violation error
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, repairDelay: control.DefaultRepairDelay})
		time.Sleep(pastLease)
		m := d.listMachines(topology.ClusterB)[2]
		m.process.trap.Store(new(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "configuration.json") {
				return errors.Join(syscall.ENOSPC, errorfs.ErrInjected)
			}
			return nil
		}))
		require.Value(d.operator.CreateUser(newRecoveryContext(t), "uploader", nil))
		time.Sleep(time.Minute)
		if isClosed(m.process.failed) {
			violation = fmt.Errorf("node %s stopped because its disk was full", m.id)
		}
		m.process.trap.Store(nil)
	})
	knownbug.ExpectFailure(t, "record-14-stop", violation)
}
