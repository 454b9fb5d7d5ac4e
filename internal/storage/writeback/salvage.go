package writeback

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrDamaged reports that a file of the store is corrupt, unreadable, truncated or missing. Salvage recovers the rest.
var ErrDamaged = errors.New("the index is damaged")

// markDamage wraps the error of a read in ErrDamaged if its cause is in the files. A damaged manifest can appear as
// a missing file: Pebble takes the damage for the end, and so expects tables that it has since deleted.
func markDamage(err error) error {
	// Pebble has no error value for a truncated table. ErrDBNotPristine means that its format marker is missing.
	if err != nil && (pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) ||
		errors.Is(err, pebble.ErrDBDoesNotExist) || errors.Is(err, pebble.ErrDBNotPristine) || strings.Contains(err.Error(), "object size mismatch")) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// monitoredFile reports a read that fails with EIO as ErrDamaged.
type monitoredFile struct {
	vfs.File
	onDamage func(error)
}

func (f monitoredFile) checkRead(length int, err error) (int, error) {
	if errors.Is(err, syscall.EIO) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
		f.onDamage(err)
	}
	return length, err
}

func (f monitoredFile) Read(data []byte) (int, error) { return f.checkRead(f.File.Read(data)) }

func (f monitoredFile) ReadAt(data []byte, offset int64) (int, error) {
	return f.checkRead(f.File.ReadAt(data, offset))
}

// Salvage creates a store in the empty directory of options from the damaged store in source, whose rows
// it leaves unchanged. It copies every tree that can be read in full. Without the catalog, it copies nothing.
func Salvage(options Options, source string) error {
	s, err := Open(options)
	if err != nil {
		return err
	}
	if err = s.copyStore(source); errors.Is(err, ErrDamaged) {
		options.Logger.Error("no tree of the index can be read", "error", err)
		err = nil
	}
	return errors.Join(err, s.Flush(), s.Close())
}

func (s *Store) copyStore(directory string) error {
	options := s.makePebbleOptions(func(error) {}) // The read that finds the damage returns it.
	options.ReadOnly, options.DisableConsistencyCheck, options.DisableTableStats = true, true, true
	source, err := pebble.Open(directory, options)
	if err != nil {
		return markDamage(err)
	}
	defer source.Close()
	stored, found, err := readCatalog(source)
	if err != nil || !found {
		return markDamage(err)
	}
	_, markedCount, err := listFlushMarkers(s.options.FS, directory)
	if err := errors.Join(err, checkFlushCount(stored, found, markedCount)); err != nil {
		return err // Earlier rows can refer to deleted segments of the log.
	}
	for key, value := range stored.Metadata {
		s.SetMetadata(key, value)
	}
	for _, info := range stored.Trees {
		if err := copyTree(s.OpenTree(TreeID(info.ID)), source, generation(info.Generation)); errors.Is(err, ErrDamaged) {
			s.options.Logger.Error("discarding a damaged tree of the index", "tree", info.ID, "error", err)
			s.DropTree(TreeID(info.ID))
		} else if err != nil {
			return err
		}
	}
	return nil
}

func copyTree(destination *Tree, source pebble.Reader, g generation) (writeError error) {
	readError := scanRange(source, g.makeKey(kindRow, nil), g.makeKey(kindRow+1, nil), func(key, value []byte) bool {
		batch := destination.NewBatch()
		batch.Set(key[keyPrefixSize:], value)
		writeError = batch.Commit()
		return writeError == nil
	})
	return errors.Join(markDamage(readError), writeError)
}
