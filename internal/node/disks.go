package node

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/topology"
)

// openDisks opens the pack disks of the configuration file and of the control group, and then
// follows the control group's list. A disk that does not open reports that in its status.
func (n *Node) openDisks() {
	options := n.options
	n.disks = disk.NewSet(disk.Options{
		FS:              options.FS,
		Node:            options.ID,
		DeploymentID:    options.Config.DeploymentID,
		ShardCount:      options.Config.ShardCount,
		ScrubDeadline:   options.Config.GetScrubDeadline(),
		Now:             options.Now,
		GetReserveBytes: n.getPackReserveBytes,
		ClaimDisk:       n.claimDisk,
		Scheduler:       n.scheduler,
		Logger:          options.Logger,
	})
	n.stopLater(n.disks.Close)

	ctx, stop := context.WithCancel(context.Background())
	var opening, following sync.WaitGroup
	for _, directory := range options.Config.ListPackDirectories(n.self) {
		tasks := &opening
		if n.mayHaveForgottenDisk(directory) {
			tasks = &following
		}
		tasks.Go(func() { n.openConfiguredDisk(ctx, directory) })
	}
	opening.Wait()
	listed := n.reconcileDisks(nil)

	changed := make(chan struct{}, 1)
	n.control.Subscribe(func(*control.Configuration) { wait.Notify(changed) })
	following.Go(func() {
		for {
			select {
			case <-changed:
				listed = n.reconcileDisks(listed)
			case <-ctx.Done():
				return
			}
		}
	})
	n.stopLater(func() {
		stop()
		following.Wait()
	})
	action := transport.Action[string]{Name: "open_disk", Role: pki.RoleManage, FormatArguments: strconv.Quote}
	transport.HandleAction(n.transport, operator.MethodOpenDisk, action, n.handleOpenDisk)
}

// openConfiguredDisk formats directory only if it has never had a disk. Otherwise an empty one is a mount point without its
// disk, which would later hide the fragments. The marker of claimDisk covers a directory that the control group does not list.
func (n *Node) openConfiguredDisk(ctx context.Context, directory string) {
	for n.mayHaveForgottenDisk(directory) {
		if wait.Sleep(ctx, controlrpc.RenewalInterval) != nil {
			return
		}
	}
	isNew := n.isAbsent(n.getDiskMarkerPath(directory)) && !n.isDiskListed(directory)
	_, _ = n.disks.Open(directory, isNew || directory == n.options.Config.GetDefaultPackDirectory(n.options.ID))
}

// mayHaveForgottenDisk reports whether only the control group, which has yet to answer, can tell a new directory from
// one whose disk is not mounted. That is so if the data directory has no marker, and nothing is mounted there.
func (n *Node) mayHaveForgottenDisk(directory string) bool {
	_, isConfirmed := n.control.GetConfigurationAge()
	if isConfirmed || directory == n.options.Config.GetDefaultPackDirectory(n.options.ID) || !n.isAbsent(n.getDiskMarkerPath(directory)) {
		return false
	}
	return n.isAbsent(directory) && !isMountPoint(n.options.FS, n.options.FS.PathDir(directory))
}

func isMountPoint(fileSystem vfs.FS, path string) bool {
	info, err := fileSystem.Stat(path)
	parent, parentError := fileSystem.Stat(path + "/..") // PathDir would not follow a symbolic link.
	return err == nil && parentError == nil && info.DeviceID() != parent.DeviceID()
}

func (n *Node) getDiskMarkerPath(directory string) string {
	return n.options.FS.PathJoin(n.directory, fmt.Sprintf("pack-disk-%.8x", sha256.Sum256([]byte(directory))))
}

