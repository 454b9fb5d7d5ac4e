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
	return group.table.ServeBody(input.remaining)
}
