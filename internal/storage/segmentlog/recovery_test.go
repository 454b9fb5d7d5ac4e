package segmentlog

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/encryptedfs"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/faultinject"
)

func TestRestartAfterFailedFsyncWritesTheRecordsAgain(t *testing.T) {
	disk := &faultinject.Disk{FS: vfs.NewMem(), Faults: new(faultinject.DiskFaults)}
	options := makeOptions(t, disk)
	options.OnFatal = func(error) {}
	log := openLog(t, options)
	log.Append(1, []byte("durable"))
	require.NoError(t, log.WaitDurable())
	disk.Faults.FailLogSync()
	log.Append(1, make([]byte, 3*pageSize))
	if err := log.WaitDurable(); err == nil || disk.Faults.CountVolatileBytes() == 0 {
		t.Fatal("the fsync did not fail")
	}
	require.NoError(t, log.Close())

	entries, err := openAndReplay(t, disk)
	if count := disk.Faults.CountVolatileBytes(); err != nil || len(entries) != 2 || count > 0 {
		t.Errorf("replayed %d entries with error %v, and %d of their bytes are only in the page cache", len(entries), err, count)
	}
}

func TestDamageToTheLastGroupIsNotTakenForATornWrite(t *testing.T) {
	original, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	log := openLog(t, makeOptions(t, original))
	var appended []entry
	for range 4 {
		appended = append(appended, appendRandomEntry(log, random, 40))
	}
	require.NoError(t, log.WaitDurable())
	original = original.CrashClone(vfs.CrashCloneCfg{})
	for offset := segmentHeaderSize; offset < int(appended[3].location.Offset)-recordHeaderSize; offset++ {
		damaged := original.CrashClone(vfs.CrashCloneCfg{})
		getSegmentBytes(t, damaged, 1)[offset] ^= 0x40
		expected := removeEntriesIn(appended, 1, offset, offset+1)
		if entries, err := openAndReplay(t, damaged); !errors.Is(err, ErrCorrupt) || !slices.EqualFunc(entries, expected, isSameEntry) {
			t.Errorf("offset %d: replayed %d entries with error %v, expected %d and ErrCorrupt", offset, len(entries), err, len(expected))
		}
	}
}

func TestUnreadablePageCostsOnlyItsRecords(t *testing.T) {
	original, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	log := openLog(t, makeOptions(t, original))
	var appended []entry
	for range 2 { // No record declares the second group durable.
		for range 25 {
			appended = append(appended, appendRandomEntry(log, random, 1000))
		}
		require.NoError(t, log.WaitDurable())
	}
	original = original.CrashClone(vfs.CrashCloneCfg{})
	for offset := 0; offset < len(getSegmentBytes(t, original, 1)); offset += pageSize {
		disk := &faultinject.Disk{FS: original.CrashClone(vfs.CrashCloneCfg{}), Faults: new(faultinject.DiskFaults)}
		disk.Faults.FailReads(log.segments.getPath(1), int64(getContentOffset()+offset))
		expected := removeEntriesIn(appended, 1, offset, offset+pageSize)
		for range 2 {
			if entries, err := openAndReplay(t, disk); !errors.Is(err, ErrCorrupt) || !slices.EqualFunc(entries, expected, isSameEntry) {
				t.Errorf("offset %d: replayed %d entries with error %v, expected %d and ErrCorrupt", offset, len(entries), err, len(expected))
			}
		}
	}
}

func TestRecordsInAPayloadAreNotReplayedAfterTheSaltIsLost(t *testing.T) {
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	log := openLog(t, makeOptions(t, disk))
	for range 50 {
		appendRandomEntry(log, random, 1000)
	}
	require.NoError(t, log.WaitDurable())
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	data := getSegmentBytes(t, disk, 1)
	clear(data[:pageSize])
	for index := range 3 {
		offset := index * recordHeaderSize
		recordHeader{recordType: recordEntry}.encode((*[recordHeaderSize]byte)(data[pageSize+offset:]), 7, uint32(offset))
	}
	if cipher := encryptedfs.GetStoredFile(require.Value(applyTestFormat(disk).Open(log.GetSegmentPath(1)))).Cipher; cipher != nil {
		imitation := data[pageSize:][:3*recordHeaderSize]
		cipher.XORKeyStreamAt(imitation, imitation, pageSize)
	}
	if entries, err := openAndReplay(t, disk); !errors.Is(err, ErrCorrupt) || len(entries) > 0 {
		t.Errorf("replayed %d entries with error %v, expected none and ErrCorrupt", len(entries), err)
	}
}

func TestRestartsReleasePreallocatedSpace(t *testing.T) {
	disk := &faultinject.Disk{FS: vfs.Default, Faults: new(faultinject.DiskFaults), Directory: t.TempDir()}
	var usedBytes []int64
	for range 6 {
		require.NoError(t, openLog(t, Options{FS: applyTestFormat(disk), Directory: disk.Directory, OnFatal: func(err error) { t.Error(err) }}).Close())
		usedBytes = append(usedBytes, disk.MeasureUsage())
	}
	if growth := usedBytes[len(usedBytes)-1] - usedBytes[0]; growth > 1<<20 {
		t.Errorf("the log occupies %v bytes after each start", usedBytes)
	}
}

func TestUnreadablePageInAnyChunkCostsOnlyItsRecords(t *testing.T) {
	original, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	options := makeOptions(t, original)
	options.SegmentSize = 4 * maxCachedChunkCount * chunkSize
	log := openLog(t, options)
	var appended []entry
	for index := range 40 {
		appended = append(appended, appendRandomEntry(log, random, []int{3 * chunkSize, 1000, 1000}[index%3]))
	}
	require.NoError(t, log.WaitDurable())
	original = original.CrashClone(vfs.CrashCloneCfg{})
	size := len(getSegmentBytes(t, original, 1))
	for _, offset := range []int{chunkSize - pageSize, chunkSize, (maxCachedChunkCount + 1) * chunkSize, (size - 1) / pageSize * pageSize} {
		disk := &faultinject.Disk{FS: original.CrashClone(vfs.CrashCloneCfg{}), Faults: new(faultinject.DiskFaults)}
		disk.Faults.FailReads(log.GetSegmentPath(1), int64(getContentOffset()+offset))
		expected := removeEntriesIn(appended, 1, offset, offset+pageSize)
		if entries, err := openAndReplay(t, disk); !errors.Is(err, ErrCorrupt) || !slices.EqualFunc(entries, expected, isSameEntry) {
			t.Errorf("offset %d of %d: replayed %d entries with error %v, expected %d and ErrCorrupt", offset, size, len(entries), err, len(expected))
		}
	}
}
