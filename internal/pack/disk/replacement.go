package disk

import (
	"errors"
	"io/fs"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/pack"
)

// A copy of a disk has the stamp of the original, but may lack fragments. The monitor recognizes a copy that takes the
// disk's path by the identity of its files, and one that is restored in place by the absence of the latest fragment.

// recentFragmentCount is the number of writes that a Disk remembers, because the latest may be deleted.
const recentFragmentCount = 64

// fileIdentity is equal for two files only if they are the same, or if the file system has no inodes.
type fileIdentity struct {
	device vfs.DeviceID
	inode  uint64
}

// directoryIdentity identifies the lock file, whose inode cannot be reused while it is open, and FragmentDirectory.
type directoryIdentity [2]fileIdentity

// readIdentity returns the zero fileIdentity for an absent file.
func (d *Disk) readIdentity() (identity directoryIdentity, _ error) {
	for index, name := range [...]string{lockFile, FragmentDirectory} {
		info, err := d.fs.Stat(d.fs.PathJoin(d.directory, name))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return identity, err
		}
		if status, hasInode := info.Sys().(*syscall.Stat_t); hasInode {
			identity[index] = fileIdentity{info.DeviceID(), status.Ino}
		}
	}
	return identity, nil
}

// isDirectoryReplaced reports whether the path of the disk may lead to other files than those that were attached.
func (d *Disk) isDirectoryReplaced() bool {
	identity, err := d.readIdentity()
	return err != nil || identity != d.identity
}

func (d *Disk) addRecentFragment(id pack.FragmentID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.recentFragments) == recentFragmentCount {
		d.recentFragments = slices.Delete(d.recentFragments, 0, 1)
	}
	d.recentFragments = append(d.recentFragments, id)
}

// removeRecentFragment reports whether id was a recent fragment.
func (d *Disk) removeRecentFragment(id pack.FragmentID) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previousCount := len(d.recentFragments)
	d.recentFragments = slices.DeleteFunc(d.recentFragments, func(other pack.FragmentID) bool { return other == id })
	return len(d.recentFragments) < previousCount
}

// checkLatestFragment invalidates the inventory if the fragment that was written last is absent, and Delete has not removed it.
func (d *Disk) checkLatestFragment() {
	d.mutex.Lock()
	recent := slices.Clone(d.recentFragments)
	d.mutex.Unlock()
	for _, id := range slices.Backward(recent) {
		if _, err := d.fs.Stat(d.getFragmentPath(id)); !errors.Is(err, fs.ErrNotExist) {
			return
		}
		if d.removeRecentFragment(id) {
			d.updateHealth((*health).invalidateInventory)
		}
	}
}

// invalidateInventory discards the result of the last inventory, and that of one in progress.
func (h *health) invalidateInventory() {
	h.inventoryGeneration = 0
	h.invalidationCount++
}

// GetInvalidationCount returns a number that rises whenever the files of the disk may differ from those that were listed before.
func (d *Disk) GetInvalidationCount() uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.health.invalidationCount
}
