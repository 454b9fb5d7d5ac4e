// Package disk keeps checksummed fragment files on the pack disks of one node.
// A disk that is missing, failed, full or stalled affects only its own files.
//
// The directory of a disk holds:
//
//	disk.json              the format version and the identity
//	LOCK
//	incoming/NUMBER        files that are being written
//	fragments/SHARD/NAME   complete, synced files, named by pack.FragmentID
//	corrupt/NAME           marks a fragment in which a read has found damage
package disk

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	incomingDirectory = "incoming"
	// FragmentDirectory holds a subdirectory of fragment files for each shard.
	FragmentDirectory = "fragments"
	// maxOperationCount bounds the reads, and the writes, in progress on a disk. Each holds a thread while the disk is blocked.
	maxOperationCount = 256
)

// Disk is one pack directory. It is safe for concurrent use.
type Disk struct {
	options   *Options
	fs        vfs.FS
	directory string
	resource  *scheduler.Resource
	requests  chan checkRequest // To the monitor.
	probeNow  chan struct{}     // Signals an I/O error to the monitor.
	lock      io.Closer         // Only the monitor uses it.
	identity  directoryIdentity // Of the attached directory. Only the monitor uses it.

	retiringIDs *atomic.Pointer[[]topology.DiskID] // Of the Set.
	attachments *attachmentTable                   // Of the Set.

	operations              operationTracker // All but the syncs of fragments; see measureSync.
	readBytes, writtenBytes atomic.Uint64
	readerCount             atomic.Int32
	// hasBlockingWriteback is set if the file system cannot start a writeback without a full sync, as on ZFS.
	hasBlockingWriteback atomic.Bool
	// rejectsDirectWrites is set if the device needs a larger alignment than blockSize.
	rejectsDirectWrites atomic.Bool

	mutex  sync.Mutex
	health health
	// durableShards holds the shards whose directory is known to survive a power loss.
	durableShards map[topology.ShardID]bool
	unsettled     map[pack.FragmentID]bool
	unreported    map[pack.FragmentID]bool // See ListDamaged.
	corrupt       map[pack.FragmentID]bool
	undeletable   map[pack.FragmentID]bool // See Delete.
	// recentFragments holds the latest fragments that were written and not deleted, oldest first.
	recentFragments []pack.FragmentID
}

// GetID returns the identity of the disk, or zero if its stamp has not been read.
func (d *Disk) GetID() topology.DiskID {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.health.id
}

func (d *Disk) getShardDirectory(shard topology.ShardID) string {
	return d.fs.PathJoin(d.directory, FragmentDirectory, strconv.Itoa(int(shard)))
}

func (d *Disk) getFragmentPath(id pack.FragmentID) string {
	return d.fs.PathJoin(d.getShardDirectory(id.Pack.Shard), id.String())
}

// runOperation runs one file operation at the priority of the class of ctx.
func (d *Disk) runOperation(ctx context.Context, byteCount int, operation func() error) error {
	credit, err := d.resource.Acquire(ctx, int64(byteCount))
	if err != nil {
		return err
	}
	err = d.operations.trackOperation(operation)
	credit.Release(err)
	return d.observeError(err)
}

// ListFragments returns the fragments of shard on the disk. It ignores files with other names.
func (d *Disk) ListFragments(ctx context.Context, shard topology.ShardID) (ids []pack.FragmentID, err error) {
	var names []string
	err = d.runOperation(ctx, PieceSize, func() (err error) {
		directory := d.getShardDirectory(shard)
		if names, err = d.fs.List(directory); ignoreNotExist(err) != nil {
			d.updateHealth(func(h *health) { h.unlistedDirectory = directory })
		}
		return ignoreNotExist(err)
	})
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, name := range names {
		if id, err := pack.ParseFragmentID(name); err == nil && id.Pack.Shard == shard && !d.undeletable[id] {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// GetFragmentSize returns the size that was passed to Write, or zero if the fragment is absent or its inode is damaged.
func (d *Disk) GetFragmentSize(ctx context.Context, id pack.FragmentID) (size int64, err error) {
	err = d.runOperation(ctx, PieceSize, func() error {
		info, err := d.fs.Stat(d.getFragmentPath(id))
		if err == nil {
			size = info.Size() - (info.Size()+blockSize-1)/blockSize*checksumSize
		} else if d.isInodeDamage(err) {
			return nil
		}
		return ignoreNotExist(err)
	})
	return size, err
}

// Delete removes a fragment, if it exists. A power loss may bring it back as an orphan.
// A file with a damaged inode cannot be removed. It only leaves ListFragments, until the disk is next attached.
func (d *Disk) Delete(ctx context.Context, id pack.FragmentID) error {
	d.removeRecentFragment(id)
	err := d.runOperation(ctx, PieceSize, func() error { return d.removeFragment(id) })
	if err == nil {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		delete(d.corrupt, id)
		delete(d.unreported, id)
		delete(d.unsettled, id)
	}
	return err
}

func (d *Disk) removeFragment(id pack.FragmentID) error {
	if err := ignoreNotExist(d.fs.Remove(d.getFragmentPath(id))); err != nil {
		if _, statError := d.fs.Stat(d.getFragmentPath(id)); !d.isInodeDamage(statError) {
			return err
		}
		d.options.Logger.Error("fragment has a damaged inode and cannot be deleted; check the file system", "path", d.getFragmentPath(id), "error", err.Error())
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.undeletable[id] = true
		return nil
	}
	if !d.IsCorrupt(id) {
		return nil
	}
	// The marker must outlast the file.
	if err := ignoreNotExist(atomicfile.SyncDirectory(d.fs, d.getShardDirectory(id.Pack.Shard))); err != nil {
		return err
	}
	return ignoreNotExist(d.fs.Remove(d.getMarkerPath(id)))
}

// AddUnsettled records fragments that no layout is known to contain. Write adds each new one.
func (d *Disk) AddUnsettled(ids ...pack.FragmentID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, id := range ids {
		d.unsettled[id] = true
	}
}

// TakeUnsettled removes and returns the fragments of AddUnsettled that have not been deleted.
func (d *Disk) TakeUnsettled() []pack.FragmentID {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	defer clear(d.unsettled)
	return slices.Collect(maps.Keys(d.unsettled))
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
