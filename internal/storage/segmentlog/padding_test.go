package segmentlog

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/tools/require"
)

func getPaddingSize(log *Log, segment Segment) int64 {
	return require.Value(log.options.FS.Stat(log.GetSegmentPath(segment.ID))).Size() - int64(segment.Size)
}

func TestOnlySmallFrequentCommitsArePaddedAndCompletedSegmentsAreNot(t *testing.T) {
	checkPadding(t, 8<<10, time.Millisecond, true)
	checkPadding(t, 8<<10, 2*maxPaddedCommitInterval, false)
	checkPadding(t, 2*maxPaddedCommitSize, time.Millisecond, false)
}

func checkPadding(t *testing.T, commitSize int, interval time.Duration, expectsPadding bool) {
	synctest.Test(t, func(t *testing.T) {
		options := makeOptions(t, vfs.Default)
		options.Directory, options.SegmentSize = t.TempDir(), 256<<10
		log, wasPadded := openLog(t, options), false
		for range 80 {
			time.Sleep(interval)
			log.Append(1, make([]byte, commitSize))
			require.NoError(t, log.WaitDurable())
			segments := log.ListSegments()
			wasPadded = wasPadded || getPaddingSize(log, segments[len(segments)-1]) > pageSize
		}
		if wasPadded != expectsPadding {
			t.Errorf("commits of %d bytes every %v were padded: %t, expected %t", commitSize, interval, wasPadded, expectsPadding)
		}
		require.NoError(t, log.Close())
		for _, segment := range log.ListSegments() {
			if size := getPaddingSize(log, segment); size != 0 {
				t.Errorf("segment %d of the closed log has %d bytes of padding", segment.ID, size)
			}
		}
	})
}

func TestPowerLossInPaddedSegmentKeepsEveryDurableRecord(t *testing.T) {
	synctest.Test(t, checkPowerLossInPaddedSegment)
}

func checkPowerLossInPaddedSegment(t *testing.T) {
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	log := openLog(t, makeOptions(t, disk))
	var durable []entry
	for range 60 {
		durable = append(durable, appendRandomEntry(log, random, 100))
		require.NoError(t, log.WaitDurable())
	}
	torn := log.Append(1, slices.Repeat([]byte{1}, 4*sectorSize))
	require.NoError(t, log.WaitDurable())
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	start, end := int(torn.Offset)-recordHeaderSize, int(torn.Offset+torn.Length)
	if size := len(getSegmentBytes(t, crashed, 1)); size < end+pageSize {
		t.Fatalf("the segment has %d bytes, expected padding after offset %d", size, end)
	}
	for offset := start; offset < end; offset += sectorSize - offset%sectorSize {
		clone := crashed.CrashClone(vfs.CrashCloneCfg{})
		clear(getSegmentBytes(t, clone, 1)[offset:])
		if entries, err := openAndReplay(t, clone); err != nil || !slices.EqualFunc(entries, durable, isSameEntry) {
			t.Errorf("unwritten from offset %d: replayed %d entries with error %v, expected %d", offset, len(entries), err, len(durable))
		}
	}
}
