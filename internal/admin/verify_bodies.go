package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	methodListVoters transport.Method = 450 + iota
	_                                 // operator.MethodCheckBodies
	methodFindBodyOwners
	methodCountAbsentFragments
)

// BodyResult is the outcome of reading every body.
type BodyResult struct {
	// CopyCount and ByteCount include each replica's copy of a body in the log, and a packed body once per cluster.
	CopyCount     int64 `json:"copy_count"`
	ByteCount     int64 `json:"byte_count"`
	RepairedCount int64 `json:"repaired_count"`
	// UnreadableCount counts an object once for each cluster that cannot read it.
	UnreadableCount int64              `json:"unreadable_count"`
	Unreadable      []UnreadableObject `json:"unreadable"` // At most MaxListedDifferences.
	// LostRetainedCount counts the retained copies of superseded changes that are unreadable. No other
	// cluster has them and S3 does not show them, so they do not make the clusters disagree.
	LostRetainedCount int64              `json:"lost_retained_count"`
	LostRetained      []UnreadableObject `json:"lost_retained,omitempty"` // At most MaxListedDifferences.
	// AbsentFragmentCount counts the fragments whose files were not on their disks. They are rebuilt.
	AbsentFragmentCount int `json:"absent_fragment_count"`
	// UncheckedReplicaCount counts the replicas on unreachable nodes.
	UncheckedReplicaCount int `json:"unchecked_replica_count"`
}

// UnreadableObject is an object, or an open upload of it, of which one cluster has no intact copy.
type UnreadableObject struct {
	Cluster topology.Site `json:"cluster"`
	Bucket  string        `json:"bucket"`
	Key     string        `json:"key"`
	// RetainedEpoch is set for a retained copy, to the epoch of its superseded change.
	RetainedEpoch object.Epoch `json:"retained_epoch,omitempty"`
}

func (s *Server) handleBodyChecks() {
	host := s.options.Host
	handleShard(s, methodListVoters, func(_ context.Context, led ledShard, _ struct{}) ([]topology.NodeID, error) {
		group := host.GetGroup(multiraft.GroupID(led.id))
		if group == nil {
			return nil, errNotLeader
		}
		// The leader comes first and reads the packs, because only its layouts are current.
		self := s.options.Transport.GetSelf()
		followers := slices.DeleteFunc(slices.Clone(group.GetStatus().Voters), func(node topology.NodeID) bool { return node == self })
		return append([]topology.NodeID{self}, followers...), nil
	})
	handleShard(s, methodFindBodyOwners, func(ctx context.Context, led ledShard, bodies []shard.BodyKey) ([]shard.BodyOwner, error) {
		return led.FindBodyOwners(ctx, bodies)
	})
	transport.HandleJSON(s.options.Transport, methodCountAbsentFragments, transport.AccessOperator,
		func(ctx context.Context, _ topology.NodeID, request shardRequest[topology.DiskID]) (int, error) {
			return s.options.Fragments.TakeInventory(ctx, request.Input, request.Shard)
		})
	transport.HandleJSON(s.options.Transport, operator.MethodCheckBodies, transport.AccessOperator,
		func(ctx context.Context, _ topology.NodeID, request shardRequest[operator.BodyCheckRequest]) (shard.BodyCheck, error) {
			group := host.GetGroup(multiraft.GroupID(request.Shard))
			if group == nil || group.GetID().IsControl() {
				return shard.BodyCheck{}, fmt.Errorf("the node has no replica of shard %d", request.Shard)
			}
			ctx = scheduler.WithClass(ctx, scheduler.ClassMaintenance)
			check, err := group.GetStateMachine().(*shard.Shard).CheckBodies(ctx, request.Input.From, request.Input.IncludesPacked)
			if host.GetGroup(group.GetID()) != group { // Its reads failed, but no body is lost.
				return shard.BodyCheck{}, fmt.Errorf("the replica of shard %d was removed during the check", request.Shard)
			}
			return check, err
		})
}

// checkBodies reads the bodies of one shard on each of its replicas. reports says which nodes are reachable.
// It starts again if a replica has moved during a check that failed, because a removed replica has outdated rows.
func (v *verification) checkBodies(ctx context.Context, address shardAddress, reports *snapshot) (failure error) {
	var checked []topology.NodeID
	var total shard.BodyCheck
	var uncheckedCount int
	for checked == nil || failure != nil || len(total.Unreadable) > 0 {
		voters, err := callShard[[]topology.NodeID](ctx, v.client, address, methodListVoters, struct{}{})
		if err != nil {
			return cmp.Or(failure, err)
		}
		if slices.Equal(voters, checked) {
			break
		}
		reachable := slices.DeleteFunc(slices.Clone(voters), func(node topology.NodeID) bool { return reports.responses[node].report == nil })
		checked, uncheckedCount = voters, len(voters)-len(reachable)
		total, failure = v.checkReplicas(ctx, address, reachable)
	}
	if failure != nil {
		return failure
	}
	owners, err := v.findBodyOwners(ctx, address, total.Unreadable)
	if err != nil {
		return err
	}
	v.addBodyResult(address.cluster, total, owners, uncheckedCount)
	return v.findAbsentFragments(ctx, address, reports)
}

