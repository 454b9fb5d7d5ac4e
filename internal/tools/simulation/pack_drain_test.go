package simulation

import (
	"testing"
	"testing/synctest"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestDrainEndsWhileTheReceiverCannotWritePacks(t *testing.T) {
	for name, bodySize := range map[string]int{"inline bodies": object.ChunkSize / 2, "chunks": object.ChunkSize + 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				const backlogBytes, b = 8 << 20, topology.ClusterB
				d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, diskCount: 1, repairDelay: control.DefaultRepairDelay})
				p := packTest{deployment: d, driver: d.newDriver(func(history.Value) int { return bodySize })}
				heal, objectCount := d.cutRoutes(isBetweenClusters), backlogBytes/bodySize
				for key := range uint32(objectCount) {
					p.expectSuccess(history.Put, key)
				}
				for _, m := range d.listMachines(b)[1:] {
					m.failPackDisk(m.listPackDirectories()[0])
				}
				_, err := d.operator.Failover(newRecoveryContext(t), b)
				require.NoError(t, err)
				heal()
				result, err := d.admin.Verify(t.Context(), admin.VerifyOptions{Bodies: true, ShippingTimeout: recoveryTimeout})
				if err != nil || !result.Agree || result.Objects[b] != int64(objectCount) {
					t.Errorf("Verify returned %+v and %v, expected agreement on %d objects", result, err, objectCount)
				}
			})
		})
	}
}
