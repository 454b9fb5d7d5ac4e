package multiraft

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	methodFrame transport.Method = 100 + iota
	methodOpenExport
	methodReadExport
	methodFetchBody
	methodReadSuccessors
)

const defaultCheckpointBytes = 128 << 20

// Options configures a Host. The caller closes Log, Store and Transport after the Host.
type Options struct {
	Node      topology.NodeID
	Log       *segmentlog.Log
	Store     *rowstore.Store
	Transport *transport.Transport
	// IsDiskRestored means that Log and Store are a copy, which may be old. The caller must
	// repeat it at every start until WaitForSync has succeeded; the replicas then remember it.
	IsDiskRestored bool
	// IsDiskBackup means that the operator has called the copy a backup, so it is never taken for a moved disk. See AllowMovedDisks.
	IsDiskBackup bool
	// NewStateMachine returns an empty state machine for a replica.
	NewStateMachine func(id GroupID) StateMachine
	// ListBodies describes the bodies with which a command ends. The command may be damaged. It may be nil.
	ListBodies func(id GroupID, command []byte) []CommandBody
	// ValidateCommand runs on the proposer's goroutine, and its error refuses the proposal. It may be nil.
	ValidateCommand func(id GroupID, data []byte) error
	// GetClusterVersion runs on the Raft loop and must not block. The default returns release.MaxClusterVersion.
	GetClusterVersion func() release.ClusterVersion
	// StoreVoterMarks returns nil once a majority of the control voters have received marks, and must not modify them.
	// If it is nil, a shard commits on any quorum and only watermarks protect a bare quorum from a rollback.
	StoreVoterMarks func(ctx context.Context, marks VoterMarks) error
	// Now is the wall clock, from which start terms derive. The default is time.Now.
	Now func() time.Time
	// OnLeadershipChange runs on the Raft loop and must not block. It may be nil.
	OnLeadershipChange func(id GroupID, isLeader bool)
	// OnFatal receives the first error after which the node must stop. It must
	// not wait for Close.
	OnFatal   func(error)
	Logger    *slog.Logger
	Scheduler *scheduler.Scheduler
	// CheckpointBytes is the amount of log between checkpoints, which bounds the
	// replay at the next start. The default is 128 MiB.
	CheckpointBytes int
}

// Host runs the replicas of one node. It is safe for concurrent use.
type Host struct {
	options   Options
	startTime time.Time
	startID   uint64          // Random.
	ctx       context.Context // Ends the host's goroutines.
	cancel    context.CancelFunc
	workers   workerSet
	failOnce  sync.Once

	loop     *loop
	exports  exportRegistry
	counters counters

	isShuttingDown atomic.Bool
	isHandingOff   atomic.Bool
	// hasStoppingShard means that isShardStopping was true for a replica in the latest tick.
	hasStoppingShard atomic.Bool
	// controlHandoffExpiry is the uptime until which YieldControlLeadership applies.
	controlHandoffExpiry atomic.Int64

	// groupsLock is a semaphore for assignments and for changes of groups, which is copied on write.
	groupsLock  chan struct{}
	assignments []Assignment
	groups      atomic.Pointer[map[GroupID]*Group]

	areWatermarksChecked atomic.Bool
	newShards            atomic.Pointer[[]GroupID] // The last argument of SetNewShards, or nil.
	watermarksMutex      sync.Mutex
	watermarks           Watermarks
	unsentVoterMarks     VoterMarks // Guarded by watermarksMutex.
	onVoterMarks         chan struct{}
}

