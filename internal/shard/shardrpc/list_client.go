package shardrpc

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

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
		replies, err := r.collectPages(ctx, cluster, query, isFirstRound)
		if err != nil {
			return Page{}, err
		}
		entries, hasMore := mergePages(replies)
		for _, entry := range entries {
			if entry.IsDeleted {
				query.From = entry.Position.Name
			} else {
				page.Entries, query.After = append(page.Entries, entry), entry.Position
			}
		}
		for _, reply := range replies {
			page.Revision = max(page.Revision, reply.Revision)
		}
		if len(page.Entries) > limit {
			page.Entries, page.IsTruncated = page.Entries[:limit], true
		}
		if page.IsTruncated || !hasMore {
			return page, nil
		}
	}
}

// mergePages returns the sorted union of replies, up to the first position
// after which some node has more entries.
func mergePages(replies []*listReply) (entries []ListEntry, hasMore bool) {
	var bound ListPosition
	for _, reply := range replies {
		entries = append(entries, reply.Entries...)
		if reply.HasMore {
			if last := reply.Entries[len(reply.Entries)-1].Position; !hasMore || last.Compare(bound) < 0 {
				bound, hasMore = last, true
			}
		}
	}
	if hasMore {
		entries = slices.DeleteFunc(entries, func(entry ListEntry) bool { return entry.Position.Compare(bound) > 0 })
	}
	slices.SortFunc(entries, func(x, y ListEntry) int { return x.Position.Compare(y.Position) })
	return slices.CompactFunc(entries, func(x, y ListEntry) bool { return x.Position.Compare(y.Position) == 0 }), hasMore
}

// collectPages returns replies that together cover every shard of cluster.
func (r *Router) collectPages(ctx context.Context, cluster topology.Site, query ListQuery, limitsToShare bool) ([]*listReply, error) {
	routes := r.routes[cluster]
	pending := make([]*route, 0, len(routes))
	for index := range routes {
		pending = append(pending, &routes[index])
	}
	var replies []*listReply
	deadline := getDeadline(ctx)
	for attemptCount := 1; ; attemptCount++ {
		routesByNode := map[topology.NodeID][]*route{}
		for _, target := range pending {
			leader := r.getLeader(target)
			routesByNode[leader] = append(routesByNode[leader], target)
		}
		pending = nil
		var (
			calls   sync.WaitGroup
			mutex   sync.Mutex
			refusal error
		)
		for node, nodeRoutes := range routesByNode {
			nodeQuery := query
			if limitsToShare {
				nodeQuery.Limit = min(query.Limit, query.Limit*len(nodeRoutes)*5/(len(routes)*4)+minNodePageSize)
			}
			calls.Go(func() {
				reply, uncovered, err := r.listNode(ctx, node, nodeRoutes, nodeQuery, deadline)
				mutex.Lock()
				defer mutex.Unlock()
				if pending = append(pending, uncovered...); err != nil {
					refusal = err
				} else if reply != nil {
					replies = append(replies, reply)
				}
			})
		}
		calls.Wait()
		if refusal != nil || len(pending) == 0 {
			return replies, refusal
		}
		if !r.waitBeforeRetry(ctx, attemptCount, deadline) {
			return nil, fmt.Errorf("%s: %w", pending[0].address, ErrUnavailable)
		}
	}
}

// listNode asks node for a page of routes. It returns the reply, if any, and
// the routes to ask again.
func (r *Router) listNode(ctx context.Context, node topology.NodeID, routes []*route, query ListQuery, deadline time.Time) (*listReply, []*route, error) {
	request := listRequest{Query: query}
	for _, target := range routes {
		request.Shards = append(request.Shards, r.getReference(target.address))
	}
	call := attempt{node: node, lane: transport.LaneRequest, method: methodList, deadline: deadline}
	encoded, err := r.runAttempt(ctx, call, routes, [][]byte{EncodeMessage(&request)})
	if err != nil {
		if failure := classifyFailure(err); failure.isRefusal {
			return nil, nil, failure.refusal
		}
		for _, target := range routes {
			r.replaceLeader(target, node, 0)
		}
		return nil, routes, nil
	}
	reply := new(listReply)
	if _, err := reply.UnmarshalMsg(encoded); err != nil {
		return nil, nil, fmt.Errorf("decode list reply of %s: %w", node, err)
	}
	var uncovered []*route
	for _, redirected := range reply.Redirects {
		target := r.getRoute(Address{Cluster: node.GetSite(), Shard: redirected.Shard})
		r.replaceLeader(target, node, redirected.Leader)
		uncovered = append(uncovered, target)
	}
	return reply, uncovered, nil
}
