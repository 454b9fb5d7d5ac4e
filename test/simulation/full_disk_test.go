package simulation

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestFullDiskOfStandbyFollowerDefersOnlyBodies(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const deletedKey, uploadCount = 0, 3
		d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, repairDelay: control.DefaultRepairDelay})
		bodySizes := [uploadCount]int{1 << 10, 100 << 10, object.ChunkSize + 1}
		driver := d.newDriver(func(write history.Value) int { return bodySizes[write%uploadCount] })
		requireOutcome := func(kind history.Kind, key uint32, cluster topology.Site, expected history.Outcome) {
			t.Helper()
			if operation := driver.Execute(workload.Request{Kind: kind, Key: key, Cluster: cluster}); operation.Outcome != expected {
				t.Fatalf("%v, expected the outcome %q", &operation, expected)
			}
		}
		requireOutcome(history.Put, deletedKey, topology.ClusterA, history.Succeeded)
		time.Sleep(10 * time.Second) // The object ships, and b0, the preferred leader, takes the shard.
		requireOutcome(history.Head, deletedKey, topology.ClusterB, history.Succeeded)

		follower := d.listMachines(topology.ClusterB)[1]
		follower.setAvailableBytes(reserveBytes / 4)
		time.Sleep(time.Second)
		for key := uint32(1); key <= uploadCount; key++ {
			requireOutcome(history.Put, key, topology.ClusterA, history.Succeeded)
		}
		requireOutcome(history.Delete, deletedKey, topology.ClusterA, history.Succeeded)
		time.Sleep(5 * time.Second)
		for key := range uint32(1 + uploadCount) {
			requireOutcome(history.Head, key, topology.ClusterB, history.NotFound)
		}

		follower.setAvailableBytes(diskBytes / 2)
		d.checkHistory(driver)
	})
}
