package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/control/placement"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	inventoryInterval = 200 * time.Millisecond
	// stepDownDelay exceeds the two election timeouts for which a leader can outlast its quorum.
	stepDownDelay = 2 * time.Second
)

// clusterInventory holds the answers of the reachable nodes of one cluster.
type clusterInventory map[topology.NodeID]multiraft.Inventory

// RestoreShards starts a new incarnation of those of candidates that have lost their quorum in cluster,
// and returns them. Nil selects every shard. writeOff permits the loss of kinds, or without any, of the one kind that applies.
func (o *Operator) RestoreShards(ctx context.Context, cluster topology.Site, candidates []topology.ShardID, writeOff bool, kinds ...LossKind) ([]topology.ShardID, error) {
	scope := writeOffScope{writeOff, kinds}
	restored, err := o.startRestores(ctx, cluster, candidates, scope, nil, clusterInventory{})
	// A write-off without kinds that has started a restore is spent on that. Otherwise it covers the restores that an earlier run has started.
	if err == nil && scope.permitsKind(LossOfBodies) && (len(restored) == 0 || len(kinds) > 0) {
		err = o.writeOffLaterDamage(ctx, cluster, candidates)
	}
	return restored, err
}

// startRestores reads the bodies of the lost shards in the other cluster, unless source has the result of that read.
// answered collects the last answer of each node, even if it has since stopped.
func (o *Operator) startRestores(ctx context.Context, cluster topology.Site, candidates []topology.ShardID, writeOff writeOffScope, source *sourceState, answered clusterInventory) ([]topology.ShardID, error) {
	configuration, err := o.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	lost := slices.Compact(slices.Sorted(slices.Values(candidates)))
	if candidates == nil {
		lost = listShards(configuration.ShardCount)
	}
	if highest := slices.Max(lost); int(highest) >= configuration.ShardCount {
		return nil, fmt.Errorf("shard %d is not below the shard count of %d", highest, configuration.ShardCount)
	}

	// A shard that only lacks a leader elects one within bootTimeout.
	deadline := time.Now().Add(bootTimeout)
	if err := wait.Sleep(ctx, stepDownDelay); err != nil {
		return nil, err
	}
	var inventory clusterInventory
	for inventory == nil || time.Now().Before(deadline) {
		if configuration, inventory, err = o.pollInventory(ctx, cluster); err != nil {
			return nil, err
		}
		maps.Copy(answered, inventory)
		confirmed := maps.Clone(inventory)
		maps.DeleteFunc(confirmed, func(_ topology.NodeID, answer multiraft.Inventory) bool { return answer.LacksWatermarks })
		lost = slices.DeleteFunc(lost, func(shard topology.ShardID) bool { return confirmed.hasLeader(configuration.Clusters[cluster], shard) })
		if len(lost) == 0 {
			return nil, nil
		}
	}
	command := control.RestoreShards{Cluster: cluster}
	planned := slices.Clone(configuration.Clusters[cluster].Placement)
	for _, shard := range lost {
		if inventory.hasLeader(configuration.Clusters[cluster], shard) {
			return nil, fmt.Errorf("the leader of shard %d has not reached the control group, which alone can tell whether its disk is old; nothing was changed", shard)
		}
		plan, err := inventory.planRestore(configuration, cluster, planned, shard)
		if err == nil && writeOff.isEnabled {
			err = answered.checkSeed(configuration, cluster, plan)
		}
		if err == nil && configuration.ClusterVersion >= release.VersionKeyUnits {
			plan.SeedState, err = o.fetchSeedState(ctx, plan)
		}
		if err != nil {
			return nil, fmt.Errorf("%w; nothing was changed", err)
		}
		command.Plans = append(command.Plans, plan)
	}
	start, isSourceRead := time.Now(), source != nil
	if source, err = o.inspectSource(ctx, cluster, lost, source); err != nil {
		return lost, err
	}
	covered, err := o.checkRestoreLosses(ctx, command, writeOff, source, inventory)
	if err != nil {
		return lost, err
	}
	if !isSourceRead && time.Since(start) > probeTimeout { // The plans are outdated, and replicas may have returned.
		return o.startRestores(ctx, cluster, lost, writeOff, source, answered)
	}
	command.WriteOff = writeOff.narrowToSource(covered).permitsKind(LossOfReplicas)
	if _, err = o.Submit(ctx, command); errors.Is(err, control.ErrConflict) && o.hasEpochBegunSince(ctx, configuration) {
		// The loss of these shards starts an automatic failover at about the same time.
		return o.startRestores(ctx, cluster, lost, writeOff, source, answered)
	} else if err != nil {
		return lost, describeReplicaLoss(err)
	}
	return lost, o.writeOffBodies(ctx, cluster, covered.listIncompleteShards())
}

