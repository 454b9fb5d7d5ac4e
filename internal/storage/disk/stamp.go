package disk

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"

	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/storage/pack"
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
	encoded, err := atomicfile.Read(d.fs, d.fs.PathJoin(d.directory, stampFile))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, errNoStamp
	} else if err != nil {
		return 0, err
	}
	var stored stamp
	switch err := json.Unmarshal(encoded, &stored); {
	case err != nil:
		return 0, fmt.Errorf("%s is corrupt: %w", stampFile, err)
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

// formatDirectory gives an empty directory a new identity. It does not create the
// parent directory, which is the mount point.
func (d *Disk) formatDirectory() (topology.DiskID, error) {
	parent := d.fs.PathDir(d.directory)
	if _, err := d.fs.Stat(parent); err != nil {
		return 0, err
	}
	if err := errors.Join(d.fs.MkdirAll(d.directory, 0o700), atomicfile.SyncDirectory(d.fs, parent)); err != nil {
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
	encoded, err := json.Marshal(stamp{formatVersion, d.options.DeploymentID, id})
	if err != nil {
		return 0, err
	}
	return id, atomicfile.Write(d.fs, d.fs.PathJoin(d.directory, stampFile), encoded)
}

// attachDirectory locks a directory whose stamp names id, and discards its incomplete files.
func (d *Disk) attachDirectory(id topology.DiskID) (err error) {
	d.unlockDirectory()
	if d.lock, err = d.fs.Lock(d.fs.PathJoin(d.directory, lockFile)); err != nil {
		return fmt.Errorf("another process may be using it: %w", err)
	}
	incoming := d.fs.PathJoin(d.directory, incomingDirectory)
	err = errors.Join(
		d.fs.RemoveAll(incoming),
		d.fs.MkdirAll(incoming, 0o700),
		d.fs.MkdirAll(d.fs.PathJoin(d.directory, FragmentDirectory), 0o700),
		atomicfile.SyncDirectory(d.fs, d.directory),
	)
	if err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.health.id, d.health.isRetiring, d.health.isInventoried, d.health.scrub = id, false, false, ScrubState{}
	d.durableShards, d.damaged, d.unsettled = map[topology.ShardID]bool{}, map[pack.FragmentID]bool{}, map[pack.FragmentID]bool{}
	return nil
}

func (d *Disk) unlockDirectory() {
	if d.lock != nil {
		_ = d.lock.Close() // The descriptor is released even if the disk has failed.
		d.lock = nil
	}
}
