package simulation

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func runSpaceTest(t *testing.T, nodeCount int, test func(*erasureFixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: nodeCount, shardCount: 1, segmentSize: 64 << 10, repairDelay: control.DefaultRepairDelay})
		d.newDriver(drawBodySize)
		f := &erasureFixture{deployment: d, clients: map[topology.Site]*s3client.Client{}}
		f.createClients(0)
		defer f.clients[topology.ClusterA].CloseIdleConnections()
		test(f)
	})
}

// getStatusCode sends request to cluster a.
func (f *erasureFixture) getStatusCode(request s3client.Request) int {
	var response s3client.Response
	request.Bucket = "simulation"
	require.NoError(f.t, f.clients[topology.ClusterA].Do(&request, &response))
	return response.Header.StatusCode()
}

// The uploads would fill the disks twice, faster than the garbage of the log or of packs is freed.
func TestBurstOfOverwritesGetsNo507AndEvictsNoHeldCopy(t *testing.T) {
	for _, test := range []struct{ bodySize, capacityBytes int }{{48 << 10, 6 << 20}, {object.ChunkSize + 1, 24 << 20}} {
		t.Run(fmt.Sprint(test.bodySize), func(t *testing.T) {
			runSpaceTest(t, 3, func(f *erasureFixture) {
				f.holdCopies([]string{"held"})
				f.cutRoutes(isBetweenClusters)
				for _, m := range f.listMachines(topology.ClusterA) {
					m.diskFaults.SetCapacity(int64(test.capacityBytes))
				}
				time.Sleep(3 * time.Second)
				upload := s3client.Request{Method: http.MethodPut, Key: "hot", Body: make([]byte, test.bodySize)}
				for storedBytes, start := 0, time.Now(); storedBytes < 2*test.capacityBytes; {
					switch status := f.getStatusCode(upload); {
					case status == http.StatusOK:
						storedBytes += test.bodySize
					case status != http.StatusServiceUnavailable || time.Since(start) > 2*time.Minute:
						f.t.Fatalf("an upload has status %d after %d bytes and %v, expected 200", status, storedBytes, time.Since(start))
					}
				}
				if count := f.countHeldCopies(topology.ClusterA); count != 1 {
					f.t.Errorf("cluster a holds %d copies, expected 1", count)
				}
			})
		})
	}
}

func TestLogsArePackedOnFileSystemsThatTheyHaveFilled(t *testing.T) {
	runSpaceTest(t, 5, func(f *erasureFixture) {
		const bodyCount, bodySize = 16, 48 << 10
		for _, m := range f.listMachines(topology.ClusterA) {
			m.setAvailableBytes(reserveBytes + bodyCount*bodySize/2) // Below the reserve of packs.
		}
		time.Sleep(3 * time.Second)
		for index := range bodyCount {
			f.putObject(fmt.Sprint(index), bodySize)
		}
		time.Sleep(10 * time.Second)
		if packedBytes := require.Value(f.admin.GetStatus(f.t.Context())).Clusters[topology.ClusterA].Packs.LiveBytes; packedBytes < bodyCount*bodySize/2 {
			f.t.Errorf("packs hold %d of %d bytes, expected at least half", packedBytes, bodyCount*bodySize)
		}
	})
}

func TestOnlyDeletesThatRemoveSomethingMayUseTheEndOfTheReserve(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		setAvailableBytes := func(byteCount uint64) {
			for _, m := range f.listMachines(topology.ClusterA) {
				m.setAvailableBytes(byteCount)
			}
			time.Sleep(time.Second)
		}
		requireDeleteStatus := func(key, query string, expected int) {
			f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodDelete, Key: key, Query: query}, expected, "the delete of "+key+"?"+query)
		}
		for _, key := range []string{"unversioned", "null"} {
			f.putResource(key, "", "content")
		}
		setAvailableBytes(reserveBytes / 16)
		requireDeleteStatus("missing", "", http.StatusInsufficientStorage)
		requireDeleteStatus("unversioned", "", http.StatusNoContent)

		setAvailableBytes(diskBytes / 2)
		versionFixture{bucketFixture: f}.enableVersioning()
		versionQuery := f.uploadNamedVersion(topology.ClusterA, "versioned")
		setAvailableBytes(reserveBytes / 16)
		requireDeleteStatus("versioned", "", http.StatusInsufficientStorage)
		requireDeleteStatus("missing", versionQuery, http.StatusInsufficientStorage)
		requireDeleteStatus("versioned", versionQuery, http.StatusNoContent)
		requireDeleteStatus("null", "versionId=null", http.StatusNoContent)
	})
}

func TestSlowFollowerDoesNotFillTheOtherLogs(t *testing.T) {
	runSpaceTest(t, 3, func(f *erasureFixture) {
		const capacityBytes, bodySize, uploadCount = 4 << 20, 32 << 10, 400
		machines := f.listMachines(topology.ClusterA)
		machines[2].diskFaults.SetWriteRate(2 * bodySize)
		defer machines[2].diskFaults.SetWriteRate(0)
		for index := range uploadCount {
			for _, m := range machines[:2] {
				logBytes := m.measureLogBytes()
				if logBytes > capacityBytes {
					f.t.Fatalf("the log of %s has %d bytes after %d uploads, expected at most %d", m.id, logBytes, index, capacityBytes)
				}
				m.logAvailableBytes.Store(uint64(reserveBytes + capacityBytes - logBytes))
			}
			if status := f.getStatusCode(s3client.Request{Method: http.MethodPut, Key: "hot", Body: make([]byte, bodySize)}); status != http.StatusOK {
				f.t.Fatalf("upload %d has status %d, expected 200", index, status)
			}
			time.Sleep(150 * time.Millisecond)
		}
	})
}

func TestFullFollowerThatCannotCatchUpRefusesNoUpload(t *testing.T) {
	runSpaceTest(t, 3, func(f *erasureFixture) {
		follower := f.listMachines(topology.ClusterA)[2]
		follower.stop(0)
		f.putObject("missed", 200<<10)
		follower.logAvailableBytes.Store(4<<20 + 64<<10) // Room for deletes only.
		follower.start()
		time.Sleep(10 * time.Second)
		f.putObject("later", 200<<10)
	})
}

func TestDeletesOfSmallObjectsWaitForTombstonesOnAFullDisk(t *testing.T) {
	runSpaceTest(t, 3, func(f *erasureFixture) {
		requireDeleteStatus := func(key string, expected int) {
			if status := f.getStatusCode(s3client.Request{Method: http.MethodDelete, Key: key}); status != expected {
				f.t.Fatalf("the delete of %s has status %d, expected %d", key, status, expected)
			}
		}
		f.putObject("small", 1)
		f.putObject("photo", 10<<10)
		heal := f.cutRoutes(isBetweenClusters)
		for index := range 256 {
			requireDeleteStatus(fmt.Sprint(index), http.StatusNoContent)
		}
		f.listMachines(topology.ClusterA)[2].logAvailableBytes.Store(4<<20 + 64<<10) // A follower, one segment above its floor.
		time.Sleep(time.Second)
		requireDeleteStatus("small", http.StatusServiceUnavailable)
		requireDeleteStatus("photo", http.StatusNoContent)
		heal()
		time.Sleep(20 * time.Second)
		requireDeleteStatus("small", http.StatusNoContent)
	})
}
