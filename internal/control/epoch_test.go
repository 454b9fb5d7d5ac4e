package control

import (
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/topology"
)

func (s *testState) forceFailover(cluster topology.Site) {
	s.t.Helper()
	forced, err := s.ForceFailover(cluster, s.ListNodes(cluster))
	if err != nil {
		s.t.Fatal(err)
	}
	s.Configuration = forced
}

func (s *testState) planRestore(cluster topology.Site, shard topology.ShardID) RestoreShards {
	replicas := s.GetReplicas(cluster, shard)
	plan := RestorePlan{Shard: shard, Incarnation: s.Clusters[cluster].GetShardIncarnation(shard), Replicas: replicas, Seed: multiraft.Seed{Node: replicas[0]}}
	return RestoreShards{Cluster: cluster, Plans: []RestorePlan{plan}}
}

func TestSkippedEpochsAreUndrainedUntilBothClustersHaveShipped(t *testing.T) {
	for name, activate := range map[string]func(*testState){
		"directly":               func(s *testState) { s.expectResult(ActivateEpoch{Epoch: s.Pending.Epoch}, nil) },
		"after a second forcing": func(s *testState) { s.forceFailover(a); s.failOver(a) },
		"after opposite failovers": func(s *testState) {
			s.expectResult(BeginEpoch{Cluster: b, Reason: ReasonFailover}, nil)
			s.expectResult(BeginEpoch{Cluster: a, Reason: ReasonFailover}, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestState(t)
			s.forceFailover(a)
			activate(s)
			s.expectResult(RecordShipped{Cluster: a, Through: s.Epoch - 2}, nil)
			s.expectEpochs(EpochUndrained, 1, 2)
			s.expectResult(RecordShipped{Cluster: a, Through: s.Epoch - 1}, nil)
			s.expectResult(RecordShipped{Cluster: b, Through: s.Epoch - 2}, nil)
			s.expectEpochs(EpochUndrained, 2)
			s.expectResult(RebuildCluster{Cluster: b, Incarnation: 1, Nodes: newNodes(b, 3, 3)}, ErrUndrained)
			s.expectResult(RecordShipped{Cluster: b, Through: s.Epoch - 1}, nil)
			s.expectEpochs(EpochDrained, 1, 2)

			forcedEpoch := s.Epoch
			s.failOver(b)
			s.expectEpochs(EpochUndrained, forcedEpoch)
		})
	}
}

func TestRestoreOnThePrimaryTakesAFreshEpochAndNeedsWriteOff(t *testing.T) {
	s := newTestState(t)
	restore := s.planRestore(a, 2)
	s.expectResult(restore, ErrUndrained)
	s.expectEpochs(EpochActive, 1)
	restore.WriteOff = true
	s.expectResult(restore, nil)
	s.expectResult(restore, ErrConflict)
	s.expectEpochs(EpochActive, 3)
	s.expectEpochs(EpochUndrained, 1)
	s.expectResult(RecordShipped{Cluster: a, Through: 2}, nil)
	s.expectEpochs(EpochAbandoned, 1)
}

func TestShardIncarnationRisesAcrossRestoresAndRebuilds(t *testing.T) {
	s := newTestState(t)
	var incarnations []uint32
	applyAndRecord := func(command Command) {
		s.expectResult(command, nil)
		incarnations = append(incarnations, s.Clusters[b].GetShardIncarnation(4))
	}
	applyAndRecord(s.planRestore(b, 4))
	applyAndRecord(s.planRestore(b, 4))
	s.expectResult(FinishRestore{Cluster: b, Shard: 4, Incarnation: incarnations[0]}, nil)
	if restoring := s.Clusters[b].ListRestoringShards(); !slices.Equal(restoring, []topology.ShardID{4}) {
		t.Fatalf("the restoring shards are %v after the end of a replaced restore, expected [4]", restoring)
	}
	applyAndRecord(RebuildCluster{Cluster: b, Incarnation: 1, Nodes: newNodes(b, 3, 3)})
	applyAndRecord(s.planRestore(b, 4))
	if expected := []uint32{2, 3, 4, 5}; !slices.Equal(incarnations, expected) {
		t.Fatalf("the incarnations are %v, expected %v", incarnations, expected)
	}
	s.expectEpochs(EpochActive, 1)
}
