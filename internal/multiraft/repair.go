package multiraft

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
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
	return group.table.ServeBody(input.remaining, func(length, crc uint32) []byte {
		return h.findDetachedBody(group.id, CommandBody{Length: int64(length), CRC: crc})
	})
}

// findDetachedBody returns the bytes of body from the detached entries of group id, or nil.
// They may be the last copy, if the replica that applied those entries has a corrupt one.
func (h *Host) findDetachedBody(id GroupID, body CommandBody) []byte {
	var entries detachedEntries // Never modified after the replay.
	err := h.runOnLoop(func() {
		if r := h.loop.replicasByID[id]; r != nil {
			entries = r.salvage.entries
		}
	})
	if err != nil {
		return nil
	}
	for _, entry := range entries {
		data, _ := entry.loadData(h.options.Log) // The body has a checksum of its own.
		for offset, candidate := range h.options.iterateBodies(id, data) {
			if content := data[offset:][:candidate.Length]; candidate == body && object.ComputeCRC(content) == body.CRC {
				return content
			}
		}
	}
	return nil
}
