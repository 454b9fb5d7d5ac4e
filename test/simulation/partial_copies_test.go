package simulation

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// reportFragmentCapacity makes the disk of m full while it has over fullBytes of fragments.
func (m *machine) reportFragmentCapacity(fullBytes uint64) {
	ctx := m.deployment.t.Context()
	go func() {
		for wait.Sleep(ctx, 100*time.Millisecond) == nil {
			m.setAvailableBytes(map[bool]uint64{false: diskBytes / 2, true: reserveBytes / 4}[m.measureFragmentBytes() > fullBytes])
		}
	}()
}

// The standby has room for fewer than two more videos, and each that completes frees its predecessor.
func TestReplacedVideosShipToAStandbyWithRoomForFew(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const videoCount, videoSize = 4, 20 * object.ChunkSize
		d := startDeployment(t, layout{nodeCount: 3, shardCount: videoCount, segmentSize: 1 << 20, repairDelay: control.DefaultRepairDelay})
		d.newDriver(drawBodySize)
		f := bucketFixture{d, d.makeWorkloadOptions("", nil).Client}
		var names []string // One for each shard, so that no pack mixes two videos.
		bucket := require.Value(f.operator.DownloadCatalog(t.Context())).GetBucket("simulation")
		for number := 0; len(names) < videoCount; number++ {
			if name := fmt.Sprint("video", number); int(topology.FindShard(object.Key{Bucket: bucket.ID, Name: name}, videoCount)) == len(names) {
				names = append(names, name)
			}
		}
		uploadVideos := func(fill string) {
			for _, name := range names {
				f.putResource(name, "", strings.Repeat(fill, videoSize))
			}
		}
		uploadVideos("x")
		packingFixture{deployment: d}.waitForPacks(topology.ClusterB, func(packs *admin.PackStatus) bool { return packs.LiveBytes == videoCount*videoSize })
		heal := f.cutRoutes(isBetweenClusters)
		uploadVideos("y")
		for _, m := range f.listMachines(topology.ClusterB) {
			used := m.measureFragmentBytes()
			m.reportFragmentCapacity(used + used*3/8)
			m.limitFragmentBytes(used + used*4/8)
		}
		heal()
		for start := time.Now(); f.waitForStatus(checkPrimaryHasShipped) != nil; {
			if time.Since(start) > 6*time.Minute {
				t.Fatalf("the videos are unshipped after %v", time.Since(start))
			}
		}
		for _, name := range names {
			if body := f.requireStatus(topology.ClusterB, makeRequest(http.MethodGet, name, "", ""), http.StatusOK, "a GET").Body; string(body) != strings.Repeat("y", videoSize) {
				t.Errorf("%s on the standby is not the replacement", name)
			}
		}
	})
}
