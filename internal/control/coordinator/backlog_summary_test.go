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

func TestBacklogSummaryNeedsEvidenceFromEveryShard(t *testing.T) {
	type change func(*control.Configuration, *controlrpc.NodeReport)
	planAfter := func(applyChange change) control.Command {
		node, now := topology.NewNodeID(topology.ClusterA, 0), time.Now()
		configuration := &control.Configuration{
			ClusterVersion: release.VersionKeyUnits, ShardCount: 2, Nodes: []topology.Node{{ID: node}},
			Epoch: 2, Epochs: []control.EpochRecord{{Epoch: 1, State: control.EpochUndrained}, {Epoch: 2, State: control.EpochActive}},
			Clusters: map[topology.Site]*control.Cluster{topology.ClusterB: {Incarnation: 1}},
		}
		summary := &object.BacklogSummary{Through: 1}
		summary.Keys.AddKey(object.Key{Bucket: 7, Name: "lost"})
		report := controlrpc.NodeReport{Shards: []controlrpc.ShardReport{
			{Shard: 0, CopiedIncarnation: 1, BacklogSummary: summary},
			{Shard: 1, CopiedIncarnation: 1, Shipped: object.Epoch(1).GetEndVersion()},
		}}
		applyChange(configuration, &report)
		v := &view{
			observation: observation{configuration: configuration}, now: now,
			reports: map[topology.NodeID]controlrpc.ReceivedReport{node: {NodeReport: report, ReceivedAt: now}},
		}
		return v.planBacklogSummary(topology.ClusterA)
	}
	command, _ := planAfter(func(*control.Configuration, *controlrpc.NodeReport) {}).(control.RecordBacklogSummary)
	if command.Summary.Through != 1 || !command.Summary.Keys.ContainsBucket(7) {
		t.Fatalf("the command is %+v, expected a summary of epoch 1 with bucket 7", command)
	}
	stallCopy := func(summaryIncarnation uint64) change {
		return func(c *control.Configuration, r *controlrpc.NodeReport) {
			c.Clusters[topology.ClusterB].ForcedIncarnation = 2
			r.Shards[0].CopiedIncarnation, r.Shards[0].BacklogSummary.PeerIncarnation, r.Shards[1].CopiedIncarnation = 0, summaryIncarnation, 2
		}
	}
	if planned, _ := planAfter(stallCopy(2)).(control.RecordBacklogSummary); !planned.Summary.Keys.ContainsBucket(7) {
		t.Errorf("the command for a stalled copy is %+v, expected a summary with bucket 7", planned)
	}
	for name, applyChange := range map[string]change{
		"silent shard":    func(_ *control.Configuration, r *controlrpc.NodeReport) { r.Shards = r.Shards[:1] },
		"unscanned shard": func(_ *control.Configuration, r *controlrpc.NodeReport) { r.Shards[1].Shipped = object.Version{} },
		"older summary":   func(_ *control.Configuration, r *controlrpc.NodeReport) { r.Shards[0].BacklogSummary.Through = 0 },
		"copy under way":  func(_ *control.Configuration, r *controlrpc.NodeReport) { r.Shards[0].CopiedIncarnation = 0 },
		"copy not started": func(c *control.Configuration, _ *controlrpc.NodeReport) {
			c.Clusters[topology.ClusterB].ForcedIncarnation = 2
		},
		"summary before copy":   stallCopy(1),
		"older cluster version": func(c *control.Configuration, _ *controlrpc.NodeReport) { c.ClusterVersion-- },
		"already recorded": func(c *control.Configuration, _ *controlrpc.NodeReport) {
			c.BacklogSummaries = map[topology.Site]object.BacklogSummary{topology.ClusterA: command.Summary}
		},
		"too many buckets": func(_ *control.Configuration, r *controlrpc.NodeReport) {
			for index := range object.MaxSummaryBucketCount + 1 {
				r.Shards[0].BacklogSummary.Keys.AddKey(object.Key{Bucket: object.BucketID(index + 1)})
			}
		},
	} {
		if planned := planAfter(applyChange); planned != nil {
			t.Errorf("%s: the command is %+v, expected none", name, planned)
		}
	}
}
