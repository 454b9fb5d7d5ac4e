// Package control holds what both clusters must agree on: the epoch record,
// membership, placement, buckets and users.
//
// The state is one Configuration, replicated by a Raft group with voters in
// both clusters and at the witness. This package has its commands, its state
// machine and its stored formats, and does no network I/O. Package controlrpc
// distributes it and holds the leases. Decisions that depend on time or on the
// health of nodes are made in package coordinator.
package control

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// Configuration is a snapshot of the control state. It is immutable once published.
type Configuration struct {
	FormatVersion  int                    `json:"format_version"`
	ClusterVersion release.ClusterVersion `json:"cluster_version"`
	// HistoryID is random, and is chosen when the first control group is seeded. See GetHistoryID.
	HistoryID string `json:"history_id,omitempty"`
	// HistoryStartedAt is the wall-clock time at which HistoryID was chosen. It is only shown to operators.
	HistoryStartedAt time.Time `json:"history_started_at,omitzero"`
	// Revision rises with every change.
	Revision uint64 `json:"revision"`
	// ChangedAt is the wall-clock time of the change that has Revision, from release.VersionSettledKeys. See GetStateDate.
	ChangedAt time.Time `json:"changed_at,omitzero"`
	// TermStarts lists the latest Raft terms that have created a Revision, from release.VersionSettledKeys.
	TermStarts []TermStart `json:"term_starts,omitempty"`
	// TopologyRevision is the Revision of the last change that was not to the catalog or to BacklogSummaries alone.
	TopologyRevision uint64 `json:"topology_revision"`
	// CatalogRevision rises with every change to Catalog.
	CatalogRevision uint64 `json:"catalog_revision"`

	// Epoch is the most recently activated epoch. Its owner is the primary.
	Epoch object.Epoch `json:"epoch"`
	// Pending is the next epoch while it awaits activation. No lease is granted
	// or renewed while it is set.
	Pending *EpochRecord `json:"pending,omitempty"`
	// Forwarding is set briefly after a switchover. The old primary's nodes
	// then hold leases too, and send requests to the new primary's shards.
	Forwarding bool `json:"forwarding,omitempty"`
	// HasServed is set once a primary has led every shard. Until then a silent
	// primary is still being installed, and no automatic failover occurs.
	HasServed bool `json:"has_served,omitempty"`
	// SkipsEpochs is set from a forced failover until the next activation.
	SkipsEpochs bool `json:"skips_epochs,omitempty"`
	// Epochs lists the activated and the skipped epochs in order; the last one is Epoch.
	Epochs []EpochRecord `json:"epochs"`
	// DrainedThrough is the highest epoch such that neither it nor an earlier
	// one is undrained. It is below Epoch.
	DrainedThrough object.Epoch `json:"drained_through"`
	// BacklogSummaries holds, for a cluster whose drain has stalled, the keys that it has yet to ship.
	BacklogSummaries map[topology.Site]object.BacklogSummary `json:"backlog_summaries,omitempty"`

	ShardCount int                        `json:"shard_count"`
	Nodes      []topology.Node            `json:"nodes"` // Sorted by ID.
	Clusters   map[topology.Site]*Cluster `json:"clusters"`
	// Leaving lists the members of Nodes that are removed once they hold no replica.
	Leaving []topology.NodeID `json:"leaving,omitempty"`
	// Retired lists removed nodes. Their IDs are never reused.
	Retired []topology.NodeID `json:"retired,omitempty"`
	// Disks lists the pack disks of the members, by node and directory.
	Disks []Disk `json:"disks,omitempty"`

	// Forks holds, for each earlier generation of the control group, the last
	// CatalogRevision that the forced failover which replaced or skipped it kept.
	Forks []uint64 `json:"forks,omitempty"`
	// ForcedConflicts lists the forced failovers that this group learned of only by a merge.
	ForcedConflicts []ForcedConflict `json:"forced_conflicts,omitempty"`
	// RecoveredBuckets lists the buckets that RecoverBuckets took over from replaced control groups.
	RecoveredBuckets []object.BucketID `json:"recovered_buckets,omitempty"`
	// RevivedBuckets lists the buckets that a replaced control group had deleted.
	RevivedBuckets []RevivedBucket `json:"revived_buckets,omitempty"`
	// RecentDeletions is kept from cluster version 3.
	RecentDeletions RecentDeletions `json:"recent_deletions,omitzero"`
	// MergedRevisions and MergedCatalogRevisions say how much of each replaced control group this one includes.
	MergedRevisions        RevisionVector `json:"merged_revisions,omitempty"`
	MergedCatalogRevisions RevisionVector `json:"merged_catalog_revisions,omitempty"`
	// ChangeRevisions holds the Revision of the last change to each register, in any control group.
	ChangeRevisions map[RegisterName]uint64 `json:"change_revisions,omitempty"`
	// SeedWatermarks carries the watermarks of a replaced control group to the first leader of the new one. It is never logged.
	SeedWatermarks NodeWatermarks `json:"seed_marks,omitempty"`
	// SeedBacklogs does the same for the Backlogs in a recovery, whose primary may never report again.
	SeedBacklogs *Backlogs `json:"seed_backlogs,omitempty"`
	// AwaitedNodes missed the last forced failover, and have yet to transfer the watermarks of the cluster that it took for stopped.
	AwaitedNodes []topology.NodeID `json:"awaited_nodes,omitempty"`
	// TransferredNodes have transferred those watermarks before they were members. A node transfers once, so no merge awaits them again.
	TransferredNodes []topology.NodeID `json:"transferred_nodes,omitempty"`
	// SupersededWitnesses were added by a replaced control group, while this one chose another. They are retired after their transfer.
	SupersededWitnesses []topology.NodeID `json:"superseded_witnesses,omitempty"`
	// Voters is the desired membership of the control group, and InitialVoters
	// the membership with which this generation started.
	Voters        []topology.NodeID `json:"voters"`
	InitialVoters []topology.NodeID `json:"initial_voters"`
	// IsWitnessWeighted is that of the multiraft.VoterSet of Voters. InitialVoters have one vote each.
	IsWitnessWeighted bool `json:"is_witness_weighted,omitempty"`
	// DepartingVoters are no longer in Voters, but may still be in the Raft group.
	DepartingVoters []topology.NodeID `json:"departing_voters,omitempty"`

	// Catalog is nil on an operator. It is stored and sent row by row.
	*Catalog `json:"-"`
	// RevocationRevision is the CatalogRevision at which an access key was last removed, a user suspended, or a bucket's permissions changed.
	RevocationRevision uint64 `json:"revocation_revision,omitempty"`
	// IsEncrypted means that no member has had plaintext on its disks since some revision, and that only nodes with a master key may run. It is never cleared.
	IsEncrypted bool `json:"is_encrypted,omitempty"`
	// SecretsKeyID names the key ring that encrypts secrets. It is empty while a deployment of release 1.0.0 has none.
	SecretsKeyID string `json:"secrets_key_id,omitempty"`
	// EncryptionKeyID names the key of that ring that encrypts new secrets. It is zero until the first rotation.
	EncryptionKeyID pki.KeyID `json:"encryption_key_id,omitempty"`

	// CertificateRevocations only grows. AuditCounts holds the number of entries that each class has ever had.
	CertificateRevocations []pki.Revocation       `json:"certificate_revocations,omitempty"`
	AuditCounts            map[auditClass]uint64  `json:"audit_counts,omitempty"`
	OperatorCertificates   []pki.OperatorIdentity `json:"operator_certificates,omitempty"`

	NotificationTargets map[string]*NotificationTarget `json:"notification_targets,omitempty"` // By name.

	Imports map[object.BucketID]*Import `json:"imports,omitempty"` // The open ones.
	// ImportRevision is the CatalogRevision at which an import was last opened or closed.
	ImportRevision uint64 `json:"import_revision,omitempty"`

	Settings Settings `json:"settings"`
}

