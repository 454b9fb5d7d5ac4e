package simulation

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// Two replicas of cluster b, which has the only copy, stop with intact disks. A third stopped node makes the pack unreadable.
func TestRestoreKeepsHeldCopyWhosePackIsUnreachable(t *testing.T) {
	const a, b = topology.ClusterA, topology.ClusterB
	for _, stoppedCount := range []int{2, 3} {
		t.Run(fmt.Sprint("stopped=", stoppedCount), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				d := startDeployment(t, layout{nodeCount: 6, shardCount: 1, segmentSize: 64 << 10, repairDelay: control.DefaultRepairDelay})
				d.newDriver(drawBodySize)
				f := versionFixture{bucketFixture: bucketFixture{d, d.makeWorkloadOptions("", nil).Client}}
				f.putResource("held", "", strings.Repeat("x", 256<<10))
				f.runFailback(func(topology.Site) {
					f.requireStatus(a, s3client.Request{Method: http.MethodDelete, Key: "held"}, 204, "a DELETE")
				}, func(topology.Site) {})
				d.waitForPacks(b, func(packs *admin.PackStatus) bool { return packs.LiveBytes >= 256<<10 })
				configuration := require.Value(d.operator.Switchover(newRecoveryContext(t), a))
				time.Sleep(time.Minute)
				replicas := configuration.Clusters[b].Placement[0]
				var stopped, others []*machine
				for index, m := range d.listMachines(b) {
					if position := slices.Index(replicas, topology.NewNodeID(b, index)); position > 0 {
						stopped = append(stopped, m)
					} else if position < 0 {
						others = append(others, m)
					}
				}
				stopped = append(stopped, others[:stoppedCount-2]...)
				for _, m := range stopped {
					m.stop(0)
				}
				time.Sleep(pastLease)
				require.Value(d.operator.RestoreShards(newRecoveryContext(t), b, nil, false))
				require.Value(d.operator.WaitUntilRestored(newRecoveryContext(t), b))
				for _, m := range stopped {
					m.start()
				}
				time.Sleep(time.Minute)
				f.requireUndo(firstEpochUndo, "held")
			})
		})
	}
}
