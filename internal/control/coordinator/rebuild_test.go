package coordinator

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestRebuildEndsWithTheCopyToARestoredShard(t *testing.T) {
	const a, b = topology.ClusterA, topology.ClusterB
	source, target, stable := topology.NewNodeID(a, 0), topology.NewNodeID(b, 0), object.Version{Epoch: 1, Sequence: 5}
	configuration := &control.Configuration{
		ShardCount: 1, ClusterVersion: release.VersionKeyUnits, Nodes: []topology.Node{{ID: source}, {ID: target}},
		Clusters: map[topology.Site]*control.Cluster{
			a: {Incarnation: 1},
			b: {Incarnation: 2, Rebuilding: true, Restores: map[topology.ShardID]control.ShardRestore{0: {Incarnation: 3}}},
		},
	}
	for _, test := range []struct {
		copiedIncarnation uint64
		targetStable      object.Version
		expected          bool
	}{{2, stable, false}, {3, stable, true}, {3, object.Version{}, false}} {
		now := time.Now()
		makeReport := func(report controlrpc.ShardReport) controlrpc.ReceivedReport {
			return controlrpc.ReceivedReport{NodeReport: controlrpc.NodeReport{Shards: []controlrpc.ShardReport{report}}, ReceivedAt: now}
		}
		v := &view{observation: observation{configuration: configuration}, now: now, leaderSince: now, reports: map[topology.NodeID]controlrpc.ReceivedReport{
			source: makeReport(controlrpc.ShardReport{CopiedIncarnation: test.copiedIncarnation, Stable: stable}),
			target: makeReport(controlrpc.ShardReport{RestoredIncarnation: 3, Stable: test.targetStable}),
		}}
		if v.isCopied(b) != test.expected {
			t.Errorf("isCopied returned %t for %+v", !test.expected, test)
		}
	}
}

func TestRebuildTargetStaysFixedDuringContinuousWrites(t *testing.T) {
	source, now, targets := topology.NewNodeID(topology.ClusterA, 0), time.Now(), rebuildTargets{}
	rebuilt := &control.Cluster{Rebuilding: true}
	configuration := &control.Configuration{
		ShardCount: 1, Nodes: []topology.Node{{ID: source}},
		Clusters: map[topology.Site]*control.Cluster{topology.ClusterA: {}, topology.ClusterB: rebuilt},
	}
	for _, step := range []struct {
		incarnation                        uint32
		copiedIncarnation, issued, shipped uint64
		expected                           bool
	}{{2, 1, 5, 5, false}, {2, 2, 10, 5, false}, {2, 2, 20, 9, false}, {2, 2, 30, 10, true}, {2, 2, 40, 0, true}, {3, 3, 50, 40, false}, {3, 3, 60, 50, true}} {
		rebuilt.Incarnation = step.incarnation
		report := controlrpc.ShardReport{
			CopiedIncarnation: step.copiedIncarnation, Version: object.Version{Epoch: 1, Sequence: step.issued}, Shipped: object.Version{Epoch: 1, Sequence: step.shipped},
		}
		targets.observeReports(&view{observation: observation{configuration: configuration}, now: now, reports: map[topology.NodeID]controlrpc.ReceivedReport{
			source: {NodeReport: controlrpc.NodeReport{Shards: []controlrpc.ShardReport{report}}, ReceivedAt: now},
		}})
		if targets.areShipped(configuration, topology.ClusterB) != step.expected {
			t.Errorf("areShipped returned %t for %+v", !step.expected, step)
		}
	}
}
