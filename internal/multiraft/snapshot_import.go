package multiraft

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/snapshot"
	"github.com/epochstore/epochstore/internal/topology"
)

const bulkCallTimeout = 10 * time.Second

// snapshotImport is the Raft loop's view of a snapshot on its way in.
//
// The follower copies the source's table, bodies included, beside its own. Raft
// sees the snapshot only when the copy is complete, so a replica that has
// acknowledged an index has every body up to it. The copy holds only committed
// state and thus stays valid across a change of leader.
type snapshotImport struct {
	isRunning bool
	// copied is set from the end of the copy until Raft accepts or ignores it.
	copied *copiedSnapshot
	// isInstalling suspends the replica while the table is replaced.
	isInstalling bool
}

type copiedSnapshot struct {
	applied   appliedState
	isOffered bool
	// storeRequest receives Raft's request to store the snapshot, or nil to discard it.
	storeRequest chan *raftpb.Message
}

func (r *replica) startSnapshotImport(source topology.NodeID) {
	if r.snapshot.isRunning {
		return
	}
	r.setImporting(true)
	r.group.workers.start(func() {
		if err := r.importSnapshot(source); err != nil && r.ctx.Err() == nil {
			r.logger.Warn("snapshot import failed", "source", source, "error", err)
		}
		r.loop.inbox.postTask(func() { r.setImporting(false) })
	})
}

func (r *replica) setImporting(isRunning bool) {
	r.snapshot.isRunning = isRunning
	if r.ctx.Err() == nil {
		r.publishStatus()
	}
}

// fetchGroupData requests data of group. The control group's is small, and takes the one lane that the witness relays across a cut.
func (h *Host) fetchGroupData(ctx context.Context, group GroupID, to topology.NodeID, method transport.Method, parts ...[]byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, bulkCallTimeout)
	defer cancel()
	lane := transport.LaneBulk
	if group.IsControl() {
		lane = transport.LaneControl
	} else if scheduler.GetClass(ctx) != scheduler.ClassUser {
		lane = transport.LaneBackground
	}
	return h.options.Transport.Call(ctx, to, lane, method, parts...)
}

// fetchSnapshotData sends one request of an import. That of a shard first acquires a credit for the peer.
func (h *Host) fetchSnapshotData(ctx context.Context, group GroupID, source topology.NodeID, sessionID, request []byte) ([]byte, error) {
	if !group.IsControl() {
		ctx = scheduler.WithClass(ctx, scheduler.ClassRepair)
		credit, err := h.options.Scheduler.GetPeer(source).Acquire(ctx, snapshot.ReplyBytes)
		if err != nil {
			return nil, err
		}
		defer credit.Cancel() // The call includes the source's reads, so it is no sample of the network.
	}
	return h.fetchGroupData(ctx, group, source, methodReadExport, sessionID, request)
}

// importSnapshot runs on a goroutine of its own and uses only the replica's immutable fields.
func (r *replica) importSnapshot(source topology.NodeID) error {
	host, startTime := r.group.host, time.Now()
	sessionID, err := host.fetchGroupData(r.ctx, r.group.id, source, methodOpenExport, appendUvarints(nil, uint64(r.group.id)))
	if err != nil {
		return err
	}
	imported, err := r.group.table.Import(r.ctx, func(ctx context.Context, request []byte) ([]byte, error) {
		return host.fetchSnapshotData(ctx, r.group.id, source, sessionID, request)
	})
	if err != nil {
		return err
	}
	applied, request, err := r.awaitStoreRequest(imported)
	if request == nil {
		imported.Abort()
		return err
	}
	if err := r.applier.installSnapshot(imported, applied); err != nil {
		host.fail(fmt.Errorf("install a snapshot of group %v: %w", r.group.id, err))
		return err
	}
	r.logger.Info("installed a snapshot", "source", source, "index", applied.entry.Index, "duration", time.Since(startTime))
	host.counters.snapshotsInstalled.Add(1)
	r.loop.inbox.postTask(func() { r.finishSnapshotInstall(applied, request) })
	return nil
}

func (r *replica) awaitStoreRequest(imported *rowstore.Import) (appliedState, *raftpb.Message, error) {
	applied, found, err := loadAppliedState(imported)
	if !found {
		return applied, nil, err
	}
	copied := &copiedSnapshot{applied: applied, storeRequest: make(chan *raftpb.Message, 1)}
	r.loop.inbox.postTask(func() { r.snapshot.copied = copied })
	select {
	case request := <-copied.storeRequest:
		return applied, request, nil
	case <-r.ctx.Done():
		return applied, nil, r.ctx.Err()
	}
}

// offerSnapshot passes a complete copy to Raft as a message from the current
// leader, and reports whether it did. Raft must have no Ready, and the applier
// must be idle so that no earlier entry takes effect after the snapshot.
func (r *replica) offerSnapshot() bool {
	copied := r.snapshot.copied
	if copied == nil {
		return false
	}
	status := r.node.BasicStatus()
	if copied.isOffered || status.RaftState == raft.StateLeader {
		r.snapshot.copied = nil
		copied.storeRequest <- nil
		return false
	}
	if status.Lead == raft.None || status.Term < copied.applied.entry.Term || r.applied.entry.Index != r.applyingIndex {
		return false
	}
	copied.isOffered = true
	r.stepMessage(&raftpb.Message{Type: raftpb.MsgSnap, From: status.Lead, Term: status.Term, Snapshot: new(copied.applied.toSnapshot())})
	return true
}

func (r *replica) beginSnapshotInstall(request *raftpb.Message) {
	r.snapshot.copied.storeRequest <- request
	r.snapshot.copied, r.snapshot.isInstalling = nil, true
	r.abandonProposals()
}

func (r *replica) finishSnapshotInstall(applied appliedState, request *raftpb.Message) {
	if r.ctx.Err() != nil {
		return
	}
	r.snapshot.isInstalling = false
	r.applied, r.applyingIndex, r.hardState.Commit = applied, applied.entry.Index, applied.entry.Index
	r.log.reset(applied.entry)
	r.loop.records.writeReset(r)
	r.lastSync = r.loop.requestSync()
	r.finishRecoveryIfCaughtUp()
	r.respondAfterSync(request.Responses)
	r.publishStatus()
}
