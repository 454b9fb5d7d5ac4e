package node

import (
	"time"

	"github.com/epochstore/epochstore/internal/control/controlrpc"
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

// canRelieveLowSpace reports whether freeing shardBytes of one shard would at least double the room for uploads on disks that
// are nearly full. Keys are hashed, so each shard counts against an equal part of the room on the pack disks.
func (n *Node) canRelieveLowSpace(shardBytes uint64) bool {
	log := n.log.GetSpace()
	relievesLog := log.IsLow() && shardBytes >= log.GetFreeBytes()
	relievesPacks := n.packs.IsNearlyFull() && shardBytes >= n.packs.GetAvailableBytes()/uint64(n.options.Config.ShardCount)
	return relievesLog || relievesPacks
}
