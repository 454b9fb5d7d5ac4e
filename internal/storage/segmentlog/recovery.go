package segmentlog

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/encryptedfs"
	"github.com/epochstore/epochstore/internal/storage/retryfs"
)

// recoverSegments finds the existing segments and completes the newest one.
func (l *Log) recoverSegments() error {
	segments, err := openSegmentSet(retryfs.FS{FS: l.options.FS, ShouldRetry: l.shouldRetryWrite}, l.options.Directory)
	if err != nil {
		return err
	}
	l.segments = segments
	l.firstNewSegment = 1
	existing := segments.listSegments()
	if len(existing) == 0 {
		return nil
	}
	newest := existing[len(existing)-1]
	l.firstNewSegment = newest.ID + 1

	file, err := l.options.FS.OpenReadWrite(segments.getPath(newest.ID), vfs.WriteCategoryUnspecified, vfs.SequentialReadsOption)
	if err != nil {
		return err
	}
	info, err := file.Stat() // The size of the content depends on whether this handle could read the encryption header.
	if err != nil {
		return errors.Join(err, file.Close())
	}
	size := int(info.Size())
	err = scanFile(file, Segment{ID: newest.ID, Size: uint32(size)}, func(scanner *segmentScanner) (err error) {
		size, err = completeSegment(scanner)
		return err
	})
	if err == nil || errors.Is(err, ErrCorrupt) { // Replay reports a segment without a salt.
		segments.setSize(newest.ID, uint32(size))
		err = encryptedfs.GetStoredFile(file).Truncate(int64(size))
	}
	return errors.Join(err, file.Close())
}

// completeSegment makes the records of the newest segment durable, ends it after the last
// complete one and returns its size. The scanner's file is open for writing.
//
// The end record is written in plaintext, because a torn record or another copy of the disk may have used the keystream at its offset.
//
// An unreadable page is no evidence of a torn write, and the kernel cannot modify it. A segment
// with one in its tail therefore gets no end record, and Replay reports a gap there.
func completeSegment(scanner *segmentScanner) (size int, err error) {
	durableOffset := scanner.findDurableOffset()
	tail := scanner.findTail(durableOffset)
	if scanner.readError != nil {
		return 0, scanner.readError
	}
	if !scanner.isReadableFrom(tail) {
		return scanner.size, rewriteRange(scanner, durableOffset, scanner.size)
	}
	if err := rewriteRange(scanner, durableOffset, tail); err != nil {
		return 0, err
	}
	var encoded [recordHeaderSize]byte
	recordHeader{recordType: recordEnd, durableOffset: uint32(tail)}.encode(&encoded, scanner.salt, uint32(tail))
	if _, err := scanner.file.WriteAt(encoded[:], int64(tail)); err != nil {
		return 0, err
	}
	return tail + recordHeaderSize, scanner.file.SyncData()
}

// rewriteRange writes the readable bytes in [start, end) again and syncs them. A sync alone is not
// enough: after a failed fsync Linux keeps the pages in its cache and marks them clean.
func rewriteRange(scanner *segmentScanner, start, end int) error {
	for offset, length := range splitAtPages(start, end) {
		data := scanner.readStored(offset, length)
		if scanner.readError != nil {
			return scanner.readError
		}
		if scanner.isUnreadable(offset) {
			continue
		}
		if _, err := scanner.file.WriteAt(data, int64(offset)); err != nil {
			return err
		}
	}
	return scanner.file.SyncData()
}

// ReleasePreallocation frees the space beyond the end of each segment of the closed log in directory.
// It changes no content, and needs no free space.
func ReleasePreallocation(fileSystem vfs.FS, directory string) error {
	segments, err := openSegmentSet(fileSystem, directory)
	if err != nil {
		return err
	}
	for _, segment := range segments.listSegments() {
		file, err := fileSystem.OpenReadWrite(segments.getPath(segment.ID), vfs.WriteCategoryUnspecified)
		if err == nil {
			err = errors.Join(encryptedfs.GetStoredFile(file).Truncate(int64(segment.Size)), file.Close())
		}
		if err != nil {
			return err
		}
	}
	return nil
}