// Cluster is the part of a Configuration that describes one cluster.
type Cluster struct {
	// Incarnation starts at 1 and rises when the cluster is rebuilt from nothing.
	Incarnation uint32 `json:"incarnation"`
	// ForcedIncarnation is nonzero if the cluster was promoted by a forced failover from disks that may have been old, or had Reconciling set.
	// As after a restore, the peer then offers every record again, but the shards serve meanwhile.
	ForcedIncarnation uint32 `json:"forced_incarnation,omitempty"`
	// Reconciling is set if no watermark can show whether the cluster's disks are old, until every shard is
	// reconciled for ForcedIncarnation. Meanwhile only a forced failover promotes the cluster.
	Reconciling bool `json:"reconciling,omitempty"`
	// Rebuilding is set until the peer has copied every record to this
	// Incarnation. Meanwhile the cluster neither serves nor can be promoted.
	Rebuilding bool `json:"rebuilding,omitempty"`
	// Placement lists the desired replicas of each shard, preferred leader first.
	Placement [][]topology.NodeID `json:"placement"`
	// InitialPlacement is the Placement with which this Incarnation started.
	InitialPlacement [][]topology.NodeID `json:"initial_placement"`
	// Departing names, for each shard that is being moved, the replicas that are
	// no longer in Placement but may still be in the Raft group.
	Departing map[topology.ShardID][]topology.NodeID `json:"departing,omitempty"`
	// Repairing lists the shards in Departing that are moved because a node is unreachable.
	Repairing []topology.ShardID `json:"repairing,omitempty"`
	// Restores holds the latest restore of each shard that had one in this Incarnation.
	Restores map[topology.ShardID]ShardRestore `json:"restores,omitempty"`
	Health   Health                            `json:"health,omitzero"`
	// BodyWriteOffs lists the shards whose restore or rebuild does not wait for bodies that the peer cannot read.
	BodyWriteOffs []topology.ShardID `json:"body_write_offs,omitempty"`
	// UnfencedDeletions covers the deleted buckets whose fence may be missing from
	// some shard, because the cluster was an unreachable standby.
	UnfencedDeletions DeletionRange `json:"unfenced_deletions,omitzero"`
	// CopyCounts holds the number of retained copies that each shard last reported as a standby, unless that is zero.
	CopyCounts map[topology.ShardID]int64 `json:"copy_counts,omitempty"`
	// AreCopiesCounted is set once every shard has reported for CopyCounts. Until then, a missing entry does not mean zero.
	AreCopiesCounted bool `json:"are_copies_counted,omitempty"`
	// LostResults holds the drained epochs whose counts and lists of keys each shard lost in a restore or rebuild.
	LostResults map[topology.ShardID]EpochRange `json:"lost_results,omitempty"`
	// HoldPositions holds what each shard with held copies last reported, at HoldsRecordedAt or before.
	HoldPositions   map[topology.ShardID]HoldPosition `json:"hold_positions,omitempty"`
	HoldsRecordedAt time.Time                         `json:"holds_recorded_at,omitzero"`
	// LostHoldEpoch is the highest epoch of which a restore or rebuild has written off held copies.
	LostHoldEpoch object.Epoch `json:"lost_hold_epoch,omitempty"`
}

