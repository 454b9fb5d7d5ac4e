package segmentlog

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

const (
	testDirectory   = "/node/log"
	testSegmentSize = 32 << 10
)

type entry struct {
	kind     uint8
	location Location
	payload  []byte
}

func isSameEntry(a, b entry) bool {
	return a.kind == b.kind && a.location == b.location && bytes.Equal(a.payload, b.payload)
}

func makeOptions(t testing.TB, fs vfs.FS) Options {
	return Options{
		FS: applyTestFormat(fs), Directory: testDirectory, SegmentSize: testSegmentSize,
		OnFatal: func(err error) { t.Errorf("OnFatal: %v", err) },
	}
}

func openLog(t testing.TB, options Options) *Log {
	t.Helper()
	log, err := Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	return log
}

func appendRandomEntry(log *Log, random *rand.Rand, maxLength int) entry {
	payload := make([]byte, random.IntN(maxLength+1))
	for index := range payload {
		payload[index] = byte(random.Uint32())
	}
	kind, split := uint8(random.Uint32()), random.IntN(len(payload)+1)
	return entry{kind: kind, location: log.Append(kind, payload[:split], payload[split:]), payload: payload}
}

func rotateSegment(log *Log) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.rotateLocked()
}

// replayRecorder collects the intact entries of a replay, and its damage.
type replayRecorder struct {
	entries []entry
	damage  error
}

func (r *replayRecorder) VisitEntry(visited Entry) error {
	if visited.IsIntact {
		r.entries = append(r.entries, entry{kind: visited.Kind, location: visited.Location, payload: bytes.Clone(visited.Payload)})
	} else {
		r.VisitGap(ErrCorrupt)
	}
	return nil
}

func (r *replayRecorder) VisitGap(cause error) { r.damage = cause }

// replayEntries returns the intact entries. If the replay succeeds, the error describes any damage.
func replayEntries(log *Log, fromSegment uint32) ([]entry, error) {
	var recorder replayRecorder
	if err := log.Replay(fromSegment, &recorder); err != nil {
		return nil, err
	}
	return recorder.entries, recorder.damage
}

// openAndReplay returns the entries of the log in fs, or the first error.
func openAndReplay(t testing.TB, fs vfs.FS) ([]entry, error) {
	log, err := Open(makeOptions(t, fs))
	if err != nil {
		return nil, err
	}
	entries, err := replayEntries(log, 1)
	return entries, errors.Join(err, log.Close())
}

func getSegmentBytes(t testing.TB, fs *vfs.MemFS, segment uint32) []byte {
	data, err := fs.UnsafeGetFileDataBuffer((&segmentSet{fs: fs, directory: testDirectory}).getPath(segment))
	require.NoError(t, err)
	return data[getContentOffset():]
}

func TestReadReturnsAnyRangeWhileAppending(t *testing.T) {
	for name, options := range map[string]Options{
		"memory": makeOptions(t, vfs.NewMem()),
		"disk":   {FS: applyTestFormat(vfs.Default), Directory: t.TempDir(), SegmentSize: 1 << 20, CacheBytes: 1, OnFatal: func(err error) { t.Error(err) }},
	} {
		t.Run(name, func(t *testing.T) {
			log := openLog(t, options)
			var writers sync.WaitGroup
			for seed := range uint64(4) {
				writers.Go(func() {
					random := rand.New(rand.NewPCG(seed, 0))
					var entries []entry
					for range 60 {
						entries = append(entries, appendRandomEntry(log, random, 2*testSegmentSize))
						if random.IntN(4) == 0 && log.WaitDurable() != nil {
							t.Error("WaitDurable failed")
						}
						for _, expected := range []entry{entries[len(entries)-1], entries[random.IntN(len(entries))]} {
							offset := random.IntN(len(expected.payload) + 1)
							length := random.IntN(len(expected.payload) - offset + 1)
							data, err := log.Read(expected.location.Slice(offset, length), nil)
							if err != nil || !bytes.Equal(data, expected.payload[offset:offset+length]) {
								t.Errorf("Read of %d bytes at %d in %v: wrong bytes or error %v", length, offset, expected.location, err)
							}
						}
					}
				})
			}
			writers.Wait()
			if log.GetStatistics().DiskReadCount == 0 {
				t.Error("no read reached the disk")
			}
		})
	}
}

