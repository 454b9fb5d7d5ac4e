package simulation

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestHealingDropsLostPacksThatNoObjectNeeds(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, repairDelay: control.DefaultRepairDelay})
		p := packTest{d, d.newDriver(func(history.Value) int { return object.ChunkSize + 1 }), d.listMachines(topology.ClusterA)}
		heal := d.cutRoutes(isBetweenClusters)
		p.expectSuccess(history.Put, 1, 1) // Cluster b never gets the first content.
		heal()
		time.Sleep(10 * time.Second)
		for _, m := range p.nodes {
			requireNoError(t, m.replacePackDisk(m.listPackDirectories()[0]))
		}
		time.Sleep(30 * time.Second) // Less than an unreferenced blob takes to expire.
		status, err := d.admin.GetStatus(t.Context())
		requireNoError(t, err)
		if packs := status.Clusters[topology.ClusterA].Packs; !packs.IsAtFullStrength {
			t.Errorf("the packs of cluster a are %+v, expected full strength", packs)
		}
		d.cutRoutes(isBetweenClusters)
		p.expectSuccess(history.Get, 1)
	})
}