// DefaultMinDrainRate is the initial and the lowest Settings.MinDrainRate. It guarantees that a drain ends.
const DefaultMinDrainRate = 1000

// The default and the lowest value of Settings.GetErasureDeadline.
const (
	DefaultErasureDeadline = 24 * time.Hour
	MinErasureDeadline     = 10 * time.Minute
)

// GetErasureDeadline returns the time after which no disk holds anything of a deleted object.
func (s Settings) GetErasureDeadline() time.Duration {
	return cmp.Or(s.ErasureDeadline, DefaultErasureDeadline)
}

// DefaultRetention is the default of Settings.GetRetention.
const DefaultRetention = 7 * 24 * time.Hour

// GetRetention returns how long superseded changes and the list of drained keys are kept.
func (s Settings) GetRetention() time.Duration { return cmp.Or(s.Retention, DefaultRetention) }

// DefaultMaxFailoverLag is the default of Settings.GetMaxFailoverLag.
const DefaultMaxFailoverLag = 15 * time.Minute

// GetMaxFailoverLag returns the age of the primary's oldest unshipped change above which
// the standby is not promoted automatically.
func (s Settings) GetMaxFailoverLag() time.Duration {
	return cmp.Or(s.MaxFailoverLag, DefaultMaxFailoverLag)
}

// GetPrimary returns the cluster that owns Epoch.
func (c *Configuration) GetPrimary() topology.Site { return topology.GetOwner(c.Epoch) }

// GetNode returns the member with the given ID.
func (c *Configuration) GetNode(id topology.NodeID) (topology.Node, bool) {
	index := slices.IndexFunc(c.Nodes, func(node topology.Node) bool { return node.ID == id })
	if index < 0 {
		return topology.Node{}, false
	}
	return c.Nodes[index], true
}

// ListNodes returns the members at site.
func (c *Configuration) ListNodes(site topology.Site) []topology.Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node topology.Node) bool { return node.ID.GetSite() != site })
}

// ListNodeIDs returns the IDs of the members at the given sites.
func (c *Configuration) ListNodeIDs(sites ...topology.Site) []topology.NodeID {
	var ids []topology.NodeID
	for _, node := range c.Nodes {
		if slices.Contains(sites, node.ID.GetSite()) {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

// ListMemberIDs returns the IDs of the members at all sites.
func (c *Configuration) ListMemberIDs() []topology.NodeID {
	return c.ListNodeIDs(topology.ClusterA, topology.ClusterB, topology.Witness)
}

// GetReplicas returns the desired replicas of shard in cluster, preferred
// leader first. The caller must not modify the result.
func (c *Configuration) GetReplicas(cluster topology.Site, shard topology.ShardID) []topology.NodeID {
	return c.Clusters[cluster].Placement[shard]
}

// IsMember reports whether node is in Nodes.
func (c *Configuration) IsMember(node topology.NodeID) bool {
	_, found := c.GetNode(node)
	return found
}

// clone returns a copy that a command may modify. It shares the Catalog until changeCatalog.
func (c *Configuration) clone() (*Configuration, error) {
	encoded, err := json.Marshal(c)
	if err != nil {
		return nil, fmt.Errorf("encode control configuration: %w", err)
	}
	clone := &Configuration{Catalog: c.Catalog}
	return clone, json.Unmarshal(encoded, clone)
}

// IsRetired reports whether node was removed from the deployment.
func (c *Configuration) IsRetired(node topology.NodeID) bool { return slices.Contains(c.Retired, node) }

// HasDataOn reports whether node is a member of a cluster that is not being rebuilt.
func (c *Configuration) HasDataOn(node topology.NodeID) bool {
	cluster := c.Clusters[node.GetSite()]
	return cluster != nil && !cluster.Rebuilding && c.IsMember(node)
}

// GrantsLease reports whether node may hold a lease for the current epoch.
func (c *Configuration) GrantsLease(node topology.NodeID) bool {
	return c.HasDataOn(node) && c.Pending == nil && (c.GetPrimary() == node.GetSite() || c.Forwarding)
}
