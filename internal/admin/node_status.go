package admin

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/maintenance/encryption"
	"github.com/epochstore/epochstore/internal/maintenance/erasure"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/storage/scrub"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/topology"
)

// NodeStatus describes one process.
type NodeStatus struct {
	ID               topology.NodeID `json:"id"`
	FailureDomain    string          `json:"failure_domain"`
	AdminAddress     string          `json:"admin_address"`
	IsControlVoter   bool            `json:"is_control_voter"`
	ControlVotes     int             `json:"control_votes"`
	IsVoterLagging   bool            `json:"is_voter_lagging,omitempty"` // The control leader finds it silent or behind.
	IsLeaving        bool            `json:"is_leaving"`
	AssignedReplicas int             `json:"assigned_replicas"`
	IsReachable      bool            `json:"is_reachable"`
	Error            string          `json:"error,omitempty"`
	// The remaining fields are zero unless IsReachable is set.
	Role             controlrpc.Role `json:"role,omitempty"`
	LedShards        int             `json:"led_shards"`
	CompleteReplicas int             `json:"complete_replicas"` // Of the assigned ones.
	// FailedLinks lists the other reachable nodes with which it has had no direct connection in both directions for several seconds.
	FailedLinks []topology.NodeID `json:"failed_links,omitempty"`
	NodeUsage
}

// NodeUsage is what a node reports about itself. Its counters start with the process.
type NodeUsage struct {
	Release            string `json:"release"`
	Replicas           int    `json:"replicas"`
	RecoveringReplicas int    `json:"recovering_replicas"`
	StaleReplicas      int    `json:"stale_replicas,omitempty"`    // Of the recovering ones: their whole group lacks committed entries.
	DivergedReplicas   int    `json:"diverged_replicas,omitempty"` // Of the recovering ones: they hold committed writes that their group lacks.
	RestoredReplicas   int    `json:"restored_replicas,omitempty"` // They are on a copy of the disk, and not yet verified.
	IsControlLeader    bool   `json:"is_control_leader"`
	// IsControlRolledBack means that the node, as the control leader, lacked a revision that another has adopted.
	IsControlRolledBack bool `json:"is_control_rolled_back,omitempty"`
	// IsAwaitingBootstrap means that every initial node is empty, and the node has no permission to start a new deployment.
	IsAwaitingBootstrap bool `json:"is_awaiting_bootstrap,omitempty"`
	// AwaitedClusters must answer before the node, a restarted control voter, serves as the leader.
	AwaitedClusters []topology.Site `json:"awaited_clusters,omitempty"`
	// LostControlStates names the directories in which the node keeps control states that its group has lost.
	LostControlStates []string `json:"lost_control_states,omitempty"`
	// ViewAgeSeconds is the time since the node last reached the control group.
	ViewAgeSeconds  *float64 `json:"view_age_seconds"`
	IsRefusingReads bool     `json:"is_refusing_reads"`

	History      HistorySummary    `json:"history,omitzero"`
	RefusedPeers []topology.NodeID `json:"refused_peers,omitempty"` // They have recently dialed with another history.

	IsDiskFull        bool   `json:"is_disk_full"`
	RefusedWrites     string `json:"refused_writes,omitempty"` // Those that IsDiskFull affects.
	IsSpaceLow        bool   `json:"is_space_low,omitempty"`   // The log's disk or the cluster's pack disks are nearly full, or full.
	LogAvailableBytes uint64 `json:"log_available_bytes"`
	LogBytes          uint64 `json:"log_bytes"`
	LogWrittenBytes   uint64 `json:"log_written_bytes"`
	CorruptBodies     uint64 `json:"corrupt_bodies"`
	LostBodies        int    `json:"lost_bodies"` // Corrupt in this node's log, with no copy found so far.
	RetryingObjects   int    `json:"retrying_objects"`

	LogScrub   scrub.State       `json:"log_scrub"`
	Erasure    erasure.Status    `json:"erasure"`
	Encryption encryption.Status `json:"encryption,omitzero"`

	CPUSeconds          float64              `json:"cpu_seconds"`
	MemoryBytes         uint64               `json:"memory_bytes"` // Resident. It is zero on systems other than Linux.
	PeakMemoryBytes     uint64               `json:"peak_memory_bytes"`
	CertificateExpiries map[string]time.Time `json:"certificate_expiries,omitempty"`
	// Disks lists the pack disks. For an unreachable node it has their IDs and directories.
	Disks []disk.Status `json:"disks,omitempty"`
}

