package multiraft

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/scheduler/stage"
	"github.com/epochstore/epochstore/internal/topology"
)

// tickInterval is the heartbeat interval and the unit of every Raft timeout.
const tickInterval = 100 * time.Millisecond

type receivedFrame struct {
	from    topology.NodeID
	payload []byte
}

// inbox carries work from other goroutines to the Raft loop.
type inbox struct {
	signal chan struct{}

	mutex  sync.Mutex
	frames []receivedFrame
	tasks  []func()
}

func (i *inbox) wake() { wait.Notify(i.signal) }

// postTask runs task on the Raft loop. Tasks run in order.
func (i *inbox) postTask(task func()) {
	i.enqueue(task)
	i.wake()
}

// enqueue is like postTask for a task that can wait for the next round, at most one tick.
func (i *inbox) enqueue(task func()) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.tasks = append(i.tasks, task)
}

func (i *inbox) receiveFrame(request *transport.Request) {
	i.mutex.Lock()
	i.frames = append(i.frames, receivedFrame{request.From, request.Payload})
	i.mutex.Unlock()
	i.wake()
}

// swapQueues returns the queued work and keeps the capacity of the arguments for reuse.
func (i *inbox) swapQueues(frames []receivedFrame, tasks []func()) ([]receivedFrame, []func()) {
	clear(frames)
	clear(tasks)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	frames, i.frames = i.frames, frames[:0]
	tasks, i.tasks = i.tasks, tasks[:0]
	return frames, tasks
}

// loop is the state of the Raft loop. It works in rounds: a round consumes the
// inbox, advances every replica, sends at most one frame per peer and lane, and
// requests at most one sync.
type loop struct {
	host         *Host
	inbox        inbox
	outbox       outbox
	records      recordWriter
	backfiller   backfiller
	checkpointer checkpointer
	entryPacer   entryPacer

	replicas     []*replica
	replicasByID map[GroupID]*replica
	tick         int
	// shutdownNoticeTicks holds the tick of each peer's latest itemShutdownNotice.
	shutdownNoticeTicks map[topology.NodeID]int

	// Syncs are numbered from 1. The log's goroutine advances completedSyncs.
	requestedSyncs uint64
	completedSyncs atomic.Uint64
	needsSync      bool
	stages         *stage.Histograms
	latencies      *latencyMeter

	followerCursor   int
	nextFollowerWake time.Duration

	linkPenalties map[GroupID]LinkPenalty

	storedVoterMarks         VoterMarks // Nil until ConfirmVoterMarks.
	storedWatermarks         Watermarks
	hasStoredWatermarks      bool
	areWatermarksUnavailable bool
	allowsMovedDisks         bool // See Host.AllowMovedDisks.
	areWatermarksIncomplete  bool // See Host.MarkWatermarksIncomplete.

	frames []receivedFrame
	tasks  []func()
}

func newLoop(host *Host, replayStart uint32) *loop {
	l := &loop{
		host:         host,
		inbox:        inbox{signal: make(chan struct{}, 1)},
		outbox:       outbox{host: host, frames: map[destination]*partWriter{}},
		records:      recordWriter{log: host.options.Log},
		backfiller:   backfiller{host: host, queue: make(chan backfill, backfillQueueLength)},
		checkpointer: checkpointer{replayStarts: []uint32{replayStart}},
		replicasByID: map[GroupID]*replica{},
		stages:       stage.NewHistograms(),
		latencies:    newLatencyMeter(),
	}
	l.shutdownNoticeTicks = map[topology.NodeID]int{}
	l.entryPacer.getUptime, l.entryPacer.wakeLoop = host.getUptime, l.inbox.wake
	l.entryPacer.getDrainSlowdown = host.options.Scheduler.GetDrainSlowdown
	return l
}

func (l *loop) run() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-l.inbox.signal:
			l.runRound(false)
		case dueAt := <-ticker.C:
			l.latencies.tickDelay = time.Since(dueAt)
			l.runRound(true)
		case <-l.host.ctx.Done():
			return
		}
	}
}

func (l *loop) runRound(isTick bool) {
	l.host.counters.rounds.Add(1)
	l.frames, l.tasks = l.inbox.swapQueues(l.frames, l.tasks)
	for _, task := range l.tasks {
		task()
	}
	for _, frame := range l.frames {
		l.handleFrame(frame)
	}
	if isTick {
		l.handleTick()
	}
	completedSyncs := l.completedSyncs.Load()
	l.latencies.endSyncs(int(l.requestedSyncs-completedSyncs), l.host.getUptime())
	for _, replica := range l.replicas {
		replica.runRound(completedSyncs)
	}
	l.startEntries(completedSyncs)
	// The frames leave first, so that a leader's sync overlaps its followers'.
	l.outbox.flushFrames()
	if l.needsSync {
		l.startSync()
	}
	l.orderReplays(isTick)
	l.wakeNextFollower()
	l.reportRefusedFrames()
	l.startCheckpointIfDue()
}

