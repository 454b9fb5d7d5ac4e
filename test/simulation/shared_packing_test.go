package simulation

import (
	"regexp"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/topology"
)

// sumCounter adds up a counter of the running nodes of site.
func (d *deployment) sumCounter(site topology.Site, name string) (sum float64) {
	for _, m := range d.listMachines(site) {
		if m.process != nil {
			sum += require.Value(strconv.ParseFloat(regexp.MustCompile(`(?m)^epochstore_` + name + `\{.*\} (.*)$`).FindStringSubmatch(d.fetchMetrics(m))[1], 64))
		}
	}
	return sum
}

func TestFollowersBuildFragmentsFromTheirLogs(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const photoSize = 100_001
		d := startDeployment(t, layout{nodeCount: 5, shardCount: 1, segmentSize: 1 << 20, repairDelay: control.DefaultRepairDelay})
		f := packingFixture{deployment: d, driver: d.newDriver(func(history.Value) int { return photoSize })}
		f.writeKeys(history.Put, 0, 1)
		time.Sleep(25 * time.Second) // Longer than bodies wait for a pack to fill.
		// The code is 3 + 2, and the leader stores the third data fragment.
		packedBytes, sharedBytes := d.sumCounter(topology.ClusterA, "pack_log_bytes_total"), d.sumCounter(topology.ClusterA, "pack_shared_bytes_total")
		if packedBytes != packedKeyCount*photoSize || sharedBytes < 0.6*packedBytes {
			t.Errorf("followers built %v of %v packed bytes, expected at least 60%% of %d", sharedBytes, packedBytes, packedKeyCount*photoSize)
		}
		d.checkHistory(f.driver)
	})
}
