package multiraft

import (
	"maps"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// voterMarkBase plus a shard's ID is the key of a node's voterMark for that shard among the node's Watermarks.
// The control group thus merges the marks, and carries them through a forced failover, as it does watermarks.
const voterMarkBase GroupID = 1 << 30

// voterMark says whether a shard's leader commits without a voter. Term is the leader's. Index is twice the
// mark's sequence number in that term, plus one for an exclusion. The later mark wins, and zero is an inclusion.
type voterMark EntryID

func newVoterMark(term, sequence uint64, isExclusion bool) voterMark {
	return voterMark{Term: term, Index: 2*sequence + encodeBool(isExclusion)}
}

func (m voterMark) isExclusion() bool { return m.Index%2 == 1 }

// VoterMarks holds, for each node, the marks that say whether its shards commit without it.
type VoterMarks map[topology.NodeID]Watermarks

// SelectVoterMarks returns a copy of the marks that watermarks holds for the nodes of site.
func SelectVoterMarks(watermarks map[topology.NodeID]Watermarks, site topology.Site) VoterMarks {
	marks := VoterMarks{}
	for node, stored := range watermarks {
		if node.GetSite() == site {
			marks[node] = maps.Clone(stored)
			maps.DeleteFunc(marks[node], func(key GroupID, _ EntryID) bool { return key < voterMarkBase || key.IsControl() })
		}
	}
	return marks
}

// SelectLaterMarks returns a copy of the marks of m that are later than those in watermarks.
func (m VoterMarks) SelectLaterMarks(watermarks map[topology.NodeID]Watermarks) VoterMarks {
	later := VoterMarks{}
	for node, marks := range m {
		for key, mark := range marks {
			if watermarks[node][key].isBefore(mark) {
				later.MergeMarks(VoterMarks{node: {key: mark}})
			}
		}
	}
	return later
}

// MergeMarks raises each mark of m to the corresponding mark of other.
func (m VoterMarks) MergeMarks(other VoterMarks) {
	for node, marks := range other {
		if m[node] == nil {
			m[node] = Watermarks{}
		}
		m[node].Merge(marks)
	}
}

func (m VoterMarks) getMark(node topology.NodeID, group GroupID) voterMark {
	return voterMark(m[node][voterMarkBase+group])
}

// ConfirmVoterMarks supplies the marks of the node's cluster, which must have been read after Open. Until then, no bare quorum confirms a shard's replica.
func (h *Host) ConfirmVoterMarks(stored VoterMarks) {
	marks := VoterMarks{}
	marks.MergeMarks(stored)
	h.loop.inbox.postTask(func() { h.loop.storedVoterMarks = marks })
}

func (h *Host) queueVoterMarks(marks VoterMarks) {
	h.watermarksMutex.Lock()
	defer h.watermarksMutex.Unlock()
	h.unsentVoterMarks.MergeMarks(marks)
}

// storeVoterMarks sends the marks of this node's leaders to the control voters, and repeats those that failed, until the host stops.
func (h *Host) storeVoterMarks() {
	const retryInterval = 250 * time.Millisecond
	retry := time.NewTicker(retryInterval)
	defer retry.Stop()
	for {
		select {
		case <-h.ctx.Done():
			return
		case <-h.onVoterMarks:
		case <-retry.C:
		}
		h.watermarksMutex.Lock()
		marks := h.unsentVoterMarks
		h.unsentVoterMarks = VoterMarks{}
		h.watermarksMutex.Unlock()
		if len(marks) == 0 {
			continue
		}
		// The calls overlap, so that no exclusion waits for the round trip of an earlier one.
		h.workers.start(func() {
			if h.options.StoreVoterMarks(h.ctx, marks) == nil {
				h.loop.inbox.postTask(func() {
					for _, replica := range h.loop.replicas {
						replica.handleStoredMarks(marks)
					}
				})
			} else {
				h.queueVoterMarks(marks)
			}
		})
	}
}
