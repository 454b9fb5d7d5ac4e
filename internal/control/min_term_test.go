package control

import (
	"testing"

	"github.com/epochstore/epochstore/internal/topology"
)

func TestOnlyAForcedIncarnationSetsAMinTerm(t *testing.T) {
	type shardRestores = map[topology.ShardID]ShardRestore
	for name, test := range map[string]struct {
		cluster  Cluster
		expected uint32
	}{
		"never forced":             {Cluster{Incarnation: 1}, 0},
		"forced":                   {Cluster{Incarnation: 1, ForcedIncarnation: 1002}, 1002 << 10},
		"restored and then forced": {Cluster{Incarnation: 1, ForcedIncarnation: 1002, Restores: shardRestores{0: {Incarnation: 3}}}, 1002 << 10},
		"forced and then restored": {Cluster{Incarnation: 1, ForcedIncarnation: 1002, Restores: shardRestores{0: {Incarnation: 1004}}}, 0},
		"forced and then rebuilt":  {Cluster{Incarnation: 1003, ForcedIncarnation: 1002}, 0},
		"upper limit":              {Cluster{Incarnation: 1, ForcedIncarnation: 1 << 30}, 1 << 31},
	} {
		if actual := test.cluster.getMinTerm(0); actual != test.expected {
			t.Errorf("%s: the MinTerm is %d, expected %d", name, actual, test.expected)
		}
	}
}