func (n *Node) isAbsent(path string) bool {
	_, err := n.options.FS.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

func (n *Node) isDiskListed(directory string) bool {
	return slices.ContainsFunc(n.listOwnDisks(n.control.GetConfiguration()), func(entry control.Disk) bool { return entry.Directory == directory })
}

// getPackReserveBytes exceeds the reserve of the log, so that fragments never stop a log on the same file system.
// Its floor is below the level at which edits stop, so that a rewrite has room.
func (n *Node) getPackReserveBytes(totalBytes uint64) (reserveBytes, floorBytes uint64) {
	logReserve := segmentlog.GetReserveBytes(n.options.Config.ReserveBytes, totalBytes)
	return logReserve + min(totalBytes/20, 2<<30+totalBytes/50), min(logReserve/16*3, 128<<20)
}

func (n *Node) listOwnDisks(configuration *control.Configuration) []control.Disk {
	return slices.DeleteFunc(slices.Clone(configuration.Disks), func(entry control.Disk) bool { return entry.ID.GetNode() != n.options.ID })
}

// reconcileDisks applies the control group's list of this node's disks, and returns it. previous is the result of the last call.
func (n *Node) reconcileDisks(previous []control.Disk) []control.Disk {
	configuration := n.control.GetConfiguration()
	n.disks.SetRetiring(configuration.ListEvacuatingDisks())
	listed := n.listOwnDisks(configuration)
	n.removeVacatedDirectories(previous, listed)
	var changes sync.WaitGroup
	defer changes.Wait()
	for _, entry := range listed {
		changes.Go(func() {
			d, occupant := n.disks.Find(entry.ID), n.disks.FindDirectory(entry.Directory)
			switch {
			case entry.State == control.DiskRetired && d != nil:
				n.disks.Remove(d)
			case entry.State == control.DiskRetired && occupant != nil && occupant.GetID() == 0:
				n.disks.Remove(occupant)
			case entry.State != control.DiskRetired && d == nil && occupant == nil:
				_, _ = n.disks.Open(entry.Directory, false)
			}
		})
	}
	return listed
}

// removeVacatedDirectories stops monitoring each directory of previous whose disk is listed in another directory, unless it has a new disk.
func (n *Node) removeVacatedDirectories(previous, listed []control.Disk) {
	for _, entry := range previous {
		isDiskListed := slices.ContainsFunc(listed, func(other control.Disk) bool { return other.ID == entry.ID })
		isDirectoryListed := slices.ContainsFunc(listed, func(other control.Disk) bool { return other.Directory == entry.Directory })
		if d := n.disks.FindDirectory(entry.Directory); d != nil && isDiskListed && !isDirectoryListed {
			if status := d.GetStatus(); status.State.IsLost() && (status.ID == 0 || status.ID == entry.ID) {
				n.disks.Remove(d)
			}
		}
	}
}

func (n *Node) handleOpenDisk(_ context.Context, _ topology.NodeID, mountPoint string) (control.Disk, error) {
	if mountPoint == "" {
		return control.Disk{}, errors.New("the name of the directory is empty")
	}
	directory := n.options.Config.GetPackDirectory(n.options.ID, mountPoint)
	if n.isDiskListed(mountPoint) || n.disks.FindDirectory(mountPoint) != nil { // As "disk list" prints it.
		directory = mountPoint
	}
	n.addedPackDirectories.Store(directory, struct{}{})
	defer n.addedPackDirectories.Delete(directory)
	isNew := n.disks.FindDirectory(directory) == nil
	d, err := n.disks.Open(directory, true)
	if err != nil && isNew {
		n.disks.Remove(d)
	}
	return control.Disk{ID: d.GetID(), Directory: directory}, err
}

func (n *Node) handleScrubDisk(ctx context.Context, _ topology.NodeID, id topology.DiskID) (disk.ScrubResult, error) {
	d := n.disks.Find(id)
	if d == nil {
		return disk.ScrubResult{}, errors.New("it is not attached")
	}
	absentCount, inventoryError := n.fragments.TakeInventory(ctx, id)
	result, err := d.Scrub(ctx)
	result.DamagedFragments += absentCount
	return result, cmp.Or(err, inventoryError)
}

func (n *Node) handleCountBlockingFragments(ctx context.Context, _ topology.NodeID, id topology.DiskID) (int, error) {
	return n.fragments.CountBlockingFragments(ctx, id)
}
