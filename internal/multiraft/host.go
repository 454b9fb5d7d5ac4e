package multiraft

import (
	"errors"
	"log/slog"

	"github.com/epochstore/epochstore/internal/rowstore"
	"github.com/epochstore/epochstore/internal/segmentlog"
	"github.com/epochstore/epochstore/internal/topology"
	"github.com/epochstore/epochstore/internal/transport"
)

// Options configures a Host. The caller closes Log, Store and Transport after the Host.
type Options struct {
	Node      topology.NodeID
	Log       *segmentlog.Log // Opened and not yet replayed.
	Store     *rowstore.Store
	Transport *transport.Transport
	// NewStateMachine returns an empty state machine for a replica.
	NewStateMachine func(id GroupID) StateMachine
	// OnLeadershipChange runs on the Raft loop and must not block. It may be nil.
	OnLeadershipChange func(id GroupID, isLeader bool)
	OnFatal            func(error)
	Logger             *slog.Logger
}

// Host runs the replicas of one node.
type Host struct{}

// Group is the local replica of one Raft group.
type Group struct{}

// Statistics holds the counters of a Host.
type Statistics struct{}

func Open(options Options) (*Host, error) { return nil, errors.ErrUnsupported }

func (h *Host) SetGroups(assignments []Assignment) {}
func (h *Host) GetGroup(id GroupID) *Group         { return nil }
func (h *Host) ListGroups() []*Group               { return nil }
func (h *Host) GetMarks() Marks                    { return nil }
func (h *Host) ConfirmMarks(stored Marks)          {}
func (h *Host) GetStatistics() Statistics          { return Statistics{} }
func (h *Host) Close()                             {}

func (g *Group) GetID() GroupID                                        { return 0 }
func (g *Group) GetStateMachine() StateMachine                         { return nil }
func (g *Group) GetStatus() Status                                     { return Status{} }
func (g *Group) Propose(data []byte, done func(result any, err error)) {}
func (g *Group) ReadIndex(done func(error))                            {}
