package multiraft

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/scheduler/stage"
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

	// pipelineBytes is the size at which queued proposals start an entry at once.
	pipelineBytes = 512 << 10
	// maxEntriesInFlight applies to users' entries and to background entries. The entryPacer aims at two. With the others,
	// a command that arrives while a replica stalls need not wait for a second round trip after the stall (journal/write-tail.md).
	maxEntriesInFlight = 8
	// These bound the background commands that follow one entry of users' commands. Between them, the elasticGate decides.
	minBackgroundSliceBytes, maxBackgroundSliceBytes = 6 << 10, 128 << 10
	// maintenanceDivisor limits maintenance to this fraction of the applier's time while users write.
	maintenanceDivisor = 32
	// userIdleTicks is the time without a user's command after which background commands fill whole entries.
	userIdleTicks = 10
)

type proposal struct {
	data        []byte
	done        func(result any, err error)
	class       scheduler.Class
	term        uint64        // The only term in which it may enter the log, or zero for any.
	stageStart  time.Duration // The host's uptime when its current stage began.
	submittedAt time.Duration // The same for its first stage.
}

// Group is the local replica of one Raft group. It is safe for concurrent use.
type Group struct {
	id           GroupID
	host         *Host
	table        *rowstore.Table
	stateMachine StateMachine
	workers      workerSet // The applier and the snapshot import.
	status       atomic.Pointer[Status]

	isFollowerFillingDisk, isFollowerThrottling, lacksFollowerRoomToCompact atomic.Bool // As of the last tick as a leader.

	// readLeaseExpiry is the host's uptime, in nanoseconds, at which the read lease ends.
	readLeaseExpiry atomic.Int64
	// hasVerifiedPeers means that peers for which isVerified was true, and which intersect every quorum, confirmed the replica.
	hasVerifiedPeers atomic.Bool

	// backgroundApplyTime is how long the latest batch that ended in a background entry of this leader took.
	backgroundApplyTime atomic.Int64
	hasUsers            atomic.Bool // As of the latest background entry.

	elastic elasticGate

	outstandingBytes     atomic.Int64
	outstandingProposals atomic.Int64

	mutex       sync.Mutex
	leaderTerm  uint64 // The term in which the replica leads, or zero.
	proposals   []proposal
	queuedBytes int
	// background holds the proposals of the classes that yield to users.
	background   scheduler.Queue[proposal]
	lastUserTick int
	lastSliceAt  time.Time // Or when background stopped being empty, so that a burst begins with a small slice.
	reads        []func(error)
	// At the limit of entries or read indexes in flight, a completion starts the
	// next one, so new requests need not wake the Raft loop.
	inFlight       entryCounts
	isReadInFlight bool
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
	if !g.AcceptsWrites() {
		done(nil, ErrNotLeader)
		return
	}
	g.submitProposal(proposal{data: data, done: done})
}

// AcceptsWrites reports whether the replica may propose a command that issues versions for a gateway, if it leads.
func (g *Group) AcceptsWrites() bool {
	// SetNewShards precedes ConfirmWatermarks, so IsNewShard is valid only after AreWatermarksChecked.
	return g.id.IsControl() || (g.host.AreWatermarksChecked() && !g.IsNewShard())
}

// IsNewShard reports whether Propose fails because of Host.SetNewShards. Commit, which serves no user's write, is unaffected.
func (g *Group) IsNewShard() bool {
	shards := g.host.newShards.Load()
	return shards != nil && slices.Contains(*shards, g.id)
}

// AnyTerm lets Commit succeed in whichever term the replica leads.
const AnyTerm = 0

// Commit is Propose for a caller that waits, in the scheduler class of ctx. Commands of the
// background classes enter the log in small slices, behind those of users. It fails with
// ErrNotLeader unless the replica leads in term. If ctx ends first, data may still be
// applied, and must stay unmodified.
func (g *Group) Commit(ctx context.Context, term uint64, data []byte) (any, error) {
	return g.CommitWhenAdmitted(ctx, term, func() ([]byte, error) { return data, nil })
}

