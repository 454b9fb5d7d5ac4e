package segmentlog

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// confirmationDelay is the idle time after which the writer records that its
// last group commit completed, so that later damage to that commit is not
// mistaken for a torn write.
const confirmationDelay = time.Second

// A segment's disk space is reserved in two steps: 1/firstPreallocationDivisor of it, which is all that an idle node
// needs, and then the rest. After a full segment it is reserved at once. An inode of ext4 holds four extents, and a write
// into reserved space needs two of them. With more, every fsync writes another block (journal/log-extents.md).
const firstPreallocationDivisor = 16

// writer is the goroutine that performs group commits.
type writer struct {
	log *Log

	file          vfs.File // The segment being written; nil before the first commit.
	segment       uint32
	allocatedSize int64
	writtenSize   int64

	lastCommit time.Time

	extents   []extent
	callbacks []func()
}

// SetCommitInterval sets the shortest time between the starts of two group commits, which is zero at first.
func (l *Log) SetCommitInterval(interval time.Duration) { l.commitInterval.Store(int64(interval)) }

// GetSyncState returns the number of the log's writes and fsyncs that have returned, including
// writes that lacked space, and whether a group commit is in progress. It never blocks.
func (l *Log) GetSyncState() (operationCount uint64, isSyncing bool) {
	return l.operationCount.Load(), l.isSyncing.Load()
}

func (w *writer) run() {
	err := errors.Join(w.commitUntilClosed(), w.closeFile())
	w.log.writerError = err
	close(w.log.writerStopped)
	if err != nil {
		w.log.options.OnFatal(err)
	}
}

func (w *writer) commitUntilClosed() error {
	l := w.log
	idleTimer := time.NewTimer(confirmationDelay)
	defer idleTimer.Stop()
	idleTimer.Stop()
	isTimerRunning := false
	for {
		select {
		case <-l.wakeWriter:
			if !isTimerRunning {
				idleTimer.Reset(confirmationDelay)
				isTimerRunning = true
			}
			time.Sleep(time.Until(w.lastCommit.Add(time.Duration(l.commitInterval.Load()))))
		case <-idleTimer.C:
			if remaining := confirmationDelay - time.Since(w.lastCommit); remaining > 0 {
				idleTimer.Reset(remaining)
				continue
			}
			isTimerRunning = false
			w.appendConfirmation()
		}

		l.mutex.Lock()
		isClosing := l.isClosing
		l.mutex.Unlock()
		if err := w.commitBatch(); err != nil {
			return err
		}
		if isClosing {
			w.appendConfirmation()
			return w.commitBatch()
		}
	}
}

func (w *writer) appendConfirmation() {
	w.log.mutex.Lock()
	defer w.log.mutex.Unlock()
	w.log.appendLocked(recordHeader{recordType: recordConfirmation}, nil)
}

// commitBatch makes everything appended so far durable and runs the callbacks that
// wait for it.
func (w *writer) commitBatch() error {
	l := w.log
	l.mutex.Lock()
	durablePosition := l.durablePosition.Load()
	l.tail.evict(durablePosition)
	w.extents = l.tail.appendExtents(w.extents[:0], durablePosition)
	w.callbacks, l.callbacks = l.callbacks, w.callbacks[:0]
	l.mutex.Unlock()

	if len(w.extents) > 0 {
		w.lastCommit = time.Now()
		if err := w.writeExtents(); err != nil {
			return fmt.Errorf("write segment %d in %s: %w", w.segment, l.options.Directory, err)
		}
		l.syncCount.Add(1)
		duration := time.Since(w.lastCommit)
		l.syncNanoseconds.Add(int64(duration))
	}
	for _, callback := range w.callbacks {
		callback()
	}
	clear(w.callbacks)
	return nil
}

func (w *writer) writeExtents() error {
	l := w.log
	l.isSyncing.Store(true)
	defer l.isSyncing.Store(false)
	length := 0
	for _, extent := range w.extents {
		length += len(extent.data)
		segment, offset := splitPosition(extent.position)
		if segment != w.segment {
			if err := w.startSegment(segment, extent.data[:segmentHeaderSize]); err != nil {
				return err
			}
			extent.data, offset = extent.data[segmentHeaderSize:], segmentHeaderSize // An encrypted file cannot be overwritten.
		}
		w.preallocateSpace(w.file, int64(offset)+int64(len(extent.data)))
		if _, err := w.file.WriteAt(extent.data, int64(offset)); err != nil {
			return err
		}
		l.operationCount.Add(1)
		w.writtenSize = int64(offset) + int64(len(extent.data))
		l.segments.setSize(segment, uint32(w.writtenSize))
	}
	if err := w.syncFile(); err != nil {
		return err
	}
	l.durablePosition.Store(w.extents[len(w.extents)-1].getEndPosition())
	l.pendingBytes.Add(-int64(length))
	l.writtenBytes.Add(uint64(length))
	return nil
}

func (w *writer) syncFile() error {
	defer w.log.operationCount.Add(1)
	return w.file.SyncData()
}

func (w *writer) preallocateSpace(file vfs.File, size int64) {
	if size <= w.allocatedSize || w.log.IsFull() { // The index needs its share of the reserve.
		return
	}
	step := int64(w.log.options.SegmentSize)
	if w.allocatedSize == 0 {
		step /= firstPreallocationDivisor
	}
	size = max(size, step)
	// Only an optimization: the write itself reports a lack of space.
	_ = file.Preallocate(w.allocatedSize, size-w.allocatedSize)
	w.allocatedSize = size
}

// startSegment completes the current segment before it creates the next, so
// only the newest segment can have a torn tail.
func (w *writer) startSegment(segment uint32, header []byte) error {
	if w.file != nil {
		if err := errors.Join(w.syncFile(), w.closeFile()); err != nil {
			return err
		}
	}
	firstSize := int64(len(header))
	if segmentSize := int64(w.log.options.SegmentSize); w.writtenSize > segmentSize-segmentSize/firstPreallocationDivisor {
		firstSize = segmentSize
	}
	w.segment, w.allocatedSize, w.writtenSize = segment, 0, 0
	file, err := w.log.segments.createSegment(segment, header, func(file vfs.File) { w.preallocateSpace(file, firstSize) })
	w.file = file
	return err
}

func (w *writer) closeFile() error {
	file := w.file
	if file == nil {
		return nil
	}
	w.file = nil
	return file.Close()
}
