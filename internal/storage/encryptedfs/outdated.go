package encryptedfs

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

// concurrentInspectionCount hides the latency of the disk from a start.
const concurrentInspectionCount = 16

// OutdatedFile has content that the current data key does not encrypt.
type OutdatedFile struct {
	Path string
	// MayBePlaintext is also true if the file or directory cannot be read.
	MayBePlaintext bool
}

// ListOutdatedFiles returns the outdated files at or below path, except at or below those for which isExcluded returns true.
// Its only error is ErrUnknownKey. It can miss a file that is renamed meanwhile.
func (f *FS) ListOutdatedFiles(path string, isExcluded func(path string) bool) ([]OutdatedFile, error) {
	if isExcluded(path) {
		return nil, nil
	}
	keys := f.GetKeys()
	info, found, err := f.inspectFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case errors.Is(err, ErrUnknownKey):
		return nil, err
	case err != nil:
		return []OutdatedFile{{Path: path, MayBePlaintext: true}}, nil
	case info.IsDir():
		return f.listOutdatedEntries(path, isExcluded)
	case info.Size() == 0 || keys.isEmpty() || (found != nil && found.keyID == keys.getCurrentID()):
		return nil, nil
	}
	return []OutdatedFile{{Path: path, MayBePlaintext: found == nil}}, nil
}

func (f *FS) listOutdatedEntries(directory string, isExcluded func(path string) bool) ([]OutdatedFile, error) {
	names, err := f.List(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return []OutdatedFile{{Path: directory, MayBePlaintext: true}}, nil
	}
	slices.Sort(names)
	results := make([][]OutdatedFile, len(names))
	var inspections errgroup.Group
	inspections.SetLimit(concurrentInspectionCount)
	for index, name := range names {
		inspections.Go(func() (err error) {
			results[index], err = f.ListOutdatedFiles(f.PathJoin(directory, name), isExcluded)
			return err
		})
	}
	err = inspections.Wait()
	return slices.Concat(results...), err
}

// IsOutdated reports whether fileSystem is an FS, and has an outdated file at path.
func IsOutdated(fileSystem vfs.FS, path string) (bool, error) {
	encrypting, isEncrypting := fileSystem.(*FS)
	if !isEncrypting {
		return false, nil
	}
	outdated, err := encrypting.ListOutdatedFiles(path, func(string) bool { return false })
	return len(outdated) > 0, err
}
