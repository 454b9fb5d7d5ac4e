package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/control/placement"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// minRepairDelay keeps a pause or a restart from being taken for a lost node.
const minRepairDelay = 5 * time.Second

// minFailoverLagLimit keeps the lag of healthy replication from blocking an automatic failover.
const minFailoverLagLimit = time.Second

// GetGeneration returns a number that rises whenever a forced failover replaces the control group.
func (c *Configuration) GetGeneration() uint32 { return uint32(len(c.Forks)) }

// GetControlGroup returns the Raft group that replicates this Configuration.
func (c *Configuration) GetControlGroup() multiraft.GroupID {
	return multiraft.ControlGroup + multiraft.GroupID(c.GetGeneration())
}

// GetVoterSet returns the desired voters of the control group, with their weights.
func (c *Configuration) GetVoterSet() multiraft.VoterSet {
	return multiraft.VoterSet{Nodes: c.Voters, IsWitnessWeighted: c.IsWitnessWeighted}
}

// HasControlQuorum reports whether the members of nodes that are in Voters have a majority of the votes.
func (c *Configuration) HasControlQuorum(nodes []topology.NodeID) bool {
	return c.GetVoterSet().HasQuorum(func(voter topology.NodeID) bool { return slices.Contains(nodes, voter) })
}

// ListPossibleVoters returns the nodes that may lead the control group.
func (c *Configuration) ListPossibleVoters() []topology.NodeID {
	return slices.Concat(c.Voters, c.DepartingVoters)
}

// ListAssignments returns the Raft groups in which node has a replica.
func (c *Configuration) ListAssignments(node topology.NodeID) []multiraft.Assignment {
	var assignments []multiraft.Assignment
	if slices.Contains(c.ListPossibleVoters(), node) {
		// Leadership prefers the primary, whose renewals then stay within the cluster.
		voters := slices.Clone(c.Voters)
		if index := slices.IndexFunc(voters, func(voter topology.NodeID) bool { return voter.GetSite() == c.GetPrimary() }); index > 0 {
			voters[0], voters[index] = voters[index], voters[0]
		}
		assignments = append(assignments, multiraft.Assignment{
			ID: c.GetControlGroup(), Replicas: voters, IsWitnessWeighted: c.IsWitnessWeighted, InitialReplicas: c.InitialVoters,
			AwaitsAllReplicas: c.startsRecoveredGroup(),
		})
	}
	if cluster := c.Clusters[node.GetSite()]; cluster != nil {
		slowNodes := cluster.Health.ListSlowNodeIDs()
		for shard, replicas := range placement.SelectLeaders(cluster.Placement, cluster.Health.LateNodes, slowNodes) {
			if slices.Contains(replicas, node) || slices.Contains(cluster.Departing[topology.ShardID(shard)], node) {
				restore := cluster.Restores[topology.ShardID(shard)]
				assignments = append(assignments, multiraft.Assignment{
					ID: multiraft.GroupID(shard), Replicas: replicas, InitialReplicas: cluster.InitialPlacement[shard],
					Incarnation: restore.Incarnation, Seed: restore.Seed, SlowNodes: slowNodes,
				})
			}
		}
	}
	return assignments
}

// ListStayingNodes returns the members at site that are not leaving.
func (c *Configuration) ListStayingNodes(site topology.Site) []topology.Node {
	return slices.DeleteFunc(c.ListNodes(site), func(node topology.Node) bool { return slices.Contains(c.Leaving, node.ID) })
}

// ChangeNodes adds members and starts to remove others. Adding a node that is
// already a member, or removing one that is already retired, changes nothing.
type ChangeNodes struct {
	Add    []topology.Node
	Remove []topology.NodeID
}

func (n ChangeNodes) apply(c *Configuration, _ time.Time) error {
	for _, id := range n.Remove {
		switch {
		case c.IsRetired(id) || slices.Contains(c.Leaving, id):
		case !c.IsMember(id) && slices.Contains(c.AwaitedNodes, id):
			c.retireNode(id)
		case !c.IsMember(id):
			return newInvalidError("node %s is not a member", id)
		default:
			c.Leaving = append(c.Leaving, id)
			c.recordRemovalChange(id)
		}
	}
	added := slices.DeleteFunc(slices.Clone(n.Add), func(node topology.Node) bool { return slices.Contains(c.Nodes, node) })
	if err := c.addNodes(added); err != nil {
		return err
	}
	for _, cluster := range topology.Clusters {
		if err := placement.CheckDomains(c.ListStayingNodes(cluster)); err != nil {
			return newInvalidError("cluster %s after the change: %v", cluster, err)
		}
		if err := n.checkPackDomains(c, cluster); err != nil {
			return err
		}
	}
	if count := len(c.ListStayingNodes(topology.Witness)); count != 1 {
		return newInvalidError("the change leaves %d witnesses, expected 1; replace the witness instead", count)
	}
	return nil
}

