package admission

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission/wait"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// reportInterval separates the reports of a node, and the decisions of a Governor.
	reportInterval = 200 * time.Millisecond
	// limitedUtilization is the share of its rate from which a flow would use more.
	limitedUtilization = 0.7
	// fallbackRate is the rate of a flow that no governor has heard of.
	fallbackRate Rate = 16 << 20
)

// Report tells the Governor of a cluster what one node has asked of that cluster since its last report.
type Report struct {
	Latencies Latencies `json:"latencies,omitempty"`
	Demands   []Demand  `json:"demands,omitempty"`
}

// Demand describes an active flow.
type Demand struct {
	Class         Class `json:"class"`
	RemainingCost Cost  `json:"remaining_cost,omitempty"` // Zero if it is unknown.
	UsedRate      Rate  `json:"used_rate"`
	IsLimited     bool  `json:"is_limited,omitempty"` // By this governor's grant.
}

// Grant answers a Report.
type Grant struct {
	Rates       []Rate `json:"rates,omitempty"` // One for each Demand.
	InitialRate Rate   `json:"initial_rate"`    // For the node's other flows.
	// CongestedNodes is the result of Scheduler.ListCongestedNodes.
	CongestedNodes []topology.NodeID `json:"congested_nodes,omitempty"`
}

// SendReportFunc passes report to the Governor of cluster.
type SendReportFunc func(ctx context.Context, cluster topology.Site, report Report) (Grant, error)

// RunReports keeps the flows of a node in ownCluster at the rates that both governors grant, until ctx ends.
func (s *Scheduler) RunReports(ctx context.Context, ownCluster topology.Site, send SendReportFunc) {
	s.ownCluster.Store(uint32(ownCluster))
	var reporters sync.WaitGroup
	for _, cluster := range topology.Clusters {
		r := reporter{scheduler: s, cluster: cluster, isOwnCluster: cluster == ownCluster, send: send}
		reporters.Go(func() { r.run(ctx) })
	}
	reporters.Wait()
}

// reporter connects a node with the governor of one cluster.
type reporter struct {
	scheduler     *Scheduler
	cluster       topology.Site
	isOwnCluster  bool
	send          SendReportFunc
	lastRequestAt time.Time
}

func (r *reporter) run(ctx context.Context) {
	r.applyGrant(nil, r.getFallbackGrant())
	for reportedAt := time.Now(); wait.Sleep(ctx, reportInterval-time.Since(reportedAt)) == nil; {
		report, flows := r.takeReport(time.Since(reportedAt))
		if reportedAt = time.Now(); len(report.Latencies) > 0 {
			r.lastRequestAt = reportedAt
		} else if len(flows) == 0 {
			continue
		}
		grant, err := r.send(ctx, r.cluster, report)
		if err != nil || len(grant.Rates) != len(flows) {
			flows, grant = nil, r.getFallbackGrant()
		}
		r.applyGrant(flows, grant)
	}
}

// getFallbackGrant replaces the answer of a governor that is unavailable. Only the node's own users are known then.
func (r *reporter) getFallbackGrant() Grant {
	if r.isOwnCluster && time.Since(r.lastRequestAt) > userIdleTimeout {
		return Grant{InitialRate: Unlimited}
	}
	return Grant{InitialRate: fallbackRate}
}

// listFlows returns the flows that load the cluster.
func (r *reporter) listFlows() []*Flow {
	r.scheduler.mutex.Lock()
	defer r.scheduler.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(r.scheduler.flows), func(f *Flow) bool { return !r.isOwnCluster && f.target != r.cluster })
}

// takeReport also returns the flow of each demand.
func (r *reporter) takeReport(elapsed time.Duration) (report Report, flows []*Flow) {
	report.Latencies = r.scheduler.takeLatencies(r.cluster)
	for _, f := range r.listFlows() {
		if demand, isActive := f.takeDemand(r.cluster, elapsed); isActive {
			report.Demands, flows = append(report.Demands, demand), append(flows, f)
		}
	}
	return report, flows
}

func (r *reporter) applyGrant(reported []*Flow, grant Grant) {
	r.scheduler.mutex.Lock()
	r.scheduler.grants[r.cluster] = grant
	r.scheduler.mutex.Unlock()
	for _, f := range r.listFlows() {
		if index := slices.Index(reported, f); index >= 0 {
			f.setRate(r.cluster, grant.Rates[index])
		} else {
			f.setRate(r.cluster, grant.InitialRate)
		}
	}
}
