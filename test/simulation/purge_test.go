package simulation

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

// checkedLoad is a load with a bucket and a history of its own.
type checkedLoad interface {
	Run(ctx context.Context, seed uint64)
	Check(ctx context.Context) (history.Report, error)
	WriteText(output io.Writer) error
}

// startPurgeLoad runs purges and open uploads until the returned function is called.
func (d *deployment) startPurgeLoad(seed uint64) (load *workload.PurgeLoad, stop func()) {
	load, err := workload.NewPurgeLoad(d.makeWorkloadOptions("purges", drawBodySize))
	require.NoError(d.t, err)
	d.createBucket(load.Driver)
	return load, d.startLoad(load, seed)
}

func (d *deployment) startLoad(load checkedLoad, seed uint64) (stop func()) {
	ctx, cancel := context.WithCancel(d.t.Context())
	var running sync.WaitGroup
	running.Go(func() { load.Run(ctx, seed) })
	return func() {
		cancel()
		running.Wait()
	}
}

// checkLoad checks the history of load. Both backlogs must be empty.
func (d *deployment) checkLoad(load checkedLoad, name string) history.Report {
	ctx, cancel := context.WithTimeout(d.t.Context(), recoveryTimeout)
	defer cancel()
	report, err := load.Check(ctx)
	if err := errors.Join(err, report.GetError()); err != nil {
		d.t.Error(err)
		var text bytes.Buffer
		require.NoError(d.t, load.WriteText(&text))
		d.saveArtifact(name+"-history.txt", text.Bytes())
	}
	return report
}

// TestPurgesAndUploadsAcrossEpochs verifies the clusters during sweeps, switches over,
// and then fails over twice with the link cut, which leaves two backlogs.
func TestPurgesAndUploadsAcrossEpochs(t *testing.T) {
	runSeeds(t, max(1, *seedCount/3), func(t *testing.T, shape layout, random *rand.Rand) {
		shape.hasAutomaticFailover = false
		d := startDeployment(t, shape)
		driver := d.newDriver(drawBodySize)
		load, stopLoad := d.startPurgeLoad(random.Uint64())
		for start := time.Now(); time.Since(start) < 5*time.Second; time.Sleep(pollInterval) {
			if result, err := d.admin.Verify(t.Context(), admin.VerifyOptions{}); err != nil || !result.Agree {
				t.Errorf("verify gave %+v and error %v, expected agreement", result, err)
			}
		}
		_, err := d.operator.Switchover(t.Context(), topology.ClusterB)
		require.NoError(t, err)
		time.Sleep(pastLease)

		heal := d.cutRoutes(func(r route) bool { return r.isBetweenSites() && r.to.GetSite() == r.from.GetSite().GetPeer() })
		for _, target := range topology.Clusters {
			time.Sleep(2 * time.Second)
			_, err = d.operator.Failover(t.Context(), target)
			require.NoError(t, err)
		}
		time.Sleep(time.Second)
		heal()
		time.Sleep(2 * time.Second)
		stopLoad()
		d.checkHistory(driver)
		t.Logf("%+v", d.checkLoad(load, "purge"))
	})
}
