package control

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/control/placement"
	"github.com/epochstore/epochstore/internal/topology"
)

// mergeCluster merges the members, placement and disks of the cluster at site.
func (c *Configuration) mergeCluster(replaced *Configuration, site topology.Site) {
	cluster, other, register := c.Clusters[site], replaced.Clusters[site], makeClusterRegister(site)
	switch {
	case c.ChangeRevisions[register] == replaced.ChangeRevisions[register] && slices.EqualFunc(cluster.InitialPlacement, other.InitialPlacement, slices.Equal):
		cluster.Rebuilding = cluster.Rebuilding && other.Rebuilding
		cluster.ForcedIncarnation = max(cluster.ForcedIncarnation, other.ForcedIncarnation)
		cluster.UnfencedDeletions.addRange(other.UnfencedDeletions)
		for shard := range topology.ShardID(c.ShardCount) {
			if !c.isPromotedOnRestoredReplicas(replaced, site, shard) {
				cluster.mergeShard(other, shard, c.takeRegister(replaced, makeShardRegister(site, shard)))
			}
		}
		cluster.mergeDrainResults(other)
		cluster.removeFinishedWriteOffs()
	case !c.hasBeenPromotedSince(replaced, site) && c.takeRegister(replaced, register): // The replaced group rebuilt the cluster.
		c.Clusters[site] = other
		for shard := range topology.ShardID(c.ShardCount) {
			name := makeShardRegister(site, shard)
			c.ChangeRevisions[name] = replaced.ChangeRevisions[name]
		}
	default:
		c.retireUnknownNodes(replaced, site)
		return
	}
	c.mergeDisks(replaced, site)
	c.mergeMembers(replaced, site)
	c.cancelRemovals(replaced, site)
	c.mergeWriteOffs(replaced, site)
}

// hasBeenPromotedSince reports whether the cluster at site owns an epoch that is later than those of replaced.
func (c *Configuration) hasBeenPromotedSince(replaced *Configuration, site topology.Site) bool {
	isLater := func(record EpochRecord) bool {
		return record.Epoch > replaced.Epoch && record.Reason != ReasonSkipped && topology.GetOwner(record.Epoch) == site
	}
	return slices.ContainsFunc(c.Epochs, isLater) || (c.Pending != nil && isLater(*c.Pending))
}

// mergeShard takes the placement of shard from other if that has the later restore, or else the later change.
func (c *Cluster) mergeShard(other *Cluster, shard topology.ShardID, hasLaterChange bool) {
	switch order := cmp.Compare(other.Restores[shard].Incarnation, c.Restores[shard].Incarnation); {
	case order > 0 || (order == 0 && hasLaterChange):
		c.moveShard(shard, other.Departing[shard], other.Placement[shard])
		if slices.Contains(other.Repairing, shard) {
			c.Repairing = append(c.Repairing, shard)
		}
		if restore, found := other.Restores[shard]; found {
			c.setRestore(shard, restore)
		}
	case order == 0 && c.Departing[shard] != nil: // The Raft group may still depend on any of the replicas.
		c.Departing[shard] = append(c.Departing[shard], SubtractNodes(other.ListPossibleReplicas(shard), c.ListPossibleReplicas(shard))...)
	}
}

func (c *Configuration) mergeDisks(replaced *Configuration, site topology.Site) {
	isTaken := map[RegisterName]bool{}
	for _, disk := range slices.Concat(c.Disks, replaced.Disks) {
		if node := disk.ID.GetNode(); node.GetSite() == site && !c.IsRetired(node) && c.takeRegister(replaced, makeDiskRegister(disk)) {
			isTaken[makeDiskRegister(disk)] = true
		}
	}
	c.Disks = slices.DeleteFunc(c.Disks, func(disk Disk) bool { return isTaken[makeDiskRegister(disk)] })
	for _, disk := range replaced.Disks {
		if isTaken[makeDiskRegister(disk)] && c.FindDisk(disk.ID) == nil {
			c.Disks = append(c.Disks, disk)
		}
	}
	sortDisks(c.Disks)
}

