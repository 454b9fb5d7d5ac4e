package simulation

import (
	"bytes"
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/node"
	"github.com/epochstore/epochstore/internal/testutil/require"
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

// startSlowPacking delays each fragment of cluster a by 5 s, and gives each log logAvailableBytes. The result uploads one key.
func (f packingFixture) startSlowPacking(logAvailableBytes uint64) (isUploadAccepted func(key string) bool) {
	delayFragments := func(operation errorfs.Op) error {
		if isFragmentSync(operation) {
			time.Sleep(5 * time.Second)
		}
		return nil
	}
	for _, m := range f.listMachines(topology.ClusterA) {
		m.process.trap.Store(&delayFragments)
		m.logAvailableBytes.Store(logAvailableBytes)
	}
	client := require.Value(s3client.New(f.config.GetEndpoints(topology.ClusterA)[0], f.makeWorkloadOptions("", nil).Client))
	f.t.Cleanup(client.CloseIdleConnections)
	return func(key string) bool {
		var response s3client.Response
		require.NoError(f.t, client.Do(&s3client.Request{Method: http.MethodPut, Bucket: "simulation", Key: key, Body: make([]byte, packedBodySize)}, &response))
		status := response.Header.StatusCode()
		if status != http.StatusOK && !bytes.Contains(response.Body, []byte("<Code>SlowDown</Code>")) {
			f.t.Fatalf("the upload of %s has status %d, expected 200 or SlowDown", key, status)
		}
		return status == http.StatusOK
	}
}

// The limiter sees only the times at which packs complete, so slow disks stand for every cause of late packing.
func TestLatePackingRefusesNoUploadWhileTheLogHasAmpleSpace(t *testing.T) {
	runPackingTest(t, func(f packingFixture) {
		isUploadAccepted := f.startSlowPacking(diskBytes / 2)
		// One call fills 12 packs, which take 60 s. A limit would admit fewer than 60 of its uploads.
		uploadKeys := func(prefix string) {
			for index := range 96 {
				if !isUploadAccepted(fmt.Sprint(prefix, index)) {
					f.t.Errorf("the upload of %s%d got SlowDown, expected 200", prefix, index)
					return
				}
			}
		}
		uploadKeys("initial")
		time.Sleep(55 * time.Second)
		uploadKeys("during-overdue-round")
		var compaction sync.WaitGroup
		compaction.Go(func() {
			if _, err := f.operator.Compact(f.t.Context()); err != nil {
				f.t.Errorf("Compact returned %v, expected nil", err)
			}
		})
		time.Sleep(25 * time.Second) // The periodic round ends, and compact takes the lock.
		uploadKeys("during-compact")
		for _, m := range f.listMachines(topology.ClusterA) {
			m.process.trap.Store(nil)
		}
		compaction.Wait()
	})
}

func TestUploadsBeyondTheRateOfPackingGetSlowDown(t *testing.T) {
	runPackingTest(t, func(f packingFixture) {
		machines, isUploadAccepted := f.listMachines(topology.ClusterA), f.startSlowPacking(reserveBytes)
		// The pack disks take a segment in 5 s, and the uploads fill one in 2 s.
		const uploadCount = 480
		for index := 1; isUploadAccepted(fmt.Sprint("upload", index)); index++ {
			if index == uploadCount {
				f.t.Fatalf("all %d uploads were accepted, and the log has %d segments", uploadCount, f.countSegments())
			}
			time.Sleep(250 * time.Millisecond)
		}

		// Failed pack disks end the limit. It would admit fewer than 60 of these uploads.
		for _, m := range machines {
			m.failPackDisk(m.listPackDirectories()[0])
		}
		time.Sleep(30 * time.Second)
		for index := range 80 {
			if !isUploadAccepted(fmt.Sprint("later", index)) {
				f.t.Fatalf("upload %d after the failure of the pack disks got SlowDown", index)
			}
		}
		for _, m := range machines {
			require.NoError(f.t, m.replacePackDisk(m.listPackDirectories()[0]))
		}
	})
}

// The load is that of TestUploadsBeyondTheRateOfPackingGetSlowDown, but only a follower's log exceeds its free space.
func TestUploadLimitFollowsTheFullestReplica(t *testing.T) {
	runPackingTest(t, func(f packingFixture) {
		machines, isUploadAccepted := f.listMachines(topology.ClusterA), f.startSlowPacking(diskBytes/2)
		follower := machines[slices.IndexFunc(machines, func(m *machine) bool {
			return !require.Value(f.operator.GetInventory(f.t.Context(), m.id)).Statuses[0].IsLeader
		})]
		follower.logAvailableBytes.Store(reserveBytes)
		const uploadCount = 480
		for index := 1; isUploadAccepted(fmt.Sprint("upload", index)); index++ {
			if index == uploadCount {
				f.t.Errorf("all %d uploads were accepted while follower %s had no free space, expected SlowDown", uploadCount, follower.id)
				break
			}
			time.Sleep(250 * time.Millisecond)
		}
		for _, m := range machines {
			m.process.trap.Store(nil)
			m.logAvailableBytes.Store(0)
		}
	})
}

// The load is that of TestUploadsBeyondTheRateOfPackingGetSlowDown, on log disks whose free space shrinks as the log grows.
func TestSustainedOverloadGetsSlowDownBeforeTheLogFillsItsDisk(t *testing.T) {
	runPackingTest(t, func(f packingFixture) {
		// Without a limit, these uploads would exceed capacityBytes.
		const capacityBytes, uploadCount = 4 << 20, 1000
		machines, isUploadAccepted := f.listMachines(topology.ClusterA), f.startSlowPacking(reserveBytes+capacityBytes)
		var firstRefusal, refusalCount int
		var maxLogBytes int64
		for index := range uploadCount {
			for _, m := range machines {
				logBytes := m.measureLogBytes()
				maxLogBytes = max(maxLogBytes, logBytes)
				m.logAvailableBytes.Store(uint64(reserveBytes + capacityBytes - logBytes))
			}
			if !isUploadAccepted(fmt.Sprint("upload", index)) { // A 507 fails the test.
				firstRefusal, refusalCount = cmp.Or(firstRefusal, index+1), refusalCount+1
			}
			time.Sleep(250 * time.Millisecond)
		}
		f.t.Logf("%d refusals from upload %d, and at most %d bytes of log", refusalCount, firstRefusal, maxLogBytes)
		if minFirstRefusal := capacityBytes / 4 / packedBodySize; firstRefusal < minFirstRefusal {
			f.t.Errorf("the first of %d refusals was of upload %d, expected one from upload %d on", refusalCount, firstRefusal, minFirstRefusal)
		}
		if maxLogBytes >= capacityBytes {
			f.t.Errorf("the log reached %d bytes, expected less than the capacity of %d", maxLogBytes, capacityBytes)
		}
		for _, m := range machines {
			m.process.trap.Store(nil)
			m.logAvailableBytes.Store(0)
		}
	})
}

func (m *machine) measureLogBytes() (logBytes int64) {
	for _, path := range m.listFiles(node.LogDirectory, ".log") {
		if info, err := m.disk.Stat(path); err == nil { // The log may have removed the segment.
			logBytes += info.Size()
		}
	}
	return logBytes
}

// No log has free space beyond its reserve, so only the delay of the limit remains.
func TestUploadLimitStartsBeforeASmallLogDiskIsFull(t *testing.T) {
	runPackingTest(t, func(f packingFixture) {
		const capacityBytes = 512 << 10
		machines, isUploadAccepted := f.listMachines(topology.ClusterA), f.startSlowPacking(reserveBytes)
		var violation error
		for index, initialBytes := 0, machines[0].measureLogBytes(); violation == nil && isUploadAccepted(fmt.Sprint("upload", index)); index++ {
			if growth := machines[0].measureLogBytes() - initialBytes; growth > capacityBytes {
				violation = fmt.Errorf("the log grew by %d bytes before any SlowDown, expected at most %d", growth, capacityBytes)
			}
			time.Sleep(250 * time.Millisecond)
		}
		if violation != nil {
			f.t.Error(violation)
		}
		for _, m := range machines {
			m.process.trap.Store(nil)
			m.logAvailableBytes.Store(0)
		}
	})
}
