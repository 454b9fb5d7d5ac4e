package disk

import (
	"errors"
	"fmt"
	"maps"
	"sync"

	"github.com/epochstore/epochstore/internal/topology"
)

// attachmentTable admits one directory for each disk. A file lock cannot, because a process may take its own lock
// again under another path, and a copy of a disk has another lock. It is safe for concurrent use.
type attachmentTable struct {
	mutex  sync.Mutex
	owners map[topology.DiskID]*Disk
}

// duplicateDiskError reports that a directory holds the disk that owner has in service.
type duplicateDiskError struct {
	id    topology.DiskID
	owner *Disk
}

func (e duplicateDiskError) Error() string {
	return fmt.Sprintf("it holds disk %s, which is in service in directory %s", e.id, e.owner.directory)
}

func (t *attachmentTable) acquireID(id topology.DiskID, d *Disk) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if owner := t.owners[id]; owner != nil {
		return duplicateDiskError{id, owner}
	}
	t.owners[id] = d
	return nil
}

func (t *attachmentTable) releaseID(d *Disk) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.owners, func(_ topology.DiskID, owner *Disk) bool { return owner == d })
}

// findOwner returns nil unless a directory has disk id attached.
func (t *attachmentTable) findOwner(id topology.DiskID) *Disk {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.owners[id]
}

// isDuplicateOf reports whether d is out of service because owner has its disk attached.
func (d *Disk) isDuplicateOf(owner *Disk) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var duplicate duplicateDiskError
	return errors.As(d.health.failure, &duplicate) && duplicate.owner == owner
}