// Open replays the log, starts the replicas that it describes and registers the
// host's handlers with options.Transport. It fails with segmentlog.ErrCorrupt if
// the log ends before the row store's checkpoint.
func Open(options Options) (*Host, error) {
	options.CheckpointBytes = cmp.Or(options.CheckpointBytes, defaultCheckpointBytes)
	options.Scheduler = cmp.Or(options.Scheduler, scheduler.New())
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.Now == nil {
		options.Now = time.Now
	}
	if options.GetClusterVersion == nil {
		options.GetClusterVersion = func() release.ClusterVersion { return release.MaxClusterVersion }
	}
	host := &Host{options: options, startTime: time.Now(), startID: rand.Uint64(), watermarks: Watermarks{}, groupsLock: make(chan struct{}, 1)}
	host.unsentVoterMarks, host.onVoterMarks = VoterMarks{}, make(chan struct{}, 1)
	host.groups.Store(&map[GroupID]*Group{})

	replayStart, err := loadReplayStart(options.Log, options.Store)
	if err != nil {
		return nil, err
	}
	stored, err := replayLog(options, replayStart)
	if err != nil {
		return nil, err
	}
	host.loop = newLoop(host, replayStart)
	groups := map[GroupID]*Group{}
	for _, id := range slices.Sorted(maps.Keys(stored)) {
		stored[id].state.isRestored = stored[id].state.isRestored || options.IsDiskRestored
		stored[id].state.hasStoppedGracefully = stored[id].state.hasStoppedGracefully && !options.IsDiskBackup
		replica, err := openReplica(host, id, stored[id])
		if err != nil {
			return nil, fmt.Errorf("open group %v: %w", id, err)
		}
		groups[id] = replica.group
		host.loop.inbox.postTask(func() { host.loop.addReplica(replica) })
	}
	host.groups.Store(&groups)

	host.ctx, host.cancel = context.WithCancel(context.Background())
	options.Transport.Handle(methodFrame, host.loop.inbox.receiveFrame)
	host.handleBlocking(methodOpenExport, host.openExport)
	host.handleBlocking(methodReadExport, host.readExport)
	host.handleBlocking(methodFetchBody, host.serveBody)
	host.handleBlocking(methodReadSuccessors, host.readSuccessors)
	options.Store.GetBodySources().SetReplicaFetcher(host.fetchBody)
	host.workers.start(host.loop.run)
	host.workers.start(host.loop.backfiller.run)
	host.workers.start(host.storeVoterMarks)
	return host, nil
}

// SetGroups declares every group of this node. It creates the replicas that are
// missing and destroys, with their data, those that are not listed. Leaders then
// converge membership and leadership in the background.
func (h *Host) SetGroups(assignments []Assignment) {
	if h.lockGroups() {
		defer h.unlockGroups()
		h.assignments = slices.Clone(assignments)
		h.convergeGroups()
	}
}

// lockGroups returns false, without the lock, if the host stops first.
func (h *Host) lockGroups() bool {
	select {
	case h.groupsLock <- struct{}{}:
		return true
	case <-h.ctx.Done():
		return false
	}
}

func (h *Host) unlockGroups() { <-h.groupsLock }

// convergeGroups makes the replicas match assignments. The caller holds groupsLock.
func (h *Host) convergeGroups() {
	if h.ctx.Err() != nil {
		return
	}
	groups := make(map[GroupID]*Group, len(h.assignments))
	for _, assignment := range h.assignments {
		group, err := h.convergeReplica(assignment)
		if err != nil {
			h.fail(fmt.Errorf("create incarnation %d of group %v: %w", assignment.Incarnation, assignment.ID, err))
			return
		}
		groups[assignment.ID] = group
		desired, slowNodes := slices.Clone(assignment.Replicas), slices.Clone(assignment.SlowNodes)
		h.loop.inbox.postTask(func() {
			replica := h.loop.replicasByID[assignment.ID]
			replica.desiredVoters, replica.slowNodes = desired, slowNodes
			replica.desiresWeightedWitness, replica.awaitsAllReplicas = assignment.IsWitnessWeighted, assignment.AwaitsAllReplicas
		})
	}
	for id, group := range *h.groups.Swap(&groups) {
		if groups[id] == nil {
			h.destroyGroup(group)
		}
	}
}

// destroyGroup logs the removal before it drops the table, so that a crash in
// between leaves an orphaned table and never a log without its table.
func (h *Host) destroyGroup(group *Group) {
	if h.runOnLoop(func() { h.loop.removeReplica(group.id) }) != nil {
		return
	}
	group.workers.stop()
	h.exports.closeIf(func(session *exportSession) bool { return session.group == group.id })
	if h.options.Log.WaitDurable() != nil {
		return // The log reports its own failure.
	}
	h.options.Store.DropTable(uint32(group.id))
}

