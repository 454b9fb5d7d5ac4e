package simulation

import (
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/node"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

const packedKeyCount, packedBodySize = 32, 8 << 10

// packingFixture is a deployment of one shard whose keys all have bodies of one size.
type packingFixture struct {
	*deployment
	driver *workload.Driver
}

func runPackingTest(t *testing.T, test func(packingFixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, segmentSize: 64 << 10, repairDelay: control.DefaultRepairDelay})
		f := packingFixture{deployment: d, driver: d.newDriver(func(history.Value) int { return packedBodySize })}
		test(f)
		d.checkHistory(f.driver)
	})
}

// writeKeys runs one write on every step-th key from firstKey on.
func (f packingFixture) writeKeys(kind history.Kind, firstKey, step uint32) {
	for key := firstKey; key < packedKeyCount; key += step {
		if operation := f.driver.Execute(workload.Request{Kind: kind, Key: key, Cluster: topology.ClusterA}); !operation.IsAcknowledgedWrite() {
			f.t.Fatalf("%v, expected success", &operation)
		}
	}
}

func (f packingFixture) requirePackedBodies(expectedCount int64, situation string) {
	f.t.Helper()
	time.Sleep(25 * time.Second) // Longer than bodies wait for a pack to fill.
	status, err := f.admin.GetStatus(f.t.Context())
	require.NoError(f.t, err)
	if packs := status.Clusters[topology.ClusterA].Packs; packs.LiveBytes != expectedCount*packedBodySize || packs.BodyBytes > packs.LiveBytes*5/4 {
		f.t.Fatalf("%s, packs hold %d bytes of which %d are live, expected %d bodies", situation, packs.BodyBytes, packs.LiveBytes, expectedCount)
	}
}

func (f packingFixture) countSegments() int {
	m := f.listMachines(topology.ClusterA)[1]
	names, err := m.disk.List(m.disk.PathJoin(f.config.GetDataDirectory(m.id), node.LogDirectory))
	require.NoError(f.t, err)
	return len(names)
}

func TestBodiesArePackedBeforeShippingAndReclaimedOnceDead(t *testing.T) {
	runPackingTest(t, func(f packingFixture) {
		heal := f.cutRoutes(func(r route) bool { return r.isBetweenSites() && r.to.GetSite() == r.from.GetSite().GetPeer() })
		f.writeKeys(history.Put, 0, 1)
		f.requirePackedBodies(packedKeyCount, "before shipping")
		heal()
		f.requirePackedBodies(packedKeyCount, "after shipping")
		f.writeKeys(history.Delete, 0, 2)
		f.requirePackedBodies(packedKeyCount/2, "after deleting half")
		f.writeKeys(history.Delete, 1, 2)
		f.requirePackedBodies(0, "after deleting all")
		for _, m := range f.machines {
			if paths := m.listFragmentFiles(); len(paths) > 0 {
				f.t.Errorf("node %s keeps the fragments %v", m.id, paths)
			}
		}
	})
}

func TestPackingContinuesWhileTheOldPrimaryIsAway(t *testing.T) {
	runPackingTest(t, func(f packingFixture) {
		defer f.cutRoutes(isBetweenClusters)()
		for _, primary := range []topology.Site{topology.ClusterB, topology.ClusterA} {
			_, err := f.operator.Failover(f.t.Context(), primary)
			require.NoError(f.t, err)
		}
		f.writeKeys(history.Put, 0, 1)
		f.requirePackedBodies(packedKeyCount, "with an undrained epoch")
	})
}

func TestCompactWaitsForATombstoneWhoseDateIsAhead(t *testing.T) {
	runPackingTest(t, func(f packingFixture) {
		for _, offset := range []time.Duration{30 * time.Second, 0} {
			for _, m := range f.machines {
				m.clockOffset.Store(int64(offset))
			}
			f.writeKeys(history.Put, 0, packedKeyCount)
		}
		f.writeKeys(history.Delete, 0, packedKeyCount)
		_, err := f.operator.Compact(f.t.Context())
		require.NoError(f.t, err)
	})
}

