package simulation

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestFullStandbyKeepsTheEndOfItsReserveForRemovals(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		setAvailableBytes := func(byteCount uint64) {
			for _, m := range f.listMachines(topology.ClusterB) {
				m.setAvailableBytes(byteCount)
			}
			time.Sleep(time.Second)
		}
		f.putResource("present", "", "content")
		require.NoError(f.t, f.waitForStatus(checkPrimaryHasShipped))
		setAvailableBytes(reserveBytes / 16)
		for _, key := range []string{"missing", "present"} {
			f.requireStatus(topology.ClusterA, makeRequest(http.MethodDelete, key, "", ""), http.StatusNoContent, "the delete of "+key)
		}
		time.Sleep(5 * time.Second)
		f.requireStatus(topology.ClusterB, makeRequest(http.MethodGet, "present", "", ""), http.StatusNotFound, "a GET on the standby")
		if checkPrimaryHasShipped(require.Value(f.admin.GetStatus(f.t.Context()))) == nil {
			f.t.Error("the standby has merged the tombstone of a key that it lacks, expected a deferral")
		}
		setAvailableBytes(diskBytes / 2)
		require.NoError(f.t, f.waitForStatus(checkPrimaryHasShipped))
	})
}

func TestFullStandbyDefersDeletesOfSmallObjects(t *testing.T) {
	runSpaceTest(t, 3, func(f *erasureFixture) {
		deleteKey := func(key string) { f.sendRequest(topology.ClusterA, makeRequest(http.MethodDelete, key, "", "")) }
		setAvailableBytes := func(byteCount uint64) {
			for _, m := range f.listMachines(topology.ClusterB) {
				m.logAvailableBytes.Store(byteCount)
			}
			time.Sleep(time.Second)
		}
		requireStandbyStatus := func(key string, expected int) {
			bucketFixture{f.deployment, f.makeWorkloadOptions("", nil).Client}.requireStatus(topology.ClusterB, makeRequest(http.MethodGet, key, "", ""), expected, "a GET of "+key)
		}
		f.putObject("small", 1)
		f.putObject("photo", 10<<10)
		require.NoError(f.t, f.waitForStatus(checkPrimaryHasShipped))
		setAvailableBytes(reserveBytes / 4)
		f.putObject("refused", 10<<10) // It holds back the stable version.
		for index := range 256 {
			deleteKey(strconv.Itoa(index))
		}
		time.Sleep(5 * time.Second)
		setAvailableBytes(4<<20 + 64<<10) // One segment above the floor.
		deleteKey("small")
		deleteKey("photo")
		time.Sleep(5 * time.Second)
		requireStandbyStatus("small", http.StatusOK)
		requireStandbyStatus("photo", http.StatusNotFound)
		setAvailableBytes(diskBytes / 2)
		require.NoError(f.t, f.waitForStatus(checkPrimaryHasShipped))
		requireStandbyStatus("small", http.StatusNotFound)
	})
}
