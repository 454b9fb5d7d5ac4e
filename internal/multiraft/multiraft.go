// Package multiraft hosts many Raft groups on one node, for any state machine.
//
// The groups share one segment log, one row store and one frame per peer and
// round. A single goroutine, the Raft loop, owns all protocol state and never
// waits for the disk, the network or a state machine. Each group applies its
// committed commands on a goroutine of its own.
package multiraft

import (
	"cmp"
	"errors"
	"strconv"

	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/topology"
)

// GroupID identifies a Raft group. Shard i is group i.
type GroupID uint32

// ControlGroup is the first ID of the range reserved for control groups, whose
// messages use transport.LaneControl. Generation g is ControlGroup+g.
const ControlGroup GroupID = 1 << 31

// IsControl reports whether id is in the range of control groups.
func (id GroupID) IsControl() bool { return id >= ControlGroup }

func (id GroupID) String() string {
	if id.IsControl() {
		return "control" + strconv.Itoa(int(id-ControlGroup))
	}
	return "shard" + strconv.Itoa(int(id))
}

// Errors passed to the callbacks of Group.Propose and Group.ReadIndex.
var (
	// ErrNotLeader means that the request had no effect and belongs on the leader.
	ErrNotLeader = errors.New("multiraft: replica is not the leader")
	// ErrOverloaded means that the request had no effect because too many are outstanding.
	ErrOverloaded = errors.New("multiraft: too many outstanding requests")
	// ErrOutcomeUnknown means that the command may or may not be applied.
	ErrOutcomeUnknown = errors.New("multiraft: outcome of the proposal is unknown")
)

// Command is one committed proposal.
type Command struct {
	// Data is immutable. Retaining it after Apply also retains its whole Raft entry.
	Data []byte
	// Location is the durable position of Data in the local log.
	Location segmentlog.Location
	// Term is that of the command's Raft entry.
	Term uint64
	// Result is set by Apply and passed to the proposer's callback.
	Result any
	// IsLocal reports whether a proposer on this node awaits Result.
	IsLocal bool
}

// StateMachine is the replicated state of one group. Its methods are never
// called concurrently. Row keys that start with byte 0 belong to the host.
type StateMachine interface {
	// Load reads the state from table, at open and after a snapshot install.
	Load(table *rowstore.Table) error
	// Apply writes the effects of commands to batch, deterministically. The host
	// adds its applied index to batch and commits it. An error is fatal.
	Apply(batch *rowstore.Batch, commands []Command) error
	// Publish runs after the batch is committed and before proposers' callbacks.
	Publish()
}

// Assignment is the desired membership of one group.
type Assignment struct {
	ID GroupID
	// Replicas are the desired voters. The first is the preferred leader.
	Replicas []topology.NodeID
	// IsWitnessWeighted is that of the desired VoterSet. InitialReplicas have one vote each.
	IsWitnessWeighted bool
	// SlowNodes lead the group only while no other replica can.
	SlowNodes []topology.NodeID
	// InitialReplicas are the voters with which the group was created. They must
	// be the same on every node for the whole life of the group.
	InitialReplicas []topology.NodeID
	// AwaitsAllReplicas keeps the group from its first election until each of InitialReplicas has answered a probe.
	AwaitsAllReplicas bool
	// Incarnation is zero at first, and rises when the group is restarted after the loss of its
	// quorum. A replica of a lower incarnation is discarded, unless it is Seed.
	Incarnation uint32
	Seed        Seed
}

// Seed names the replica from whose state an incarnation of a group starts.
type Seed struct {
	Node topology.NodeID `json:"node"`
	// StartID identifies one run of the node's Host. Only that run starts the incarnation,
	// so a disk that is wiped or rolled back afterwards cannot start it a second time.
	StartID uint64 `json:"start_id"`
}

// Status is an immutable view of one replica.
type Status struct {
	Leader   topology.NodeID `json:"leader"` // Zero if unknown.
	IsLeader bool            `json:"is_leader"`
	Term     uint64          `json:"term"`
	// Voters and Learners are the membership that this replica has applied.
	Voters   []topology.NodeID `json:"voters"`
	Learners []topology.NodeID `json:"learners,omitempty"`
	// IsWitnessWeighted is that of the applied VoterSet, or of both in a joint configuration.
	IsWitnessWeighted bool `json:"is_witness_weighted,omitempty"`
	// TargetVoters are the voters toward which a leader converges. It is empty while a change may be unapplied.
	TargetVoters []topology.NodeID `json:"target_voters,omitempty"`
	// LaggingVoters have been silent or behind their leader for a second or two, and SilentLearners silent for ten. Only a leader sets them.
	LaggingVoters  []topology.NodeID `json:"-"`
	SilentLearners []topology.NodeID `json:"-"`
	// Recovering is true while the replica may not vote: its peers have not yet
	// confirmed its disk, or the disk is old or empty and has not caught up.
	Recovering bool `json:"recovering"`
	// IsStale is true if the whole group has lost committed entries, as after a
	// restore of every replica from old disks. A stale replica takes no part in Raft.
	IsStale bool `json:"is_stale,omitempty"`
	// HasLostWrites is true if the replica is stale because it holds committed commands that its group lacks.
	HasLostWrites bool `json:"has_lost_writes,omitempty"`
	// IsRestored is true while the replica's disk is a copy that its peers have yet to verify. See Options.IsDiskRestored.
	IsRestored bool `json:"is_restored,omitempty"`
	// AwaitsPromotion is true if the replica has IsStale only because a quorum has IsRestored. See Host.AcceptRestoredQuorums.
	AwaitsPromotion bool `json:"awaits_promotion,omitempty"`
	// AwaitsMembers is true while a control replica is unconfirmed, and it or a peer has IsRestored. See Group.ConfirmMembers.
	AwaitsMembers bool `json:"awaits_members,omitempty"`
	// IsCatchingUp is true while a shard's replica copies a snapshot, and until it has
	// applied and synced every entry that the group had when the replica started.
	IsCatchingUp bool `json:"is_catching_up,omitempty"`

	followerShortage segmentlog.Shortage
}

// EntryID identifies a Raft log entry.
type EntryID struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

func (e EntryID) isZero() bool { return e == EntryID{} }

// isBefore reports whether a log that ends at e is less up to date than one that ends at other.
func (e EntryID) isBefore(other EntryID) bool { return e.Compare(other) < 0 }

// Compare orders entries by term, then by index.
func (e EntryID) Compare(other EntryID) int {
	return cmp.Or(cmp.Compare(e.Term, other.Term), cmp.Compare(e.Index, other.Index))
}

// Watermarks holds, for each group of a node, a committed entry that is durable on
// the node's disk. A disk that lacks such an entry is old or empty.
type Watermarks map[GroupID]EntryID

// GetLowestWatermark returns a watermark that every replica with a committed entry has reached, and no empty one.
func GetLowestWatermark() EntryID {
	return EntryID{Term: initialEntry.Term, Index: initialEntry.Index + 1}
}

// Merge raises each watermark of m to the corresponding watermark of other.
func (m Watermarks) Merge(other Watermarks) {
	for id, watermark := range other {
		if m[id].isBefore(watermark) {
			m[id] = watermark
		}
	}
}
