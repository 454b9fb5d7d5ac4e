package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"syscall"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/storage/atomicfile"
)

// corruptDirectory holds an empty marker file for each corrupt fragment. A restored
// shard may have lost its own record of the damage, and a listing cannot reveal it.
const corruptDirectory = "corrupt"

func (d *Disk) getMarkerPath(id pack.FragmentID) string {
	return d.fs.PathJoin(d.directory, corruptDirectory, id.String())
}

func (d *Disk) loadMarkers() (corrupt map[pack.FragmentID]bool, _ error) {
	names, err := d.fs.List(d.fs.PathJoin(d.directory, corruptDirectory))
	corrupt = map[pack.FragmentID]bool{}
	for _, name := range names {
		if id, err := pack.ParseFragmentID(name); err == nil {
			corrupt[id] = true
		}
	}
	return corrupt, ignoreNotExist(err)
}

func (d *Disk) writeMarker(id pack.FragmentID) error {
	defer d.operations.endOperation(d.operations.beginOperation())
	if err := d.createDirectory(d.fs.PathJoin(d.directory, corruptDirectory)); err != nil {
		return err
	}
	return atomicfile.Write(d.fs, d.getMarkerPath(id), nil)
}

// isInodeDamage reports whether err, from the lookup of a fragment's file, is caused by that file
// and not by a permission, a limit of the process or a failure of the whole disk.
func (d *Disk) isInodeDamage(err error) bool {
	unrelated := []error{fs.ErrNotExist, fs.ErrPermission, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EINTR, syscall.EAGAIN}
	return err != nil && !slices.ContainsFunc(unrelated, func(cause error) bool { return errors.Is(err, cause) }) && d.CheckAttached(d.GetID()) == nil
}

// recordDamage returns cause as an ErrDamaged.
func (d *Disk) recordDamage(id pack.FragmentID, cause error) error {
	d.mutex.Lock()
	isNew := !d.corrupt[id]
	if d.corrupt[id], d.unreported[id] = true, true; isNew {
		d.health.damageCount++
	}
	d.mutex.Unlock()
	if isNew {
		d.options.Logger.Error("fragment is damaged", "path", d.getFragmentPath(id), "error", cause.Error())
		_ = d.observeWriteError(d.writeMarker(id)) // Without the marker, the next scrub finds the damage again.
	}
	return fmt.Errorf("%s: %w: %w", d.getFragmentPath(id), ErrDamaged, cause)
}

// RecordAbsence adds a fragment that a reader expected on the disk to ListDamaged.
func (d *Disk) RecordAbsence(id pack.FragmentID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.unreported[id] = true
}

// IsCorrupt reports whether any read, even before a restart, has found damage in a fragment.
func (d *Disk) IsCorrupt(id pack.FragmentID) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.corrupt[id]
}

// ListDamaged returns the fragments that a read has found corrupt or absent.
func (d *Disk) ListDamaged() []pack.FragmentID {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Collect(maps.Keys(d.unreported))
}

// ClearDamage removes id from ListDamaged, once its shard has recorded the damage.
func (d *Disk) ClearDamage(id pack.FragmentID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.unreported, id)
}
