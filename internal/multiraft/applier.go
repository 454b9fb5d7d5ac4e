package multiraft

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/scheduler/stage"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

// applyWakeBytes is the amount of entry data after which the applier and the
// Raft loop wake each other instead of waiting for a tick.
const applyWakeBytes = 512 << 10

var appliedStateKey = []byte("\x00applied")

// appliedState is the row that says which entries a table reflects.
type appliedState struct {
	entry      EntryID
	membership membership
}

func (s appliedState) encode() []byte {
	value := appendUvarints(nil, s.entry.Term, s.entry.Index)
	return appendMembership(value, s.membership)
}

func (s appliedState) toSnapshot() raftpb.Snapshot {
	return raftpb.Snapshot{Metadata: raftpb.SnapshotMetadata{Term: s.entry.Term, Index: s.entry.Index, ConfState: s.membership.toConfState()}}
}

type rowReader interface {
	Get(key []byte) (rowstore.Row, bool, error)
}

func loadAppliedState(rows rowReader) (state appliedState, found bool, err error) {
	row, found, err := rows.Get(appliedStateKey)
	if !found || err != nil {
		return appliedState{}, false, err
	}
	input := decoder{remaining: row.Value}
	state = appliedState{entry: input.readEntryID(), membership: input.readMembership()}
	if input.err != nil {
		return appliedState{}, false, fmt.Errorf("decode the applied state: %w", input.err)
	}
	return state, true, nil
}

type committedEntry struct {
	logEntry
	index     uint64
	proposals []proposal // One per command if this node proposed the entry.
}

// applyTask is work for the applier, which runs the fields in order.
type applyTask struct {
	entries   []committedEntry
	responses []raftpb.Message
	// hasSuccessor means that Raft withholds more entries until it gets responses.
	hasSuccessor bool
	reads        []func(error)
}

// applier runs one group's state machine on its own goroutine.
type applier struct {
	replica *replica // Only its immutable fields, except in tasks posted to the Raft loop.
	signal  chan struct{}
	// isSuspended keeps the tasks queued. See loop.orderReplays.
	isSuspended atomic.Bool

	mutex       sync.Mutex
	queue       applyTask // The concatenation of the tasks not yet started.
	queuedBytes int

	// applyMutex excludes a snapshot install from the state machine and the fields below.
	applyMutex      sync.Mutex
	applied         appliedState
	commands        []Command
	unreportedBytes int
}

func newApplier(r *replica) *applier {
	return &applier{replica: r, signal: make(chan struct{}, 1), applied: r.applied}
}

// enqueue adds task to the next batch. Unless isUrgent, the batch waits for
// wakeIfQueued: nobody waits for a follower, and large batches cost less.
func (a *applier) enqueue(task applyTask, isUrgent bool) {
	a.mutex.Lock()
	for index := range task.entries {
		a.queuedBytes += int(task.entries[index].location.Length)
		isUrgent = isUrgent || task.entries[index].proposals != nil
	}
	isUrgent = isUrgent || task.hasSuccessor || a.queuedBytes >= applyWakeBytes
	a.queue.entries = concatenateSlices(a.queue.entries, task.entries)
	a.queue.responses = concatenateSlices(a.queue.responses, task.responses)
	a.queue.reads = concatenateSlices(a.queue.reads, task.reads)
	a.queue.hasSuccessor = a.queue.hasSuccessor || task.hasSuccessor
	a.mutex.Unlock()
	if isUrgent {
		wait.Notify(a.signal)
	}
}

// concatenateSlices is append, except that it takes ownership of tail when head is empty.
func concatenateSlices[T any](head, tail []T) []T {
	if len(head) == 0 {
		return tail
	}
	return append(head, tail...)
}

// wakeIfQueued starts the queued batch and reports whether there is one.
func (a *applier) wakeIfQueued() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.queue.entries) == 0 {
		return false
	}
	wait.Notify(a.signal)
	return true
}

func (a *applier) resume() {
	if a.isSuspended.Swap(false) {
		wait.Notify(a.signal)
	}
}

func (a *applier) takeQueue() applyTask {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	task := a.queue
	a.queue, a.queuedBytes = applyTask{}, 0
	return task
}

// close fails the tasks that have not started.
func (a *applier) close() { a.abandonTask(a.takeQueue()) }

func (a *applier) abandonTask(task applyTask) {
	for index := range task.entries {
		a.replica.group.failProposals(task.entries[index].proposals, ErrOutcomeUnknown)
	}
	completeReads(task.reads, ErrNotLeader)
}

func (a *applier) run() {
	group := a.replica.group
	for {
		select {
		case <-a.signal:
		case <-a.replica.ctx.Done():
			return
		}
		if a.isSuspended.Load() {
			continue
		}
		task := a.takeQueue()
		if len(task.entries) > 0 {
			if err := a.applyEntries(task); err != nil {
				group.host.fail(fmt.Errorf("apply entries of group %v from index %d: %w", group.id, task.entries[0].index, err))
				a.abandonTask(task)
				return
			}
		}
		completeReads(task.reads, nil)
	}
}

