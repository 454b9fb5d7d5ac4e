package segmentlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/storage/pagecache"
)

const (
	segmentSuffix     = ".log"
	temporaryFileName = "segment.tmp"
	maxOpenReaders    = 256
)

// Segment describes one segment file.
type Segment struct {
	ID   uint32
	Size uint32
}

// segmentReader is a shared read-only file. The last reference closes it.
type segmentReader struct {
	file           vfs.File
	referenceCount atomic.Int32
}

func (r *segmentReader) release() {
	if r.referenceCount.Add(-1) == 0 {
		_ = r.file.Close() // The file is read-only, so an error loses nothing.
	}
}

// segmentSet tracks the segment files of a directory and caches their readers.
type segmentSet struct {
	fs        vfs.FS
	directory string

	readCount  atomic.Uint64
	readBytes  atomic.Uint64
	totalBytes atomic.Int64 // The sum of sizes.

	mutex   sync.Mutex
	sizes   map[uint32]uint32
	readers map[uint32]*segmentReader // Nil after close.
}

func openSegmentSet(fileSystem vfs.FS, directory string) (*segmentSet, error) {
	s := &segmentSet{fs: fileSystem, directory: directory, sizes: map[uint32]uint32{}, readers: map[uint32]*segmentReader{}}
	names, err := fileSystem.List(directory)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		number, isSegment := strings.CutSuffix(name, segmentSuffix)
		id, err := strconv.ParseUint(number, 10, 32)
		if !isSegment || err != nil {
			continue
		}
		info, err := fileSystem.Stat(s.getPath(uint32(id)))
		if err != nil {
			return nil, err
		}
		s.setSize(uint32(id), uint32(info.Size()))
	}
	return s, nil
}

func (s *segmentSet) getPath(id uint32) string {
	return s.fs.PathJoin(s.directory, fmt.Sprintf("%010d%s", id, segmentSuffix))
}

func (s *segmentSet) listSegments() []Segment {
	s.mutex.Lock()
	segments := make([]Segment, 0, len(s.sizes))
	for id, size := range s.sizes {
		segments = append(segments, Segment{ID: id, Size: size})
	}
	s.mutex.Unlock()
	slices.SortFunc(segments, func(a, b Segment) int { return cmp.Compare(a.ID, b.ID) })
	return segments
}

func (s *segmentSet) getTotals() (count int, sizeBytes uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.sizes), uint64(s.totalBytes.Load())
}

func (s *segmentSet) setSize(id, size uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.totalBytes.Add(int64(size) - int64(s.sizes[id]))
	s.sizes[id] = size
}

// createSegment returns the writable file of a new segment. The file gets its name
// only after header is durable, so an invalid header is always corruption. It calls preallocate before the first write.
func (s *segmentSet) createSegment(id uint32, header []byte, preallocate func(vfs.File)) (vfs.File, error) {
	temporaryPath := s.fs.PathJoin(s.directory, temporaryFileName)
	file, err := s.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	preallocate(file)
	if _, err = file.WriteAt(header, 0); err == nil {
		err = file.SyncData()
	}
	if err == nil {
		err = s.fs.Rename(temporaryPath, s.getPath(id))
	}
	if err == nil {
		err = atomicfile.SyncDirectory(s.fs, s.directory)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (s *segmentSet) read(id, offset uint32, destination []byte) error {
	reader, err := s.acquireReader(id)
	if err != nil {
		return err
	}
	defer reader.release()
	s.readCount.Add(1)
	s.readBytes.Add(uint64(len(destination)))
	_, err = reader.file.ReadAt(destination, int64(offset))
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: the segment file is too short", ErrCorrupt)
	}
	return err
}

// acquireReader opens a file without the mutex, because that reads its encryption header, and the writer needs the mutex.
func (s *segmentSet) acquireReader(id uint32) (*segmentReader, error) {
	if reader, err := s.findOrAddReader(id, nil); reader != nil || err != nil {
		return reader, err
	}
	file, openError := s.fs.Open(s.getPath(id))
	if openError != nil {
		file = nil
	}
	reader, err := s.findOrAddReader(id, file)
	if file != nil && (reader == nil || reader.file != file) {
		_ = file.Close() // It was not read.
	}
	if reader == nil {
		return nil, cmp.Or(err, openError)
	}
	return reader, nil
}

// findOrAddReader returns a reference to the reader of segment id. If there is none, it adds one for file, unless that is nil.
func (s *segmentSet) findOrAddReader(id uint32, file vfs.File) (*segmentReader, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.readers == nil {
		return nil, ErrClosed
	}
	reader, isOpen := s.readers[id]
	if !isOpen {
		if _, exists := s.sizes[id]; !exists {
			return nil, ErrSegmentRemoved
		}
		if file == nil {
			return nil, nil
		}
		// Map iteration starts at a random element, which makes this random eviction.
		for evictedID := range s.readers {
			if len(s.readers) < maxOpenReaders {
				break
			}
			s.dropReaderLocked(evictedID)
		}
		reader = &segmentReader{file: file}
		reader.referenceCount.Store(1)
		s.readers[id] = reader
	}
	reader.referenceCount.Add(1)
	return reader, nil
}

func (s *segmentSet) dropReaderLocked(id uint32) {
	if reader, isOpen := s.readers[id]; isOpen {
		delete(s.readers, id)
		reader.release()
	}
}

// removeSegment deletes a segment. It does not sync the directory: a segment that
// reappears after a crash is unreferenced and is removed again.
func (s *segmentSet) removeSegment(id uint32) error {
	s.mutex.Lock()
	s.totalBytes.Add(-int64(s.sizes[id]))
	delete(s.sizes, id)
	s.dropReaderLocked(id)
	s.mutex.Unlock()
	if err := s.fs.Remove(s.getPath(id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("remove segment %d: %w", id, err)
	}
	return nil
}

// StartRead starts to load location into the page cache, so that many reads can be in flight. A later Read reports any error.
func (l *Log) StartRead(location Location) {
	if reader, err := l.segments.acquireReader(location.Segment); err == nil {
		_ = reader.file.Prefetch(int64(location.Offset), int64(location.Length))
		reader.release()
	}
}

// EvictSegment makes the next reads of a segment's file reach the medium. They report a file that cannot be opened.
func (l *Log) EvictSegment(id uint32) {
	if reader, err := l.segments.acquireReader(id); err == nil {
		pagecache.EvictFile(reader.file)
		reader.release()
	}
}

// SyncRemovals keeps the segments that have been removed from reappearing after a crash.
func (l *Log) SyncRemovals() error {
	return atomicfile.SyncDirectory(l.segments.fs, l.segments.directory)
}

func (s *segmentSet) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id := range s.readers {
		s.dropReaderLocked(id)
	}
	s.readers = nil
}
