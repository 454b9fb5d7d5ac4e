package shardrpc

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// nodeListing serves one listRequest.
type nodeListing struct {
	server  *Server
	call    *transport.Request
	request listRequest

	mutex sync.Mutex // Guards the rest until every shard is resolved.
	reads []Request
	reply listReply
}

// handleList confirms the leadership of each requested shard, and then merges
// the pages from those that this node leads.
func (s *Server) handleList(call *transport.Request) {
	listing := &nodeListing{server: s, call: call}
	if _, err := listing.request.UnmarshalMsg(call.Payload); err != nil {
		call.ReplyError(fmt.Errorf("decode list request: %w", err))
		return
	}
	for _, reference := range listing.request.Shards {
		id := reference.ID
		group, leader := s.findLedGroup(id)
		if group != nil && !isServing(group, reference.Incarnation) {
			group, leader = nil, s.findRestoringLeader(group, reference.Incarnation)
		}
		if group == nil {
			listing.resolveShard(Request{ID: id}, leader)
			continue
		}
		read := Request{ID: id, Group: group, Shard: getShard(group), readTerm: group.GetStatus().Term}
		group.ReadIndex(func(err error) {
			if err != nil {
				listing.resolveShard(Request{ID: id}, group.GetStatus().Leader)
			} else {
				listing.resolveShard(read, 0)
			}
		})
	}
}

// resolveShard adds read to the listing, or a redirect to leader if read.Group is nil.
func (l *nodeListing) resolveShard(read Request, leader topology.NodeID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if read.Group == nil {
		l.reply.Redirects = append(l.reply.Redirects, redirect{Shard: read.ID, Leader: leader})
	} else {
		l.reads = append(l.reads, read)
	}
	if len(l.reads)+len(l.reply.Redirects) < len(l.request.Shards) {
		return
	}
	if !l.server.listWorkers.submitTask(readTask{request: Request{call: l.call}, handler: l.sendPages}) {
		l.call.ReplyError(ErrOverloaded)
	}
}

func (l *nodeListing) readPage(query *ListQuery) (page nodePage, err error) {
	cursors := make([]cursor, 0, len(l.reads))
	for _, read := range l.reads {
		opened, openError := openCursor(read.Shard, query)
		if err = openError; err != nil {
			break
		}
		cursors = append(cursors, opened)
		l.reply.Revision = max(l.reply.Revision, read.Shard.GetRevision())
	}
	if err == nil {
		page.Entries, page.HasMore = mergeCursors(cursors, query)
	}
	for _, opened := range cursors {
		err = errors.Join(err, opened.close())
	}
	return page, err
}

// matchesAnyPrefix reports whether a change to key can affect one of the pages.
func (l *nodeListing) matchesAnyPrefix(key object.Key) bool {
	return slices.ContainsFunc(l.request.Queries, func(query ListQuery) bool { return query.matchesPrefix(key) })
}

func (l *nodeListing) sendPages(request Request) (err error) {
	l.reply.Pages = make([]nodePage, len(l.request.Queries))
	for index := range l.reply.Pages {
		if l.reply.Pages[index], err = l.readPage(&l.request.Queries[index]); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(l.reads, Request.hasOutlivedTerm) {
		l.reply = listReply{Redirects: l.reply.Redirects}
		for _, read := range l.reads {
			l.reply.Redirects = append(l.reply.Redirects, redirect{Shard: read.ID, Leader: read.Group.GetStatus().Leader})
		}
	}
	var observed []observation
	if l.server.isForwarded(l.call.From) {
		for _, read := range l.reads {
			version, err := read.Shard.ReadVersion()
			if err != nil {
				return err
			}
			observed = append(observed, observation{shard: read.Shard, version: version, includesKey: l.matchesAnyPrefix})
		}
	}
	return l.server.replyOnceShipped(request, observed, func() error {
		request.Reply(codec.Encode(&l.reply))
		return nil
	})
}
