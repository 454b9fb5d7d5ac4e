// Package disksearch lets tests search what the files of a node still hold.
package disksearch

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/atomicfile"
)

// Files maps paths to contents. That of an sstable is followed by all its keys and
// values without compression, including the deleted and overwritten ones.
type Files map[string][]byte

// ReadFiles returns the files at or below the roots. It skips those that a running node removes meanwhile.
func ReadFiles(fileSystem vfs.FS, roots ...string) (files Files, err error) {
	files = Files{}
	for _, root := range roots {
		err = errors.Join(err, files.addPath(fileSystem, root))
	}
	return files, err
}

func (f Files) addPath(fileSystem vfs.FS, path string) error {
	info, err := fileSystem.Stat(path)
	if err != nil {
		return err
	}
	if info.IsDir() {
		names, err := fileSystem.List(path)
		for _, name := range names {
			if err := f.addPath(fileSystem, fileSystem.PathJoin(path, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		return err
	}
	content, err := atomicfile.Read(fileSystem, path)
	if err == nil && strings.HasSuffix(path, ".sst") && bytes.HasSuffix(content, sstableMagic) {
		content, err = appendEntries(content)
	}
	f[path] = content
	return err
}

// sstableMagic ends every sstable that Pebble has finished writing.
var sstableMagic = []byte("\xf0\x9f\xaa\xb3\xf0\x9f\xaa\xb3")

func appendEntries(table []byte) ([]byte, error) {
	var options pebble.Options
	options.EnsureDefaults()
	readable, err := sstable.NewSimpleReadable(vfs.NewMemFile(table))
	if err != nil {
		return nil, err
	}
	reader, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return nil, err
	}
	for entry := iterator.First(); entry != nil && err == nil; entry = iterator.Next() {
		var value []byte
		value, _, err = entry.Value(nil)
		table = append(append(table, entry.K.UserKey...), value...)
	}
	return table, errors.Join(err, iterator.Close())
}

// FindPaths returns, in order, the paths of the files that contain data.
func (f Files) FindPaths(data []byte) (paths []string) {
	for path, content := range f {
		if bytes.Contains(content, data) {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	return paths
}