// findAbsentFragments has each working disk compare its files with the table of one shard, because a body is readable without some of them.
func (v *verification) findAbsentFragments(ctx context.Context, address shardAddress, reports *snapshot) error {
	if reports.deployment.ClusterVersion < release.VersionKeyUnits {
		return nil
	}
	for _, member := range reports.deployment.Nodes {
		node, received := member.ID, reports.responses[member.ID]
		if node.GetSite() != address.cluster || received.report == nil {
			continue
		}
		for _, d := range received.report.Usage.Disks {
			if d.State.IsLost() {
				continue
			}
			attempt, cancel := context.WithTimeout(ctx, shardCallTimeout)
			count, err := transport.CallJSON[int](attempt, v.client.transport, node, transport.LaneBulk, methodCountAbsentFragments, shardRequest[topology.DiskID]{address.id, d.ID})
			if cancel(); err != nil {
				return fmt.Errorf("list the fragments of shard %d on disk %s: %w", address.id, d.ID, err)
			}
			v.updateProgress(func() { v.result.Bodies.AbsentFragmentCount += count })
		}
	}
	return nil
}

func (v *verification) checkReplicas(ctx context.Context, address shardAddress, nodes []topology.NodeID) (total shard.BodyCheck, _ error) {
	if len(nodes) == 0 {
		return total, fmt.Errorf("no replica of shard %d of cluster %s is reachable", address.id, address.cluster)
	}
	for index, node := range nodes {
		if err := v.checkReplica(ctx, node, shardRequest[operator.BodyCheckRequest]{address.id, operator.BodyCheckRequest{IncludesPacked: index == 0}}, &total); err != nil {
			return total, fmt.Errorf("read the bodies of shard %d on node %s: %w", address.id, node, err)
		}
	}
	return total, nil
}

// findBodyOwners returns each object once, and once more for each epoch of its retained copies.
func (v *verification) findBodyOwners(ctx context.Context, address shardAddress, bodies []shard.BodyKey) (map[shard.BodyOwner]bool, error) {
	owners := map[shard.BodyOwner]bool{}
	for page := range slices.Chunk(bodies, maxRangeRecords/8) {
		found, err := callShard[[]shard.BodyOwner](ctx, v.client, address, methodFindBodyOwners, page)
		if err != nil {
			return nil, err
		}
		for _, owner := range found {
			owner.Key = owner.Key.GetObjectKey()
			owners[owner] = true
		}
	}
	return owners, nil
}

// checkReplica adds the bodies of one replica to total.
func (v *verification) checkReplica(ctx context.Context, node topology.NodeID, request shardRequest[operator.BodyCheckRequest], total *shard.BodyCheck) error {
	for {
		attempt, cancel := context.WithTimeout(ctx, shardCallTimeout)
		check, err := transport.CallJSON[shard.BodyCheck](attempt, v.client.transport, node, transport.LaneBulk, operator.MethodCheckBodies, request)
		cancel()
		v.updateProgress(func() { v.progress.BodyBytes += check.ByteCount })
		total.BodyCount, total.ByteCount = total.BodyCount+check.BodyCount, total.ByteCount+check.ByteCount
		total.RepairedCount, total.Unreadable = total.RepairedCount+check.RepairedCount, append(total.Unreadable, check.Unreadable...)
		if request.Input.From = check.Next; err != nil || check.Next == nil {
			return err
		}
	}
}

func (v *verification) addBodyResult(cluster topology.Site, check shard.BodyCheck, owners map[shard.BodyOwner]bool, uncheckedReplicaCount int) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	result := v.result.Bodies
	result.CopyCount += check.BodyCount
	result.ByteCount += check.ByteCount
	result.RepairedCount += check.RepairedCount
	result.UncheckedReplicaCount += uncheckedReplicaCount
	for owner := range owners {
		count, listed := &result.UnreadableCount, &result.Unreadable
		if owner.RetainedEpoch != 0 {
			count, listed = &result.LostRetainedCount, &result.LostRetained
		}
		if *count++; len(*listed) < MaxListedDifferences {
			*listed = append(*listed, UnreadableObject{cluster, v.buckets.getName(owner.Key.Bucket), owner.Key.Name, owner.RetainedEpoch})
			slices.SortFunc(*listed, func(x, y UnreadableObject) int {
				return cmp.Or(cmp.Compare(x.Bucket, y.Bucket), cmp.Compare(x.Key, y.Key), cmp.Compare(x.Cluster, y.Cluster), cmp.Compare(x.RetainedEpoch, y.RetainedEpoch))
			})
		}
	}
}