// TestPowerLossKeepsDurablePrefix cuts the power at a random file operation,
// again and again on the same disk, and keeps a random subset of unsynced blocks.
func TestPowerLossKeepsDurablePrefix(t *testing.T) {
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			disk := vfs.NewCrashableMem()
			var appended []entry
			var durableCount int
			for range 6 {
				var crashed atomic.Pointer[vfs.MemFS]
				var remaining atomic.Int32
				remaining.Store(1 + random.Int32N(60))
				crash := vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: rand.New(rand.NewPCG(random.Uint64(), 0))}
				log := openLog(t, makeOptions(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
					if remaining.Add(-1) == 0 {
						crashed.Store(disk.CrashClone(crash))
					}
					return nil
				}))))
				replayed, err := replayEntries(log, 0)
				require.NoError(t, err)
				if len(replayed) < durableCount || len(replayed) > len(appended) || !slices.EqualFunc(replayed, appended[:len(replayed)], isSameEntry) {
					t.Fatalf("seed %d: replayed %d entries, expected a prefix of %d with at least %d", seed, len(replayed), len(appended), durableCount)
				}
				for appended = replayed; crashed.Load() == nil; {
					durableCount = len(appended)
					for range random.IntN(8) {
						appended = append(appended, appendRandomEntry(log, random, 6000))
					}
					require.NoError(t, log.WaitDurable())
				}
				require.NoError(t, log.Close())
				disk = crashed.Load()
			}
		})
	}
}

func TestDamagedByteIsReportedAndCostsOnlyItsRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		log := openLog(t, makeOptions(t, disk))
		random := rand.New(rand.NewPCG(1, 0))
		var appended []entry
		for index := range 6 {
			if index == 3 {
				rotateSegment(log)
			}
			appended = append(appended, appendRandomEntry(log, random, 20))
			require.NoError(t, log.WaitDurable())
		}
		time.Sleep(2 * confirmationDelay)

		last := appended[len(appended)-1].location
		for segment, length := range map[uint32]int{1: len(getSegmentBytes(t, disk, 1)), 2: int(last.Offset + last.Length)} {
			for offset := range length {
				damaged := disk.CrashClone(vfs.CrashCloneCfg{})
				getSegmentBytes(t, damaged, segment)[offset] ^= 0x40
				entries, err := openAndReplay(t, damaged)
				if isRecordDamaged := offset >= segmentHeaderSize; isRecordDamaged != errors.Is(err, ErrCorrupt) {
					t.Errorf("segment %d, offset %d: error = %v, expected ErrCorrupt: %t", segment, offset, err, isRecordDamaged)
				}
				if expected := removeEntriesIn(appended, segment, offset, offset+1); !slices.EqualFunc(entries, expected, isSameEntry) {
					t.Errorf("segment %d, offset %d: replayed %d entries, expected %d", segment, offset, len(entries), len(expected))
				}
			}
		}
	})
}

// removeEntriesIn returns the entries whose records do not overlap [start, end) of segment.
func removeEntriesIn(entries []entry, segment uint32, start, end int) []entry {
	return slices.DeleteFunc(slices.Clone(entries), func(e entry) bool {
		return e.location.Segment == segment && int(e.location.Offset)-recordHeaderSize < end && int(e.location.Offset+e.location.Length) > start
	})
}

func TestReplayStartsAtSegmentAndDetectsGaps(t *testing.T) {
	disk := vfs.NewMem()
	log := openLog(t, makeOptions(t, disk))
	var locations []Location
	for index := range 4 {
		log.AppendBody([]byte("not replayed"))
		locations = append(locations, log.Append(1, fmt.Append(nil, index)))
		rotateSegment(log)
	}
	require.NoError(t, log.Close())

	log = openLog(t, makeOptions(t, disk))
	require.NoError(t, log.Remove(2))
	if _, err := log.Read(locations[1], nil); !errors.Is(err, ErrSegmentRemoved) {
		t.Errorf("Read from a removed segment: error = %v", err)
	}
	if err := log.Remove(log.GetActiveSegment()); err == nil {
		t.Error("Remove accepted the active segment")
	}
	entries, err := replayEntries(log, 3)
	expected := []entry{{1, locations[2], []byte("2")}, {1, locations[3], []byte("3")}}
	if err != nil || !slices.EqualFunc(entries, expected, isSameEntry) {
		t.Errorf("Replay(3) = %v, %v; expected %v", entries, err, expected)
	}
	for _, fromSegment := range []uint32{1, 2, 99} {
		if _, err := replayEntries(log, fromSegment); !errors.Is(err, ErrCorrupt) {
			t.Errorf("Replay(%d): error = %v, expected ErrCorrupt", fromSegment, err)
		}
	}
}

