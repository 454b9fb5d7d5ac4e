package simulation

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

func (d *deployment) setFeed(bucket string, isEnabled bool) {
	require.Value(d.operator.ChangeBucket(d.t.Context(), bucket, operator.BucketChange{HasFeed: &isEnabled}))
	if isEnabled {
		require.NoError(d.t, d.admin.StartFeed(d.t.Context(), bucket))
	}
}

// startMirrors enables the feeds of buckets, and consumes them until the returned function is called. That function
// needs empty backlogs. It compares each mirror with both clusters, and returns the highest number of inventories.
func (d *deployment) startMirrors(seed uint64, buckets ...string) (check func() (inventoryCount int)) {
	ctx, cancel := context.WithCancel(d.t.Context())
	var running sync.WaitGroup
	mirrors := make([]*workload.Mirror, len(buckets))
	for index, bucket := range buckets {
		d.setFeed(bucket, true)
		mirrors[index] = require.Value(workload.NewMirror(d.makeWorkloadOptions(bucket, nil)))
		running.Go(func() { mirrors[index].Run(ctx, seed+uint64(index)) })
	}
	d.t.Cleanup(running.Wait)
	return func() (inventoryCount int) {
		cancel()
		running.Wait()
		for _, mirror := range mirrors {
			report, err := mirror.Check(newRecoveryContext(d.t))
			if err := errors.Join(err, report.GetError()); err != nil {
				d.t.Error(err)
			}
			inventoryCount = max(inventoryCount, mirror.InventoryCount)
		}
		return inventoryCount
	}
}

// TestMirrorsAcrossFailbacks cuts the link and fails over, up to three times and without waiting for the drains. No consumer may need a second inventory.
func TestMirrorsAcrossFailbacks(t *testing.T) {
	runSeeds(t, max(1, *seedCount/3), func(t *testing.T, shape layout, random *rand.Rand) {
		shape.hasAutomaticFailover = false
		d := startDeployment(t, shape)
		driver := d.newDriver(drawBodySize)
		stopClients := startClients(driver, random)
		_, stopPurges := d.startPurgeLoad(random.Uint64())
		_, stopVersions := d.startVersionLoad(random.Uint64())
		buckets := []string{"simulation", "purges", "versions"}
		for _, bucket := range buckets {
			d.setFeed(bucket, true)
		}
		time.Sleep(3 * time.Second) // The standby's first cursors precede the start of the primary's feed.
		checkMirrors := d.startMirrors(random.Uint64(), buckets...)
		time.Sleep(3 * time.Second)
		for target, remainingCount := topology.ClusterB, 1+random.IntN(3); remainingCount > 0; target, remainingCount = target.GetPeer(), remainingCount-1 {
			heal := d.cutRoutes(isBetweenClusters)
			time.Sleep(2 * time.Second)
			require.Value(d.operator.Failover(t.Context(), target))
			time.Sleep(2 * time.Second)
			heal()
			time.Sleep(drawDuration(random, 0, 2*time.Second))
		}
		stopPurges()
		stopVersions()
		stopClients()
		require.NoError(t, d.readFinalState(driver))
		if inventoryCount := checkMirrors(); inventoryCount != 1 {
			t.Errorf("a consumer took %d inventories, expected 1", inventoryCount)
		}
	})
}
