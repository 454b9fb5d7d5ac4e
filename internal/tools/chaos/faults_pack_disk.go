package chaos

import (
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// diskCount is the number of pack disks of each node.
const diskCount = 2

func (i *injection) failPackDisk() {
	members := i.listMembers(topology.Clusters[i.random.IntN(len(topology.Clusters))])
	node, diskIndex := members[i.random.IntN(len(members))], i.random.IntN(diskCount)
	if i.recordError(i.waitUntilReplicated(i.ctx)); i.err != nil {
		return
	}
	i.logEvent("fail disk %d of %s", diskIndex, node)
	i.recordError(i.cluster.FailDisk(node, diskIndex))
	i.sleepBetween(time.Second, 4*time.Second)
	i.logEvent("replace disk %d of %s", diskIndex, node)
	i.recordError(retryUntilSuccess(i.ctx, func() error { return i.cluster.ReplaceDisk(i.ctx, node, diskIndex) }))
	i.recordError(i.waitUntilReplicated(i.ctx))
}
