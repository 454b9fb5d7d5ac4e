package multiraft

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

const (
	// MaxCommandBytes is the size of the largest command that Propose accepts.
	MaxCommandBytes = 16 << 20

	// Limits on the requests of one group that await their callbacks.
	maxOutstandingBytes     = 48 << 20
	maxOutstandingProposals = 32 << 10
	maxQueuedReads          = 32 << 10
	// maxUnsyncedBytes bounds the log's buffer when followers outrun the leader's disk.
	maxUnsyncedBytes = 128 << 20

	// pipelineBytes is the size at which queued proposals no longer wait for the
	// previous entry to commit.
	pipelineBytes = 512 << 10
)

type proposal struct {
	data []byte
	done func(result any, err error)
}

// Group is the local replica of one Raft group. It is safe for concurrent use.
type Group struct {
	id           GroupID
	host         *Host
	table        *rowstore.Table
	stateMachine StateMachine
	workers      workerSet // The applier and the snapshot import.
	status       atomic.Pointer[Status]
	// readLeaseExpiry is the host's uptime, in nanoseconds, at which the read lease ends.
	readLeaseExpiry atomic.Int64

	outstandingBytes     atomic.Int64
	outstandingProposals atomic.Int64

	mutex       sync.Mutex
	isAccepting bool // The replica is the leader.
	proposals   []proposal
	queuedBytes int
	reads       []func(error)
	// While an entry or a read index is in flight, its completion starts the next
	// one, so new requests need not wake the Raft loop.
	isEntryInFlight bool
	isReadInFlight  bool
}

// GetID returns the group's ID.
func (g *Group) GetID() GroupID { return g.id }

// GetStateMachine returns the value that Options.NewStateMachine created for the group.
func (g *Group) GetStateMachine() StateMachine { return g.stateMachine }

// GetStatus returns the replica's current status without locking. The caller
// must not modify its slices.
func (g *Group) GetStatus() Status { return *g.status.Load() }

// Propose replicates data and calls done with the Result that Apply set for it.
// ErrOutcomeUnknown is the only error after which data may still be applied.
//
// done runs exactly once, possibly before Propose returns, and must not block.
// The caller must not modify data until then. Commands that are applied keep the
// order of their Propose calls.
func (g *Group) Propose(data []byte, done func(result any, err error)) {
	shouldWake, err := g.enqueueProposal(proposal{data, done})
	if err != nil {
		done(nil, err)
	} else if shouldWake {
		g.host.loop.inbox.wake()
	}
}

func (g *Group) enqueueProposal(next proposal) (shouldWake bool, err error) {
	if len(next.data) > MaxCommandBytes {
		return false, fmt.Errorf("multiraft: command of %d bytes exceeds the limit of %d", len(next.data), MaxCommandBytes)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isAccepting {
		return false, ErrNotLeader
	}
	if g.outstandingBytes.Load() >= maxOutstandingBytes || g.outstandingProposals.Load() >= maxOutstandingProposals {
		g.host.counters.overloadRefusals.Add(1)
		return false, ErrOverloaded
	}
	g.outstandingBytes.Add(int64(len(next.data)))
	g.outstandingProposals.Add(1)
	g.proposals = append(g.proposals, next)
	g.queuedBytes += len(next.data)
	return !g.isEntryInFlight || g.queuedBytes >= pipelineBytes, nil
}

// ReadIndex calls done with nil once the state machine reflects every command
// that any leader had applied before the call. That is at once under a read lease,
// and otherwise after a quorum has confirmed the leader. It fails with ErrNotLeader
// or ErrOverloaded.
//
// done runs exactly once, possibly before ReadIndex returns, and must not block.
func (g *Group) ReadIndex(done func(error)) {
	if g.hasReadLease() {
		done(nil)
		return
	}
	shouldWake, err := g.enqueueRead(done)
	if err != nil {
		done(err)
	} else if shouldWake {
		g.host.loop.inbox.wake()
	}
}

func (g *Group) enqueueRead(done func(error)) (shouldWake bool, err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isAccepting {
		return false, ErrNotLeader
	}
	if len(g.reads) >= maxQueuedReads {
		g.host.counters.overloadRefusals.Add(1)
		return false, ErrOverloaded
	}
	g.reads = append(g.reads, done)
	return !g.isReadInFlight, nil
}

// takeProposals returns the queued proposals, or none if they should wait for
// the entry in flight.
func (g *Group) takeProposals(isEntryInFlight bool) []proposal {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isEntryInFlight = isEntryInFlight
	if len(g.proposals) == 0 || isEntryInFlight && g.queuedBytes < pipelineBytes {
		return nil
	}
	taken := g.proposals
	g.proposals, g.queuedBytes = make([]proposal, 0, len(taken)), 0
	g.isEntryInFlight = !g.id.IsControl()
	return taken
}

// takeReads returns the queued reads, or none if they should wait for the read
// index in flight.
func (g *Group) takeReads(isReadInFlight bool) []func(error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isReadInFlight = isReadInFlight
	if len(g.reads) == 0 || isReadInFlight {
		return nil
	}
	taken := g.reads
	g.reads = nil
	return taken
}

// setAccepting opens or closes the queues. Closing fails the queued requests.
func (g *Group) setAccepting(isAccepting bool) {
	g.mutex.Lock()
	proposals, reads := g.proposals, g.reads
	g.isAccepting, g.isEntryInFlight, g.isReadInFlight = isAccepting, false, false
	g.proposals, g.queuedBytes, g.reads = nil, 0, nil
	g.mutex.Unlock()
	g.failProposals(proposals, ErrNotLeader)
	completeReads(reads, ErrNotLeader)
}

// releaseProposals returns the capacity that proposals occupy.
func (g *Group) releaseProposals(proposals []proposal) {
	size := 0
	for _, released := range proposals {
		size += len(released.data)
	}
	g.outstandingBytes.Add(-int64(size))
	g.outstandingProposals.Add(-int64(len(proposals)))
}

func (g *Group) failProposals(proposals []proposal, err error) {
	g.releaseProposals(proposals)
	for _, failed := range proposals {
		failed.done(nil, err)
	}
}

func completeReads(reads []func(error), err error) {
	for _, done := range reads {
		done(err)
	}
}
