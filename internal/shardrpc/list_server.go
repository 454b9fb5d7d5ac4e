package shardrpc

import (
	"errors"
	"fmt"
	"sync"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
	"github.com/epochstore/epochstore/internal/transport"
)

// nodeListing serves one listRequest.
type nodeListing struct {
	server  *Server
	call    *transport.Request
	request listRequest

	mutex  sync.Mutex // Guards the rest until every shard is resolved.
	shards []*shard.Shard
	reply  listReply
}

// handleList confirms the leadership of each requested shard, and then merges
// one page from those that this node leads.
func (s *Server) handleList(call *transport.Request) {
	listing := &nodeListing{server: s, call: call}
	if _, err := listing.request.UnmarshalMsg(call.Payload); err != nil {
		call.ReplyError(fmt.Errorf("decode list request: %w", err))
		return
	}
	for _, id := range listing.request.Shards {
		group, leader := s.findLedGroup(id)
		if group == nil {
			listing.resolveShard(id, nil, leader)
			continue
		}
		group.ReadIndex(func(err error) {
			if err != nil {
				listing.resolveShard(id, nil, group.GetStatus().Leader)
			} else {
				listing.resolveShard(id, group, 0)
			}
		})
	}
}

// resolveShard adds group to the listing, or a redirect to leader if group is nil.
func (l *nodeListing) resolveShard(id topology.ShardID, group *multiraft.Group, leader topology.NodeID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if group == nil {
		l.reply.Redirects = append(l.reply.Redirects, redirect{Shard: id, Leader: leader})
	} else {
		l.shards = append(l.shards, getShard(group))
	}
	if len(l.shards)+len(l.reply.Redirects) < len(l.request.Shards) {
		return
	}
	if !l.server.bulkWorkers.submit(readTask{request: Request{call: l.call}, handler: l.sendPage}) {
		l.call.ReplyError(ErrOverloaded)
	}
}

func (l *nodeListing) sendPage(request Request) (err error) {
	query := &l.request.Query
	cursors := make([]cursor, 0, len(l.shards))
	for _, replica := range l.shards {
		opened, openError := openCursor(replica, query)
		if err = openError; err != nil {
			break
		}
		cursors = append(cursors, opened)
		l.reply.Revision = max(l.reply.Revision, replica.GetRevision())
	}
	if err == nil {
		l.reply.Entries, l.reply.HasMore = mergeCursors(cursors, query)
	}
	for _, opened := range cursors {
		err = errors.Join(err, opened.close())
	}
	if err == nil {
		request.Reply(EncodeMessage(&l.reply))
	}
	return err
}
