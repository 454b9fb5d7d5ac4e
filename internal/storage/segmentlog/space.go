package segmentlog

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	spaceCheckInterval = 100 * time.Millisecond
	// A segment is at most 1/segmentsPerReserve of the reserve, so that compaction has room for its copies.
	segmentsPerReserve    = 8
	minLimitedSegmentSize = 1 << 20
	// ballastFileName holds space that the log releases when its file system has no other.
	ballastFileName = "ballast"
)

// GetReserveBytes returns the reserve on a file system of totalBytes. A configured value of zero selects
// the default: 5%, at most 2 GiB, and at least 128 MiB or a sixth. Less than 16 MiB could not keep a node running.
func GetReserveBytes(configured, totalBytes uint64) uint64 {
	defaultBytes := min(max(totalBytes/20, min(totalBytes/6, 128<<20)), 2<<30)
	return max(cmp.Or(configured, defaultBytes), min(defaultBytes, 16<<20))
}

// spaceSample is one measurement of the file system.
type spaceSample struct {
	takenAt                      time.Time
	totalBytes                   uint64 // Zero if it is unknown.
	availableBytes, reserveBytes uint64
	writtenBytes                 uint64 // Log.writtenBytes at that time.
}

// spaceMonitor caches the free space of the log's file system. It measures on
// demand, so an idle log costs nothing.
type spaceMonitor struct {
	sample            atomic.Pointer[spaceSample]
	indexBytes        atomic.Uint64
	packReserveBytes  atomic.Uint64
	persistentBytes   atomic.Uint64
	getUnflushedBytes atomic.Pointer[func() uint64]

	lock       chan struct{} // A semaphore that a measurement holds.
	hasBallast bool
}

// GetSpace returns the present free space. It subtracts what was appended since the last measurement.
func (l *Log) GetSpace() Space {
	if time.Since(l.space.sample.Load().takenAt) >= spaceCheckInterval {
		l.measureSpace()
	}
	sample := l.space.sample.Load()
	appendedBytes := uint64(l.pendingBytes.Load()) + l.writtenBytes.Load() - sample.writtenBytes
	excessBytes := l.getExcessBytes()
	return Space{
		ExcessBytes:      excessBytes,
		GarbageBytes:     subtractOrZero(excessBytes, l.space.persistentBytes.Load()),
		AvailableBytes:   subtractOrZero(sample.availableBytes, appendedBytes),
		TotalBytes:       sample.totalBytes,
		ReserveBytes:     sample.reserveBytes,
		IndexBytes:       l.space.indexBytes.Load(),
		UnflushedBytes:   (*l.space.getUnflushedBytes.Load())(),
		packReserveBytes: l.space.packReserveBytes.Load(),
		segmentSize:      uint64(l.options.SegmentSize),
	}
}

// IsFull reports whether free space is below the reserve. Appends still succeed, and the
// caller must refuse what Space.GetShortage does not admit.
func (l *Log) IsFull() bool { return l.GetSpace().GetShortage() != ShortageNone }

// IsFillingDisk reports whether the log is larger than the free space of its disk.
func (l *Log) IsFillingDisk() bool {
	return l.GetSpace().getUploadBytes() < uint64(l.segments.totalBytes.Load())
}

// SetIndexBytes sets Space.IndexBytes.
func (l *Log) SetIndexBytes(byteCount uint64) { l.space.indexBytes.Store(byteCount) }

// TrackUnflushedBytes sets the source of Space.UnflushedBytes, which can outgrow the reserve between two polls.
func (l *Log) TrackUnflushedBytes(getByteCount func() uint64) {
	l.space.getUnflushedBytes.Store(&getByteCount)
}

// openSpace takes the first measurement, which may release the ballast for the recovery, and limits the segment size.
func (l *Log) openSpace() {
	_, err := l.options.FS.Stat(l.getBallastPath())
	l.space.lock, l.space.hasBallast = make(chan struct{}, 1), err == nil
	l.TrackUnflushedBytes(func() uint64 { return 0 })
	l.space.sample.Store(&spaceSample{availableBytes: math.MaxInt64})
	l.measureSpace()
	if reserveBytes := l.space.sample.Load().reserveBytes; reserveBytes > 0 {
		l.options.SegmentSize = int(min(uint64(l.options.SegmentSize), max(reserveBytes/segmentsPerReserve, minLimitedSegmentSize)))
	}
}

// measureSpace takes a sample. It waits for a concurrent measurement, because the previous sample
// of an idle log can have any age. A file system that cannot report its free space keeps its previous state.
func (l *Log) measureSpace() {
	previous := l.space.sample.Load()
	l.space.lock <- struct{}{}
	defer func() { <-l.space.lock }()
	if l.space.sample.Load() != previous {
		return
	}
	sample := *previous
	sample.takenAt, sample.writtenBytes = time.Now(), l.writtenBytes.Load()
	if usage, err := l.options.FS.GetDiskUsage(l.options.Directory); err == nil {
		sample.totalBytes, sample.reserveBytes = usage.TotalBytes, GetReserveBytes(l.options.ReserveBytes, usage.TotalBytes)
		sample.availableBytes = l.adjustBallastLocked(usage.AvailBytes, sample.reserveBytes)
	}
	l.space.sample.Store(&sample)
}

func (l *Log) getBallastPath() string {
	return l.options.FS.PathJoin(l.options.Directory, ballastFileName)
}

// adjustBallastLocked allocates the ballast if there is room, or releases it if the disk
// is nearly exhausted. It returns the space that is then available. The next call repeats a step that fails.
func (l *Log) adjustBallastLocked(availableBytes, reserveBytes uint64) uint64 {
	floorBytes := getFloorBytes(reserveBytes)
	ballastBytes := 2 * floorBytes
	switch {
	case l.space.hasBallast && availableBytes < floorBytes:
		if err := l.options.FS.Remove(l.getBallastPath()); err == nil || errors.Is(err, fs.ErrNotExist) {
			l.space.hasBallast = false
			return availableBytes + ballastBytes
		}
	case !l.space.hasBallast && subtractOrZero(availableBytes, ballastBytes) >= reserveBytes:
		if file, err := l.options.FS.Create(l.getBallastPath(), vfs.WriteCategoryUnspecified); err == nil {
			_ = file.Preallocate(0, int64(ballastBytes)) // A file system without preallocation has no ballast.
			l.space.hasBallast = file.Close() == nil
			return availableBytes - ballastBytes
		}
	}
	return availableBytes
}

// shouldRetryWrite reports whether a write that lacks space waits for some, which it does while the
// log is open. Meanwhile the node acknowledges nothing, and serves reads.
func (l *Log) shouldRetryWrite(time.Duration) bool {
	l.operationCount.Add(1)
	l.measureSpace()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return !l.isClosing && l.durablePosition.Load() != 0
}
