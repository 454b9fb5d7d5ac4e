package controlrpc

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// Methods of the control leader.
const (
	methodRead transport.Method = 200 + iota
	methodSubmit
	methodFindUser
)

// Methods of every node.
const (
	methodExchange transport.Method = 210 + iota
	methodSealNode
	methodReportShards
	methodGetInventory
	methodFetchCatalog
	methodAllowStaleReads
	methodHoldUploads
	methodReadClock
	methodGetForkState
	methodExchangeVoterMarks // It needs release.VersionKeyUnits.
)

// methodReadClockReference is a method of every node. It needs release.VersionSettledKeys.
const methodReadClockReference transport.Method = 230

// readRequest asks for a linearizable read. One with a Report renews a lease.
type readRequest struct {
	Revision uint64      `json:"revision"` // Of the sender's Configuration.
	Report   *NodeReport `json:"report,omitempty"`
	// LogID, in a renewal, names the log that has committed Revision. It is empty if the sender cannot tell.
	LogID string `json:"log_id,omitempty"`
	// Term accompanies LogID. It is the Raft term in which Revision was created, or zero if that is unknown.
	Term uint64 `json:"term,omitempty"`
	// Watermarks is nil until the sender has received its stored watermarks.
	Watermarks multiraft.Watermarks `json:"marks"`
	// InheritedWatermarks are those of a replaced control group. The leader commits them before it answers.
	InheritedWatermarks *control.NodeWatermarks `json:"inherited_marks,omitempty"`
	// VoterMarks are those that the sender, a control voter, has received and not seen committed.
	VoterMarks multiraft.VoterMarks `json:"voter_marks,omitempty"`
}

type readResponse struct {
	Revision         uint64                 `json:"revision"`
	Configuration    *control.Configuration `json:"configuration,omitempty"` // Set if it is newer than the request's.
	StoredWatermarks multiraft.Watermarks   `json:"stored_marks,omitempty"`  // Set if the request had no Watermarks.
	// AreWatermarksWithheld replaces StoredWatermarks while the sender's cluster waits for Configuration.AwaitedNodes.
	AreWatermarksWithheld bool `json:"are_marks_withheld,omitempty"`
	// VoterMarks are the committed ones of the sender's cluster. They accompany StoredWatermarks in a renewal.
	VoterMarks multiraft.VoterMarks `json:"voter_marks,omitempty"`
	// NewShards, in a renewal, is MachineState.ListNewShards for the sender's cluster.
	NewShards []multiraft.GroupID `json:"new_shards,omitempty"`
	// FailureEvidence is set in the renewal of a control voter. It needs release.VersionRecoveryRules.
	FailureEvidence *FailureEvidence `json:"failure_evidence,omitempty"`
}

// exchangeMessage is the request and the response of methodExchange. Each side
// adopts the other's Configuration if it is newer.
type exchangeMessage struct {
	Revision      uint64                 `json:"revision"`
	Configuration *control.Configuration `json:"configuration,omitempty"`
	// CatalogSource, in a request, is a node that has the catalog of Configuration.
	CatalogSource topology.NodeID `json:"catalog_source,omitempty"`
	// HasEarlierState, in a response, means that the node has found data of an existing deployment, whatever its Revision.
	HasEarlierState bool `json:"has_earlier_state,omitempty"`
}

// LocalReplicas is the Client's view of the Raft replicas on its node.
type LocalReplicas interface {
	// ListLedShards reports on the shards that the node leads and that serve.
	ListLedShards(now time.Time) []ShardReport
	GetDiskUsage() DiskUsage
	GetLatencies() multiraft.Latencies
	// AdvanceEpoch logs epoch in the shards that the node leads, as far as it can.
	AdvanceEpoch(ctx context.Context, epoch object.Epoch)
	GetGroup(id multiraft.GroupID) *multiraft.Group
	GetWatermarks() multiraft.Watermarks
	ConfirmWatermarks(stored multiraft.Watermarks)
	ConfirmVoterMarks(stored multiraft.VoterMarks)
	AllowMovedDisks()
	MarkWatermarksIncomplete()
	AcceptRestoredQuorums(shards []multiraft.GroupID)
	SkipWatermarks()
	SetNewShards(shards []multiraft.GroupID)
}

// SealNode makes node finish its writes and void its lease. The pending epoch
// of configuration must be a switchover.
func (r *Remote) SealNode(ctx context.Context, node topology.NodeID, configuration *control.Configuration) error {
	_, err := transport.CallJSON[struct{}](ctx, r.transport, node, transport.LaneControl, methodSealNode, configuration)
	return err
}

// GetInventory describes the replicas on node.
func (r *Remote) GetInventory(ctx context.Context, node topology.NodeID) (multiraft.Inventory, error) {
	return transport.CallJSON[multiraft.Inventory](ctx, r.transport, node, transport.LaneControl, methodGetInventory, struct{}{})
}

// ListAppliedVoters returns the voters of the control group's Raft membership, according to the leader that answered last.
// They differ from the desired ones while a change is incomplete. If that leader is silent, it returns the possible voters.
func (r *Remote) ListAppliedVoters(ctx context.Context) []topology.NodeID {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	known := r.GetConfiguration()
	inventory, err := r.GetInventory(ctx, topology.NodeID(r.leader.Load()))
	if status, found := inventory.Statuses[known.GetControlGroup()]; err == nil && found {
		return status.Voters
	}
	return known.ListPossibleVoters()
}

// FindUserID asks the control leader for the ID of the named user.
func (r *Remote) FindUserID(ctx context.Context, name string) (object.UserID, error) {
	answer := callLeader[object.UserID](ctx, r, methodFindUser, name)
	return answer.response, answer.err
}
