package admission

import (
	"cmp"
	"math"
	"slices"
)

const (
	// minFlowRate is the floor of every flow.
	minFlowRate Rate = 2 << 20
	// minBacklogWeight lets a backlog that is much shorter than the longest, such as the primary's own, finish earlier.
	minBacklogWeight = 0.25
)

// shares is a weighted max-min fair division of a cluster's rate.
type shares struct {
	maxRemainingCost Cost
	// ratePerWeight includes what other flows leave unused, and fairRatePerWeight does not.
	ratePerWeight, fairRatePerWeight Rate
	nodeRate, maxMaintenanceRate     Rate
}

// divideRate divides the rate of all nodes among demands.
func divideRate(demands []Demand, nodeRate Rate, limits Limits) shares {
	s := shares{nodeRate: nodeRate, maxMaintenanceRate: limits.getInitialRate() / 2}
	for _, demand := range demands {
		s.maxRemainingCost = max(s.maxRemainingCost, demand.RemainingCost)
	}
	var totalWeight Rate
	for _, demand := range demands {
		totalWeight += s.getWeight(demand)
	}
	slices.SortFunc(demands, func(a, b Demand) int {
		return cmp.Compare(s.getUsableRate(a)/s.getWeight(a), s.getUsableRate(b)/s.getWeight(b))
	})
	totalRate := nodeRate * Rate(limits.NodeCount)
	s.fairRatePerWeight, s.ratePerWeight = totalRate/totalWeight, totalRate/totalWeight
	for _, demand := range demands {
		s.ratePerWeight = totalRate / totalWeight
		totalRate -= min(s.getUsableRate(demand), s.ratePerWeight*s.getWeight(demand))
		totalWeight -= s.getWeight(demand)
	}
	return s
}

// getWeight falls by priorityRatio with each class. Backlogs get rates in proportion to their lengths, so they end together.
func (s shares) getWeight(demand Demand) Rate {
	weight := math.Pow(priorityRatio, -float64(min(demand.Class, ClassMaintenance)))
	if demand.RemainingCost > 0 {
		weight *= max(float64(demand.RemainingCost)/float64(max(s.maxRemainingCost, demand.RemainingCost)), minBacklogWeight)
	}
	return Rate(weight)
}

// getMaxRate allows for a flow that loads only one node. Maintenance is in no hurry, so it stays well below what users tolerate.
func (s shares) getMaxRate(demand Demand) Rate {
	if isPressing(demand) {
		return s.nodeRate
	}
	return min(s.nodeRate, s.maxMaintenanceRate)
}

// getUsableRate leaves to the others what a flow cannot use, for example because its node is slow.
func (s shares) getUsableRate(demand Demand) Rate {
	if demand.IsLimited {
		return s.getMaxRate(demand)
	}
	return min(demand.UsedRate, s.getMaxRate(demand))
}

// getRate lets a flow pass its fair share only gradually, because all flows may take up the unused rate at once.
func (s shares) getRate(demand Demand) Rate {
	weight := s.getWeight(demand)
	return min(s.ratePerWeight*weight, max(s.fairRatePerWeight*weight, demand.UsedRate/limitedUtilization), s.getMaxRate(demand))
}
