package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	methodListVoters transport.Method = 450 + iota
	methodCheckBodies
	methodFindBodyOwners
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
	// UncheckedReplicaCount counts the replicas on unreachable nodes.
	UncheckedReplicaCount int `json:"unchecked_replica_count"`
}

// UnreadableObject is an object, or an open upload of it, of which one cluster has no intact copy.
type UnreadableObject struct {
	Cluster topology.Site `json:"cluster"`
	Bucket  string        `json:"bucket"`
	Key     string        `json:"key"`
}

// bodyCheckRequest holds the arguments of shard.Shard.CheckBodies.
type bodyCheckRequest struct {
	From           shard.BodyKey
	IncludesPacked bool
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
	handleShard(s, methodFindBodyOwners, func(ctx context.Context, led ledShard, bodies []shard.BodyKey) ([]object.Key, error) {
		return led.FindBodyOwners(ctx, bodies)
	})
	transport.HandleJSON(s.options.Transport, methodCheckBodies, transport.AccessOperator,
		func(ctx context.Context, _ topology.NodeID, request shardRequest[bodyCheckRequest]) (shard.BodyCheck, error) {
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
// After a failure it starts again if a replica has moved meanwhile.
func (v *verification) checkBodies(ctx context.Context, address shardAddress, reports *snapshot) (failure error) {
	for checked := []topology.NodeID(nil); ; {
		voters, err := callShard[[]topology.NodeID](ctx, v.client, address, methodListVoters, struct{}{})
		if err != nil || failure != nil && slices.Equal(voters, checked) {
			return cmp.Or(failure, err)
		}
		if checked, failure = voters, v.checkVoters(ctx, address, voters, reports); failure == nil {
			return nil
		}
	}
}

func (v *verification) checkVoters(ctx context.Context, address shardAddress, voters []topology.NodeID, reports *snapshot) error {
	reachable := slices.DeleteFunc(slices.Clone(voters), func(node topology.NodeID) bool { return reports.responses[node].report == nil })
	if len(reachable) == 0 {
		return fmt.Errorf("no replica of shard %d of cluster %s is reachable", address.id, address.cluster)
	}
	var total shard.BodyCheck
	for index, node := range reachable {
		if err := v.checkReplica(ctx, node, shardRequest[bodyCheckRequest]{address.id, bodyCheckRequest{IncludesPacked: index == 0}}, &total); err != nil {
			return fmt.Errorf("read the bodies of shard %d on node %s: %w", address.id, node, err)
		}
	}
	if len(total.Unreadable) > 0 { // A replica that was removed meanwhile has outdated rows.
		if current, err := callShard[[]topology.NodeID](ctx, v.client, address, methodListVoters, struct{}{}); err != nil || !slices.Equal(current, voters) {
			return cmp.Or(err, fmt.Errorf("the voters of shard %d changed from %v to %v during the check", address.id, voters, current))
		}
	}
	var owners []object.Key
	for bodies := range slices.Chunk(total.Unreadable, maxRangeRecords/8) {
		found, err := callShard[[]object.Key](ctx, v.client, address, methodFindBodyOwners, bodies)
		if err != nil {
			return err
		}
		for _, key := range found {
			owners = append(owners, key.GetObjectKey())
		}
	}
	slices.SortFunc(owners, object.Key.Compare)
	v.addBodyResult(address.cluster, total, slices.Compact(owners), len(voters)-len(reachable))
	return nil
}

// checkReplica adds the bodies of one replica to total.
func (v *verification) checkReplica(ctx context.Context, node topology.NodeID, request shardRequest[bodyCheckRequest], total *shard.BodyCheck) error {
	for {
		attempt, cancel := context.WithTimeout(ctx, shardCallTimeout)
		check, err := transport.CallJSON[shard.BodyCheck](attempt, v.client.transport, node, transport.LaneBulk, methodCheckBodies, request)
		cancel()
		v.updateProgress(func() { v.progress.BodyBytes += check.ByteCount })
		total.BodyCount, total.ByteCount = total.BodyCount+check.BodyCount, total.ByteCount+check.ByteCount
		total.RepairedCount, total.Unreadable = total.RepairedCount+check.RepairedCount, append(total.Unreadable, check.Unreadable...)
		if request.Input.From = check.Next; err != nil || check.Next == nil {
			return err
		}
	}
}

func (v *verification) addBodyResult(cluster topology.Site, check shard.BodyCheck, unreadable []object.Key, uncheckedReplicaCount int) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	result := v.result.Bodies
	result.CopyCount += check.BodyCount
	result.ByteCount += check.ByteCount
	result.RepairedCount += check.RepairedCount
	result.UnreadableCount += int64(len(unreadable))
	result.UncheckedReplicaCount += uncheckedReplicaCount
	for _, key := range unreadable[:min(len(unreadable), MaxListedDifferences-len(result.Unreadable))] {
		result.Unreadable = append(result.Unreadable, UnreadableObject{Cluster: cluster, Bucket: v.buckets.getName(key.Bucket), Key: key.Name})
	}
	slices.SortFunc(result.Unreadable, func(x, y UnreadableObject) int {
		return cmp.Or(cmp.Compare(x.Bucket, y.Bucket), cmp.Compare(x.Key, y.Key), cmp.Compare(x.Cluster, y.Cluster))
	})
}
