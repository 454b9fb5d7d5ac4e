package node

import (
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/storage/disk"
	"github.com/epochstore/epochstore/internal/storage/pack/packstore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
)

// startPackStore opens the pack disks and serves them to the cluster. No disk can prevent the start.
func (n *Node) startPackStore() error {
	options := n.options
	n.disks = disk.NewSet(disk.Options{
		FS:              options.FS,
		Node:            options.ID,
		DeploymentID:    options.Config.DeploymentID,
		GetReserveBytes: n.getPackReserveBytes,
		Scheduler:       n.scheduler,
		Logger:          options.Logger,
	})
	n.stopLater(n.disks.Close)
	_, _ = n.disks.Open(options.FS.PathJoin(n.directory, "packs"), true) // The disk logs its failure.

	n.packs = packstore.New(packstore.Options{Transport: n.transport, Disks: n.disks, Scheduler: n.scheduler, Logger: options.Logger})
	n.stopLater(n.packs.Close)
	n.control.Subscribe(func(c *control.Configuration) {
		n.packs.SetMembers(packstore.Members{Nodes: c.ListNodes(options.ID.GetSite()), Leaving: c.Leaving, RepairDelay: c.Settings.RepairDelay})
	})
	return nil
}

// getPackReserveBytes exceeds the reserve of the log, so that fragments never stop a log on the same file system.
func (n *Node) getPackReserveBytes(totalBytes uint64) (reserveBytes, floorBytes uint64) {
	logReserve := segmentlog.GetReserveBytes(n.options.Config.ReserveBytes, totalBytes)
	return logReserve + min(totalBytes/20, 2<<30+totalBytes/50), logReserve / 2
}
