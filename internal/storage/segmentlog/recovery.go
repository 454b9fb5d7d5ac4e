package segmentlog

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// recoverSegments finds the existing segments and ends the newest one after its
// last complete record.
func (l *Log) recoverSegments() error {
	segments, err := openSegmentSet(l.options.FS, l.options.Directory)
	if err != nil {
		return err
	}
	l.segments = segments
	l.firstNewSegment = 1
	existing := segments.list()
	if len(existing) == 0 {
		return nil
	}
	newest := existing[len(existing)-1]
	var tail int
	var salt uint32
	err = segments.scanSegment(newest, func(scanner *segmentScanner) (err error) {
		salt = scanner.salt
		tail, err = scanner.findTail()
		return err
	})
	if err != nil {
		return err
	}
	l.firstNewSegment = newest.ID + 1

	file, err := l.options.FS.OpenReadWrite(segments.getPath(newest.ID), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	segments.setSize(newest.ID, uint32(tail+recordHeaderSize))
	return errors.Join(writeEndRecord(file, salt, uint32(tail)), file.Close())
}

// writeEndRecord ends a recovered segment at offset. It first syncs the records
// that a killed process left in the page cache, because the end record declares
// them durable.
func writeEndRecord(file vfs.File, salt, offset uint32) error {
	if err := file.SyncData(); err != nil {
		return err
	}
	var encoded [recordHeaderSize]byte
	recordHeader{recordType: recordEnd, durableOffset: offset}.encode(&encoded, salt, offset)
	if _, err := file.WriteAt(encoded[:], int64(offset)); err != nil {
		return err
	}
	return file.SyncData()
}

// Replay calls visit, in order, for every entry that was appended before Open
// to fromSegment or a later segment. Zero means the oldest existing segment. The
// payload is valid only during the call. A damaged entry or a missing segment
// is ErrCorrupt.
func (l *Log) Replay(fromSegment uint32, visit func(kind uint8, location Location, payload []byte) error) error {
	expectedID := fromSegment
	for _, segment := range l.segments.list() {
		if segment.ID < fromSegment {
			continue
		}
		if expectedID != 0 && segment.ID != expectedID {
			break
		}
		if segment.ID >= l.firstNewSegment {
			return nil
		}
		if err := l.segments.scanSegment(segment, func(scanner *segmentScanner) error { return scanner.visitEntries(visit) }); err != nil {
			return err
		}
		expectedID = segment.ID + 1
	}
	return fmt.Errorf("%w: segment %d is missing from %s", ErrCorrupt, expectedID, l.options.Directory)
}
