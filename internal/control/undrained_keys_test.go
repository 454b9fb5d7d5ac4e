package control

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

func (s *testState) createBucketWithEpoch(name string) {
	s.t.Helper()
	s.expectResult(CreateBucket{Name: name, Owner: s.FindUser(RootUserName).ID, StoresEpoch: true}, nil)
}

// recordSummary records a backlog with the object "key" in each of bucketNames.
func (s *testState) recordSummary(cluster topology.Site, through object.Epoch, bucketNames ...string) {
	s.t.Helper()
	summary := object.BacklogSummary{Through: through}
	for _, name := range bucketNames {
		summary.Keys.AddKey(object.Key{Bucket: s.GetBucket(name).ID, Name: "key"})
	}
	s.expectResult(RecordBacklogSummary{Cluster: cluster, Summary: summary}, nil)
}

func (s *testState) expectDeletionResult(name string, expected error) {
	s.t.Helper()
	s.expectResult(BeginBucketDeletion{s.GetBucket(name).GetReference()}, expected)
}

func TestOnlyEpochsFromItsCreationHoldUpABucket(t *testing.T) {
	s := newTestState(t)
	s.createBucketWithEpoch("first")
	s.failOver(b)
	s.createBucketWithEpoch("second")
	s.createBucket("replayed")
	s.expectDeletionResult("first", ErrUndrained)
	s.expectDeletionResult("second", nil)
	s.expectDeletionResult("replayed", ErrUndrained)
	s.failOver(a)
	s.expectDeletionResult("second", ErrUndrained)
	s.expectResult(RecordShipped{Cluster: b, Through: 2}, nil)
	s.expectDeletionResult("second", nil)
}

func TestBacklogSummaryReleasesOtherKeysAndDrainsNoEpoch(t *testing.T) {
	s := newTestState(t)
	stalled := s.createBucket("stalled")
	s.createBucket("empty")
	s.failOver(b)
	topologyRevision := s.TopologyRevision
	s.recordSummary(a, 1, "stalled")
	if s.TopologyRevision != topologyRevision {
		t.Errorf("TopologyRevision is %d, expected %d", s.TopologyRevision, topologyRevision)
	}
	s.expectEpochs(EpochUndrained, 1)
	s.expectDeletionResult("stalled", ErrUndrained)
	s.expectDeletionResult("empty", nil)
	if keys := s.FindUndrainedKeys(stalled); !keys.ContainsKey(object.Key{Name: "key"}) || keys.ContainsKey(object.Key{Name: "other"}) {
		t.Errorf("the undrained keys are %+v, expected only the object in the summary", keys)
	}

	s.failOver(a)
	s.failOver(b)
	s.recordSummary(b, 3)
	s.expectDeletionResult("empty", ErrUndrained) // The summary of a omits epoch 3.
	s.recordSummary(a, 3, "stalled")
	s.recordSummary(a, 1) // A delayed submission.
	s.expectDeletionResult("empty", nil)
	s.expectDeletionResult("stalled", ErrUndrained)

	s.expectResult(RecordShipped{Cluster: a, Through: 3}, nil)
	s.expectResult(RecordShipped{Cluster: b, Through: 3}, nil)
	s.recordSummary(a, 3, "stalled")
	if len(s.BacklogSummaries) > 0 {
		t.Errorf("the summaries after the drain are %v, expected none", s.BacklogSummaries)
	}
}

func TestSkippedEpochsHoldUpEveryOlderBucket(t *testing.T) {
	s := newTestState(t)
	s.failOver(b)
	s.createBucketWithEpoch("older")
	s.recordSummary(a, 1)
	forced, err := s.ForceFailover(b, s.ListNodes(b))
	if err != nil {
		t.Fatal(err)
	}
	s.Configuration = forced
	s.expectResult(ActivateEpoch{Epoch: s.Pending.Epoch}, nil)
	s.createBucketWithEpoch("newer")
	s.expectResult(RecordShipped{Cluster: b, Through: s.Epoch - 1}, nil)
	s.expectDeletionResult("older", ErrUndrained)
	if keys := s.FindUndrainedKeys(s.GetBucket("newer")); !keys.IsEmpty() {
		t.Errorf("the undrained keys of the newer bucket are %+v, expected none", keys)
	}
	s.expectDeletionResult("newer", ErrUndrained) // The replaced group may have a bucket of its name.
	s.recordSummary(a, s.Epoch-1)
	s.expectDeletionResult("older", nil)
	s.expectDeletionResult("newer", nil)
}

// The record of epoch 1 also stands for the epochs of cluster a that the forced failover skipped.
func TestUndrainedEpochCoversTheEpochsSkippedAfterIt(t *testing.T) {
	s := newTestState(t)
	s.createBucket("empty")
	forced, err := s.ForceFailover(b, s.ListNodes(b))
	if err != nil {
		t.Fatal(err)
	}
	s.Configuration = forced
	s.expectResult(ActivateEpoch{Epoch: s.Pending.Epoch}, nil)
	s.expectResult(RecordShipped{Cluster: b, Through: s.Epoch - 1}, nil)
	s.expectEpochs(EpochUndrained, 1)
	if keys := s.FindUndrainedKeys(&Bucket{ID: 99, CreationEpoch: 3}); !keys.IsWholeBucket {
		t.Errorf("a bucket from skipped epoch 3 has the undrained keys %+v, expected the whole bucket", keys)
	}
	s.BacklogSummaries = map[topology.Site]object.BacklogSummary{a: {Through: s.Epoch - 2}}
	s.expectDeletionResult("empty", ErrUndrained)
	s.recordSummary(a, s.Epoch-1)
	s.expectDeletionResult("empty", nil)
}