func TestVerifyNamesALostRetainedCopy(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		ctx, heal := f.t.Context(), f.cutRoutes(isBetweenClusters)
		f.putResource("photo", "", "superseded")
		f.putResource("video", "", strings.Repeat("v", object.ChunkSize+1))
		_, err := f.operator.Failover(ctx, topology.ClusterB)
		require.NoError(f.t, err)
		var expected []admin.UnreadableObject
		for _, key := range []string{"photo", "video"} {
			f.putResource(key, "", "")
			expected = append(expected, admin.UnreadableObject{Cluster: topology.ClusterA, Bucket: "simulation", Key: key, RetainedEpoch: 1})
		}
		heal()
		_, err = f.operator.Compact(ctx)
		require.NoError(f.t, err)
		for _, m := range f.listMachines(topology.ClusterA) {
			for _, path := range m.listFragmentFiles() {
				require.NoError(f.t, m.disk.Remove(path))
			}
		}
		result, err := f.admin.Verify(ctx, admin.VerifyOptions{Bodies: true})
		if require.NoError(f.t, err); !result.Agree || !slices.Equal(result.Bodies.LostRetained, expected) {
			f.t.Errorf("Verify returned %+v with %+v, expected agreement and the lost copies %v", result, result.Bodies, expected)
		}
	})
}

func TestLogKeepsBodiesButNoGarbageWithoutFullStrength(t *testing.T) {
	const roundCount, maxSegmentCount = 20, 40 // Each round fills more than four segments.
	runPackingTest(t, func(f packingFixture) {
		failing := f.listMachines(topology.ClusterA)[2].process
		failing.trap.Store(new(func(operation errorfs.Op) error {
			if isFragmentSync(operation) {
				return syscall.EIO
			}
			return nil
		}))
		f.writeKeys(history.Put, 0, 1)
		f.requirePackedBodies(0, "with a degraded cluster")
		for range roundCount {
			f.writeKeys(history.Put, 0, 1)
			time.Sleep(time.Second)
		}
		if count := f.countSegments(); count > maxSegmentCount {
			f.t.Errorf("the log has %d files, expected at most %d", count, maxSegmentCount)
		}
		failing.trap.Store(nil)
		require.NoError(f.t, failing.machine.replacePackDisk(failing.machine.listPackDirectories()[0]))
		f.requirePackedBodies(packedKeyCount, "at full strength")
	})
}

func TestOverwritesDuringPackingAreKept(t *testing.T) {
	runPackingTest(t, func(f packingFixture) {
		// Keys are overwritten while their packs are being synced.
		for _, m := range f.listMachines(topology.ClusterA) {
			m.process.trap.Store(new(func(operation errorfs.Op) error {
				if isFragmentSync(operation) {
					time.Sleep(time.Second)
				}
				return nil
			}))
		}
		for range 6 {
			f.writeKeys(history.Put, 0, 1)
			time.Sleep(1500 * time.Millisecond)
			for key := range uint32(packedKeyCount) {
				if operation := f.driver.Execute(workload.Request{Kind: history.Get, Key: key, Cluster: topology.ClusterA}); operation.Outcome != history.Succeeded {
					f.t.Fatalf("%v, expected the latest body", &operation)
				}
			}
		}
		if report := history.Check(f.driver.GetHistory(), history.Options{SkipFinalState: true}); report.GetError() != nil {
			f.t.Fatalf("expected the latest body in every read: %v", report.GetError())
		}
		f.requirePackedBodies(packedKeyCount, "after the overwrites")
	})
}

func TestCompactUnderLoadSurvivesPowerLoss(t *testing.T) {
	runSeeds(t, max(1, *seedCount/6), func(t *testing.T, shape layout, random *rand.Rand) {
		shape.hasAutomaticFailover = false
		d := startDeployment(t, shape)
		driver := d.newDriver(drawBodySize)
		stopClients := startClients(driver, random)
		for range 2 {
			time.Sleep(time.Second)
			if _, err := d.operator.Compact(t.Context()); err != nil {
				t.Error(err)
			}
		}
		for _, m := range d.machines {
			m.process.crash(0)
		}
		for _, m := range d.machines {
			m.stop(0)
			m.start()
		}
		stopClients()
		d.checkHistory(driver)
	})
}
