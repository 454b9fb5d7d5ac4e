package segmentlog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/faultinject"
)

func TestShortageFollowsFreeSpace(t *testing.T) {
	const reserve = 2 << 30
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		options := makeOptions(t, disk)
		options.SegmentSize = 64 << 20
		log := openLog(t, options)
		// Whether it admits a chunk, a 100 KiB upload, a 4 KiB edit, a 500-byte upload, a 500-byte edit and a delete.
		for availableBytes, expected := range map[uint64][6]bool{
			2 * reserve:      {true, true, true, true, true, true},
			reserve:          {true, true, true, true, true, true},
			reserve - 1:      {false, true, true, true, true, true},
			reserve * 7 / 10: {false, false, true, true, true, true},
			reserve/2 + 1000: {false, false, false, true, true, true},
			reserve / 4:      {false, false, false, false, true, true},
			100 << 20:        {false, false, false, false, false, true},
			1 << 20:          {},
		} {
			disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: availableBytes, TotalBytes: 1 << 40})
			var s Shortage
			for range 2 { // The first measurement counts a change of the ballast, which this disk ignores.
				time.Sleep(spaceCheckInterval)
				s = log.GetSpace().GetShortage()
			}
			actual := [6]bool{s.AdmitsUpload(1 << 20), s.AdmitsUpload(100 << 10), s.AdmitsEdit(4 << 10), s.AdmitsUpload(500), s.AdmitsEdit(500), s.AdmitsDelete()}
			if actual != expected || log.IsFull() != (availableBytes < reserve) {
				t.Errorf("%d bytes available: admits %v, expected %v; IsFull = %t", availableBytes, actual, expected, log.IsFull())
			}
		}
	})
}

func TestSpaceCountsAppendsBetweenMeasurements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 2<<30 + 10_000, TotalBytes: 1 << 40})
		log := openLog(t, makeOptions(t, disk))
		wasFull := log.IsFull()
		if log.AppendBody(make([]byte, 10_000)); wasFull || !log.IsFull() {
			t.Errorf("IsFull = %t before the append and %t after it", wasFull, log.IsFull())
		}
	})
}

func TestWriteWaitsForSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &faultinject.Disk{FS: vfs.NewMem(), Faults: new(faultinject.DiskFaults), Directory: testDirectory}
		log := openLog(t, makeOptions(t, disk))
		disk.Faults.SetCapacity(1)
		log.Append(1, make([]byte, testSegmentSize/2))
		log.Append(1, make([]byte, testSegmentSize/2))
		durable := make(chan struct{}, 1)
		log.Sync(func() { durable <- struct{}{} })
		if time.Sleep(time.Minute); len(durable) > 0 {
			t.Fatal("the entries became durable on an exhausted disk")
		}
		disk.Faults.SetCapacity(0)
		<-durable
		require.NoError(t, log.Close())
		if entries, err := openAndReplay(t, disk); err != nil || len(entries) != 2 {
			t.Errorf("replayed %d entries with error %v, expected 2", len(entries), err)
		}
	})
}

// slowUsageFS takes a millisecond to report its free space.
type slowUsageFS struct{ vfs.FS }

func (f slowUsageFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	time.Sleep(time.Millisecond)
	return f.FS.GetDiskUsage(path)
}

func TestConcurrentCallersGetNoExpiredSpaceSample(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 39, TotalBytes: 1 << 40})
		log := openLog(t, makeOptions(t, slowUsageFS{disk}))
		disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 30, TotalBytes: 1 << 40})
		time.Sleep(time.Hour)
		results := make(chan bool, 2)
		for range cap(results) {
			go func() { results <- log.IsFull() }()
		}
		if first, second := <-results, <-results; !first || !second {
			t.Errorf("IsFull = %t and %t an hour after the disk filled, expected true twice", first, second)
		}
	})
}
