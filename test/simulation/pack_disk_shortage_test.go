package simulation

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestNodeRemovalKeepsThreeFailureDomainsWithAPackDisk(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startPackingFixture(t, layout{nodeCount: 4, diskCount: 1})
		time.Sleep(10 * time.Second) // The nodes register their disks.
		machines, status := f.listMachines(topology.ClusterA), require.Value(f.admin.GetStatus(t.Context()))
		require.NoError(t, f.operator.RetireDisk(t.Context(), listDiskIDs(status, machines[3].id)[0]))
		if _, err := f.operator.Submit(t.Context(), control.ChangeNodes{Remove: []topology.NodeID{machines[2].id}}); !errors.Is(err, control.ErrInvalid) {
			t.Fatalf("the removal returned %v, expected ErrInvalid", err)
		}
		require.Value(f.operator.Submit(t.Context(), control.ChangeNodes{Remove: []topology.NodeID{machines[3].id}}))
	})
}

func TestBacklogShipsToAClusterWithOnePackDisk(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, diskCount: 1, segmentSize: 1 << 20, repairDelay: control.DefaultRepairDelay})
		f := packingFixture{deployment: d, driver: d.newDriver(func(history.Value) int { return 300_000 })}
		heal := f.cutRoutes(isBetweenClusters)
		for _, m := range f.listMachines(topology.ClusterB)[:2] {
			m.failPackDisk(m.listPackDirectories()[0])
		}
		time.Sleep(pastLease)
		f.writeKeys(history.Put, 0, 1)
		heal()
		if result := require.Value(f.admin.Verify(t.Context(), admin.VerifyOptions{ShippingTimeout: 20 * time.Second})); !result.Agree || result.Objects[topology.ClusterB] != packedKeyCount {
			t.Errorf("Verify returned %+v, expected %d objects in both clusters", result, packedKeyCount)
		}
	})
}
