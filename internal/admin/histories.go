package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// HistorySummary lets an operator tell the history of one node's control state from another.
type HistorySummary struct {
	ID          string       `json:"id"`                  // See control.Configuration.GetHistoryID.
	StartedAt   time.Time    `json:"started_at,omitzero"` // Zero if the history began before cluster version 3.
	Revision    uint64       `json:"revision"`
	Epoch       object.Epoch `json:"epoch"`
	BucketCount int          `json:"bucket_count"`
}

// summarizeHistory returns the zero value if configuration has no history yet.
func summarizeHistory(configuration *control.Configuration) HistorySummary {
	id := configuration.GetHistoryID()
	if id == "" {
		return HistorySummary{}
	}
	return HistorySummary{ID: id, StartedAt: configuration.HistoryStartedAt, Revision: configuration.Revision, Epoch: configuration.Epoch, BucketCount: configuration.CountBuckets()}
}

// historyGroup describes the nodes that answered with one history.
type historyGroup struct {
	HistorySummary // Of the node with the highest Revision.
	nodes          []topology.NodeID
	refusedPeers   []topology.NodeID
}

// groupByHistory returns the histories in the order of their start. It includes
// the nodes that s.deployment lacks, because that has the members of only one history.
func (s *snapshot) groupByHistory() []historyGroup {
	groups := map[string]historyGroup{}
	for _, node := range slices.Sorted(maps.Keys(s.responses)) {
		received := s.responses[node]
		if received.err != nil || received.report.Usage.History.ID == "" {
			continue
		}
		usage := &received.report.Usage
		group := groups[usage.History.ID]
		if usage.History.Revision >= group.Revision {
			group.HistorySummary = usage.History
		}
		group.nodes, group.refusedPeers = append(group.nodes, node), append(group.refusedPeers, usage.RefusedPeers...)
		groups[group.ID] = group
	}
	return slices.SortedFunc(maps.Values(groups), func(x, y historyGroup) int {
		return cmp.Or(x.StartedAt.Compare(y.StartedAt), cmp.Compare(x.ID, y.ID))
	})
}

// checkHistories also counts refused connections, because an observer that is a node gets no report from another history.
func (d *diagnoser) checkHistories() {
	var sentences []string
	var described, refused []topology.NodeID
	for _, group := range d.status.histories {
		start := "under release 1.1.0 or earlier"
		if !group.StartedAt.IsZero() {
			start = "at " + group.StartedAt.Format(time.RFC3339)
		}
		sentences = append(sentences, fmt.Sprintf("The nodes %v have history %s, which began %s (epoch: %d, buckets: %d).", group.nodes, group.ID, start, group.Epoch, group.BucketCount))
		described, refused = append(described, group.nodes...), append(refused, group.refusedPeers...)
	}
	slices.Sort(refused)
	if others := control.SubtractNodes(slices.Compact(refused), described); len(others) > 0 {
		sentences = append(sentences, fmt.Sprintf(`The nodes %v have another history, which a new run of "epochstore status" describes if it reaches them.`, others))
	}
	if len(sentences) > 1 {
		d.addProblem(problem.HistoriesDiffer, 0, "%s They refuse each other's connections.", strings.Join(sentences, " "))
	}
}