// startEntries turns the queued proposals of every leader into entries, or arranges a round for when they are due.
func (l *loop) startEntries(completedSyncs uint64) {
	isDue, hasStarted, hasWaiting := l.entryPacer.getDelay() <= 0, false, false
	for _, replica := range l.replicas {
		if !replica.canPropose() {
			continue
		}
		isControl := replica.group.id.IsControl()
		users, background, isWaiting := replica.group.takeProposals(replica.countEntriesInFlight(), isDue || isControl, l.tick)
		if hasWaiting = hasWaiting || isWaiting; users != nil || background != nil {
			hasStarted = hasStarted || !isControl
			replica.proposeCommands(users)
			replica.proposeCommands(background)
			replica.runRound(completedSyncs)
		}
	}
	if isDue && hasStarted {
		l.entryPacer.beginInterval()
	}
	if hasWaiting {
		l.entryPacer.wakeLoopWhenDue()
	}
}

func (l *loop) startSync() {
	l.recordLastEntries()
	l.needsSync = false
	l.requestedSyncs++
	start := l.host.getUptime()
	l.latencies.beginSync(start)
	// Several leaders send entries, each at its own time.
	l.host.options.Log.SetCommitInterval(l.entryPacer.getInterval() / 2)
	l.host.options.Log.Sync(func() {
		l.completedSyncs.Add(1)
		l.inbox.wake()
		duration := l.host.getUptime() - start
		l.stages.Observe(stage.Sync, duration)
		l.host.options.Scheduler.ObserveSyncLatency(duration)
	})
}

// wakeNextFollower starts the followers' batches in turn. Started together, they
// would occupy every processor and delay the requests that the node is serving.
func (l *loop) wakeNextFollower() {
	const interval = 8 * time.Millisecond
	now := l.host.getUptime()
	if now < l.nextFollowerWake {
		return
	}
	for range l.replicas {
		l.followerCursor = (l.followerCursor + 1) % len(l.replicas)
		if replica := l.replicas[l.followerCursor]; replica.leader == nil && replica.applier.wakeIfQueued() {
			l.nextFollowerWake = now + interval
			return
		}
	}
}

// requestSync returns the number of the sync that covers the records written so far.
func (l *loop) requestSync() uint64 {
	l.needsSync = true
	return l.requestedSyncs + 1
}

func (l *loop) handleFrame(frame receivedFrame) {
	input := decoder{remaining: frame.payload}
	var item frameItem
	for len(input.remaining) > 0 {
		if input.readFrameItem(&item); input.err != nil {
			l.host.options.Logger.Error("discarding a Raft frame", "from", frame.from, "error", input.err)
			return
		}
		replica := l.replicasByID[item.group]
		if replica == nil || (replica.state.isStale && item.kind != itemProbeReply) || replica.snapshot.isInstalling {
			continue
		}
		switch item.kind {
		case itemMessage, itemHeartbeat:
			replica.handleMessage(frame.from, &item.message, item.heartbeat)
		case itemProbe:
			replica.handleProbe(frame.from, item.probe)
		case itemProbeReply:
			replica.handleProbeReply(frame.from, item.reply)
		case itemAbsenceReport:
			replica.handleAbsenceReport(item.absence)
		case itemCommitLatency:
			l.host.options.Scheduler.ObserveUserRequest()
			l.host.options.Scheduler.ObserveCommitLatency(item.commitLatency)
		case itemShutdownNotice:
			l.shutdownNoticeTicks[frame.from] = l.tick
		}
	}
}

func (l *loop) handleTick() {
	l.tick++
	l.entryPacer.handleTick()
	l.latencies.endTick(l.host.getUptime(), l.host.options.Transport.GetStatistics())
	l.endSchedulerInterval()
	watermarks := Watermarks{}
	for _, replica := range l.replicas {
		replica.handleTick()
		replica.sendShutdownNotices()
		if !replica.group.id.IsControl() {
			watermarks[replica.group.id] = replica.advanceWatermark()
		}
	}
	l.host.hasStoppingShard.Store(l.host.isShuttingDown.Load() && slices.ContainsFunc(l.replicas, (*replica).isShardStopping))
	l.host.raiseWatermarks(watermarks)
	l.host.expireExports()
}

func (l *loop) endSchedulerInterval() {
	state := scheduler.NodeState{ProcessorWait: l.latencies.tickDelay}
	for _, replica := range l.replicas {
		if replica.group.id.IsControl() || replica.leader == nil {
			continue
		}
		state.IsFlushBehind = state.IsFlushBehind || replica.group.table.IsFlushBehind()
	}
	l.host.options.Scheduler.EndInterval(state)
}

// reportRefusedFrames makes leaders stop streaming entries to peers that are down or congested.
func (l *loop) reportRefusedFrames() {
	for _, to := range l.outbox.refused {
		for _, replica := range l.replicas {
			if replica.leader != nil && getDestination(replica.group.id, to.node) == to {
				replica.node.ReportUnreachable(uint64(to.node))
			}
		}
	}
	l.outbox.refused = l.outbox.refused[:0]
}

func (l *loop) addReplica(added *replica) {
	l.replicas = append(l.replicas, added)
	l.replicasByID[added.group.id] = added
	added.start()
}

func (l *loop) removeReplica(id GroupID) {
	removed := l.replicasByID[id]
	removed.stop()
	delete(l.replicasByID, id)
	l.replicas = slices.DeleteFunc(l.replicas, func(r *replica) bool { return r == removed })
	l.records.writeDestroy(id)
}

// stopReplicas runs after the loop has ended.
func (l *loop) stopReplicas() {
	for _, replica := range l.replicas {
		replica.stop()
		replica.group.workers.stop()
	}
	l.replicas = nil
}
