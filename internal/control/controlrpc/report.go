package controlrpc

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// pollInterval is the pause between PollShards' requests to one node.
const pollInterval = 15 * time.Millisecond

// NodeReport describes a node's lease and the shards that it leads.
type NodeReport struct {
	IsLeased  bool                `json:"is_leased"`
	Shards    []ShardReport       `json:"shards"`
	Disk      DiskUsage           `json:"disk"`
	Latencies multiraft.Latencies `json:"latencies,omitzero"`
	// HoldsForwarding is set while a request that Client.HoldForwarding accepted is running.
	HoldsForwarding bool `json:"holds_forwarding,omitempty"`
	// FailedLinks is Client.ListFailedLinks.
	FailedLinks []topology.NodeID `json:"failed_links,omitempty"`

	MaxClusterVersion release.ClusterVersion `json:"max_cluster_version"`
	SecretsKeyID      string                 `json:"secrets_key_id,omitempty"`
	HasNoPlaintext    bool                   `json:"has_no_plaintext,omitempty"`
}

// DiskUsage describes the disk that holds a node's replicas.
type DiskUsage struct {
	ReplicaBytes uint64 `json:"replica_bytes"` // Of the log and the index.
	FreeBytes    uint64 `json:"free_bytes"`    // Beyond the reserve. Uploads are refused at zero.
}

// ShardReport is a leader's view of its shard.
type ShardReport struct {
	Shard        topology.ShardID  `json:"shard"`
	Term         uint64            `json:"term"`
	Voters       []topology.NodeID `json:"voters"`
	TargetVoters []topology.NodeID `json:"target_voters"` // See multiraft.Status.
	Version      object.Version    `json:"version"`
	Shipped      object.Version    `json:"shipped"`
	Stable       object.Version    `json:"stable,omitzero"`
	Backlog      control.Backlog   `json:"backlog,omitzero"`
	CopyCount    int64             `json:"copy_count,omitempty"` // Of retained copies.
	// HoldPosition is zero unless the shard has held copies.
	HoldPosition control.HoldPosition `json:"hold_position,omitzero"`
	// RestoredIncarnation is the Incarnation of the shard's latest restore, or zero.
	RestoredIncarnation uint32 `json:"restored_incarnation,omitempty"`
	// ReconciledIncarnation is the latest incarnation, restored or forced, whose reconciliation has finished, or zero.
	ReconciledIncarnation uint32 `json:"reconciled_incarnation,omitempty"`
	// CopiedIncarnation is the incarnation of the other cluster that has a
	// complete copy of the shard, or zero while a copy is in progress.
	CopiedIncarnation uint64 `json:"copied_incarnation"`
	// BacklogSummary is nil unless the shard's drain has stalled.
	BacklogSummary *object.BacklogSummary `json:"backlog_summary,omitempty"`

	// These are the fields of shard.Status, in Unix seconds.
	LatestDate            int64                  `json:"latest_date,omitempty"`
	LatestDateBeforeEpoch int64                  `json:"latest_date_before_epoch,omitempty"`
	EarlierDates          map[object.Epoch]int64 `json:"earlier_dates,omitempty"`
}

// GetLatestDate bounds, in Unix seconds, the dates that the shard has seen in the epochs up to through.
func (r ShardReport) GetLatestDate(through object.Epoch) int64 {
	if r.Version.Epoch <= through {
		return r.LatestDate
	}
	latestDate := r.LatestDateBeforeEpoch
	for epoch, date := range r.EarlierDates {
		if epoch > through {
			latestDate = min(latestDate, date)
		}
	}
	return latestDate
}

// ShardReports holds the latest report on each shard of one cluster that has a leader.
type ShardReports map[topology.ShardID]ShardReport

// Add keeps the reports of node, except those that a later leader has replaced.
func (r ShardReports) Add(node NodeReport) {
	for _, report := range node.Shards {
		if report.Term >= r[report.Shard].Term {
			r[report.Shard] = report
		}
	}
}

// HoldsForAll reports whether all shardCount shards have a report that satisfies condition.
func (r ShardReports) HoldsForAll(shardCount int, condition func(ShardReport) bool) bool {
	for _, report := range r {
		if !condition(report) {
			return false
		}
	}
	return len(r) == shardCount
}

// GetShippedThrough returns the highest epoch through whose end all shardCount
// shards have shipped. It is zero if a shard has no report.
func (r ShardReports) GetShippedThrough(shardCount int) object.Epoch {
	if len(r) != shardCount {
		return 0
	}
	through := object.Epoch(math.MaxUint32)
	for _, report := range r {
		through = min(through, report.Shipped.GetLastEndedEpoch())
	}
	return through
}

// GetLatestDate returns the highest ShardReport.GetLatestDate.
func (r ShardReports) GetLatestDate(through object.Epoch) (latestDate int64) {
	for _, report := range r {
		latestDate = max(latestDate, report.GetLatestDate(through))
	}
	return latestDate
}

// GetReport returns the current report of node. If sealEpoch is not zero, the
// node first logs it in the shards that it leads, which seals the older epochs.
func (r *Remote) GetReport(ctx context.Context, node topology.NodeID, sealEpoch object.Epoch) (NodeReport, error) {
	return transport.CallJSON[NodeReport](ctx, r.transport, node, transport.LaneControl, methodReportShards, sealEpoch)
}

// PollShards repeats GetReport on every node of cluster until isDone accepts
// the reports or ctx ends. It returns the reports, and whether isDone accepted
// them. A silent node delays only the shards that it leads.
func (r *Remote) PollShards(ctx context.Context, cluster topology.Site, sealEpoch object.Epoch, isDone func(ShardReports) bool) (ShardReports, bool) {
	ctx, cancel := context.WithCancel(ctx)
	var pollers sync.WaitGroup
	defer pollers.Wait()
	defer cancel()

	received := make(chan NodeReport)
	for _, node := range r.GetConfiguration().ListNodeIDs(cluster) {
		pollers.Go(func() {
			for ctx.Err() == nil {
				if report, err := r.GetReport(ctx, node, sealEpoch); err == nil {
					select {
					case received <- report:
					case <-ctx.Done():
					}
				}
				_ = wait.Sleep(ctx, pollInterval)
			}
		})
	}
	reports := ShardReports{}
	for {
		select {
		case report := <-received:
			if reports.Add(report); isDone(reports) {
				return reports, true
			}
		case <-ctx.Done():
			return reports, false
		}
	}
}
