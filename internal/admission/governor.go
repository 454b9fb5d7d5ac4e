package admission

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission/wait"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// userIdleTimeout is the time without a user's request after which elastic work runs at full speed.
	userIdleTimeout = time.Second
	// demandLifetime is the time without a report after which a node's flows count as idle.
	demandLifetime = 3 * reportInterval
)

// Governor decides how fast elastic work may load one cluster, and divides that rate among the flows.
// All its state derives from recent reports, so any node can take over. It is safe for concurrent use.
type Governor struct {
	mutex          sync.Mutex
	controller     controller
	nodes          map[topology.NodeID]nodeDemands
	delays         congestionTable
	lastRequestAt  time.Time
	shares         shares
	congestedNodes []topology.NodeID
}

type nodeDemands struct {
	demands    []Demand
	reportedAt time.Time
}

// Limits holds what a Governor needs of its cluster's configuration.
type Limits struct {
	NodeCount      int
	ProcessorCount int // Of one node.
	// MinObjectRate is the number of small objects per second and node whose cost is granted whatever the latency.
	MinObjectRate int
}

func (l Limits) getMinRate() Rate {
	return max(Rate(l.MinObjectRate)*Rate(smallObjectCost), minFlowRate)
}

func (l Limits) getInitialRate() Rate {
	return initialProcessorShare * Rate(l.ProcessorCount) * Rate(processorSecondCost)
}

// NewGovernor returns the governor of a cluster without users.
func NewGovernor() *Governor {
	return &Governor{nodes: map[topology.NodeID]nodeDemands{}, delays: congestionTable{}}
}

// Run makes the decisions that HandleReport answers with, until ctx ends.
func (g *Governor) Run(ctx context.Context, getLimits func() Limits) {
	for g.updateShares(getLimits()); wait.Sleep(ctx, reportInterval) == nil; {
		g.updateShares(getLimits())
	}
}

func (g *Governor) updateShares(limits Limits) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	maps.DeleteFunc(g.nodes, func(_ topology.NodeID, n nodeDemands) bool { return time.Since(n.reportedAt) > demandLifetime })
	var demands []Demand
	for _, id := range slices.Sorted(maps.Keys(g.nodes)) {
		demands = append(demands, g.nodes[id].demands...)
	}
	g.controller.updateRate(demands, limits)
	g.shares, g.congestedNodes = divideRate(demands, g.controller.getNodeRate(), limits), g.delays.listCongestedNodes()
}

// HandleReport returns the rates of the flows of node.
func (g *Governor) HandleReport(node topology.NodeID, report Report) Grant {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Now()
	g.nodes[node] = nodeDemands{report.Demands, now}
	if len(report.Latencies) > 0 {
		g.controller.sample.addReport(report.Latencies)
		g.lastRequestAt = now
	}
	if writes := report.Latencies[RequestWrite]; writes != nil {
		g.delays.addWrites(node, writes)
	}
	if now.Sub(g.lastRequestAt) > userIdleTimeout {
		return Grant{Rates: slices.Repeat([]Rate{Unlimited}, len(report.Demands)), InitialRate: Unlimited}
	}
	grant := Grant{InitialRate: min(g.shares.nodeRate, g.controller.limits.getInitialRate()) / 4, CongestedNodes: g.congestedNodes}
	for _, demand := range report.Demands {
		grant.Rates = append(grant.Rates, g.shares.getRate(demand))
	}
	return grant
}
