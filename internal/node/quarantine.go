package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
)

const (
	// quarantinePrefix starts the name of a directory of damaged files. Release 63c24dd added a random suffix.
	quarantinePrefix = "corrupt-"
	// quarantineDirectory holds the files of the latest repair.
	quarantineDirectory    = quarantinePrefix + "files"
	salvageDirectory       = rowDirectory + ".salvaged"
	quarantinePollInterval = time.Second
	// maxRepairCount allows one repair of the index and one of the log.
	maxRepairCount = 2
)

// isDamage reports whether a start failed with an error that repairStorage removes.
func isDamage(err error) bool {
	return errors.Is(err, rowstore.ErrDamaged) || errors.Is(err, segmentlog.ErrCorrupt)
}

// repairStorage keeps the undamaged tables of a damaged index. If the log has lost its newest segments, whose
// numbers the index still uses, it keeps nothing.
func repairStorage(options Options, cause error) (err error) {
	data, err := unlockDataDirectory(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, data.Close()) }()
	if errors.Is(cause, rowstore.ErrDamaged) {
		options.Logger.Error("salvaging the index", "error", cause)
		return salvageIndex(options, data.files, data.path, cause)
	}
	options.Logger.Error("the log ends before the index; copying every replica from its peers", "error", cause)
	return moveToQuarantine(data.files, data.path, replicaDirectory)
}

// salvageIndex can be repeated after a crash at any step, because corruptionFile exists until the last.
func salvageIndex(options Options, fileSystem vfs.FS, directory string, cause error) error {
	getPath := func(name string) string { return fileSystem.PathJoin(directory, name) }
	if err := atomicfile.Write(fileSystem, getPath(corruptionFile), []byte(cause.Error())); err != nil {
		return err
	}
	if _, err := fileSystem.Stat(getPath(rowDirectory)); !errors.Is(err, fs.ErrNotExist) {
		salvaged := rowstore.Options{FS: fileSystem, Directory: getPath(salvageDirectory), Logger: options.Logger, MemoryBytes: options.MemoryBytes}
		if err := rowstore.Salvage(salvaged, getPath(rowDirectory)); err != nil {
			return errors.Join(err, fileSystem.RemoveAll(salvaged.Directory))
		}
		if err := moveToQuarantine(fileSystem, directory, rowDirectory); err != nil {
			return err
		}
	}
	if err := fileSystem.Rename(getPath(salvageDirectory), getPath(rowDirectory)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := atomicfile.SyncDirectory(fileSystem, getPath(replicaDirectory)); err != nil {
		return err
	}
	return errors.Join(fileSystem.Remove(getPath(corruptionFile)), atomicfile.SyncDirectory(fileSystem, getPath(replicaDirectory)))
}

// moveToQuarantine replaces the quarantineDirectory of directory by its entry name.
func moveToQuarantine(fileSystem vfs.FS, directory, name string) error {
	destination := fileSystem.PathJoin(directory, quarantineDirectory)
	if err := fileSystem.RemoveAll(destination); err != nil {
		return err
	}
	if err := fileSystem.Rename(fileSystem.PathJoin(directory, name), destination); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(fileSystem, directory)
}

func (n *Node) listQuarantines() ([]string, error) {
	names, err := n.options.FS.List(n.directory)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, quarantinePrefix) }), err
}

// checkQuarantineIsEmpty first deletes what it may. The other files can be the last copies of live objects.
func (n *Node) checkQuarantineIsEmpty() error {
	names, err := n.listQuarantines()
	for _, name := range names {
		n.removeQuarantineIfDue(name)
	}
	kept, listError := n.listQuarantines()
	if len(kept) > 0 {
		return fmt.Errorf("the directories %v in %s remain, because a replica has not recovered or they cannot be deleted", kept, n.directory)
	}
	return errors.Join(err, listError, atomicfile.SyncDirectory(n.options.FS, n.directory))
}

// startQuarantineRemoval deletes the quarantined files once every replica has recovered, or needs their space to copy its leader.
func (n *Node) startQuarantineRemoval() error {
	names, err := n.listQuarantines()
	if err != nil || len(names) == 0 {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		for len(names) > 0 && wait.Sleep(ctx, quarantinePollInterval) == nil {
			names = slices.DeleteFunc(names, n.removeQuarantineIfDue)
		}
	})
	n.stopLater(func() {
		cancel()
		running.Wait()
	})
	return nil
}

func (n *Node) removeQuarantineIfDue(name string) bool {
	replicas := n.host.GetStatistics()
	hasRecovered := n.host.AreWatermarksChecked() && replicas.RecoveringCount == 0
	lacksLeader := slices.ContainsFunc(n.host.ListGroups(), func(group *multiraft.Group) bool { return group.GetStatus().Leader == 0 })
	// The files may be the last copies if a group has no leader, or if release 63c24dd left them.
	if !hasRecovered && (name != quarantineDirectory || !n.log.IsFull() || lacksLeader) {
		return false
	}
	err := n.options.FS.RemoveAll(n.options.FS.PathJoin(n.directory, name))
	n.options.Logger.Info("deleting quarantined files", "directory", name, "has_recovered", hasRecovered, "error", err)
	return true
}
