package node

import (
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/pack/disk"
)

// controlYieldDuration is how long after a failed write of the control configuration the node does not lead the control group.
const controlYieldDuration = time.Second

// shouldRetryWrite makes a write of the control configuration wait for space until the node stops. See also spaceTimeout.
func (n *Node) shouldRetryWrite(waited time.Duration) bool {
	n.log.GetSpace() // A measurement releases the log's ballast.

	if waited > 0 && n.host != nil {
		// A control leader answers no command until it has stored the result.
		n.host.YieldControlLeadership(controlYieldDuration)
	}
	return !n.isStopping.Load()
}

func (n *Node) getDiskUsage() controlrpc.DiskUsage {
	log := n.log.GetStatistics()
	return controlrpc.DiskUsage{
		ReplicaBytes: log.SizeBytes + n.store.GetStatistics().IndexSizeBytes,
		FreeBytes:    log.FreeBytes,
	}
}

// isSpaceLow reports whether the cluster's pack disks or this node's log disk will soon refuse uploads, or do already.
func (n *Node) isSpaceLow() bool { return n.packs.IsNearlyFull() || n.log.GetSpace().IsLow() }

// newLogDiskFinder returns a function that finds the pack disk in service on the file system of the log, or returns the zero Status. It does not access a pack disk.
func (n *Node) newLogDiskFinder() (func() disk.Status, error) {
	info, err := n.options.FS.Stat(n.options.FS.PathJoin(n.directory, LogDirectory))
	if err != nil {
		return nil, fmt.Errorf("find the device of the log: %w", err)
	}
	return func() disk.Status {
		for _, status := range n.disks.ListStatuses() {
			// Directories with their own quotas have one device and different sizes.
			isShared := status.DeviceID == info.DeviceID() && status.TotalBytes == n.log.GetSpace().TotalBytes
			if isShared && (status.State.IsWritable() || status.State == disk.StateFull) {
				return status
			}
		}
		return disk.Status{}
	}, nil
}
