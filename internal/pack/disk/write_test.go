package disk

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/faultinject"
)

func TestBackgroundWritesFillASlowDeviceWithAShortQueue(t *testing.T) {
	const bytesPerSecond, fragmentCount = 10_000_000, 30
	getWriteTime := func(byteCount int) time.Duration { return time.Duration(byteCount) * time.Second / bytesPerSecond }
	for _, size := range []int{writebackSize / 2, 3*writebackSize + 1} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				device := &faultinject.Disk{FS: vfs.NewMem(), Faults: new(faultinject.DiskFaults), Directory: "disk"}
				device.Faults.SetCapacity(1 << 30)
				d := openSet(t, device, "disk").List()[0]
				log, err := device.Create("log", vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				device.Faults.SetWriteRate(bytesPerSecond)

				ctx, start := scheduler.WithClass(t.Context(), scheduler.ClassDrain), time.Now()
				var writtenCount atomic.Int32
				for number := range uint64(fragmentCount) {
					go func() {
						defer writtenCount.Add(1)
						remaining := bytes.NewBuffer(make([]byte, size))
						if err := d.Write(ctx, newFragmentID(number), int64(size), func() ([]byte, error) { return remaining.Next(PieceSize), nil }); err != nil {
							t.Error(err)
						}
					}()
				}
				var longestSync time.Duration
				for ; writtenCount.Load() < fragmentCount; time.Sleep(time.Millisecond) {
					syncStart := time.Now()
					_, err := log.Write([]byte{0})
					require.NoError(t, errors.Join(err, log.SyncData()))
					longestSync = max(longestSync, time.Since(syncStart))
				}
				if limit := getWriteTime(5 * writebackSize); longestSync > limit {
					t.Errorf("a sync of the log took %v, expected at most %v", longestSync, limit)
				}
				if elapsed, limit := time.Since(start), getWriteTime(fragmentCount*size)*11/10; elapsed > limit {
					t.Errorf("the fragments took %v, expected at most %v", elapsed, limit)
				}
			})
		})
	}
}
