// Package segmentlog implements a node's append-only log: checksummed records in
// numbered segment files, made durable by group commit. Raft entries and the
// object bodies inside them are written here once and then read in place.
package segmentlog

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/base/wait"
)

const (
	defaultSegmentSize = 64 << 20
	defaultCacheBytes  = 16 << 20

	// maxPayloadSize keeps every offset within 32 bits.
	maxPayloadSize = 1 << 30
	// writeBehindBytes is the amount of appended data that starts a group
	// commit even if nobody has called Sync.
	writeBehindBytes = 4 << 20
)

var (
	// ErrCorrupt reports damage to data that was once durable.
	ErrCorrupt = errors.New("log is corrupt")
	// ErrSegmentRemoved reports a read from a segment that does not exist.
	ErrSegmentRemoved = errors.New("log segment was removed")
	// ErrClosed reports an operation on a log that was closed or has failed.
	ErrClosed = errors.New("log is closed")
)

// Options configures a Log. FS, Directory and OnFatal are required.
type Options struct {
	FS        vfs.FS
	Directory string
	// OnFatal is called once if a write or an fsync fails. Nothing becomes
	// durable afterwards. It may call Close.
	OnFatal func(error)
	// SegmentSize is the length at which a new segment starts. Default 64 MiB. A small reserve lowers it.
	SegmentSize int
	// CacheBytes is the amount of recently appended data that stays in memory.
	CacheBytes int
	// ReserveBytes is the free space below which IsFull reports true. GetReserveBytes has the default.
	ReserveBytes uint64
}

// Statistics holds a log's counters, cumulative since Open, and its gauges.
type Statistics struct {
	WrittenBytes        uint64
	SyncCount           uint64
	SyncDuration        time.Duration
	DiskReadCount       uint64
	DiskReadBytes       uint64
	SegmentCount        int
	SizeBytes           uint64
	PendingBytes        int64
	AvailableBytes      uint64
	FreeBytes           uint64 // The part of AvailableBytes beyond the reserve.
	IsFull              bool
	IsLow, IsThrottling bool // See Space.
}

// Log is safe for concurrent use.
type Log struct {
	options         Options
	lock            io.Closer
	segments        *segmentSet
	space           spaceMonitor
	firstNewSegment uint32 // Segments below it were found by Open.

	wakeWriter    chan struct{}
	writerStopped chan struct{}
	writerError   error // Set before writerStopped is closed.

	durablePosition atomic.Uint64
	commitInterval  atomic.Int64 // A time.Duration.
	pendingBytes    atomic.Int64
	writtenBytes    atomic.Uint64
	syncCount       atomic.Uint64
	operationCount  atomic.Uint64 // See GetSyncState.
	isSyncing       atomic.Bool
	syncNanoseconds atomic.Int64

	mutex         sync.Mutex
	tail          tailCache
	salt          uint32
	encodedHeader [recordHeaderSize]byte // Scratch space that avoids an allocation per record.
	callbacks     []func()
	isClosing     bool
}

