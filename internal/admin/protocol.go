// Package admin answers an operator's questions about a deployment: its status,
// the record of one object, the outcome of a drain, and whether the clusters agree.
//
// A Server on each node reports what that node knows. A Client asks every node
// and combines the answers, so it needs neither the control group nor a quorum.
package admin

import (
	"cmp"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/feed/notify"
	"github.com/epochstore/epochstore/internal/importer"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/replication"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	methodGetReport = operator.MethodGetNodeReport + iota
	methodGetRecord
	methodReadDrainLog
	methodDigestRange
	methodListRange
	methodRepairKey
	methodPurgePrefix
	methodListRetained
	methodRestoreObject
	methodReadUsage
	methodListBuckets
)

var errNotLeader = transport.NewError(500, "node does not lead the shard")

// revision orders control configurations.
type revision struct {
	Generation uint32
	Revision   uint64
}

func (r revision) isAfter(other revision) bool {
	return cmp.Or(cmp.Compare(r.Generation, other.Generation), cmp.Compare(r.Revision, other.Revision)) > 0
}

// deployment is the part of a control.Configuration that admin needs. It holds no secret.
type deployment struct {
	Revision        revision
	Epoch           object.Epoch
	Pending         *control.EpochRecord
	Epochs          []control.EpochRecord
	ShardCount      int
	Nodes           []topology.Node
	Voters          []topology.NodeID
	Leaving         []topology.NodeID
	Disks           []control.Disk
	Clusters        map[topology.Site]*control.Cluster
	ClusterVersion  release.ClusterVersion
	IsEncrypted     bool `json:",omitempty"`
	Retention       time.Duration
	RevivedBuckets  []string
	ForcedConflicts []control.ForcedConflict            `json:",omitempty"`
	AwaitedNodes    map[topology.Site][]topology.NodeID `json:",omitempty"`

	IsWitnessWeighted bool                 `json:",omitempty"`
	Imports           []importer.Status    `json:",omitempty"`
	OperatorExpiries  map[string]time.Time `json:",omitempty"`
}

func getRevision(configuration *control.Configuration) revision {
	return revision{Generation: configuration.GetGeneration(), Revision: configuration.Revision}
}

func describeDeployment(configuration *control.Configuration) *deployment {
	var revivedBuckets []string
	for _, bucket := range configuration.ListRevivedBuckets(true) {
		revivedBuckets = append(revivedBuckets, bucket.Name)
	}
	awaitedNodes := map[topology.Site][]topology.NodeID{}
	for _, site := range topology.Clusters {
		if nodes := configuration.ListAwaitedNodes(site); len(nodes) > 0 {
			awaitedNodes[site] = nodes
		}
	}
	return &deployment{
		Revision:        getRevision(configuration),
		Epoch:           configuration.Epoch,
		Pending:         configuration.Pending,
		Epochs:          configuration.Epochs,
		ShardCount:      configuration.ShardCount,
		Nodes:           configuration.Nodes,
		Voters:          configuration.Voters,
		Leaving:         configuration.Leaving,
		Disks:           configuration.Disks,
		Clusters:        configuration.Clusters,
		ClusterVersion:  configuration.ClusterVersion,
		IsEncrypted:     configuration.IsEncrypted,
		Retention:       configuration.Settings.GetRetention(),
		RevivedBuckets:  revivedBuckets,
		ForcedConflicts: configuration.ForcedConflicts,
		AwaitedNodes:    awaitedNodes,

		IsWitnessWeighted: configuration.IsWitnessWeighted,
		Imports:           importer.ListStatuses(configuration),
		OperatorExpiries:  configuration.GetOperatorExpiries(),
	}
}

// reportRequest is the input of methodGetReport.
type reportRequest struct {
	KnownRevision *revision // The node omits a deployment that is not newer.
}

// nodeReport is the output of methodGetReport.
type nodeReport struct {
	Deployment *deployment `json:",omitempty"`
	Role       controlrpc.Role
	Usage      NodeUsage
	Traffic    trafficCounters
	// Shards lists the shards whose leadership a quorum confirmed during the request.
	Shards []ShardReport
	// CompleteReplicas lists the shards of which the node is a voter that has caught up.
	CompleteReplicas []topology.ShardID
	// LaggingReplicas holds multiraft.Status.LaggingVoters of each shard that the node leads, unless that is empty.
	LaggingReplicas map[topology.ShardID][]topology.NodeID `json:",omitempty"`
	// ControlGroup is set by the nodes that have a replica of it.
	ControlGroup *controlGroupReport `json:",omitempty"`
	// FailedLinks is controlrpc.Client.ListLastingLinkFailures.
	FailedLinks []topology.NodeID `json:",omitempty"`
	// LostBodyGroups lists the groups whose replica on the node has lost bodies, or may have until its scrub ends.
	LostBodyGroups []uint32 `json:",omitempty"`
	// Backlogs is set by the control voters.
	Backlogs control.Backlogs `json:",omitzero"`
	// ChecksPurgePolicy is unset by release 1.1.0, which purges without evaluating the bucket's policy.
	ChecksPurgePolicy bool `json:",omitempty"`
}

// ShardReport is the state of a shard at its leader.
type ShardReport struct {
	ID                topology.ShardID
	Status            shard.Status
	Packs             ShardPacks
	Progress          replication.Progress
	HasLocalUploads   bool            `json:",omitempty"` // Uploads of release 1.0.0, which are in no backlog.
	Notifications     []notify.Status `json:",omitempty"`
	BacklogAgeSeconds float64         // On the leader's clock, because the clusters' clocks may differ.
}

// shardRequest is the input of every method that a shard's leader serves.
type shardRequest[Input any] struct {
	Shard topology.ShardID
	Input Input
}
