package multiraft

import (
	"fmt"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/topology"
)

// A group that has lost its quorum starts again as a new incarnation. One replica, the seed,
// applies its whole log and becomes the only voter. The others are discarded, and join as learners.
//
// The incarnation is the upper half of the Raft term. So it is stored and sent wherever a term
// is, and every entry and watermark of an incarnation orders after those of the earlier ones.
const incarnationShift = 32

func getIncarnation(term uint64) uint32 { return uint32(term >> incarnationShift) }

// getInitialTerm returns the term of a replica of incarnation that has seen no election.
func getInitialTerm(incarnation uint32) uint64 {
	return uint64(incarnation)<<incarnationShift + initialEntry.Term
}

// GetIncarnation returns the Assignment.Incarnation to which the replica belongs.
func (s Status) GetIncarnation() uint32 { return getIncarnation(s.Term) }

func (r *replica) getIncarnation() uint32 { return getIncarnation(r.hardState.Term) }

// Inventory describes the replicas of one Host, for the choice of a Seed.
type Inventory struct {
	StartID     uint64              `json:"start_id"`
	LastEntries map[GroupID]EntryID `json:"last_entries"` // Without the entries of elections that no watermark has confirmed.
	Statuses    map[GroupID]Status  `json:"statuses"`
	// LacksWatermarks means that a leader on this Host may yet prove to have an old disk.
	LacksWatermarks bool `json:"lacks_watermarks,omitempty"`
}

// ReachesWatermark reports whether the Host has a replica of group whose log can hold the entry of watermark.
func (i Inventory) ReachesWatermark(group GroupID, watermark EntryID) bool {
	last, found := i.LastEntries[group]
	return found && last.reaches(watermark)
}

// GetInventory returns the present Inventory.
func (h *Host) GetInventory() (Inventory, error) {
	inventory := Inventory{StartID: h.startID, LastEntries: map[GroupID]EntryID{}, Statuses: map[GroupID]Status{}, LacksWatermarks: !h.AreWatermarksChecked()}
	err := h.runOnLoop(func() {
		for id, replica := range h.loop.replicasByID {
			inventory.LastEntries[id], inventory.Statuses[id] = replica.log.getLast(), replica.group.GetStatus()
			if baseline := replica.state.baseline; !baseline.isZero() && baseline.isBefore(inventory.LastEntries[id]) {
				inventory.LastEntries[id] = baseline
			}
		}
	})
	if err != nil {
		return Inventory{}, err
	}
	return inventory, nil
}

// runOnLoop returns when task has run on the Raft loop, or with an error if the host stops first.
func (h *Host) runOnLoop(task func()) error {
	done := make(chan struct{})
	h.loop.inbox.postTask(func() {
		task()
		close(done)
	})
	select {
	case <-done:
		return nil
	case <-h.ctx.Done():
		return h.ctx.Err()
	}
}

// convergeReplica returns the local replica of assignment, after creating it or bringing it
// to the assignment's incarnation. The caller holds groupsLock.
func (h *Host) convergeReplica(assignment Assignment) (group *Group, err error) {
	isSeed := assignment.Seed.Node == h.options.Node
	isOutdated := func() bool { return group.GetStatus().GetIncarnation() < assignment.Incarnation }
	if group = h.GetGroup(assignment.ID); group != nil && isOutdated() && !isSeed {
		if err := h.discardGroup(group); err != nil {
			return nil, err
		}
		group = nil
	}
	if group == nil {
		// A replica that has moved away was dropped without a flush. A crash must not give its table to one of a later incarnation.
		if assignment.Incarnation > 0 && h.options.Store.HasUnflushedDrop(uint32(assignment.ID)) {
			if err := h.options.Store.FlushUrgently(); err != nil {
				return nil, err
			}
		}
		stored := newStoredReplica(assignment.InitialReplicas)
		if !isSeed {
			stored.hardState.Term = getInitialTerm(assignment.Incarnation)
		}
		created, err := openReplica(h, assignment.ID, stored)
		if err != nil {
			return nil, err
		}
		group = created.group
		h.loop.inbox.postTask(func() { h.loop.addReplica(created) })
	}
	// A seed that has restarted since it was chosen keeps its state for the next attempt.
	if isOutdated() && assignment.Seed.StartID == h.startID {
		return h.seedIncarnation(group, assignment.Incarnation)
	}
	return group, nil
}

