package multiraft

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/admission/stage"
	"github.com/epochstore/epochstore/internal/admission/wait"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

// tickInterval is the heartbeat interval and the unit of every Raft timeout.
const tickInterval = 100 * time.Millisecond

const (
	// maxInlineRounds bounds the rounds for which a goroutine postpones its own work.
	maxInlineRounds = 2
	// maxInlineBytes is the size above which a connection decrypts its next frame while the loop logs the last.
	maxInlineBytes = 64 << 10
)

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

func (i *inbox) enqueueFrame(frame receivedFrame) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.frames = append(i.frames, frame)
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
// requests at most one sync. Rounds run one at a time, on any goroutine.
type loop struct {
	host         *Host
	inbox        inbox
	roundLock    roundLock
	outbox       outbox
	records      recordWriter
	backfiller   backfiller
	checkpointer checkpointer
	entryPacer   entryPacer
	timer        roundTimer

	replicas     []*replica
	replicasByID map[GroupID]*replica
	tick         int

	// Syncs are numbered from 1. The log's goroutine advances completedSyncs.
	requestedSyncs uint64
	completedSyncs atomic.Uint64
	needsSync      bool
	syncNeededAt   time.Duration // The uptime at which needsSync was set.
	syncDueAt      time.Duration // The uptime from which the next sync may start.
	stages         *stage.Histograms
	latencies      *latencyMeter

	followerCursor   int
	nextFollowerWake time.Duration

	storedWatermarks         Watermarks
	hasStoredWatermarks      bool
	areWatermarksUnavailable bool

	frames []receivedFrame
	tasks  []func()
}

func newLoop(host *Host, replayStart uint32) *loop {
	l := &loop{
		host:         host,
		inbox:        inbox{signal: make(chan struct{}, 1)},
		roundLock:    newRoundLock(),
		outbox:       outbox{host: host, frames: map[destination]*partWriter{}},
		records:      recordWriter{log: host.options.Log},
		backfiller:   backfiller{host: host, queue: make(chan backfill, backfillQueueLength)},
		checkpointer: checkpointer{replayStarts: []uint32{replayStart}},
		replicasByID: map[GroupID]*replica{},
		stages:       stage.NewHistograms(),
		latencies:    newLatencyMeter(),
	}
	l.entryPacer.getUptime, l.timer.getUptime, l.timer.runRound = host.getUptime, host.getUptime, l.runRoundInline
	return l
}

func (l *loop) run() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	l.runRound(false)
	for {
		if l.roundLock.unlock() {
			l.inbox.wake()
		}
		select {
		case <-l.inbox.signal:
			l.roundLock.lock()
			l.runRound(false)
		case dueAt := <-ticker.C:
			l.roundLock.lock()
			l.latencies.tickDelay = time.Since(dueAt)
			l.runRound(true)
		case <-l.host.ctx.Done():
			l.roundLock.lock() // No round runs from here on.
			return
		}
	}
}

// runRoundInline causes a round without waiting for another goroutine. If none is running, the caller runs it,
// because waking the loop's goroutine also wakes a thread, which costs more than a round (journal/write-path.md).
// The caller must hold no lock.
func (l *loop) runRoundInline() {
	for range maxInlineRounds {
		if !l.roundLock.lockOrRequestRound() {
			return
		}
		l.runRound(false)
		if !l.roundLock.unlock() {
			return
		}
	}
	l.inbox.wake()
}

func (l *loop) receiveFrame(request *transport.Request) {
	l.inbox.enqueueFrame(receivedFrame{request.From, request.Payload})
	l.causeRound(len(request.Payload))
}

// causeRound follows the arrival of a frame or a proposal of byteCount bytes.
func (l *loop) causeRound(byteCount int) {
	if byteCount > maxInlineBytes {
		l.inbox.wake()
	} else {
		l.runRoundInline()
	}
}

func (l *loop) runRound(isTick bool) {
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
	l.latencies.endSyncs(completedSyncs, l.host.getUptime())
	for _, replica := range l.replicas {
		replica.runRound(completedSyncs)
	}
	l.startEntries(completedSyncs)
	// The frames leave first, so that a leader's sync overlaps its followers'.
	l.outbox.flushFrames()
	l.startSyncIfDue(completedSyncs)
	l.wakeNextFollower()
	l.reportRefusedFrames()
	l.startCheckpointIfDue()
}

// startEntries turns the queued proposals of every leader into entries, or arranges a round for when they are due.
func (l *loop) startEntries(completedSyncs uint64) {
	isDue, hasStarted, hasWaiting := l.entryPacer.isDue(), false, false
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
		l.timer.scheduleRound(l.entryPacer.getDueTime())
	}
}

// startSyncIfDue keeps one sync in progress at most. Syncs are paced like entries, because several leaders
// send entries, each at its own time.
func (l *loop) startSyncIfDue(completedSyncs uint64) {
	if !l.needsSync || completedSyncs < l.requestedSyncs {
		return
	}
	now := l.host.getUptime()
	if now < l.syncDueAt {
		l.timer.scheduleRound(l.syncDueAt)
		return
	}
	l.needsSync, l.syncDueAt = false, now+l.entryPacer.getInterval()/2
	l.requestedSyncs++
	neededAt := l.syncNeededAt
	l.host.options.Log.Sync(func() {
		l.completedSyncs.Add(1)
		l.stages.Observe(stage.Sync, l.host.getUptime()-neededAt)
		l.runRoundInline()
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
	if !l.needsSync {
		l.needsSync, l.syncNeededAt = true, l.host.getUptime()
		l.latencies.beginSync(l.syncNeededAt)
	}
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
		if replica == nil || replica.state.isStale && item.kind != itemProbeReply || replica.snapshot.isInstalling {
			continue
		}
		switch item.kind {
		case itemMessage, itemHeartbeat:
			replica.handleMessage(frame.from, &item.message, item.heartbeat)
		case itemProbe:
			replica.handleProbe(frame.from, item.probe)
		case itemProbeReply:
			replica.handleProbeReply(frame.from, item.reply)
		}
	}
}

func (l *loop) handleTick() {
	l.tick++
	l.entryPacer.handleTick()
	l.latencies.endTick(l.host.getUptime(), l.host.options.Transport.GetStatistics())
	watermarks := Watermarks{}
	for _, replica := range l.replicas {
		replica.handleTick()
		if !replica.group.id.IsControl() {
			watermarks[replica.group.id] = replica.advanceWatermark()
		}
	}
	l.host.raiseWatermarks(watermarks)
	l.host.expireExports()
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
