package scheduler

import "math"

// No other node can take over the merges of a shard's leader. A leader that is slower than the rest of its cluster only
// moves its work to the end of the drain, which then waits for that node alone (journal/drain-at-scale.md).

// SetLeadershipRatio reports the number of shards that the node leads, divided by its cluster's mean.
func (s *Scheduler) SetLeadershipRatio(ratio float64) {
	s.leadershipRatio.Store(math.Float64bits(ratio))
}

// ObserveMedianSlowdown records, on the primary, the result of GetPrimarySlowdown on a node of the standby. It ignores zero.
func (s *Scheduler) ObserveMedianSlowdown(slowdown float64) {
	if slowdown >= 1 {
		s.medianSlowdown.Store(math.Float64bits(slowdown))
	}
}

// getMergeSlowdown is GetDrainSlowdown, reduced so that each of the node's shards keeps the pace of the median one.
func (s *Scheduler) getMergeSlowdown() float64 {
	slowdown := s.GetDrainSlowdown()
	if median := math.Float64frombits(s.medianSlowdown.Load()); median > 0 {
		slowdown = min(slowdown, median)
	}
	return slowdown / max(math.Float64frombits(s.leadershipRatio.Load()), 1)
}
