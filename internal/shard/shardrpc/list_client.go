package shardrpc

import (
	"context"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

// minNodePageSize is added to a node's expected share of a page, to absorb the
// variance of the hash.
const minNodePageSize = 16

// Page is the result of Router.List.
type Page struct {
	Entries     []ListEntry
	IsTruncated bool
	Revision    uint64 // The highest catalog revision that any shard has seen.
}

// listRound holds the answers to one query, which together cover every shard.
type listRound struct {
	pages    []nodePage
	revision uint64
}

// List returns the first query.Limit entries over all shards of cluster. Each
// shard is read linearizably.
//
// The first round asks each leader node for a little more than its share of the
// page. Another round, for all that is missing, follows only if a node's
// entries end before the page does.
func (r *Router) List(ctx context.Context, cluster topology.Site, query ListQuery) (Page, error) {
	var page Page
	limit := query.Limit
	for isFirstRound := true; ; isFirstRound = false {
		query.Limit = limit + 1 - len(page.Entries) // One more entry shows whether the page is truncated.
		round, err := r.collectRound(ctx, cluster, query, isFirstRound)
		if err != nil {
			return Page{}, err
		}
		entries, hasMore := mergePages(round.pages)
		page.Entries = slices.Grow(page.Entries, len(entries))
		for _, entry := range entries {
			if entry.IsDeleted {
				query.resumeAt(entry.Position)
			} else {
				page.Entries, query.After = append(page.Entries, *entry), entry.Position
			}
		}
		page.Revision = max(page.Revision, round.revision)
		if len(page.Entries) > limit {
			page.Entries, page.IsTruncated = page.Entries[:limit], true
		}
		if page.IsTruncated || !hasMore {
			return page, nil
		}
	}
}

// resumeAt makes the next round start at the deleted record at position. A key can have more ended uploads than a round
// reads, so that round starts within the key, unless its common prefix has yet to be listed.
func (q *ListQuery) resumeAt(position ListPosition) {
	q.From = position.Name
	if _, hasCommonPrefix := findCommonPrefix(position.Name, q); position.Upload != nil && !hasCommonPrefix {
		q.After = position
	}
}

// mergePages returns the sorted union of pages, up to the first position
// after which some node has more entries.
func mergePages(pages []nodePage) (entries []*ListEntry, hasMore bool) {
	var bound ListPosition
	entryCount := 0
	for _, page := range pages {
		entryCount += len(page.Entries)
	}
	entries = make([]*ListEntry, 0, entryCount)
	for _, page := range pages {
		for index := range page.Entries {
			entries = append(entries, &page.Entries[index])
		}
		if page.HasMore {
			if last := page.Entries[len(page.Entries)-1].Position; !hasMore || last.Compare(bound) < 0 {
				bound, hasMore = last, true
			}
		}
	}
	if hasMore {
		entries = slices.DeleteFunc(entries, func(entry *ListEntry) bool { return entry.Position.Compare(bound) > 0 })
	}
	slices.SortFunc(entries, func(x, y *ListEntry) int { return x.Position.Compare(y.Position) })
	return slices.CompactFunc(entries, func(x, y *ListEntry) bool { return x.Position.Compare(y.Position) == 0 }), hasMore
}

// collectRound batches only a first round in this node's cluster. A later round may read whole
// pages or many deleted records, and the other cluster waits until what it has read is shipped.
func (r *Router) collectRound(ctx context.Context, cluster topology.Site, query ListQuery, isFirstRound bool) (listRound, error) {
	if isFirstRound && cluster == r.transport.GetSelf().GetSite() {
		return r.listBatcher.collectRound(ctx, query)
	}
	rounds, err := r.collectRounds(ctx, cluster, []ListQuery{query}, isFirstRound)
	if err != nil {
		return listRound{}, err
	}
	return rounds[0], nil
}

func (r *Router) collectLocalRounds(ctx context.Context, queries []ListQuery) ([]listRound, error) {
	return r.collectRounds(ctx, r.transport.GetSelf().GetSite(), queries, true)
}

func (r *Router) countLocalNodes() int {
	return r.getConfiguration().CountNodes(r.transport.GetSelf().GetSite())
}

// collectRounds returns one round for each of queries.
func (r *Router) collectRounds(ctx context.Context, cluster topology.Site, queries []ListQuery, limitsToShare bool) ([]listRound, error) {
	routes := r.routes[cluster]
	pending := make([]*route, 0, len(routes))
	for index := range routes {
		pending = append(pending, &routes[index])
	}
	rounds := make([]listRound, len(queries))
	request, deadline := listRequest{Queries: slices.Clone(queries)}, getDeadline(ctx)
	var encoded []byte
	for attemptCount := 1; ; attemptCount++ {
		routesByNode := map[topology.NodeID][]*route{}
		for _, target := range pending {
			leader := r.getLeader(target)
			routesByNode[leader] = append(routesByNode[leader], target)
		}
		calls := make([]listCall, 0, len(routesByNode))
		for node, nodeRoutes := range routesByNode {
			for index, query := range queries {
				if limitsToShare {
					request.Queries[index].Limit = min(query.Limit, query.Limit*len(nodeRoutes)*5/(len(routes)*4)+minNodePageSize)
				}
			}
			request.Shards = request.Shards[:0]
			for _, target := range nodeRoutes {
				request.Shards = append(request.Shards, r.getReference(target.address))
			}
			call := attempt{node: node, lane: transport.LaneRequest, method: methodList, deadline: deadline}
			encoded = codec.Append(encoded[:0], &request) // The transport copies it.
			calls = append(calls, listCall{attempt: call, routes: nodeRoutes, waiter: r.sendAttempt(call, [][]byte{encoded})})
		}
		for index := range rounds {
			rounds[index].pages = slices.Grow(rounds[index].pages, len(calls))
		}
		pending = pending[:0]
		for _, call := range calls {
			reply, uncovered, err := r.awaitPages(ctx, call)
			if err != nil {
				return nil, err
			}
			pending = append(pending, uncovered...)
			for index, page := range reply.Pages {
				rounds[index] = listRound{pages: append(rounds[index].pages, page), revision: max(rounds[index].revision, reply.Revision)}
			}
		}
		if len(pending) == 0 {
			return rounds, nil
		}
		if !r.waitBeforeRetry(ctx, attemptCount, deadline) {
			return nil, fmt.Errorf("%s: %w", pending[0].address, ErrUnavailable)
		}
	}
}

// listCall is a request to one node that has been sent.
type listCall struct {
	attempt
	routes []*route
	waiter *waiter
}

// awaitPages returns the reply to call, which is empty if there is none, and the routes to ask again.
func (r *Router) awaitPages(ctx context.Context, call listCall) (reply listReply, uncovered []*route, err error) {
	node, routes := call.node, call.routes
	encoded, err := r.awaitAttempt(ctx, call.attempt, routes, call.waiter)
	if err != nil {
		if failure := classifyFailure(node, err); failure.isRefusal {
			return reply, nil, failure.refusal
		}
		for _, target := range routes {
			r.replaceLeader(target, node, 0)
		}
		return reply, routes, nil
	}
	if _, err := reply.UnmarshalMsg(encoded); err != nil {
		return reply, nil, fmt.Errorf("decode list reply of %s: %w", node, err)
	}
	for _, redirected := range reply.Redirects {
		target := r.getRoute(Address{Cluster: node.GetSite(), Shard: redirected.Shard})
		r.replaceLeader(target, node, redirected.Leader)
		uncovered = append(uncovered, target)
	}
	return reply, uncovered, nil
}
