package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/control/placement"
	"github.com/epochstore/epochstore/internal/feed/notify"
	"github.com/epochstore/epochstore/internal/importer"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// Traffic is averaged over rateWindow, or over the time since the previous
// GetStatus if that is longer but within maxRateWindow.
const (
	rateWindow    = 2 * time.Second
	maxRateWindow = time.Minute
)

// Status describes a deployment. A nil pointer, null in JSON, is an unknown value.
type Status struct {
	Diagnosis
	TakenAt time.Time `json:"taken_at"`
	// ViewAgeSeconds is the time since any node that answered last reached the control group.
	ViewAgeSeconds *float64 `json:"view_age_seconds"`
	// IsViewOutdated is set if the observer is cut off from the control group, so that Epoch may have ended.
	IsViewOutdated bool `json:"is_view_outdated"`
	IsLinkDown     bool `json:"is_link_down"`

	Epoch   object.Epoch  `json:"epoch"`
	Primary topology.Site `json:"primary"`
	// Pending is the next epoch during a failover or a switchover.
	Pending *control.EpochRecord `json:"pending,omitempty"`
	// UndrainedEpochs lists the earlier epochs that the control group has not
	// recorded as drained, which takes the evidence of every shard.
	UndrainedEpochs []object.Epoch         `json:"undrained_epochs"`
	AbandonedEpochs []object.Epoch         `json:"abandoned_epochs"`
	Epochs          []control.EpochRecord  `json:"epochs"`
	ShardCount      int                    `json:"shard_count"`
	ClusterVersion  release.ClusterVersion `json:"cluster_version"`
	// IsEncrypted is control.Configuration.IsEncrypted.
	IsEncrypted bool `json:"is_encrypted"`
	// ControlGeneration rises with each forced failover and recovery of the control group.
	ControlGeneration uint32                   `json:"control_generation"`
	ForcedConflicts   []control.ForcedConflict `json:"forced_conflicts,omitempty"`
	// OperatorExpiries holds, by name, when the last registered certificate of each operator expires.
	OperatorExpiries map[string]time.Time `json:"operator_expiries,omitempty"`
	// RevivedBuckets names the deleted buckets that were kept after a forced failover, for their uploads or because they had been created again.
	RevivedBuckets []string                         `json:"revived_buckets,omitempty"`
	Clusters       map[topology.Site]*ClusterStatus `json:"clusters"`
	Nodes          []NodeStatus                     `json:"nodes"`
	// Notifications has an element for each bucket and target, summed over the primary's reachable shards.
	Notifications []notify.Status `json:"notifications,omitempty"`
	// IsNotificationLagPartial says that Notifications lacks some shards of the primary, or the events of an undrained epoch.
	IsNotificationLagPartial bool              `json:"is_notification_lag_partial,omitempty"`
	Imports                  []importer.Status `json:"imports,omitempty"`

	histories []historyGroup
}

