package multiraft

import (
	"context"
	"slices"
)

// fetchBody asks the other replicas of a group for a body that is damaged on
// this node, until accept takes a reply.
func (h *Host) fetchBody(ctx context.Context, tableID uint32, request []byte, accept func([]byte) bool) {
	group := h.GetGroup(GroupID(tableID))
	if group == nil {
		return
	}
	status := group.GetStatus()
	for _, peer := range slices.Concat(status.Voters, status.Learners) {
		if peer == h.options.Node {
			continue
		}
		body, err := h.fetchGroupData(ctx, group.id, peer, methodFetchBody, appendUvarints(nil, uint64(tableID)), request)
		if err == nil && accept(body) {
			return
		}
	}
}

// serveBody takes a group ID followed by a request of rowstore.Table.ServeBody.
func (h *Host) serveBody(payload []byte) ([]byte, error) {
	input := decoder{remaining: payload}
	group, err := h.readGroup(&input)
	if err != nil {
		return nil, err
	}
	var entries []logEntry // Listed before the table is read, so an entry that is applied meanwhile is not missed.
	err = h.runOnLoop(func() {
		if r := h.loop.replicasByID[group.id]; r != nil {
			entries = r.listUnappliedEntries()
		}
	})
	if err != nil {
		return nil, err
	}
	return group.table.ServeBody(input.remaining, func(length, crc uint32) []byte {
		return h.findBody(group.id, entries, CommandBody{Length: int64(length), CRC: crc})
	})
}

// findBody returns the bytes of body from entries of group id, or nil.
func (h *Host) findBody(id GroupID, entries []logEntry, body CommandBody) []byte {
	for _, entry := range entries {
		data, _ := entry.loadData(h.options.Log) // The body has a checksum of its own.
		for offset, candidate := range h.options.iterateBodies(id, data) {
			if candidate == body && body.isIntactAt(data, offset) {
				return data[offset:][:body.Length]
			}
		}
	}
	return nil
}

// listUnappliedEntries includes the detached entries. They may hold the last
// copy of a body, if the replica that has applied them has a corrupt one.
func (r *replica) listUnappliedEntries() (entries []logEntry) {
	for _, detached := range r.salvage.entries {
		entries = append(entries, detached.logEntry)
	}
	for index := r.applied.entry.Index + 1; index <= r.log.getLastIndex(); index++ {
		entries = append(entries, *r.log.getEntry(index))
	}
	return entries
}