// Open recovers the log in options.Directory, creating it if necessary. It
// discards a torn tail, makes everything before it durable and starts a new
// segment.
func Open(options Options) (*Log, error) {
	options.SegmentSize = cmp.Or(options.SegmentSize, defaultSegmentSize)
	options.CacheBytes = cmp.Or(options.CacheBytes, min(defaultCacheBytes, options.SegmentSize))
	if options.SegmentSize < 0 || options.SegmentSize > maxPayloadSize {
		return nil, fmt.Errorf("SegmentSize %d is outside the range 0 to %d", options.SegmentSize, maxPayloadSize)
	}
	if err := CreateDirectory(options.FS, options.Directory); err != nil {
		return nil, fmt.Errorf("create log directory: %w", err)
	}
	lock, err := options.FS.Lock(options.FS.PathJoin(options.Directory, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("lock log directory %s: %w", options.Directory, err)
	}
	l := &Log{
		options:       options,
		lock:          lock,
		wakeWriter:    make(chan struct{}, 1),
		writerStopped: make(chan struct{}),
		tail:          tailCache{bufferSize: min(maxBufferSize, options.SegmentSize), capacity: options.CacheBytes},
	}
	l.openSpace()
	if err := l.recoverSegments(); err != nil {
		return nil, errors.Join(fmt.Errorf("open log %s: %w", options.Directory, err), lock.Close())
	}
	l.startSegmentLocked(l.firstNewSegment)
	writer := &writer{log: l}
	if err := writer.commitBatch(); err != nil {
		return nil, errors.Join(err, writer.closeFile(), lock.Close())
	}
	go writer.run()
	return l, nil
}

// Append adds an entry whose payload is the concatenation of parts, and returns
// the payload's location. It copies parts and never waits for the disk.
func (l *Log) Append(kind uint8, parts ...[]byte) Location {
	return l.appendRecord(recordHeader{recordType: recordEntry, kind: kind}, parts)
}

// AppendBody is like Append for a payload that Replay does not deliver.
func (l *Log) AppendBody(body []byte) Location {
	return l.appendRecord(recordHeader{recordType: recordBody}, [][]byte{body})
}

func (l *Log) appendRecord(header recordHeader, parts [][]byte) Location {
	length := 0
	for _, part := range parts {
		length += len(part)
		header.payloadCRC = crc32.Update(header.payloadCRC, castagnoliTable, part)
	}
	if length > maxPayloadSize {
		panic(fmt.Sprintf("segmentlog: payload length %d exceeds %d", length, maxPayloadSize))
	}
	header.length = uint32(length)

	l.mutex.Lock()
	if _, offset := splitPosition(l.tail.endPosition); int(offset)+2*recordHeaderSize+length > l.options.SegmentSize {
		l.rotateLocked()
	}
	location := l.appendLocked(header, parts)
	l.mutex.Unlock()

	if l.pendingBytes.Load() >= writeBehindBytes {
		wait.Notify(l.wakeWriter)
	}
	return location
}

func (l *Log) appendLocked(header recordHeader, parts [][]byte) Location {
	segment, offset := splitPosition(l.tail.endPosition)
	if durableSegment, durableOffset := splitPosition(l.durablePosition.Load()); durableSegment == segment {
		header.durableOffset = durableOffset
	}
	header.encode(&l.encodedHeader, l.salt, offset)
	l.tail.append(l.encodedHeader[:])
	for _, part := range parts {
		l.tail.append(part)
	}
	l.pendingBytes.Add(recordHeaderSize + int64(header.length))
	return Location{Segment: segment, Offset: offset + recordHeaderSize, Length: header.length}
}

// rotateLocked starts a new segment unless the active one is empty.
func (l *Log) rotateLocked() {
	if segment, offset := splitPosition(l.tail.endPosition); offset > segmentHeaderSize {
		l.appendLocked(recordHeader{recordType: recordEnd}, nil)
		l.startSegmentLocked(segment + 1)
	}
}

func (l *Log) startSegmentLocked(segment uint32) {
	l.salt = rand.Uint32()
	l.tail.startSegment(segment)
	l.tail.append(encodeSegmentHeader(segment, l.salt))
	l.pendingBytes.Add(segmentHeaderSize)
}

// Sync arranges for done to run once all earlier appends are durable. Callbacks
// run in order on the log's goroutine and must not block. After a failure or
// Close, done never runs.
func (l *Log) Sync(done func()) {
	l.mutex.Lock()
	l.callbacks = append(l.callbacks, done)
	isFirst := len(l.callbacks) == 1
	l.mutex.Unlock()
	if isFirst {
		wait.Notify(l.wakeWriter)
	}
}

// WaitDurable blocks until all earlier appends are durable, or returns ErrClosed
// together with the failure that closed the log.
func (l *Log) WaitDurable() error {
	durable := make(chan struct{})
	l.Sync(func() { close(durable) })
	select {
	case <-durable:
		return nil
	case <-l.writerStopped:
		return errors.Join(ErrClosed, l.writerError)
	}
}

// Read returns the bytes at location, in buffer if its capacity suffices. They
// need not be durable yet. Read verifies no checksum, because location may be
// any part of a record.
func (l *Log) Read(location Location, buffer []byte) ([]byte, error) {
	if cap(buffer) < int(location.Length) {
		buffer = make([]byte, location.Length)
	}
	buffer = buffer[:location.Length]

	l.mutex.Lock()
	uncachedLength, isValid := l.tail.read(makePosition(location.Segment, location.Offset), buffer)
	l.mutex.Unlock()
	if !isValid {
		return nil, fmt.Errorf("%w: %v was never written", ErrCorrupt, location)
	}
	if uncachedLength > 0 {
		if err := l.segments.read(location.Segment, location.Offset, buffer[:uncachedLength]); err != nil {
			return nil, fmt.Errorf("read %v: %w", location, err)
		}
	}
	return buffer, nil
}

// GetPendingBytes returns the amount of appended data that is not yet durable.
func (l *Log) GetPendingBytes() int64 { return l.pendingBytes.Load() }

// GetActiveSegment returns the segment that receives appends.
func (l *Log) GetActiveSegment() uint32 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	segment, _ := splitPosition(l.tail.endPosition)
	return segment
}

// GetSegmentSize returns the length at which a new segment starts.
func (l *Log) GetSegmentSize() int { return l.options.SegmentSize }

// GetSegmentPath returns the path of the file of segment.
func (l *Log) GetSegmentPath(segment uint32) string { return l.segments.getPath(segment) }

// ListSegments returns the segments on disk in ascending order.
func (l *Log) ListSegments() []Segment { return l.segments.listSegments() }

// Remove deletes a completed segment. Reads that are in progress finish.
func (l *Log) Remove(segment uint32) error {
	if durableSegment, _ := splitPosition(l.durablePosition.Load()); segment >= durableSegment {
		return fmt.Errorf("cannot remove segment %d while segment %d is being written", segment, durableSegment)
	}
	defer l.measureSpace()
	return l.segments.removeSegment(segment)
}

// GetStatistics returns the current counters.
func (l *Log) GetStatistics() Statistics {
	space := l.GetSpace()
	statistics := Statistics{
		WrittenBytes:  l.writtenBytes.Load(),
		SyncCount:     l.syncCount.Load(),
		SyncDuration:  time.Duration(l.syncNanoseconds.Load()),
		DiskReadCount: l.segments.readCount.Load(),
		DiskReadBytes: l.segments.readBytes.Load(),
		PendingBytes:  l.GetPendingBytes(),
		IsFull:        space.GetShortage() != ShortageNone,
		IsLow:         space.IsLow(),
		IsThrottling:  space.IsThrottling(),
	}
	if space.ReserveBytes > 0 { // The file system reports its free space.
		statistics.AvailableBytes, statistics.FreeBytes = space.AvailableBytes, space.GetFreeBytes()
	}
	statistics.SegmentCount, statistics.SizeBytes = l.segments.getTotals()
	return statistics
}

// Close makes all earlier appends durable, runs their callbacks and releases
// the files. It must not be called from a Sync callback.
func (l *Log) Close() error {
	l.mutex.Lock()
	wasClosing := l.isClosing
	l.isClosing = true
	l.mutex.Unlock()
	wait.Notify(l.wakeWriter)
	<-l.writerStopped
	if wasClosing {
		return nil
	}
	l.segments.close()
	return l.lock.Close()
}
