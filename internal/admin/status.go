package admin

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/storage/disk"
	"github.com/epochstore/epochstore/internal/topology"
)

// Rates are averaged over rateWindow, or over the time since the previous
// GetStatus if that is longer but within maxRateWindow.
const (
	rateWindow    = 2 * time.Second
	maxRateWindow = time.Minute
)

// Status describes a deployment. A nil pointer, null in JSON, is an unknown value.
type Status struct {
	Epoch   object.Epoch  `json:"epoch"`
	Primary topology.Site `json:"primary"`
	// Pending is the next epoch during a failover or a switchover.
	Pending *control.EpochRecord `json:"pending,omitempty"`
	// UndrainedEpochs lists the earlier epochs that the control group has not
	// recorded as drained, which takes the evidence of every shard.
	UndrainedEpochs []object.Epoch                   `json:"undrained_epochs"`
	AbandonedEpochs []object.Epoch                   `json:"abandoned_epochs"`
	Epochs          []control.EpochRecord            `json:"epochs"`
	ShardCount      int                              `json:"shard_count"`
	ClusterVersion  release.ClusterVersion           `json:"cluster_version"`
	Clusters        map[topology.Site]*ClusterStatus `json:"clusters"`
	Nodes           []NodeStatus                     `json:"nodes"`
}

// ClusterStatus describes one cluster and its backlog for the other.
type ClusterStatus struct {
	// Role is primary if a node holds a lease, and empty if no node answered.
	Role           control.Role `json:"role"`
	NodeCount      int          `json:"node_count"`
	ReachableNodes int          `json:"reachable_nodes"`
	// UnknownShards lists the shards without a reachable leader. Unless it is
	// empty, the backlog is unknown.
	UnknownShards []topology.ShardID `json:"unknown_shards"`
	// DegradedShards counts the shards with a replica on an unreachable node.
	DegradedShards int  `json:"degraded_shards"`
	Rebuilding     bool `json:"rebuilding"`
	// RestoringShards are being reconciled with the other cluster. They count as unknown.
	RestoringShards []topology.ShardID `json:"restoring_shards"`
	control.Health

	Packs *PackStatus `json:"packs"`

	// Traffic needs an earlier GetStatus on the same Client.
	Traffic *Traffic `json:"traffic"`

	Backlog
	// LastReportedBacklog stands in for Backlog while that is unknown.
	LastReportedBacklog *ReportedBacklog `json:"last_reported_backlog,omitempty"`
	// BacklogByEpoch has an entry for each epoch with unshipped changes. Epoch 0
	// is the copy to a rebuilt cluster.
	BacklogByEpoch []EpochBacklog `json:"backlog_by_epoch"`
	// ShippedThroughEpoch is the highest epoch whose end every shard's shipped
	// version has passed. The control group records a drain shortly afterwards.
	ShippedThroughEpoch *object.Epoch `json:"shipped_through_epoch"`
}

// Backlog measures the changes that the other cluster has yet to merge.
type Backlog struct {
	BacklogObjects    *int64   `json:"backlog_objects"`
	BacklogBytes      *int64   `json:"backlog_bytes"`
	BacklogAgeSeconds *float64 `json:"backlog_age_seconds"` // Of the oldest change.
	// The rates and SecondsLeft need an earlier GetStatus on the same Client.
	// SecondsLeft is also unknown while the backlog does not shrink.
	ObjectsPerSecond *float64 `json:"objects_per_second"`
	BytesPerSecond   *float64 `json:"bytes_per_second"`
	SecondsLeft      *float64 `json:"seconds_left"`
}

// EpochBacklog is the part of a backlog that was written in one epoch.
type EpochBacklog struct {
	Epoch object.Epoch `json:"epoch"`
	Backlog
	SettledObjects int64 `json:"settled_objects"`
}

// NodeStatus describes one process.
type NodeStatus struct {
	ID             topology.NodeID `json:"id"`
	FailureDomain  string          `json:"failure_domain"`
	IsControlVoter bool            `json:"is_control_voter"`
	IsLeaving      bool            `json:"is_leaving"`
	IsReachable    bool            `json:"is_reachable"`
	Error          string          `json:"error,omitempty"`
	// The remaining fields are zero unless IsReachable is set.
	Role      control.Role `json:"role,omitempty"`
	LedShards int          `json:"led_shards"`
	NodeUsage
}

// NodeUsage is what a node reports about itself.
type NodeUsage struct {
	Release            string  `json:"release"`
	Replicas           int     `json:"replicas"`
	RecoveringReplicas int     `json:"recovering_replicas"`
	IsControlLeader    bool    `json:"is_control_leader"`
	IsDiskFull         bool    `json:"is_disk_full"`
	LostBodies         int     `json:"lost_bodies"` // Corrupt in this node's log, with no copy found so far.
	CPUSeconds         float64 `json:"cpu_seconds"`
	PeakMemoryBytes    uint64  `json:"peak_memory_bytes"`
	// Disks lists the pack disks. For an unreachable node it has their IDs and directories.
	Disks []disk.Status `json:"disks,omitempty"`
}

