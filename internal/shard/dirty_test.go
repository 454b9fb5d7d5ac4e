package shard

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestHotKeyKeepsItsOldestPosition(t *testing.T) {
	replica := newTestReplica(t, topology.ClusterA)
	first := replica.put(testKey, "0")
	for round := range 3 { // The peer is unreachable: the claim is never acknowledged.
		for range 10 {
			replica.put(testKey, "1")
		}
		if round == 0 {
			replica.run(&Acknowledge{From: 1, To: 1})
		}
	}
	if status := replica.getStatus(); status.BacklogObjects != 2 || status.Shipped != first.Version.GetPrevious() {
		t.Errorf("status = %+v, expected 2 entries and shipped version %v", status, first.Version.GetPrevious())
	}
}

func TestDeferredEntryHoldsBackShippedVersion(t *testing.T) {
	replica := newTestReplica(t, topology.ClusterA)
	video := replica.put(object.Key{Bucket: 1, Name: "video"}, "large")
	replica.put(testKey, "small")
	replica.run(&Acknowledge{From: 1, To: 1})
	entries, err := replica.ListDirty(1, 3)
	require.NoError(t, err)
	acknowledge := &Acknowledge{From: 1, To: 3, Deferred: []DeferredEntry{{Priority: PriorityNormal, Entry: entries[0]}}}
	record, _ := replica.read(testKey)
	acknowledge.AddResult(&entries[1], replica.ComputeResult(&entries[1], record, Outcome(object.AllRegisters)))
	replica.run(acknowledge)
	replica.run(&AdvanceEpoch{Epoch: 2})
	if status := replica.getStatus(); status.BacklogObjects != 1 || status.Shipped != video.Version.GetPrevious() {
		t.Fatalf("status = %+v, expected 1 entry and shipped version %v", status, video.Version.GetPrevious())
	}

	settle := &SettleDeferred{Entries: []SettledEntry{{Priority: PriorityNormal, Position: 1, Result: EntryResult{Applied: object.AllRegisters}}}}
	replica.run(settle)
	replica.run(settle)
	expected := EpochCounters{Epoch: 1, SettledObjects: 2, SettledBytes: 10, SupersededObjects: 1, Applied: [4]int64{1, 1, 1, 1}, Superseded: [4]int64{1, 1, 1, 1}}
	if status := replica.getStatus(); status.Shipped != object.Epoch(2).GetEndVersion() || status.Counters[0] != expected {
		t.Errorf("status = %+v, expected the end of epoch 2 and counters %+v", status, expected)
	}
	if page, err := replica.ListRetained(1, KeyFilter{}, nil); err != nil || len(page.Keys) != 1 || page.Keys[0].Key != testKey {
		t.Errorf("superseded keys = %v, %v, expected %v", page.Keys, err, testKey)
	}
}

func TestCopyMarksEveryRecordAndWithholdsShippedVersion(t *testing.T) {
	replica := newTestReplica(t, topology.ClusterB)
	merge := &Merge{Epoch: 1}
	for index, name := range []string{"x", "y", "z"} {
		record := object.Record{}
		record.SetVersions(object.AllRegisters, object.Version{Epoch: 1, Sequence: uint64(index + 1)})
		merge.Offers = append(merge.Offers, Offer{Key: object.Key{Bucket: 1, Name: name}, Record: record})
	}
	replica.run(merge)
	for {
		command, err := replica.PlanCopy(2, 2)
		require.NoError(t, err)
		if command == nil {
			break
		}
		replica.run(command)
		replica.run(command)
	}
	if status := replica.getStatus(); !status.IsCopying || status.BacklogObjects != 3 || status.Shipped != (object.Version{}) {
		t.Fatalf("status = %+v, expected a copy of 3 records and shipped version zero", status)
	}
	replica.run(&Acknowledge{From: 1, To: 1})
	replica.run(&Acknowledge{From: 1, To: 4})
	if status := replica.getStatus(); status.IsCopying || status.Shipped != object.Epoch(1).GetEndVersion() {
		t.Errorf("status = %+v, expected a complete copy", status)
	}
}

func TestOfferFromRetiredIncarnationIsNotMergedAfterTheCopyStarts(t *testing.T) {
	replica := newTestReplica(t, topology.ClusterB)
	replica.run(&MarkForCopy{PeerIncarnation: 2, IsLast: true})
	record := object.Record{}
	record.SetVersions(object.AllRegisters, object.Version{Epoch: 1, Sequence: 1})
	for _, incarnation := range []uint64{1, 2} {
		outcome := replica.run(&Merge{Epoch: 1, SenderIncarnation: incarnation, Offers: []Offer{{Key: testKey, Record: record}}}).([]Outcome)[0]
		stored, _ := replica.read(testKey)
		if isRetired := incarnation == 1; (stored == nil) != isRetired || (outcome == OutcomeNeedContent) != isRetired {
			t.Errorf("offer from incarnation %d: outcome = %d with record %+v, expected a merge only from incarnation 2", incarnation, outcome, stored)
		}
	}
}
