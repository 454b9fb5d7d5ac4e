package node

import "time"

// spaceTimeout bounds the wait for room for the control configuration, without which the node stops.
const spaceTimeout = 20 * time.Second

func (n *Node) shouldRetryWrite(waited time.Duration) bool {
	n.log.GetSpace() // A measurement releases the log's ballast.
	return waited < spaceTimeout
}