// checkRestoreLosses refuses command, which has no write-off, unless writeOff covers its losses. It returns the part of source whose bodies are written off.
func (o *Operator) checkRestoreLosses(ctx context.Context, command control.RestoreShards, writeOff writeOffScope, source *sourceState, inventory clusterInventory) (*sourceState, error) {
	configuration, bodyLoss := o.GetConfiguration(), source.getBodyLoss(command.Cluster)
	for _, plan := range command.Plans { // With a write-off too, so that an undo says that objects may be missing.
		if err := o.clearUnreadableHolds(ctx, plan); err != nil {
			return nil, fmt.Errorf("%w; nothing was changed", err)
		}
	}
	if bodyLoss == nil && writeOff.permitsKind(LossOfReplicas) {
		return source, nil
	}
	replicaLoss := findReplicaLoss(configuration, command, command.Cluster, bodyLoss)
	if configuration.GetPrimary() == command.Cluster { // Apply cannot begin the new epoch, because the operator has no catalog.
		replicaLoss = fmt.Errorf("%w: the lost replicas may hold acknowledged writes that cluster %s lacks", control.ErrUndrained, command.Cluster.GetPeer())
	}
	for index := 0; replicaLoss == nil && index < len(command.Plans); index++ {
		plan := command.Plans[index]
		if err := o.subtractUnreadableCopies(ctx, configuration, plan); err != nil {
			return nil, fmt.Errorf("%w; nothing was changed", err)
		}
		seed := plan.SeedState
		if seed == nil {
			seed, _ = o.fetchSeedState(ctx, plan) // A node of 1.1.0 cannot answer, and counts as empty.
		}
		replicaLoss = configuration.CheckUncountedCopies(command.Cluster, cmp.Or(seed, &control.ReplicaState{}).Shipped, time.Now())
	}
	replicaLoss = cmp.Or(replicaLoss, findReplicaLoss(configuration, command, command.Cluster, bodyLoss)) // The seeds may have fewer copies now.
	// If both clusters need a restore, the first has no source to read. It writes off no body, so its copy waits for each.
	// A replica that does not answer may have the last copy of a body, so only a write-off of bodies discards that unread.
	isSeedComplete := !slices.ContainsFunc(source.unavailable, func(shard topology.ShardID) bool {
		return inventory.lacksReplica(configuration, command.Cluster, shard)
	})
	if replicaLoss != nil && len(source.damaged) == 0 && isSeedComplete && writeOff.permitsKind(LossOfReplicas) && !slices.Contains(writeOff.kinds, LossOfBodies) {
		return &sourceState{}, nil
	}
	return source, writeOff.checkLosses(replicaLoss, bodyLoss)
}

func (o *Operator) hasEpochBegunSince(ctx context.Context, previous *control.Configuration) bool {
	current, err := o.Refresh(ctx)
	return err == nil && (current.Pending != nil || current.Epoch > previous.Epoch)
}

// WaitUntilRestored returns when every restored shard of cluster serves. It fails if one has no leader, and none
// gains one, for bootTimeout. A node starts its restored shards one at a time.
func (o *Operator) WaitUntilRestored(ctx context.Context, cluster topology.Site) (*control.Configuration, error) {
	for progressAt, minLeaderlessCount := time.Now(), math.MaxInt; ; {
		configuration, inventory, err := o.pollInventory(ctx, cluster)
		if err != nil {
			return nil, err
		}
		restoring := configuration.Clusters[cluster].ListRestoringShards()
		if len(restoring) == 0 {
			return configuration, nil
		}
		leaderless := slices.DeleteFunc(restoring, func(shard topology.ShardID) bool { return inventory.hasLeader(configuration.Clusters[cluster], shard) })
		if len(leaderless) == 0 || len(leaderless) < minLeaderlessCount {
			progressAt, minLeaderlessCount = time.Now(), len(leaderless)
		} else if time.Since(progressAt) > bootTimeout {
			return nil, fmt.Errorf("shards %v lost a node during their restore; restore them again", leaderless)
		}
	}
}

