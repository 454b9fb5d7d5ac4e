package node

import (
	"sync"
	"time"
)

// A start reads the log, replays it and opens its connections on every thread at once. No user's latency can pace that, because the
// node has no peers yet. So it leaves most of a large machine's cores to the processes that may have users (journal/drain-control-loop.md).

const (
	// minConfinedLogBytes exempts a node with so short a log that its start takes no noticeable time.
	minConfinedLogBytes = 32 << 20
	// confinementDuration covers the replays of all shards, and the first lookups of a drain.
	confinementDuration = 5 * time.Second
)

// confineStart applies Options.ConfineProcess for confinementDuration.
func (n *Node) confineStart() {
	logBytes := 0
	for _, segment := range n.log.ListSegments() {
		logBytes += int(segment.Size)
	}
	if n.options.ConfineProcess == nil || logBytes < minConfinedLogBytes {
		return
	}
	release := sync.OnceFunc(n.options.ConfineProcess())
	timer := time.AfterFunc(confinementDuration, release)
	n.closeLater(func() error {
		timer.Stop()
		release()
		return nil
	})
}
