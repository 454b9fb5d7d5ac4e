package simulation

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/tools/knownbug"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestUploadsBeyondTheRateOfTheDisksGetSlowDown(t *testing.T) {
	const clientCount, bodySize, bytesPerSecond = 400, 48 << 10, 1 << 20
	runBucketTest(t, func(f bucketFixture) {
		for _, m := range f.listMachines(topology.ClusterA) {
			m.diskFaults.SetWriteRate(bytesPerSecond)
			defer m.diskFaults.SetWriteRate(0)
		}
		var clients sync.WaitGroup
		var mutex sync.Mutex
		statusCounts, body := map[int]int{}, make([]byte, bodySize)
		f.client.Timeout = time.Minute
		for index := range clientCount {
			client := require.Value(s3client.New(f.config.GetEndpoints(topology.ClusterA)[index%3], f.client))
			clients.Go(func() {
				defer client.CloseIdleConnections()
				var response s3client.Response
				if err := client.Do(&s3client.Request{Method: http.MethodPut, Bucket: "simulation", Key: fmt.Sprint(index), Body: body}, &response); err != nil {
					f.t.Error(err)
				}
				mutex.Lock()
				defer mutex.Unlock()
				statusCounts[response.Header.StatusCode()]++
			})
		}
		clients.Wait()
		if acceptedCount := statusCounts[http.StatusOK]; acceptedCount < bytesPerSecond/bodySize || acceptedCount+statusCounts[http.StatusServiceUnavailable] != clientCount {
			f.t.Errorf("the counts by status are %v, expected only 503 and at least a second's worth of 200", statusCounts)
		}
	})
}

func TestUploadsBeyondTheRateOfPackingGetSlowDown(t *testing.T) {
	runPackingTest(t, func(f packingFixture) {
		delayFragments := func(operation errorfs.Op) error {
			if isFragmentSync(operation) {
				time.Sleep(5 * time.Second)
			}
			return nil
		}
		for _, m := range f.listMachines(topology.ClusterA) {
			m.process.trap.Store(&delayFragments)
		}
		client := require.Value(s3client.New(f.config.GetEndpoints(topology.ClusterA)[0], f.makeWorkloadOptions("", nil).Client))
		defer client.CloseIdleConnections()
		// The pack disks take a segment in 5 s, and the uploads fill one in 2 s.
		const uploadCount = 480
		for index := range uploadCount {
			var response s3client.Response
			require.NoError(f.t, client.Do(&s3client.Request{Method: http.MethodPut, Bucket: "simulation", Key: fmt.Sprint("upload", index), Body: make([]byte, packedBodySize)}, &response))
			if response.Header.StatusCode() != http.StatusOK {
				knownbug.ExpectFailure(f.t, "overload-log", nil)
				return
			}
			time.Sleep(250 * time.Millisecond)
		}
		var violation error
		if packedCount := require.Value(f.admin.GetStatus(f.t.Context())).Clusters[topology.ClusterA].Packs.LiveBytes / packedBodySize; packedCount < uploadCount/2 {
			violation = fmt.Errorf("all %d uploads were accepted although only %d were packed, and the log has %d segments", uploadCount, packedCount, f.countSegments())
		}
		knownbug.ExpectFailure(f.t, "overload-log", violation)
	})
}