// pollInventory waits for inventoryInterval and until no epoch is pending, and then asks every node of cluster.
func (o *Operator) pollInventory(ctx context.Context, cluster topology.Site) (*control.Configuration, clusterInventory, error) {
	_ = wait.Sleep(ctx, inventoryInterval)
	configuration, err := o.WaitUntil(ctx, func(c *control.Configuration) bool { return c.Pending == nil })
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var mutex sync.Mutex
	inventory := clusterInventory{}
	controlrpc.CallNodes(configuration.ListNodeIDs(cluster), func(node topology.NodeID) error {
		answer, err := o.GetInventory(ctx, node)
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			inventory[node] = answer
		}
		return err
	})
	return configuration, inventory, nil
}

// hasLeader reports whether a node leads the present incarnation of shard.
func (s clusterInventory) hasLeader(cluster *control.Cluster, shard topology.ShardID) bool {
	for _, answer := range s {
		if status := answer.Statuses[multiraft.GroupID(shard)]; status.IsLeader && status.GetIncarnation() == cluster.Restores[shard].Incarnation {
			return true
		}
	}
	return false
}

// lacksReplica reports whether a node with a replica of shard has not answered, unless the operator has removed that node.
func (s clusterInventory) lacksReplica(c *control.Configuration, site topology.Site, shard topology.ShardID) bool {
	return slices.ContainsFunc(c.Clusters[site].Placement[shard], func(node topology.NodeID) bool {
		return s[node].Statuses == nil && !slices.Contains(c.Leaving, node)
	})
}

// planRestore chooses the reachable replica with the latest entry as the seed, and replaces
// unreachable replicas where a failure domain is free. It records the result in planned.
func (s clusterInventory) planRestore(c *control.Configuration, site topology.Site, planned [][]topology.NodeID, shard topology.ShardID) (control.RestorePlan, error) {
	cluster, nodes, group := c.Clusters[site], c.ListNodes(site), multiraft.GroupID(shard)
	isUnreachable := func(node topology.NodeID) bool { return s[node].Statuses == nil }
	targets := slices.DeleteFunc(c.ListStayingNodes(site), func(node topology.Node) bool {
		return isUnreachable(node.ID) || slices.Contains(cluster.Health.NodesWithoutSpace, node.ID)
	})
	for _, node := range planned[shard] {
		if move, found := placement.PlanReplacement(planned, nodes, shard, node, targets); found && isUnreachable(node) {
			planned[shard] = move.Replicas
		}
	}
	reachable := slices.DeleteFunc(slices.Clone(planned[shard]), isUnreachable)
	if len(reachable) <= placement.ReplicaCount/2 {
		return control.RestorePlan{}, fmt.Errorf("shard %d can be placed on only %d running nodes of cluster %s, expected at least %d; start or add nodes first",
			shard, len(reachable), site, placement.ReplicaCount/2+1)
	}
	seed := s.findLatestReplica(group, reachable[0])
	return control.RestorePlan{
		Shard:       shard,
		Incarnation: cluster.GetShardIncarnation(shard),
		Replicas:    planned[shard],
		Seed:        multiraft.Seed{Node: seed, StartID: s[seed].StartID},
	}, nil
}

// findLatestReplica returns the node that has the latest entry of group. preferred wins a tie.
func (s clusterInventory) findLatestReplica(group multiraft.GroupID, preferred topology.NodeID) topology.NodeID {
	for _, node := range slices.Sorted(maps.Keys(s)) {
		if s[preferred].LastEntries[group].Compare(s[node].LastEntries[group]) < 0 {
			preferred = node
		}
	}
	return preferred
}

// checkSeed refuses a plan that would discard a more complete replica, whose node has stopped since the operator decided on the write-off.
func (s clusterInventory) checkSeed(c *control.Configuration, site topology.Site, plan control.RestorePlan) error {
	survivor := s.findLatestReplica(multiraft.GroupID(plan.Shard), plan.Seed.Node)
	if previous := c.Clusters[site].Restores[plan.Shard].Seed.Node; s[previous].Statuses == nil && c.IsMember(previous) && !slices.Contains(c.Leaving, previous) {
		survivor = previous
	}
	if survivor != plan.Seed.Node {
		return fmt.Errorf(`node %s had the most complete replica of shard %d, and does not answer; start it, or give that replica up with "epochstore node remove %[1]s --no-wait"`, survivor, plan.Shard)
	}
	return nil
}