// RetireNode removes a leaving node that has no replica and no fragment left.
type RetireNode struct {
	ID topology.NodeID
}

func (r RetireNode) apply(c *Configuration, _ time.Time) error {
	if !slices.Contains(c.Leaving, r.ID) || !c.IsEvacuated(r.ID) {
		return fmt.Errorf("%w: node %s is not leaving or still has replicas or fragments", ErrConflict, r.ID)
	}
	c.retireNode(r.ID)
	return nil
}

func (c *Configuration) retireNode(id topology.NodeID) {
	c.Nodes = slices.DeleteFunc(c.Nodes, func(node topology.Node) bool { return node.ID == id })
	c.Leaving = SubtractNodes(c.Leaving, []topology.NodeID{id})
	c.SupersededWitnesses = SubtractNodes(c.SupersededWitnesses, []topology.NodeID{id})
	c.Disks = slices.DeleteFunc(c.Disks, func(d Disk) bool { return d.ID.GetNode() == id })
	c.Retired = append(c.Retired, id)
}

// checkRevision guards a command that was planned from the Configuration at revision.
// Changes to the catalog, which any user can cause, do not invalidate a plan.
func (c *Configuration) checkRevision(revision uint64) error {
	oldest := c.TopologyRevision
	if c.ClusterVersion == release.VersionInitial {
		oldest = c.Revision
	}
	if revision < oldest || revision > c.Revision {
		return fmt.Errorf("%w: the command was planned at revision %d, which is now %d", ErrConflict, revision, c.Revision)
	}
	return nil
}

// SetReplicas starts to move a shard.
type SetReplicas struct {
	Revision uint64
	Cluster  topology.Site
	Move     placement.Move
	IsRepair bool // The move replaces an unreachable node.
}

func (s SetReplicas) apply(c *Configuration, _ time.Time) error {
	if err := c.checkRevision(s.Revision); err != nil {
		return err
	}
	cluster, shard := c.Clusters[s.Cluster], s.Move.Shard
	cluster.moveShard(shard, slices.Concat(cluster.Departing[shard], cluster.Placement[shard]), s.Move.Replicas)
	if s.IsRepair {
		cluster.Repairing = append(cluster.Repairing, shard)
	}
	return nil
}

// moveShard places shard, whose Raft group may include holders, on replicas.
func (c *Cluster) moveShard(shard topology.ShardID, holders, replicas []topology.NodeID) {
	c.endMove(shard)
	if departing := SubtractNodes(holders, replicas); len(departing) > 0 {
		if c.Departing == nil {
			c.Departing = map[topology.ShardID][]topology.NodeID{}
		}
		c.Departing[shard] = departing
	}
	c.Placement[shard] = replicas
}

func (c *Cluster) endMove(shard topology.ShardID) {
	delete(c.Departing, shard)
	c.Repairing = slices.DeleteFunc(c.Repairing, func(other topology.ShardID) bool { return other == shard })
}

// FinishMove states that the voters of a shard are its Placement.
type FinishMove struct {
	Revision uint64
	Cluster  topology.Site
	Shard    topology.ShardID
}

func (f FinishMove) apply(c *Configuration, _ time.Time) error {
	c.Clusters[f.Cluster].endMove(f.Shard)
	return c.checkRevision(f.Revision)
}

// SetVoters starts to change the membership of the control group.
type SetVoters struct {
	Revision uint64
	Voters   []topology.NodeID
	// IsWitnessWeighted needs release.VersionSettledKeys.
	IsWitnessWeighted bool `json:",omitempty"`
}

func (s SetVoters) apply(c *Configuration, _ time.Time) error {
	c.Voters, c.DepartingVoters = s.Voters, SubtractNodes(c.ListPossibleVoters(), s.Voters)
	c.IsWitnessWeighted = s.IsWitnessWeighted
	return c.checkRevision(s.Revision)
}

// FinishVoterChange states that the voters of the control group are Voters.
type FinishVoterChange struct {
	Revision uint64
}

func (f FinishVoterChange) apply(c *Configuration, _ time.Time) error {
	c.DepartingVoters = nil
	return c.checkRevision(f.Revision)
}

// SubtractNodes returns the members of nodes that are not in removed.
func SubtractNodes(nodes, removed []topology.NodeID) []topology.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node topology.NodeID) bool { return slices.Contains(removed, node) })
}