// GetUsage describes this node's replicas and resources.
func (s *Server) GetUsage() NodeUsage {
	space, log, store := s.options.Log.GetSpace(), s.options.Log.GetStatistics(), s.options.Store.GetStatistics()
	usage := NodeUsage{
		Release:             release.GetName(),
		History:             summarizeHistory(s.options.Control.GetConfiguration()),
		IsControlRolledBack: s.options.Control.IsGroupRolledBack(),
		IsAwaitingBootstrap: s.options.Control.IsAwaitingBootstrap(),
		AwaitedClusters:     s.options.Control.ListAwaitedClusters(),
		LostControlStates:   s.options.Control.ListLostStates(),
		RefusedPeers:        s.options.Transport.ListRefusedPeers(),
		IsDiskFull:          space.GetShortage() != segmentlog.ShortageNone,
		RefusedWrites:       describeShortage(space.GetShortage()),
		LogAvailableBytes:   space.AvailableBytes,
		LogBytes:            log.SizeBytes,
		LogWrittenBytes:     log.WrittenBytes,
		CorruptBodies:       store.CorruptBodyCount,
		LostBodies:          store.LostBodyCount,
		LogScrub:            store.Scrub,
		Erasure:             s.options.GetErasureStatus(),
		Encryption:          s.options.GetEncryptionStatus(),
		CertificateExpiries: s.options.GetCertificateExpiries(),
	}
	if age, isKnown := s.options.Control.GetConfigurationAge(); isKnown {
		usage.ViewAgeSeconds = new(age.Seconds())
	}
	if s.options.Disks != nil {
		usage.Disks, usage.IsSpaceLow = s.options.Disks.ListStatuses(), s.options.IsSpaceLow()
		usage.IsRefusingReads = s.options.Control.IsRefusingReads()
		usage.RetryingObjects = s.options.Replication.GetStatistics().RetryingObjects
	}
	usage.CPUSeconds, usage.MemoryBytes, usage.PeakMemoryBytes = s.options.GetProcessUsage()
	for _, group := range s.options.Host.ListGroups() {
		status := group.GetStatus()
		if status.Recovering || status.IsStale {
			usage.RecoveringReplicas++
		}
		if status.IsRestored {
			usage.RestoredReplicas++
		}
		if status.HasLostWrites {
			usage.DivergedReplicas++
		} else if status.IsStale {
			usage.StaleReplicas++
		}
		if group.GetID().IsControl() {
			usage.IsControlLeader = usage.IsControlLeader || status.IsLeader
		} else {
			usage.Replicas++
		}
	}
	return usage
}

// listCompleteReplicas returns the shards of which this node is a voter that has caught up.
func (s *Server) listCompleteReplicas() (shards []topology.ShardID) {
	for _, group := range s.options.Host.ListGroups() {
		status := group.GetStatus()
		isVoter := slices.Contains(status.Voters, s.options.Transport.GetSelf())
		if !group.GetID().IsControl() && isVoter && !status.Recovering && !status.IsStale && !status.IsCatchingUp {
			shards = append(shards, topology.ShardID(group.GetID()))
		}
	}
	return shards
}

func (s *Server) listLaggingReplicas() map[topology.ShardID][]topology.NodeID {
	lagging := map[topology.ShardID][]topology.NodeID{}
	for _, group := range s.options.Host.ListGroups() {
		if voters := group.GetStatus().LaggingVoters; len(voters) > 0 && !group.GetID().IsControl() {
			lagging[topology.ShardID(group.GetID())] = voters
		}
	}
	return lagging
}

// hasCompleteReplica needs the word of both node and the shard's leader. Only the leader can tell that a replica has fallen behind since its start.
func (s *snapshot) hasCompleteReplica(node topology.NodeID, id topology.ShardID) bool {
	if state, hasLeader := s.shards[node.GetSite()][id]; hasLeader && slices.Contains(s.responses[state.leader].report.LaggingReplicas[id], node) {
		return false
	}
	received, found := s.responses[node]
	return found && received.err == nil && slices.Contains(received.report.CompleteReplicas, id)
}

func buildNodeStatus(taken *snapshot, node topology.Node) NodeStatus {
	group := taken.findControlGroup()
	status := NodeStatus{
		ID:             node.ID,
		FailureDomain:  node.FailureDomain,
		AdminAddress:   node.AdminAddress,
		IsControlVoter: slices.Contains(group.Voters.Nodes, node.ID),
		ControlVotes:   group.Voters.CountVotes(func(voter topology.NodeID) bool { return voter == node.ID }),
		IsVoterLagging: slices.Contains(group.LaggingVoters, node.ID),
		IsLeaving:      slices.Contains(taken.deployment.Leaving, node.ID),
	}
	received := taken.responses[node.ID]
	if status.IsReachable = received.err == nil; status.IsReachable {
		status.LedShards, status.NodeUsage = len(received.report.Shards), received.report.Usage
		status.FailedLinks = taken.listFailedLinks(node.ID)
	} else {
		status.Error = received.err.Error()
	}
	status.Disks = taken.deployment.completeDisks(node.ID, status.Disks)
	if node.ID.GetSite() == topology.Witness {
		return status
	}
	status.Role = received.report.Role
	for id, replicas := range taken.deployment.Clusters[node.ID.GetSite()].Placement {
		if !slices.Contains(replicas, node.ID) {
			continue
		}
		if status.AssignedReplicas++; taken.hasCompleteReplica(node.ID, topology.ShardID(id)) {
			status.CompleteReplicas++
		}
	}
	return status
}

func (s *Status) listNodes(site topology.Site) (nodes []*NodeStatus) {
	for index := range s.Nodes {
		if node := &s.Nodes[index]; node.ID.GetSite() == site {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// DiskTotals summarizes the pack disks of a cluster. Its sizes and ScrubProgress cover the working ones.
type DiskTotals struct {
	DiskCount      int      `json:"disk_count"`
	WorkingDisks   int      `json:"working_disks"`
	AvailableBytes uint64   `json:"available_bytes"`
	ScrubProgress  *float64 `json:"scrub_progress"` // The mean of the current passes, from 0 to 1.
}

func sumDisks(nodes []*NodeStatus) (totals DiskTotals) {
	progressSum := 0.0
	for _, node := range nodes {
		for _, d := range node.Disks {
			if totals.DiskCount++; !d.State.IsLost() && d.State != disk.StateUnreachable {
				totals.WorkingDisks++
				totals.AvailableBytes += d.AvailableBytes
				progressSum += d.Scrub.Progress
			}
		}
	}
	if totals.WorkingDisks > 0 {
		totals.ScrubProgress = new(progressSum / float64(totals.WorkingDisks))
	}
	return totals
}