func TestFailedFsyncIsFatalAndNeverAcknowledged(t *testing.T) {
	var isFailing atomic.Bool
	options := makeOptions(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		// Only one fsync fails, because a retry that succeeds proves nothing.
		if operation.Kind == errorfs.OpFileSyncData && isFailing.Swap(false) {
			return errorfs.ErrInjected
		}
		return nil
	})))
	fatal := make(chan error, 1)
	options.OnFatal = func(err error) { fatal <- err }
	log := openLog(t, options)
	position := log.durablePosition.Load()

	isFailing.Store(true)
	log.Append(1, []byte("lost"))
	log.Sync(func() { t.Error("a callback ran after the failed fsync") })
	if err := <-fatal; !errors.Is(err, errorfs.ErrInjected) {
		t.Errorf("OnFatal(%v), expected the injected error", err)
	}
	if err := log.WaitDurable(); !errors.Is(err, ErrClosed) || log.durablePosition.Load() != position {
		t.Errorf("WaitDurable = %v, durable position %#x; expected ErrClosed and %#x", err, log.durablePosition.Load(), position)
	}
}

// FuzzRecovery overwrites part of a segment and truncates it. Recovery must deliver
// a prefix of the original entries, or report damage and deliver only original entries.
func FuzzRecovery(f *testing.F) {
	original := vfs.NewMem()
	log := openLog(f, makeOptions(f, original))
	random := rand.New(rand.NewPCG(2, 0))
	var appended []entry
	for range 10 {
		appended = append(appended, appendRandomEntry(log, random, 40), appendRandomEntry(log, random, 40))
		require.NoError(f, log.WaitDurable())
	}
	require.NoError(f, log.Close())
	segment := getSegmentBytes(f, original, 1)
	encryptionHeader := require.Value(original.UnsafeGetFileDataBuffer(log.GetSegmentPath(1)))[:getContentOffset()]

	f.Add(uint16(0), []byte{}, uint16(0))
	f.Add(uint16(segmentHeaderSize), make([]byte, 100), uint16(0))
	f.Add(uint16(300), segment[segmentHeaderSize:200], uint16(70))
	f.Fuzz(func(t *testing.T, offset uint16, patch []byte, truncatedLength uint16) {
		damaged := bytes.Clone(segment)
		copy(damaged[int(offset)%len(damaged):], patch)
		damaged = damaged[:len(damaged)-int(truncatedLength)%len(damaged)]
		disk := vfs.NewMem()
		require.NoError(t, disk.MkdirAll(testDirectory, 0o700))
		file, err := (&segmentSet{fs: disk, directory: testDirectory}).createSegment(1, slices.Concat(encryptionHeader, damaged), func(vfs.File) {})
		require.NoError(t, err)
		require.NoError(t, file.Close())

		replayed, err := openAndReplay(t, disk)
		if err != nil && !errors.Is(err, ErrCorrupt) {
			t.Fatalf("error = %v, expected ErrCorrupt", err)
		}
		expected := appended[:min(len(replayed), len(appended))]
		if err != nil {
			expected = slices.DeleteFunc(slices.Clone(appended), func(e entry) bool {
				return !slices.ContainsFunc(replayed, func(other entry) bool { return other.location == e.location })
			})
		}
		if !slices.EqualFunc(replayed, expected, isSameEntry) {
			t.Fatalf("the %d replayed entries differ from the appended ones; error = %v", len(replayed), err)
		}
	})
}

// TestFailedReadIsNeitherTornTailNorCorruption fails each read of a recovery in turn. The
// entries straddle the scanner's chunks, and some exceed one.
func TestFailedReadIsNeitherTornTailNorCorruption(t *testing.T) {
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	options := makeOptions(t, disk)
	options.SegmentSize = 16 * chunkSize
	log := openLog(t, options)
	var expected []entry
	for range 8 {
		expected = append(expected, appendRandomEntry(log, random, 2*chunkSize))
	}
	require.NoError(t, log.WaitDurable())

	for failedRead, hasFailed := int32(1), true; hasFailed; failedRead++ {
		var readCount atomic.Int32
		entries, err := openAndReplay(t, errorfs.Wrap(disk.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt {
				if readCount.Add(1) == failedRead {
					return errorfs.ErrInjected
				}
			}
			return nil
		})))
		if hasFailed = readCount.Load() >= failedRead; hasFailed != errors.Is(err, errorfs.ErrInjected) || errors.Is(err, ErrCorrupt) {
			t.Fatalf("read %d of %d fails: error = %v", failedRead, readCount.Load(), err)
		}
		if !hasFailed && !slices.EqualFunc(entries, expected, isSameEntry) {
			t.Fatalf("replayed %d entries and error %v, expected %d entries", len(entries), err, len(expected))
		}
	}
}
