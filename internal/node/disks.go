package node

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/operator"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/scheduler/wait"
	"github.com/epochstore/epochstore/internal/storage/disk"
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
		Scheduler:       n.scheduler,
		Logger:          options.Logger,
	})
	n.stopLater(n.disks.Close)

	listed := n.listOwnDisks(n.control.GetConfiguration())
	var opening sync.WaitGroup
	for _, directory := range options.Config.ListPackDirectories(n.self) {
		// An empty directory that has had a disk is a mount point without it. Formatting it would fill the root file system.
		isNew := !slices.ContainsFunc(listed, func(entry control.Disk) bool { return entry.Directory == directory })
		opening.Go(func() {
			_, _ = n.disks.Open(directory, isNew || directory == options.Config.GetDefaultPackDirectory(options.ID))
		})
	}
	opening.Wait()
	n.reconcileDisks()

	changed := make(chan struct{}, 1)
	n.control.Subscribe(func(*control.Configuration) { wait.Notify(changed) })
	stop := make(chan struct{})
	var following sync.WaitGroup
	following.Go(func() {
		for {
			select {
			case <-changed:
				n.reconcileDisks()
			case <-stop:
				return
			}
		}
	})
	n.stopLater(func() {
		close(stop)
		following.Wait()
	})
	transport.HandleJSON(n.transport, operator.MethodOpenDisk, transport.AccessOperator, n.handleOpenDisk)
	transport.HandleJSON(n.transport, operator.MethodScrubDisk, transport.AccessOperator, n.handleScrubDisk)
}

// getPackReserveBytes exceeds the reserve of the log, so that fragments never stop a log on the same file system.
func (n *Node) getPackReserveBytes(totalBytes uint64) (reserveBytes, floorBytes uint64) {
	logReserve := segmentlog.GetReserveBytes(n.options.Config.ReserveBytes, totalBytes)
	return logReserve + min(totalBytes/20, 2<<30+totalBytes/50), logReserve / 2
}

func (n *Node) listOwnDisks(configuration *control.Configuration) []control.Disk {
	return slices.DeleteFunc(slices.Clone(configuration.Disks), func(entry control.Disk) bool { return entry.ID.GetNode() != n.options.ID })
}

func (n *Node) reconcileDisks() {
	configuration := n.control.GetConfiguration()
	evacuating := configuration.ListEvacuatingDisks()
	var changes sync.WaitGroup
	defer changes.Wait()
	for _, entry := range n.listOwnDisks(configuration) {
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
			if d := n.disks.Find(entry.ID); d != nil {
				d.SetRetiring(slices.Contains(evacuating, entry.ID))
			}
		})
	}
}

func (n *Node) handleOpenDisk(_ context.Context, _ topology.NodeID, mountPoint string) (control.Disk, error) {
	if mountPoint == "" {
		return control.Disk{}, errors.New("the name of the directory is empty")
	}
	directory := n.options.Config.GetPackDirectory(n.options.ID, mountPoint)
	if n.disks.FindDirectory(mountPoint) != nil { // As "disk list" prints it.
		directory = mountPoint
	}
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
	return d.Scrub(ctx)
}
