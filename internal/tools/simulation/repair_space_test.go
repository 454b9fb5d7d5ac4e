//go:build long

package simulation

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/faultinject"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestRepairLeavesNearlyFullDisksWritable(t *testing.T) {
	t.Parallel()
	for name, packAgeSeconds := range map[string]int{"bodies in the log": 3600, "bodies in packs": 1} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := startDeployment(t, layout{nodeCount: 4, shardCount: 8, segmentSize: 128 << 10, packAgeSeconds: packAgeSeconds, repairDelay: shortRepairDelay})
				p := packTest{d, d.newDriver(func(history.Value) int { return 48 << 10 }), d.listMachines(topology.ClusterA)}
				var keys []uint32
				putObjects := func(count int) {
					for range count {
						keys = append(keys, uint32(len(keys)))
						p.expectSuccess(history.Put, keys[len(keys)-1])
					}
				}
				lost := p.nodes[3]
				countReplicas := func() (count int) {
					for _, replicas := range require.Value(d.operator.Refresh(t.Context())).Clusters[topology.ClusterA].Placement {
						if slices.Contains(replicas, lost.id) {
							count++
						}
					}
					return count
				}
				putObjects(800)
				require.NoError(t, d.waitForStatus(chaos.CheckDrained))
				for _, m := range p.nodes {
					usedBytes := (&faultinject.Disk{FS: m.disk, Directory: "/"}).MeasureUsage()
					m.diskFaults.SetCapacity(usedBytes * 100 / 71) // 85% of what the reserve leaves.
				}
				expectedReplicaCount := countReplicas()
				lost.stop(100)
				time.Sleep(20 * time.Second)
				if packAgeSeconds > 1 { // Replicas without bodies are small enough to move.
					problems := require.Value(d.admin.GetStatus(t.Context())).Problems
					if !slices.ContainsFunc(problems, func(p problem.Problem) bool { return p.Kind == problem.NoSpaceForReplicas }) {
						t.Errorf("the problems are %v, expected %s", problems, problem.NoSpaceForReplicas)
					}
					if count := countReplicas(); count != expectedReplicaCount {
						t.Errorf("the lost node has %d replicas, expected %d", count, expectedReplicaCount)
					}
				}
				putObjects(10)

				lost.start()
				require.NoError(t, d.waitUntilReplicated())
				putObjects(20)
				for _, key := range keys {
					read := p.driver.Execute(workload.Request{Kind: history.Get, Key: key, Cluster: topology.ClusterA})
					if read.Outcome != history.Succeeded || read.Values[history.ContentIndex] == history.CorruptValue {
						t.Errorf("a read failed: %v", &read)
					}
				}
			})
		})
	}
}
