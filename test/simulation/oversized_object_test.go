package simulation

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// limitStandbyCapacity makes each pack disk of cluster b report that it is full once it stores capacityBytes of fragments.
func (f *erasureFixture) limitStandbyCapacity(capacityBytes uint64) {
	ctx := f.t.Context()
	for _, m := range f.listMachines(topology.ClusterB) {
		m.logAvailableBytes.Store(diskBytes / 2)
		m.limitFragmentBytes(2 * capacityBytes)
		go func() {
			for wait.Sleep(ctx, 100*time.Millisecond) == nil {
				m.setAvailableBytes(map[bool]uint64{false: diskBytes / 2, true: packReserveBytes}[m.measureFragmentBytes() >= capacityBytes])
			}
		}()
	}
}

// The standby has room for a fifth of the object, and its held copies take 8 KiB.
func TestObjectThatCannotFitEvictsNoHeldCopyOfTheStandby(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		const capacityBytes = 4 * object.ChunkSize
		keys := strings.Split("abcdefgh", "")
		f.holdCopies(keys)
		f.limitStandbyCapacity(capacityBytes)
		f.putObject("oversized", 5*capacityBytes)
		time.Sleep(80 * time.Second)
		if count := f.countHeldCopies(topology.ClusterB); count != int64(len(keys)) {
			f.t.Errorf("the standby holds %d copies, expected %d", count, len(keys))
		}
	})
}

// The standby's disks report their true free space, which has room for half of the object.
func TestObjectThatCannotFitTakesNoSpaceAndShipsOnceItFits(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		const objectSize = 12 * object.ChunkSize
		standby := f.listMachines(topology.ClusterB)
		for _, m := range standby {
			m.logAvailableBytes.Store(diskBytes / 2)
			m.setAvailableBytes(packReserveBytes + objectSize/2)
		}
		time.Sleep(pastLease)
		f.putObject("oversized", objectSize)
		for range 20 {
			time.Sleep(time.Second)
			if byteCount := standby[0].measureFragmentBytes(); byteCount >= object.ChunkSize {
				f.t.Fatalf("the standby stores %d bytes of fragments, expected none of the object", byteCount)
			}
		}
		for _, m := range standby {
			m.setAvailableBytes(packReserveBytes + 2*objectSize)
		}
		require.NoError(f.t, f.waitForStatus(checkPrimaryHasShipped))
	})
}

// The parts fill the standby's disks while the upload is open, when the size of its object is unknown.
func TestMultipartUploadThatCannotFitEvictsNoHeldCopyOfTheStandby(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		const partCount = 4
		keys := strings.Split("abcdefgh", "")
		f.holdCopies(keys)
		f.limitStandbyCapacity(4 * object.ChunkSize)
		response := s3client.Response{Body: f.sendRequest(topology.ClusterA, s3client.Request{Method: http.MethodPost, Key: "oversized", Query: "uploads="})}
		for index := range partCount {
			query := fmt.Sprintf("partNumber=%d&uploadId=%s", index+1, response.FindElement("UploadId"))
			f.sendRequest(topology.ClusterA, s3client.Request{Method: http.MethodPut, Key: "oversized", Query: query, Body: make([]byte, gateway.MinPartSize)})
			time.Sleep(5 * time.Second)
		}
		time.Sleep(40 * time.Second)
		var violation error
		if count := f.countHeldCopies(topology.ClusterB); count != int64(len(keys)) {
			violation = fmt.Errorf("the standby holds %d copies, expected %d", count, len(keys))
		}
		knownbug.ExpectFailure(f.t, "fixes12-01", violation)
	})
}