// discardGroup destroys group durably, so that a crash cannot give its table to a successor with the same ID.
func (h *Host) discardGroup(group *Group) error {
	remaining := maps.Clone(*h.groups.Load())
	delete(remaining, group.id)
	h.groups.Store(&remaining)
	h.destroyGroup(group)
	if err := h.ctx.Err(); err != nil {
		return err
	}
	return h.options.Store.FlushUrgently()
}

// seedIncarnation returns the first replica of incarnation, which has the state of group.
func (h *Host) seedIncarnation(group *Group, incarnation uint32) (*Group, error) {
	// The lost leader may have acknowledged entries that this replica does not know to be committed.
	// Having applied them, it must never again take part in its own incarnation.
	var last EntryID
	group, err := h.reopenReplica(group, func(stored *storedReplica) error {
		if !stored.unproven.isZero() {
			h.options.Logger.Warn("discarding the log from an entry with a damaged body that is not known to be committed", "group", group.id.String(), "entry", stored.unproven)
			stored.log.discardFrom(stored.unproven.Index)
		}
		last = stored.log.getLast()
		stored.hardState.Commit, stored.state.isStale, stored.state.isDamaged = last.Index, true, false
		stored.state.isStaleForRestoredQuorum = false
		return nil
	})
	if err != nil {
		return nil, err
	}
	var applied appliedState
	for {
		if applied, _, err = loadAppliedState(group.table); err != nil {
			return nil, err
		}
		if last == initialEntry || applied.entry.Index >= last.Index {
			break
		}
		if err := wait.Sleep(h.ctx, tickInterval/10); err != nil {
			return nil, err
		}
	}
	h.options.Logger.Warn("starting a new incarnation from this replica", "group", group.id.String(), "incarnation", incarnation, "last", last)
	return h.reopenReplica(group, func(stored *storedReplica) error {
		// This one row changes the incarnation atomically: a log that lacks the applied entry is discarded.
		first := EntryID{Term: getInitialTerm(incarnation), Index: max(applied.entry.Index, last.Index) + 1}
		batch := group.table.NewBatch()
		batch.Set(appliedStateKey, appliedState{entry: first, membership: newMembership([]topology.NodeID{h.options.Node})}.encode(), rowstore.Body{})
		if err := batch.Commit(); err != nil {
			return err
		}
		*stored = *newStoredReplica(stored.state.initialVoters)
		return h.options.Store.FlushUrgently()
	})
}

// reopenReplica stops the replica of group, lets modify change its state, and starts it again as a new Group.
// Meanwhile the stopped replica stays on the Raft loop, so that checkpoints keep its records.
func (h *Host) reopenReplica(group *Group, modify func(*storedReplica) error) (*Group, error) {
	var stored storedReplica
	err := h.runOnLoop(func() {
		r := h.loop.replicasByID[group.id]
		r.stop()
		r.snapshot.isInstalling = true
		stored = storedReplica{hardState: r.hardState, state: r.state, log: r.log}
		stored.log.entries = slices.Clone(r.log.entries)
		stored.unproven, _ = r.findUnprovenEntry()
	})
	if err != nil {
		return nil, err
	}
	group.workers.stop()
	h.exports.closeIf(func(session *exportSession) bool { return session.group == group.id })
	if err := modify(&stored); err != nil {
		return nil, err
	}
	reopened, err := openReplica(h, group.id, &stored)
	if err != nil {
		return nil, fmt.Errorf("reopen the replica: %w", err)
	}
	return reopened.group, h.runOnLoop(func() {
		h.loop.replicas = slices.DeleteFunc(h.loop.replicas, func(r *replica) bool { return r.group == group })
		h.loop.addReplica(reopened)
	})
}