// mergeMembers gives each node at site the later of its two states: unknown, member, leaving, retired.
// Only the cancellation of a removal leads back, from leaving to member. A node that has a replica or a vote in c stays leaving until it has none.
func (c *Configuration) mergeMembers(replaced *Configuration, site topology.Site) {
	for _, node := range replaced.ListNodes(site) {
		if !c.IsMember(node.ID) && !c.IsRetired(node.ID) {
			c.Nodes = append(c.Nodes, node)
		}
	}
	c.sortNodes()
	for _, id := range slices.Concat(SubtractNodes(replaced.ListNodeIDs(site), replaced.Leaving), replaced.Leaving, replaced.Retired) {
		if id.GetSite() != site {
			continue
		}
		switch hasLaterChange := c.mergeCancellation(replaced, id); {
		case c.IsRetired(id):
		case !replaced.IsRetired(id) && (hasLaterChange || !slices.Contains(replaced.Leaving, id)):
		case replaced.IsRetired(id) && c.IsEvacuated(id):
			c.retireNode(id)
		case !slices.Contains(c.Leaving, id):
			c.Leaving = append(c.Leaving, id)
		}
	}
}

// cancelRemovals returns leaving nodes at site to service until the staying ones span enough failure domains, with and
// without regard to pack disks. It cancels the latest removal first, and last one whose node replaced has already stopped.
func (c *Configuration) cancelRemovals(replaced *Configuration, site topology.Site) {
	candidates := slices.Concat(slices.DeleteFunc(slices.Clone(c.Leaving), func(id topology.NodeID) bool { return !replaced.IsRetired(id) }),
		SubtractNodes(c.Leaving, replaced.Retired))
	for _, listNodes := range []func(topology.Site) []topology.Node{c.listPackNodes, c.ListStayingNodes} {
		for _, id := range slices.Backward(candidates) {
			leaving, domainCount := c.Leaving, placement.CountDomains(listNodes(site))
			c.Leaving = SubtractNodes(leaving, []topology.NodeID{id})
			if domainCount >= placement.ReplicaCount || placement.CountDomains(listNodes(site)) == domainCount {
				c.Leaving = leaving
			}
		}
	}
}

// mergeWitness leaves one staying witness. If both groups have replaced it, that is the one of c.
func (c *Configuration) mergeWitness(replaced *Configuration) {
	own, other := c.ListStayingNodes(topology.Witness)[0].ID, replaced.ListStayingNodes(topology.Witness)[0].ID
	// A successor has the last watermarks, whether it stays or not.
	isAwaited := !c.IsMember(other) && !c.IsRetired(other) && c.awaitUnknownNode(replaced, other)
	if (replaced.IsMember(own) || replaced.IsRetired(own)) && !c.IsRetired(other) && !slices.Contains(c.Leaving, other) {
		c.mergeMembers(replaced, topology.Witness)
		return
	}
	if isAwaited && !slices.Contains(c.SupersededWitnesses, other) {
		c.SupersededWitnesses = append(c.SupersededWitnesses, other)
	}
	c.retireUnknownNodes(replaced, topology.Witness)
}

// retireUnknownNodes retires the present and former members of replaced at site that c lacks,
// except for SupersededWitnesses that replaced has not removed. They stop, and keep their data.
func (c *Configuration) retireUnknownNodes(replaced *Configuration, site topology.Site) {
	for _, id := range slices.Concat(SubtractNodes(replaced.ListNodeIDs(site), c.SupersededWitnesses), replaced.Leaving, replaced.Retired) {
		if id.GetSite() == site && !c.IsMember(id) && !c.IsRetired(id) {
			c.retireNode(id)
		}
	}
}

// mergeWriteOffs keeps an epoch of site from counting as drained if the replaced group wrote off shards of it.
func (c *Configuration) mergeWriteOffs(replaced *Configuration, site topology.Site) {
	for _, index := range c.ListDrainable(site, c.Epoch) {
		record := &c.Epochs[index]
		for _, other := range replaced.Epochs {
			if topology.GetOwner(other.Epoch) == site && record.Epoch <= other.Epoch && other.Epoch <= c.getLastCoveredEpoch(index) {
				record.WrittenOffShards = slices.Compact(slices.Sorted(slices.Values(slices.Concat(record.WrittenOffShards, other.WrittenOffShards))))
			}
		}
	}
}
