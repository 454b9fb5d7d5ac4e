package coordinator

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// forceWithoutWatermarks returns the Configuration after a forced failover to cluster b at version.
func forceWithoutWatermarks(version release.ClusterVersion, isStandbyRebuilding bool) *control.Configuration {
	options := control.InitialOptions{ShardCount: 1, RootKey: control.GenerateAccessKey()}
	for _, id := range append(append(listNodes(a, 3), listNodes(b, 3)...), listNodes(witness, 1)...) {
		options.Nodes = append(options.Nodes, topology.Node{ID: id, PeerAddress: id.String(), FailureDomain: id.String()})
	}
	c := require.Value(control.NewInitialConfiguration(options))
	c.ClusterVersion, c.HasServed, c.Clusters[a].Rebuilding = version, true, isStandbyRebuilding
	c = require.Value(c.ForceFailover(b, c.ListNodes(b)))
	c.RequestStandbyReconciliation()
	return require.Value(c.Apply(control.ActivateEpoch{Epoch: c.Pending.Epoch}, time.Now()))
}

// A leader of release 1.2.0 ends a rebuild as soon as Reconciling is set and every shard has reached ForcedIncarnation.
func TestRebuildRestartsAtEveryClusterVersionAndIsNeverDeferred(t *testing.T) {
	for version := release.MinClusterVersion; version <= release.MaxClusterVersion; version++ {
		cluster := forceWithoutWatermarks(version, true).Clusters[a]
		if cluster.IsReconciliationDeferred() || cluster.GetShardIncarnation(0) == 1 {
			t.Errorf("at cluster version %d the cluster is %+v, expected a copy to a new incarnation", version, cluster)
		}
	}
}

func TestStandbyOfAnOldClusterVersionIsReconciledAfterTheUpgrade(t *testing.T) {
	c := forceWithoutWatermarks(release.MinClusterVersion, false)
	planCommand := func() control.Command { return (&view{observation: observation{configuration: c}}).planCompleteCopy(a) }
	if command := planCommand(); command != nil || c.CheckReconciled(a) == nil || c.Clusters[a].ForcedIncarnation != 0 {
		t.Fatalf("at cluster version %d the plan is %+v and cluster a is %+v, expected no copy and no promotion", c.ClusterVersion, command, c.Clusters[a])
	}
	c.ClusterVersion = release.VersionSettledKeys
	c = require.Value(c.Apply(planCommand(), time.Now()))
	if command := planCommand(); command != nil || c.CheckReconciled(a) == nil || c.Clusters[a].ForcedIncarnation < uint32(c.Epoch) {
		t.Errorf("after the upgrade the plan is %+v and cluster a is %+v, expected an unfinished copy to a new incarnation", command, c.Clusters[a])
	}
}

// The copy to a forced cluster lacks the deletes whose tombstones the peer has collected.
func TestEpochDrainsOnlyAfterTheForcedClusterIsReconciled(t *testing.T) {
	c := forceWithoutWatermarks(release.MaxClusterVersion, false)
	c.Clusters[a].Reconciling, c.Clusters[a].ForcedIncarnation, c.Clusters[b].ForcedIncarnation = false, 0, uint32(c.Epoch)
	c.Clusters[a].AreCopiesCounted = true
	for reconciledIncarnation, expected := range map[uint32]bool{0: false, uint32(c.Epoch): true} {
		v := &view{observation: observation{configuration: c}, now: time.Now(), reports: map[topology.NodeID]controlrpc.ReceivedReport{}}
		for site, report := range map[topology.Site]controlrpc.ShardReport{
			a: {Shipped: c.Epoch.GetEndVersion(), CopiedIncarnation: uint64(c.Epoch)},
			b: {ReconciledIncarnation: reconciledIncarnation},
		} {
			v.reports[topology.NewNodeID(site, 0)] = controlrpc.ReceivedReport{NodeReport: controlrpc.NodeReport{Shards: []controlrpc.ShardReport{report}}, ReceivedAt: v.now}
		}
		command := planBookkeeping(v)
		if _, isDrained := command.(control.RecordShipped); isDrained != expected {
			t.Errorf("with the reconciled incarnation %d the plan is %+v, expected RecordShipped = %t", reconciledIncarnation, command, expected)
		}
	}
}
