package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/topology"
)

// formatVersion covers the layout of the directory and of the fragment files.
const formatVersion = 1

const (
	stampFile = "disk.json"
	lockFile  = "LOCK"
)

var errNoStamp = errors.New("it has no " + stampFile + ", so the disk is not mounted or was replaced")

// stamp is written to a disk when it is formatted.
type stamp struct {
	FormatVersion int             `json:"format_version"`
	DeploymentID  string          `json:"deployment_id"`
	ID            topology.DiskID `json:"id"`
}

// readStamp returns the ID of the disk if it belongs to this node.
func (d *Disk) readStamp() (topology.DiskID, error) {
	var stored stamp
	switch err := atomicfile.ReadJSON(d.fs, d.fs.PathJoin(d.directory, stampFile), &stored); {
	case errors.Is(err, fs.ErrNotExist):
		return 0, errNoStamp
	case err != nil:
		return 0, err
	case stored.FormatVersion != formatVersion:
		return 0, fmt.Errorf("its format version is %d, but this build reads only version %d", stored.FormatVersion, formatVersion)
	case stored.DeploymentID != d.options.DeploymentID:
		return 0, fmt.Errorf("it belongs to deployment %s, but deployment_id is %s", stored.DeploymentID, d.options.DeploymentID)
	case stored.ID.GetNode() != d.options.Node:
		return 0, fmt.Errorf("it belongs to node %s, not %s", stored.ID.GetNode(), d.options.Node)
	}
	return stored.ID, nil
}

// CheckAttached reads the stamp, and returns an error unless the directory still holds disk id.
func (d *Disk) CheckAttached(id topology.DiskID) error {
	stamped, err := d.readStamp()
	if err == nil && stamped != id {
		err = fmt.Errorf("disk %s has replaced disk %s", stamped, id)
	}
	if err != nil {
		return fmt.Errorf("pack directory %s: %w", d.directory, err)
	}
	return nil
}

// formatDirectory gives an empty directory a new identity.
func (d *Disk) formatDirectory() (topology.DiskID, error) {
	if err := d.createDirectory(d.directory); err != nil {
		return 0, err
	}
	names, err := d.fs.List(d.directory)
	if err != nil {
		return 0, err
	}
	for _, name := range names {
		if name != stampFile+atomicfile.TemporarySuffix && name != "lost+found" {
			return 0, fmt.Errorf("it holds %s but no %s, so its owner is unknown", name, stampFile)
		}
	}
	id := topology.NewDiskID(d.options.Node, rand.Uint64())
	return id, atomicfile.WriteJSON(d.fs, d.fs.PathJoin(d.directory, stampFile), stamp{formatVersion, d.options.DeploymentID, id})
}

// claimDirectory calls Options.ClaimDisk. The directory of a shard counts as fragments, because only a write creates it.
func (d *Disk) claimDirectory(id topology.DiskID) error {
	if d.options.ClaimDisk == nil {
		return nil
	}
	shards, err := d.fs.List(d.fs.PathJoin(d.directory, FragmentDirectory))
	if err := ignoreNotExist(err); err != nil {
		return err
	}
	return d.options.ClaimDisk(id, d.directory, len(shards) > 0)
}

// attachDirectory locks a directory whose stamp names id, and discards its incomplete files.
func (d *Disk) attachDirectory(id topology.DiskID) (err error) {
	d.updateHealth((*health).invalidateInventory)
	d.unlockDirectory()
	if err := d.attachments.acquireID(id, d); err != nil {
		return err
	}
	if err := d.claimDirectory(id); err != nil {
		return err
	}
	if d.lock, err = d.fs.Lock(d.fs.PathJoin(d.directory, lockFile)); err != nil {
		return fmt.Errorf("it is not writable, or another process uses it: %w", err)
	}
	corrupt, err := d.loadMarkers()
	if err := errors.Join(err, d.fs.RemoveAll(d.fs.PathJoin(d.directory, incomingDirectory)), d.createSubdirectories()); err != nil {
		return err
	}
	if d.identity, err = d.readIdentity(); err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.corrupt, d.undeletable = corrupt, map[pack.FragmentID]bool{}
	if d.health.id != id {
		d.health.id, d.health.scrub, d.recentFragments = id, ScrubState{}, nil
		d.unreported, d.unsettled = map[pack.FragmentID]bool{}, map[pack.FragmentID]bool{}
	}
	return nil
}

// createSubdirectories also makes each shard's next write create that shard's directory.
func (d *Disk) createSubdirectories() (err error) {
	d.mutex.Lock()
	d.durableShards = map[topology.ShardID]bool{}
	d.mutex.Unlock()
	for _, name := range []string{incomingDirectory, FragmentDirectory} {
		err = errors.Join(err, d.createDirectory(d.fs.PathJoin(d.directory, name)))
	}
	return err
}

// createDirectory syncs the parent even if the directory exists, because a
// concurrent write or a killed process may have created it without syncing yet.
// It does not create the parent, whose absence means that the disk is not mounted.
func (d *Disk) createDirectory(directory string) error {
	if _, err := d.fs.Stat(d.fs.PathDir(directory)); err != nil {
		return err
	}
	return errors.Join(d.fs.MkdirAll(directory, 0o700), atomicfile.SyncDirectory(d.fs, d.fs.PathDir(directory)))
}

func (d *Disk) unlockDirectory() {
	if d.lock != nil {
		_ = d.lock.Close() // The descriptor is released even if the disk has failed.
		d.lock = nil
	}
	d.attachments.releaseID(d)
}
