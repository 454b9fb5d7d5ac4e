package control

import (
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/control/placement"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// RecoverGroup returns the first Configuration of a new control group on the members
// that are not in stopped, with a new epoch of the primary pending. generation is as for ForceFailoverAfter.
//
// Every running node that may vote in the old group is a voter of the new one, and destroys its old replica when it adopts
// the result. The new group holds no election until all of them have. So once it has a leader, the old one renews no lease.
func (c *Configuration) RecoverGroup(generation uint32, stopped []topology.NodeID) (*Configuration, error) {
	if c.ClusterVersion < release.VersionKeyUnits {
		return nil, newInvalidError("the cluster version is %d, expected at least %d; stop one cluster and use failover --force", c.ClusterVersion, release.VersionKeyUnits)
	}
	// The new group must share a node with an earlier or later forced failover of either cluster. Otherwise the two
	// could issue the same revisions and bucket IDs, or the later one could get the lower epoch.
	for _, site := range topology.Clusters {
		if members := c.ListNodeIDs(site); 2*len(SubtractNodes(members, stopped)) <= len(members) {
			return nil, newInvalidError("half or more of the nodes of cluster %s are stopped; start them, on empty disks if necessary, or use failover --force", site)
		}
	}
	running := slices.DeleteFunc(slices.Clone(c.Nodes), func(node topology.Node) bool { return slices.Contains(stopped, node.ID) })
	next, err := c.ForceFailoverAfter(generation, c.GetPrimary(), running)
	if err != nil {
		return nil, err
	}
	oldVoters := c.Voters
	if c.ClusterVersion >= release.VersionSettledKeys {
		oldVoters = c.ListPossibleVoters()
	}
	// A rebuild retires nodes before their votes have moved.
	kept := SubtractNodes(oldVoters, slices.Concat(stopped, c.Retired))
	voters := slices.Concat(kept, SubtractNodes(next.Voters, oldVoters))
	if len(voters) < placement.MinVoterCount {
		return nil, newInvalidError("only the nodes %v can vote, expected at least %d", voters, placement.MinVoterCount)
	}
	next.Voters = slices.Sorted(slices.Values(voters[:min(len(voters), max(len(kept), len(c.Voters)))]))
	next.InitialVoters, next.Pending.Reason = next.Voters, ReasonRecovery
	return next, nil
}

// startsRecoveredGroup reports whether c is a result of RecoverGroup, or follows one before its epoch is active.
func (c *Configuration) startsRecoveredGroup() bool {
	return c.ClusterVersion >= release.VersionSettledKeys && c.SkipsEpochs && c.Pending != nil && c.Pending.Reason == ReasonRecovery
}

// GetLogID identifies the Raft log that has committed c. Revisions are comparable only within one log, and two forced
// failovers that do not know of each other can start the same generation. It is empty if c may be a seed, which no log need have.
func (c *Configuration) GetLogID() string {
	if c.Revision <= InitialRevision || c.SkipsEpochs {
		return ""
	}
	var activationTime int64
	for _, record := range c.Epochs {
		if record.Reason == ReasonForced || record.Reason == ReasonRecovery {
			activationTime = record.ActivatedAt.UnixNano()
		}
	}
	return fmt.Sprintf("%s/%s/%d", c.GetHistoryID(), c.getLineage(), activationTime)
}

// StartsGroup reports whether c can be the first Configuration of its control group.
// If it cannot, a group without state has lost it.
func (c *Configuration) StartsGroup() bool { return c.Revision == InitialRevision || c.SkipsEpochs }