// GetGroup returns the local replica of group id, or nil if there is none.
func (h *Host) GetGroup(id GroupID) *Group { return (*h.groups.Load())[id] }

// ListGroups returns the local replicas in ascending order of ID.
func (h *Host) ListGroups() []*Group {
	return slices.SortedFunc(maps.Values(*h.groups.Load()), func(a, b *Group) int { return cmp.Compare(a.id, b.id) })
}

// GetWatermarks returns the watermarks that the control group should store for this node.
// They include those passed to ConfirmWatermarks.
func (h *Host) GetWatermarks() Watermarks {
	h.watermarksMutex.Lock()
	defer h.watermarksMutex.Unlock()
	return maps.Clone(h.watermarks)
}

// ConfirmWatermarks supplies the watermarks that the control group stored for this node
// before the present start; stored is empty if there are none. Only the first
// call has an effect.
func (h *Host) ConfirmWatermarks(stored Watermarks) {
	stored = maps.Clone(stored)
	h.raiseWatermarks(stored)
	h.loop.inbox.postTask(func() { h.loop.setStoredWatermarks(stored) })
}

// SkipWatermarks lets the shard replicas start on the word of their peers alone. Until
// this call or ConfirmWatermarks, they wait. A later ConfirmWatermarks stops those that are stale.
func (h *Host) SkipWatermarks() {
	h.loop.inbox.postTask(func() { h.loop.areWatermarksUnavailable = true })
}

// AreWatermarksChecked reports whether ConfirmWatermarks has taken effect. Before that, a
// replica may lead a group that was restored from old disks as a whole, so it accepts no proposal.
func (h *Host) AreWatermarksChecked() bool { return h.areWatermarksChecked.Load() }

// SetNewShards replaces the list of shards that refuse Group.Propose, because the control group lacks their first watermarks.
// The caller repeats it with each report of GetWatermarks, and must not modify shards afterwards.
func (h *Host) SetNewShards(shards []GroupID) {
	h.newShards.Store(&shards)
	if len(shards) > 0 {
		h.loop.inbox.postTask(h.loop.advanceNewShards)
	}
}

func (h *Host) raiseWatermarks(watermarks Watermarks) {
	h.watermarksMutex.Lock()
	defer h.watermarksMutex.Unlock()
	h.watermarks.Merge(watermarks)
}

// Close stops every replica and completes every outstanding callback.
func (h *Host) Close() {
	isGraceful := h.isHandingOff.Load() && h.ctx.Err() == nil
	h.cancel()
	h.groupsLock <- struct{}{}
	defer h.unlockGroups()
	h.workers.stop()
	if isGraceful {
		h.loop.recordGracefulStop()
	}
	h.loop.stopReplicas()
	h.exports.closeIf(func(*exportSession) bool { return true })
}

// fail stops the host and reports err, unless the host is already stopping.
func (h *Host) fail(err error) {
	if h.ctx.Err() != nil {
		return
	}
	h.cancel()
	h.failOnce.Do(func() { h.options.OnFatal(err) })
}

// handleBlocking serves each request for method on a goroutine of its own.
func (h *Host) handleBlocking(method transport.Method, serve func(payload []byte) ([]byte, error)) {
	h.options.Transport.Handle(method, func(request *transport.Request) {
		isStarted := h.workers.start(func() {
			reply, err := serve(request.Payload)
			if err != nil {
				request.ReplyError(err)
				return
			}
			request.Reply(reply)
		})
		if !isStarted {
			request.ReplyError(transport.ErrClosed)
		}
	})
}

// workerSet is a sync.WaitGroup that refuses new goroutines once it is stopped.
type workerSet struct {
	mutex     sync.Mutex
	isStopped bool
	running   sync.WaitGroup
}

// start runs work on a new goroutine and reports whether it did.
func (w *workerSet) start(work func()) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isStopped {
		w.running.Go(work)
	}
	return !w.isStopped
}

// stop waits for the running goroutines.
func (w *workerSet) stop() {
	w.mutex.Lock()
	w.isStopped = true
	w.mutex.Unlock()
	w.running.Wait()
}
