package segmentlog

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

// preallocationFS counts the preallocations of each segment, and fails the test at a write outside them.
type preallocationFS struct {
	vfs.FS
	t      *testing.T
	counts []int
}

type preallocatedFile struct {
	vfs.File
	fs  *preallocationFS
	end int64
}

func (f *preallocationFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	if err == nil && f.PathBase(path) == temporaryFileName {
		file, f.counts = &preallocatedFile{File: file, fs: f}, append(f.counts, 0)
	}
	return file, err
}

func (f *preallocatedFile) Preallocate(offset, length int64) error {
	if offset > f.end {
		f.fs.t.Errorf("a preallocation starts at offset %d, expected at most %d", offset, f.end)
	}
	f.end = offset + length
	f.fs.counts[len(f.fs.counts)-1]++
	return nil
}

func (f *preallocatedFile) WriteAt(data []byte, offset int64) (int, error) {
	if offset+int64(len(data)) > f.end {
		f.fs.t.Errorf("%d bytes were written at offset %d, but only %d are preallocated", len(data), offset, f.end)
	}
	return f.File.WriteAt(data, offset)
}

// Each separate allocation can add an extent, and those of a segment must fit its inode.
func TestSegmentAfterAFullOneHasOneAllocation(t *testing.T) {
	disk := &preallocationFS{FS: vfs.NewMem(), t: t}
	log := openLog(t, makeOptions(t, disk))
	for log.GetActiveSegment() < 4 {
		log.Append(1, make([]byte, testSegmentSize/100))
		require.NoError(t, log.WaitDurable())
	}
	if expected := []int{2, 1, 1, 1}; !slices.Equal(disk.counts, expected) {
		t.Errorf("the segments had %v preallocations, expected %v", disk.counts, expected)
	}
}
