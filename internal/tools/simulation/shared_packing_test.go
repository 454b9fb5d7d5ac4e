package simulation

import (
	"testing"
	"testing/synctest"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func (d *deployment) countSentBytes(site topology.Site) (byteCount int64) {
	for _, m := range d.listMachines(site) {
		byteCount += m.process.sentBytes.Load()
	}
	return byteCount
}

func TestPackingSendsOnlyTheParityOfMediumBodies(t *testing.T) {
	// Parity is 0.67 bytes per byte with a 3 + 2 code. A leader that sends four fragments needs 1.33.
	const mediumBodySize, maxSentPerByte = 120_000, 0.9
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// The photos fill less than an eighth of a pack, so only Compact packs them.
		d := startDeployment(t, layout{nodeCount: 5, shardCount: 1, segmentSize: 64 << 20, repairDelay: control.DefaultRepairDelay})
		f := packingFixture{deployment: d, driver: d.newDriver(func(history.Value) int { return mediumBodySize })}
		f.writeKeys(history.Put, 0, 1)
		require.NoError(t, d.waitForStatus(chaos.CheckDrained))
		bytesBefore := d.countSentBytes(topology.ClusterA)
		_, err := d.operator.Compact(t.Context())
		require.NoError(t, err)
		if sentPerByte := float64(d.countSentBytes(topology.ClusterA)-bytesBefore) / (packedKeyCount * mediumBodySize); sentPerByte < 0.66 || sentPerByte > maxSentPerByte {
			t.Errorf("packing sent %.2f bytes per byte, expected 0.66 to %.2f", sentPerByte, maxSentPerByte)
		}
		d.checkHistory(f.driver)
	})
}
