package config

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/atomicfile"
)

// BootstrapTokenName names the file that permits one first start of a deployment. Only its existence counts.
const BootstrapTokenName = "bootstrap.token"

// BootstrapToken is the token beside a configuration file. Nodes that have all lost their disks look like
// those of a new deployment, so a first start needs evidence that is not on those disks and cannot be used twice.
type BootstrapToken struct {
	FS   vfs.FS
	Path string
}

// GetBootstrapToken returns the token of f on fileSystem, which need not exist.
func (f *File) GetBootstrapToken(fileSystem vfs.FS) BootstrapToken {
	return BootstrapToken{FS: fileSystem, Path: filepath.Join(filepath.Dir(f.Path), BootstrapTokenName)}
}

// Write creates the token durably.
func (t BootstrapToken) Write() error {
	return atomicfile.Write(t.FS, t.Path, []byte("A node deletes this file when the deployment first starts. Do not copy it or back it up.\n"))
}

// Consume deletes the token, and reports whether this call has done so durably.
func (t BootstrapToken) Consume() (isConsumed bool, err error) {
	// On a read-only file system, the removal of a missing file fails with another error.
	if _, err = t.FS.Stat(t.Path); err == nil {
		err = t.FS.Remove(t.Path)
	}
	if err == nil {
		err = atomicfile.SyncDirectory(t.FS, t.FS.PathDir(t.Path))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, fmt.Errorf("delete the bootstrap token: %w", err)
	}
	return err == nil, nil
}