// ClusterStatus describes one cluster and its backlog for the other.
type ClusterStatus struct {
	State ClusterState `json:"state"`
	// Role is primary if a node holds a lease, and empty if no node answered.
	Role           controlrpc.Role `json:"role"`
	NodeCount      int             `json:"node_count"`
	ReachableNodes int             `json:"reachable_nodes"`
	// UnknownShards lists the shards without a reachable leader. Unless it is
	// empty, the backlog is unknown.
	UnknownShards []topology.ShardID `json:"unknown_shards"`
	// ShardsByCopyCount counts the shards by the number of their replicas that are reachable and have caught up.
	ShardsByCopyCount [placement.ReplicaCount + 1]int `json:"shards_by_copy_count"`
	// DegradedShards counts the shards that lack such a replica.
	DegradedShards int  `json:"degraded_shards"`
	Rebuilding     bool `json:"rebuilding"`
	// Reconciling is set while the cluster may run on old disks, and lacks a complete copy from the other one.
	Reconciling bool `json:"reconciling,omitempty"`
	// IsReconciliationDeferred means that this copy starts only at cluster version 4.
	IsReconciliationDeferred bool `json:"is_reconciliation_deferred,omitempty"`
	// AwaitedNodes missed a forced failover. The cluster cannot check its disks without them.
	AwaitedNodes []topology.NodeID `json:"awaited_nodes,omitempty"`
	// RestoringShards are being reconciled with the other cluster. They count as unknown.
	RestoringShards []topology.ShardID `json:"restoring_shards"`
	// CopyingShards have yet to complete their copy to the other cluster. Each shard of a new deployment makes one.
	CopyingShards []topology.ShardID `json:"-"`
	control.Health

	Packs  *PackStatus `json:"packs"`
	Disks  DiskTotals  `json:"disks"`
	Copies CopyStatus  `json:"copies"`

	reportedPacks PackStatus // Unlike Packs, it is set even if some shards are unknown.
	// absentReplicas holds the unreachable replica of each shard without a leader that has exactly one.
	absentReplicas map[topology.ShardID]topology.NodeID

	// Traffic needs an earlier GetStatus on the same Client.
	Traffic *Traffic `json:"traffic"`

	Backlog
	// LastReportedBacklog stands in for Backlog while that is unknown.
	LastReportedBacklog *ReportedBacklog `json:"last_reported_backlog,omitempty"`
	// BacklogByEpoch has an entry for each epoch with unshipped changes. Epoch 0
	// is the copy to a rebuilt cluster.
	BacklogByEpoch []EpochBacklog `json:"backlog_by_epoch"`
	// DeferredObjects is the part of the backlog that waits for its content to be shipped.
	DeferredObjects *int64 `json:"deferred_objects"`
	// ShippedCorrections says that the other cluster has merged every delete and edit that needs no body.
	ShippedCorrections *bool `json:"shipped_corrections"`
	// LinkRoundTripSeconds is the shortest that a shard has measured to the other cluster.
	LinkRoundTripSeconds *float64 `json:"link_round_trip_seconds"`
	// SupersededByEpoch counts the shipped objects of which a part lost to a later write.
	SupersededByEpoch map[object.Epoch]int64 `json:"superseded_by_epoch"`
	// ShippedThroughEpoch is the highest epoch whose end every shard's shipped
	// version has passed. The control group records a drain shortly afterwards.
	ShippedThroughEpoch *object.Epoch `json:"shipped_through_epoch"`

	backlogShards []topology.ShardID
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
func (s *Status) IsSettled() bool { return len(s.ListUnsettled()) == 0 }

// ListUnsettled returns a sentence for each condition of IsSettled that does not hold.
func (s *Status) ListUnsettled() (sentences []string) {
	if len(s.UndrainedEpochs) > 0 {
		sentences = append(sentences, fmt.Sprintf("Epochs %v are undrained.", s.UndrainedEpochs))
	}
	for _, site := range topology.Clusters {
		cluster := s.Clusters[site]
		if cluster.BacklogObjects == nil {
			sentences = append(sentences, fmt.Sprintf("Shards %v of %s have no reachable leader.", cluster.UnknownShards, site))
		} else if *cluster.BacklogObjects > 0 {
			sentences = append(sentences, fmt.Sprintf("Shards %v of %s have a backlog of %d objects in state %q, of which %d wait for their content.",
				cluster.backlogShards, site, *cluster.BacklogObjects, cluster.Shipping, *cluster.DeferredObjects))
		}
		if cluster.Rebuilding {
			sentences = append(sentences, fmt.Sprintf("Cluster %s is rebuilding.", site))
		}
	}
	return sentences
}

// buildStatus describes the last of the recent snapshots.
func buildStatus(recent []*snapshot) *Status {
	taken := recent[len(recent)-1]
	current := taken.deployment
	epochs := control.Configuration{Epochs: current.Epochs}
	status := &Status{
		TakenAt:           taken.takenAt.UTC(),
		Epoch:             current.Epoch,
		Primary:           topology.GetOwner(current.Epoch),
		Pending:           current.Pending,
		UndrainedEpochs:   epochs.ListEpochs(control.EpochUndrained),
		AbandonedEpochs:   epochs.ListEpochs(control.EpochAbandoned),
		Epochs:            current.Epochs,
		ShardCount:        current.ShardCount,
		ClusterVersion:    current.ClusterVersion,
		IsEncrypted:       current.IsEncrypted,
		RevivedBuckets:    current.RevivedBuckets,
		OperatorExpiries:  current.OperatorExpiries,
		ControlGeneration: current.Revision.Generation,
		ForcedConflicts:   current.ForcedConflicts,
		Clusters:          map[topology.Site]*ClusterStatus{},
		histories:         taken.groupByHistory(),
	}
	for _, node := range current.Nodes {
		status.Nodes = append(status.Nodes, buildNodeStatus(taken, node))
	}
	status.assessView()
	for _, cluster := range topology.Clusters {
		status.Clusters[cluster] = buildClusterStatus(taken, cluster)
		packs := buildPackStatus(taken, cluster)
		if status.Clusters[cluster].reportedPacks = *packs; len(taken.listUnknownShards(cluster)) == 0 {
			status.Clusters[cluster].Packs = packs
		}
		status.Clusters[cluster].absentReplicas = status.findAbsentReplicas(taken, cluster)
		status.Clusters[cluster].Disks = sumDisks(status.listNodes(cluster))
		status.Clusters[cluster].State = status.deriveClusterState(cluster)
		if status.IsViewOutdated {
			status.Clusters[cluster].LastReportedBacklog = nil // The control group may have later reports.
		}
		status.Clusters[cluster].Traffic = measureTraffic(recent[0], taken, cluster)
	}
	status.IsLinkDown = taken.isLinkDown() && status.Clusters[topology.ClusterA].State != ClusterDown && status.Clusters[topology.ClusterB].State != ClusterDown
	for _, cluster := range topology.Clusters {
		fillBacklog(status.Clusters[cluster], taken, cluster)
		if status.Clusters[cluster.GetPeer()].State == ClusterDown {
			status.Clusters[cluster].markBlocked()
		}
	}
	status.addNotifications(taken)
	status.Imports = current.Imports
	status.Diagnosis = diagnoseStatus(status)
	return status
}

// findAbsentReplicas returns ClusterStatus.absentReplicas.
func (s *Status) findAbsentReplicas(taken *snapshot, cluster topology.Site) map[topology.ShardID]topology.NodeID {
	absentReplicas := map[topology.ShardID]topology.NodeID{}
	for _, id := range s.Clusters[cluster].UnknownShards {
		replicas := taken.deployment.Clusters[cluster].ListPossibleReplicas(id)
		unreachable := slices.DeleteFunc(s.listNodes(cluster), func(node *NodeStatus) bool { return node.IsReachable || !slices.Contains(replicas, node.ID) })
		if len(unreachable) == 1 && len(replicas) >= placement.ReplicaCount {
			absentReplicas[id] = unreachable[0].ID
		}
	}
	return absentReplicas
}

func buildClusterStatus(taken *snapshot, cluster topology.Site) *ClusterStatus {
	current := taken.deployment
	status := &ClusterStatus{Rebuilding: current.Clusters[cluster].Rebuilding, UnknownShards: taken.listUnknownShards(cluster)}
	status.Reconciling, status.IsReconciliationDeferred = current.Clusters[cluster].Reconciling, current.Clusters[cluster].IsReconciliationDeferred()
	status.RestoringShards, status.Health = current.Clusters[cluster].ListRestoringShards(), current.Clusters[cluster].Health
	status.AwaitedNodes, status.Copies = current.AwaitedNodes[cluster], buildCopyStatus(taken, cluster)
	if len(status.UnknownShards) > 0 {
		status.LastReportedBacklog = taken.findReportedBacklog(cluster)
	}
	hasLease := false
	for _, node := range current.Nodes {
		if node.ID.GetSite() != cluster {
			continue
		}
		status.NodeCount++
		if received := taken.responses[node.ID]; received.err == nil {
			status.ReachableNodes++
			hasLease = hasLease || received.report.Role == controlrpc.RolePrimary
		}
	}
	switch {
	case status.ReachableNodes == 0:
	case cluster != topology.GetOwner(current.Epoch):
		status.Role = controlrpc.RoleStandby
	case hasLease:
		status.Role = controlrpc.RolePrimary
	default:
		status.Role = controlrpc.RoleFenced
	}
	for id := range topology.ShardID(current.ShardCount) {
		status.ShardsByCopyCount[taken.countCopies(cluster, id)]++
		if taken.shards[cluster][id].Status.BacklogObjects > 0 {
			status.backlogShards = append(status.backlogShards, id)
		}
		if taken.shards[cluster][id].Status.IsCopying {
			status.CopyingShards = append(status.CopyingShards, id)
		}
	}
	status.DegradedShards = current.ShardCount - status.ShardsByCopyCount[placement.ReplicaCount]
	return status
}

// countCopies returns the number of complete replicas of a shard that answered. A departing one still counts.
func (s *snapshot) countCopies(site topology.Site, id topology.ShardID) (copyCount int) {
	for _, node := range s.deployment.Clusters[site].ListPossibleReplicas(id) {
		if s.hasCompleteReplica(node, id) {
			copyCount++
		}
	}
	return min(copyCount, placement.ReplicaCount)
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
