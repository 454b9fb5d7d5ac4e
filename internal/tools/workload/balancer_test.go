package workload

import (
	"testing"

	"github.com/epochstore/epochstore/internal/s3/routehint"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestBalancerSelectsLeaderWithinLimits(t *testing.T) {
	const nodeCount, leaderHint = 5, "7 1 0 a2"
	for name, test := range map[string]struct {
		hint                                 string
		healthyCount, bodySize, requestCount int
		expected                             [nodeCount]int
	}{
		"leader":           {leaderHint, 5, 0, 10, [...]int{0, 0, 10, 0, 0}},
		"standby":          {leaderHint, 0, 0, 10, [...]int{0, 0, 10, 0, 0}},
		"no hint":          {"", 5, 0, 10, [...]int{2, 2, 2, 2, 2}},
		"unknown leader":   {"7 1 0 a9", 5, 0, 10, [...]int{2, 2, 2, 2, 2}},
		"unhealthy leader": {leaderHint, 2, 0, 10, [...]int{5, 5, 0, 0, 0}},
		"large body":       {leaderHint, 5, routehint.MaxRoutedBodySize + 1, 10, [...]int{2, 2, 2, 2, 2}},
		"hot key":          {leaderHint, 5, 0, 99, [...]int{11, 11, 55, 11, 11}},
	} {
		var ids []topology.NodeID
		for index := range nodeCount {
			ids = append(ids, topology.NewNodeID(topology.ClusterA, index))
		}
		nodes := newBalancer(ids)
		for index := range test.healthyCount {
			nodes.setHealthy(index, true)
		}
		nodes.recordHint(test.hint)
		var requestCounts [nodeCount]int
		for range test.requestCount {
			index, _ := nodes.acquireNode("photo", test.bodySize)
			requestCounts[index]++
		}
		if requestCounts != test.expected {
			t.Errorf("%s: the concurrent requests by node are %v, expected %v", name, requestCounts, test.expected)
		}
	}
}
