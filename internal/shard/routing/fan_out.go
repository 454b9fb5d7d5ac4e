package routing

import (
	"context"
	"fmt"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

// leaderCall is a request to one node that has been sent.
type leaderCall struct {
	attempt
	routes []*route
	waiter *waiter
}

// CallLeaders sends one read to each node that leads shards of cluster, and repeats that for the
// shards that a reply redirects. The result of encodeRequest need only be valid until its next call.
func (r *Router) CallLeaders(ctx context.Context, cluster topology.Site, method transport.Method, encodeRequest func([]Reference) []byte, handleReply func([]byte) ([]Redirect, error)) error {
	routes := r.routes[cluster]
	pending := make([]*route, 0, len(routes))
	for index := range routes {
		pending = append(pending, &routes[index])
	}
	deadline := getDeadline(ctx)
	var references []Reference
	for attemptCount := 1; ; attemptCount++ {
		routesByNode := map[topology.NodeID][]*route{}
		for _, target := range pending {
			leader := r.getLeader(target)
			routesByNode[leader] = append(routesByNode[leader], target)
		}
		calls := make([]leaderCall, 0, len(routesByNode))
		for node, nodeRoutes := range routesByNode {
			references = references[:0]
			for _, target := range nodeRoutes {
				references = append(references, r.getReference(target.address))
			}
			call := attempt{node: node, lane: transport.LaneRequest, method: method, deadline: deadline}
			calls = append(calls, leaderCall{attempt: call, routes: nodeRoutes, waiter: r.sendAttempt(call, [][]byte{encodeRequest(references)})})
		}

		pending = pending[:0]
		for _, call := range calls {
			uncovered, err := r.awaitLeader(ctx, call, handleReply)
			if err != nil {
				return err
			}
			pending = append(pending, uncovered...)
		}
		if len(pending) == 0 {
			return nil
		}
		if !r.waitBeforeRetry(ctx, attemptCount, deadline) {
			return fmt.Errorf("%s: %w", pending[0].address, ErrUnavailable)
		}
	}
}

// awaitLeader passes the reply to call, if there is one, to handleReply. It returns the routes to ask again.
func (r *Router) awaitLeader(ctx context.Context, call leaderCall, handleReply func([]byte) ([]Redirect, error)) (uncovered []*route, _ error) {
	reply, err := r.awaitAttempt(ctx, call.attempt, call.routes, call.waiter)
	if err != nil {
		if failure := classifyFailure(call.node, err); failure.isRefusal {
			return nil, failure.refusal
		}
		for _, target := range call.routes {
			r.replaceLeader(target, call.node, 0)
		}
		return call.routes, nil
	}
	redirects, err := handleReply(reply)
	if err != nil {
		return nil, fmt.Errorf("reply of %s to method %d: %w", call.node, call.method, err)
	}
	for _, redirect := range redirects {
		target := r.getRoute(Address{Cluster: call.node.GetSite(), Shard: redirect.Shard})
		r.replaceLeader(target, call.node, redirect.Leader)
		uncovered = append(uncovered, target)
	}
	return uncovered, nil
}