// applyEntries answers the users who await task before it applies the entries behind theirs.
func (a *applier) applyEntries(task applyTask) error {
	count := len(task.entries)
	for count > 0 && !isUserEntry(task.entries[count-1].proposals) {
		count--
	}
	if count > 0 && count < len(task.entries) {
		if err := a.applyBatch(applyTask{entries: task.entries[:count]}); err != nil {
			return err
		}
		clear(task.entries[:count]) // They are answered, whatever becomes of the rest.
		task.entries = task.entries[count:]
		runtime.Gosched() // The goroutines that send the answers are queued on this processor.
	}
	return a.applyBatch(task)
}

func (a *applier) applyBatch(task applyTask) error {
	a.applyMutex.Lock()
	defer a.applyMutex.Unlock()
	defer func() {
		clear(a.commands)
		a.commands = a.commands[:0]
	}()
	changes, err := a.decodeEntries(task.entries)
	if err != nil {
		return err
	}
	start := time.Now()
	if err := a.commitBatch(); err != nil {
		return err
	}
	if last := task.entries[len(task.entries)-1].proposals; last != nil && !isUserEntry(last) {
		group, duration := a.replica.group, time.Since(start)
		group.backgroundApplyTime.Store(int64(duration))
		group.elastic.observeApplyTime(duration / time.Duration(len(a.commands)))
		// Each node follows as many shards as its own have followers.
		group.host.options.Scheduler.ObserveCommandCost(last[len(last)-1].class, duration*time.Duration(len(a.applied.membership.voters))/time.Duration(len(a.commands)))
	}
	a.reportProgress(task, changes)
	a.completeProposals(task.entries)
	return nil
}

// decodeEntries fills commands, advances applied and returns the membership changes.
func (a *applier) decodeEntries(entries []committedEntry) ([]raftpb.ConfChangeV2, error) {
	var changes []raftpb.ConfChangeV2
	for index := range entries {
		entry := &entries[index]
		data, err := entry.loadData(a.replica.group.host.options.Log)
		if err != nil {
			return nil, err
		}
		a.applied.entry = EntryID{Term: entry.term, Index: entry.index}
		a.unreportedBytes += len(data)
		if entry.entryType == raftpb.EntryConfChangeV2 {
			var change raftpb.ConfChangeV2
			if err := change.Unmarshal(data); err != nil {
				return nil, err
			}
			a.applied.membership = a.applied.membership.applyChange(change)
			changes = append(changes, change)
			continue
		}
		input := decoder{remaining: data}
		for len(input.remaining) > 0 {
			command := input.readBytes()
			location := entry.location.Slice(len(data)-len(input.remaining)-len(command), len(command))
			a.commands = append(a.commands, Command{Data: command, Location: location, Term: entry.term, IsLocal: entry.proposals != nil})
		}
		if input.err != nil {
			return nil, input.err
		}
	}
	return changes, nil
}

func (a *applier) commitBatch() error {
	group := a.replica.group
	batch := group.table.NewBatch()
	batch.SetLogIndex(a.applied.entry.Index)
	if len(a.commands) > 0 {
		if err := group.stateMachine.Apply(batch, a.commands); err != nil {
			batch.Abort()
			return err
		}
	}
	batch.Set(appliedStateKey, a.applied.encode(), rowstore.Body{})
	if err := batch.Commit(); err != nil {
		return err
	}
	if len(a.commands) > 0 {
		group.stateMachine.Publish()
	}
	group.host.counters.appliedBatches.Add(1)
	group.host.counters.appliedCommands.Add(uint64(len(a.commands)))
	return nil
}

// reportProgress tells the Raft loop what was applied, and wakes it only if it may be waiting for that.
func (a *applier) reportProgress(task applyTask, changes []raftpb.ConfChangeV2) {
	r, applied, responses := a.replica, a.applied, task.responses
	r.loop.inbox.enqueue(func() { r.finishApply(applied, changes, responses) })
	if task.hasSuccessor || len(changes) > 0 || a.unreportedBytes >= applyWakeBytes {
		a.unreportedBytes = 0
		r.loop.inbox.wake()
	}
}

// completeProposals relies on the local commands being in the order of their proposals.
func (a *applier) completeProposals(entries []committedEntry) {
	commands := a.commands
	for index := range entries {
		proposals := entries[index].proposals
		if proposals == nil {
			continue
		}
		for !commands[0].IsLocal {
			commands = commands[1:]
		}
		a.replica.group.endStage(proposals, stage.Apply)
		a.replica.group.releaseProposals(proposals)
		for offset := range proposals {
			proposals[offset].done(commands[offset].Result, nil)
		}
		commands = commands[len(proposals):]
	}
}

// installSnapshot durably replaces the table with imported, which reflects applied.
func (a *applier) installSnapshot(imported *rowstore.Import, applied appliedState) error {
	a.applyMutex.Lock()
	defer a.applyMutex.Unlock()
	group := a.replica.group
	if err := imported.Commit(); err != nil {
		return err
	}
	a.applied = applied
	if err := group.stateMachine.Load(group.table); err != nil {
		return fmt.Errorf("load the state machine: %w", err)
	}
	return group.host.options.Store.Flush()
}
