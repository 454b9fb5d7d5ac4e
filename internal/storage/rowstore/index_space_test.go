package rowstore

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// Only a flush releases the log's segments, so a flush that does not fit would keep the disk full for good.
func TestAdmittedWritesLeaveRoomForTheirFlush(t *testing.T) {
	const rowSize = 1 << 10
	for name, isAdmitted := range map[string]func(segmentlog.Space) bool{
		"uploads":  func(space segmentlog.Space) bool { return space.GetShortage().AdmitsUpload(rowSize) },
		"edits":    func(space segmentlog.Space) bool { return space.GetShortage().AdmitsEdit(rowSize) },
		"catch-up": func(space segmentlog.Space) bool { return space.HasRoomToCatchUp(rowSize) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk := vfs.NewCrashableMem()
				disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 250_000, TotalBytes: 540_000})
				r, rowBytes := openReplica(t, disk, disk), uint64(0)
				for row := make([]byte, rowSize); isAdmitted(r.log.GetSpace()); rowBytes += rowSize {
					r.log.Append(1, row)
					batch := r.table.NewBatch()
					batch.Set(fmt.Append(nil, rowBytes), row, Body{})
					require.NoError(t, batch.Commit())
				}
				if availableBytes := r.log.GetSpace().AvailableBytes; rowBytes == 0 || availableBytes < rowBytes {
					t.Errorf("%s left %d bytes for %d bytes of unflushed rows", name, availableBytes, rowBytes)
				}
			})
		})
	}
}
