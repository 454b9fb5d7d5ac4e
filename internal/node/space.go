package node

import (
	"time"

	"github.com/epochstore/epochstore/internal/control/controlrpc"
)

// spaceTimeout bounds the wait for room for the control configuration, without which the node stops.
const spaceTimeout = 20 * time.Second

func (n *Node) shouldRetryWrite(waited time.Duration) bool {
	n.log.GetSpace() // A measurement releases the log's ballast.
	return waited < spaceTimeout
}

func (n *Node) getDiskUsage() controlrpc.DiskUsage {
	log := n.log.GetStatistics()
	return controlrpc.DiskUsage{
		ReplicaBytes: log.SizeBytes + n.store.GetStatistics().IndexSizeBytes,
		FreeBytes:    log.FreeBytes,
	}
}
