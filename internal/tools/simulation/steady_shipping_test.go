package simulation

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestReplicaWithSpareNetworkShipsForABusyLeader(t *testing.T) {
	const bodySize, uploadCount, uploadInterval = 250_000, 160, 25 * time.Millisecond
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, segmentSize: 4 << 20, packAgeSeconds: 600, linkDelay: 40 * time.Millisecond, repairDelay: control.DefaultRepairDelay})
		driver, machines := d.newDriver(func(history.Value) int { return bodySize }), d.listMachines(topology.ClusterA)
		delayed, idle := machines[1], machines[2]
		delayed.setLocalDelay(30 * time.Millisecond)
		var uploads sync.WaitGroup
		for key := range uint32(uploadCount) {
			uploads.Go(func() { driver.Execute(workload.Request{Kind: history.Put, Key: key, Cluster: topology.ClusterA}) })
			time.Sleep(uploadInterval)
		}
		uploads.Wait()
		require.NoError(t, d.waitUntilReplicated())
		getShare := func(m *machine) float64 { return float64(m.process.sentBytes.Load()) / (bodySize * uploadCount) }
		if getShare(idle) < 0.1 || getShare(delayed) > 0.02 {
			t.Errorf("the idle follower sent %.2f of the uploaded bytes and the delayed one %.2f, expected at least 0.1 and at most 0.02", getShare(idle), getShare(delayed))
		}
		d.checkHistory(driver)
	})
}