// GetStatus asks every node and combines the answers. It fails only if no node answers.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) {
	taken, err := c.takeSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recent = append(c.recent, taken)
	for len(c.recent) > 1 && (time.Since(c.recent[1].takenAt) >= rateWindow || taken.takenAt.Sub(c.recent[0].takenAt) > maxRateWindow) {
		c.recent = slices.Delete(c.recent, 0, 1)
	}
	return buildStatus(c.recent), nil
}

// IsSettled reports whether every earlier epoch is drained and both backlogs are known to be empty.
func (s *Status) IsSettled() bool {
	for _, cluster := range s.Clusters {
		if cluster.BacklogObjects == nil || *cluster.BacklogObjects > 0 || cluster.Rebuilding {
			return false
		}
	}
	return len(s.UndrainedEpochs) == 0
}

// buildStatus describes the last of the recent snapshots.
func buildStatus(recent []*snapshot) *Status {
	taken := recent[len(recent)-1]
	current := taken.deployment
	epochs := control.Configuration{Epochs: current.Epochs}
	status := &Status{
		Epoch:           current.Epoch,
		Primary:         topology.GetOwner(current.Epoch),
		Pending:         current.Pending,
		UndrainedEpochs: epochs.ListEpochs(control.EpochUndrained),
		AbandonedEpochs: epochs.ListEpochs(control.EpochAbandoned),
		Epochs:          current.Epochs,
		ShardCount:      current.ShardCount,
		ClusterVersion:  current.ClusterVersion,
		Clusters:        map[topology.Site]*ClusterStatus{},
	}
	for _, node := range current.Nodes {
		status.Nodes = append(status.Nodes, buildNodeStatus(taken, node))
	}
	for _, cluster := range topology.Clusters {
		status.Clusters[cluster] = buildClusterStatus(taken, cluster)
		status.Clusters[cluster].Packs = buildPackStatus(taken, cluster)
		fillBacklog(status.Clusters[cluster], recent, cluster)
		status.Clusters[cluster].Traffic = measureTraffic(recent[0], taken, cluster)
	}
	return status
}

func buildNodeStatus(taken *snapshot, node topology.Node) NodeStatus {
	status := NodeStatus{
		ID:             node.ID,
		FailureDomain:  node.FailureDomain,
		IsControlVoter: slices.Contains(taken.deployment.Voters, node.ID),
		IsLeaving:      slices.Contains(taken.deployment.Leaving, node.ID),
	}
	received := taken.answers[node.ID]
	if received.err != nil {
		status.Error, status.Disks = received.err.Error(), taken.deployment.completeDisks(node.ID, nil)
		return status
	}
	status.IsReachable, status.LedShards, status.NodeUsage = true, len(received.report.Shards), received.report.Usage
	status.Disks = taken.deployment.completeDisks(node.ID, status.Disks)
	if node.ID.GetSite() != topology.Witness {
		status.Role = received.report.Role
	}
	return status
}

func buildClusterStatus(taken *snapshot, cluster topology.Site) *ClusterStatus {
	current := taken.deployment
	status := &ClusterStatus{Rebuilding: current.Clusters[cluster].Rebuilding, UnknownShards: taken.listUnknownShards(cluster)}
	status.RestoringShards, status.Health = current.Clusters[cluster].ListRestoringShards(), current.Clusters[cluster].Health
	if len(status.UnknownShards) > 0 {
		status.LastReportedBacklog = taken.findReportedBacklog(cluster)
	}
	hasLease := false
	for _, node := range current.Nodes {
		if node.ID.GetSite() != cluster {
			continue
		}
		status.NodeCount++
		if received := taken.answers[node.ID]; received.err == nil {
			status.ReachableNodes++
			hasLease = hasLease || received.report.Role == control.RolePrimary
		}
	}
	switch {
	case status.ReachableNodes == 0:
	case cluster != topology.GetOwner(current.Epoch):
		status.Role = control.RoleStandby
	case hasLease:
		status.Role = control.RolePrimary
	default:
		status.Role = control.RoleFenced
	}
	for _, replicas := range current.Clusters[cluster].Placement {
		if slices.ContainsFunc(replicas, func(id topology.NodeID) bool { return taken.answers[id].err != nil }) {
			status.DegradedShards++
		}
	}
	return status
}

func (s *snapshot) listUnknownShards(cluster topology.Site) []topology.ShardID {
	unknown := []topology.ShardID{}
	for id := range topology.ShardID(s.deployment.ShardCount) {
		if _, found := s.shards[cluster][id]; !found {
			unknown = append(unknown, id)
		}
	}
	return unknown
}
