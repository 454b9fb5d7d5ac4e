package history

import (
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// Pause is a period in which a node did not run, on the history's clock.
type Pause struct {
	Node       topology.NodeID
	Start, End time.Duration
}

func (o *Operation) overlapsPause(pause Pause) bool {
	return pause.Node == topology.NewNodeID(o.Cluster, int(o.Node)) && o.Start <= pause.End && pause.Start <= o.End
}

// getClaimedEpoch returns the epoch whose lease the reply claims, or zero.
func getClaimedEpoch(operation *Operation) object.Epoch {
	switch {
	case operation.IsAcknowledgedWrite():
		return operation.GetLatestVersion().GetEpoch()
	case operation.Outcome.IsAnswer() && operation.IsPrimary:
		return operation.Epoch
	}
	return 0
}

// checkFencing checks, across all keys, that once a client has been served in an
// epoch, no client is served in a lower one.
func checkFencing(history *History, options Options, report *Report) {
	firstServed := map[object.Epoch]*Operation{}
	for operation := range history.All() {
		epoch := getClaimedEpoch(operation)
		if first := firstServed[epoch]; first == nil || operation.End < first.End {
			firstServed[epoch] = operation
		}
	}
	// fences[e] is the first reply that was served in any epoch above e.
	fences := map[object.Epoch]*Operation{}
	var fence *Operation
	for _, epoch := range slices.Backward(slices.Sorted(maps.Keys(firstServed))) {
		fences[epoch] = fence
		if first := firstServed[epoch]; fence == nil || first.End < fence.End {
			fence = first
		}
	}
	for operation := range history.All() {
		epoch := getClaimedEpoch(operation)
		switch fence := fences[epoch]; {
		case epoch == 0:
		case topology.GetOwner(epoch) != operation.Cluster:
			report.addViolation(RuleFencing, operation.Key, "%v: the other cluster owns epoch %d", operation, epoch)
		case fence == nil:
		case operation.Start > fence.End:
			report.addViolation(RuleFencing, operation.Key, "%v began after %v", operation, fence)
		case options.MaxReplyDelay > 0 && operation.End > fence.End+options.MaxReplyDelay && !slices.ContainsFunc(options.Pauses, operation.overlapsPause):
			report.addViolation(RuleFencing, operation.Key, "%v ended over %v after %v", operation, options.MaxReplyDelay, fence)
		}
	}
}
