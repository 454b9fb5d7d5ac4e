package simulation

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

// startVersionLoad runs the clients of a versioned bucket until the returned function is called.
func (d *deployment) startVersionLoad(seed uint64) (load *workload.VersionLoad, stop func()) {
	load, err := workload.NewVersionLoad(d.makeWorkloadOptions("versions", drawBodySize))
	require.NoError(d.t, err)
	d.t.Cleanup(load.CloseIdleConnections)
	require.NoError(d.t, d.waitForStatus(func(status *admin.Status) error { return load.CreateBucket(status.Primary) }))
	return load, d.startLoad(load, seed)
}

// TestVersionsAcrossEpochs fails over twice with the link cut, so both clusters remove and edit versions that they lack.
func TestVersionsAcrossEpochs(t *testing.T) {
	runSeeds(t, max(1, *seedCount/3), func(t *testing.T, shape layout, random *rand.Rand) {
		shape.hasAutomaticFailover = false
		d := startDeployment(t, shape)
		driver := d.newDriver(drawBodySize)
		load, stopLoad := d.startVersionLoad(random.Uint64())
		time.Sleep(8 * time.Second)
		heal := d.cutRoutes(func(r route) bool { return r.isBetweenSites() && r.to.GetSite() == r.from.GetSite().GetPeer() })
		for _, target := range []topology.Site{topology.ClusterB, topology.ClusterA} {
			time.Sleep(3 * time.Second)
			_, err := d.operator.Failover(t.Context(), target)
			require.NoError(t, err)
		}
		time.Sleep(2 * time.Second)
		heal()
		time.Sleep(2 * time.Second)
		stopLoad()
		d.checkHistory(driver)
		t.Logf("%+v", d.checkLoad(load, "version"))
	})
}
