package rowstore

import (
	"math"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/testutil/knownbug"
)

// Otherwise a replica could hold more than an empty disk of the same size accepts.
func TestImportIntoAnEmptyTableMayUseAsMuchSpaceAsUploads(t *testing.T) {
	const totalBytes = 10 << 30
	for reservePercent, isExpected := range map[uint64]bool{200: true, 90: true, 60: true, 40: false, 0: false} {
		synctest.Test(t, func(t *testing.T) {
			source, disk := newReplica(t), vfs.NewCrashableMem()
			source.putRows(makeRows(0, 10, "first"))
			disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: segmentlog.GetReserveBytes(0, totalBytes) * reservePercent / 100, TotalBytes: totalBytes})
			target := openReplica(t, disk, disk)
			_, err := target.importFrom(source.newExport(), math.MaxInt32)
			if admitsUpload := target.log.GetSpace().GetShortage().AdmitsUpload(1); admitsUpload != isExpected || (err == nil) != isExpected {
				t.Errorf("with %d%% of the reserve free, AdmitsUpload is %t and the import returned %v, expected success %t for both", reservePercent, admitsUpload, err, isExpected)
			}
		})
	}
}

// The table's own bodies are obsolete, but an import frees them only when it is complete.
func TestImportReplacesRowsThatFillTheDisk(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		source, disk := newReplica(t), vfs.NewCrashableMem()
		source.putRows(makeRows(0, 10, "first"))
		disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 4 << 20, TotalBytes: 10 << 30})
		target := openReplica(t, disk, disk)
		target.putRows(makeRows(10, 20, "obsolete"))
		_, violation = target.importFrom(source.newExport(), math.MaxInt32)
	})
	knownbug.ExpectFailure(t, "limits-05", violation)
}