// CommitWhenAdmitted is Commit for the result of encode, which it calls after the wait for the scheduler.
func (g *Group) CommitWhenAdmitted(ctx context.Context, term uint64, encode func() ([]byte, error)) (any, error) {
	release, err := g.elastic.admitCommand(ctx, g.host.options.Scheduler)
	if err != nil {
		return nil, err
	}
	defer release()
	data, err := encode()
	if err != nil {
		return nil, err
	}
	type completion struct {
		result any
		err    error
	}
	completed := make(chan completion, 1)
	g.submitProposal(proposal{data: data, class: scheduler.GetClass(ctx), term: term, done: func(result any, err error) {
		completed <- completion{result, err}
	}})
	select {
	case c := <-completed:
		if scheduler.GetClass(ctx) == scheduler.ClassMaintenance && g.hasUsers.Load() {
			// A short command can stand for many lookups, so its cost is the time that it took.
			_ = wait.Sleep(ctx, min((maintenanceDivisor-1)*time.Duration(g.backgroundApplyTime.Load()), time.Second))
		}
		return c.result, c.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (g *Group) submitProposal(next proposal) {
	next.submittedAt = g.host.getUptime()
	next.stageStart = next.submittedAt
	isFull, isWaiting, err := g.enqueueProposal(next)
	switch {
	case err != nil:
		next.done(nil, err)
	case isFull:
		g.host.loop.inbox.wake()
	case isWaiting:
		g.host.loop.entryPacer.wakeLoopWhenDue()
	}
}

// enqueueProposal reports whether the queue fills an entry, and the result of isWaitingLocked.
func (g *Group) enqueueProposal(next proposal) (isFull, isWaiting bool, err error) {
	if len(next.data) > MaxCommandBytes {
		return false, false, fmt.Errorf("multiraft: command of %d bytes exceeds the limit of %d", len(next.data), MaxCommandBytes)
	}
	if validate := g.host.options.ValidateCommand; validate != nil {
		if err := validate(g.id, next.data); err != nil {
			return false, false, err
		}
	}
	if !g.id.IsControl() && !g.host.AreWatermarksChecked() {
		return false, false, ErrNotLeader
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.leaderTerm == 0 || (next.term != AnyTerm && next.term != g.leaderTerm) {
		return false, false, ErrNotLeader
	}
	byteLimit := int64(maxOutstandingBytes)
	if next.class != scheduler.ClassUser {
		byteLimit /= 2 // Background commands never cause the refusal of a user's.
	}
	isCongested := next.class == scheduler.ClassUser && g.isCongestedLocked(next.stageStart, admissionDelay)
	if isCongested || g.outstandingBytes.Load() >= byteLimit || g.outstandingProposals.Load() >= maxOutstandingProposals {
		g.host.counters.overloadRefusals.Add(1)
		return false, false, ErrOverloaded
	}
	g.outstandingBytes.Add(int64(len(next.data)))
	g.outstandingProposals.Add(1)
	if next.class != scheduler.ClassUser {
		if g.background.Len() == 0 {
			g.lastSliceAt = time.Now()
		}
		g.background.Push(next.class, next)
	} else {
		g.proposals, g.queuedBytes = append(g.proposals, next), g.queuedBytes+len(next.data)
	}
	return g.fillsEntryLocked(), g.isWaitingLocked(), nil
}

// isWaitingLocked reports whether queued proposals wait for nothing but the entryPacer.
func (g *Group) isWaitingLocked() bool {
	return g.admitsUserEntryLocked() || g.admitsBackgroundEntryLocked()
}

func (g *Group) admitsUserEntryLocked() bool {
	return len(g.proposals) > 0 && g.inFlight.user < maxEntriesInFlight && g.inFlight.freeBytes > 0
}

func (g *Group) fillsEntryLocked() bool {
	return g.queuedBytes >= pipelineBytes && g.inFlight.freeBytes > 0
}

// admitsBackgroundEntryLocked lets a background command overtake only those of users that wait for the window. Otherwise overload would stop replication.
func (g *Group) admitsBackgroundEntryLocked() bool {
	return g.background.Len() > 0 && g.inFlight.background < maxEntriesInFlight && (len(g.proposals) == 0 || g.inFlight.freeBytes <= 0)
}

// ReadIndex calls done with nil once the state machine reflects every command
// that any leader had applied before the call. That is at once under a read lease,
// and otherwise after a quorum has confirmed the leader. It fails with ErrNotLeader
// or ErrOverloaded, and with ErrNotLeader also while the whole group may be on old disks.
//
// done runs exactly once, possibly before ReadIndex returns, and must not block.
func (g *Group) ReadIndex(done func(error)) {
	if !g.isVerified() {
		done(ErrNotLeader)
		return
	}
	if g.HasReadLease() {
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
	if g.leaderTerm == 0 {
		return false, ErrNotLeader
	}
	if len(g.reads) >= maxQueuedReads {
		g.host.counters.overloadRefusals.Add(1)
		return false, ErrOverloaded
	}
	g.reads = append(g.reads, done)
	return !g.isReadInFlight, nil
}

// takeProposals returns the queued proposals of users and a slice of the others, unless they should wait. That
// slice shares the messages and the sync of the users' entry. isWaiting is the result of isWaitingLocked afterwards.
func (g *Group) takeProposals(inFlight entryCounts, isDue bool, tick int) (users, background []proposal, isWaiting bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.inFlight = inFlight; (isDue && g.admitsUserEntryLocked()) || g.fillsEntryLocked() {
		users, g.lastUserTick = g.takeUsersLocked(g.countFittingLocked()), tick
		g.inFlight.freeBytes -= sumCommandBytes(users)
	}
	if (isDue || users != nil) && g.admitsBackgroundEntryLocked() {
		background = g.takeBackgroundSliceLocked(tick)
	}
	return users, background, g.isWaitingLocked()
}

func (g *Group) takeBackgroundSliceLocked(tick int) (slice []proposal) {
	minBytes, commandLimit := minBackgroundSliceBytes, g.elastic.countSliceCommands(time.Since(g.lastSliceAt))
	g.lastSliceAt = time.Now()
	if g.hasUsers.Store(tick-g.lastUserTick <= userIdleTicks); !g.hasUsers.Load() {
		minBytes = maxEntryBytes
	}
	for byteCount := 0; g.background.Len() > 0 && (byteCount < minBytes || (byteCount < maxBackgroundSliceBytes && len(slice) < commandLimit)); {
		next := g.background.Pop()
		slice, byteCount = append(slice, next), byteCount+len(next.data)
	}
	return slice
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

// setLeaderTerm opens the queues for term, or closes them if it is zero. It fails the queued requests.
func (g *Group) setLeaderTerm(term uint64) {
	g.mutex.Lock()
	proposals, reads := g.proposals, g.reads
	for g.background.Len() > 0 {
		proposals = append(proposals, g.background.Pop())
	}
	g.leaderTerm, g.inFlight, g.isReadInFlight = term, entryCounts{freeBytes: minWindowBytes}, false
	g.proposals, g.queuedBytes, g.reads = nil, 0, nil
	g.mutex.Unlock()
	g.failProposals(proposals, ErrNotLeader)
	completeReads(reads, ErrNotLeader)
}

// releaseProposals returns the capacity that proposals occupy.
func (g *Group) releaseProposals(proposals []proposal) {
	g.outstandingBytes.Add(-int64(sumCommandBytes(proposals)))
	g.outstandingProposals.Add(-int64(len(proposals)))
}

// endStage records that the proposals of one entry have passed ended, if they are users' writes.
func (g *Group) endStage(proposals []proposal, ended stage.Stage) {
	if !isUserEntry(proposals) || g.id.IsControl() {
		return
	}
	now := g.host.getUptime()
	if ended == stage.Apply {
		g.host.options.Scheduler.ObserveApplyLatency(now-proposals[0].stageStart, len(proposals))
		g.host.options.Scheduler.ObserveWriteLatency(now-proposals[len(proposals)/2].submittedAt, len(proposals))
	}
	for index := range proposals {
		g.host.GetStages().Observe(ended, now-proposals[index].stageStart)
		proposals[index].stageStart = now
	}
}

// isUserEntry reports whether users await the entry of proposals. No entry mixes their commands with others.
func isUserEntry(proposals []proposal) bool {
	return len(proposals) > 0 && proposals[0].class == scheduler.ClassUser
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
