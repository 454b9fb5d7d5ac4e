package writeback

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/atomicfile"
)

// Pebble takes a damaged record of its manifest for a torn write, and opens the state before it. So the
// catalog counts the flushes, and an empty file, the flush marker, repeats the latest count in its name.
const flushMarkerPrefix = "FLUSHED-"

// listFlushMarkers returns the markers in directory and their highest count. A crash can leave several.
func listFlushMarkers(fs vfs.FS, directory string) (names []string, flushCount uint64, err error) {
	candidates, err := fs.List(directory)
	for _, name := range candidates {
		digits, isMarker := strings.CutPrefix(name, flushMarkerPrefix)
		if count, err := strconv.ParseUint(digits, 10, 64); isMarker && err == nil {
			names, flushCount = append(names, name), max(flushCount, count)
		}
	}
	return names, flushCount, err
}

// writeFlushMarker records that the catalog with flushCount is durable.
func writeFlushMarker(fs vfs.FS, directory string, flushCount uint64) error {
	obsolete, _, err := listFlushMarkers(fs, directory)
	if err != nil {
		return err
	}
	file, err := fs.Create(fs.PathJoin(directory, flushMarkerPrefix+strconv.FormatUint(flushCount, 10)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Close(), atomicfile.SyncDirectory(fs, directory)); err != nil {
		return err
	}
	for _, name := range obsolete {
		err = errors.Join(err, fs.Remove(fs.PathJoin(directory, name)))
	}
	return err
}

// checkFlushCount returns ErrDamaged if the results of readCatalog precede flush markedCount.
func checkFlushCount(stored catalog, found bool, markedCount uint64) error {
	if isOfEarlierRelease := found && stored.FlushCount == 0; stored.FlushCount < markedCount && !isOfEarlierRelease {
		return fmt.Errorf("%w: Pebble's manifest ends at flush %d, expected flush %d", ErrDamaged, stored.FlushCount, markedCount)
	}
	return nil
}
