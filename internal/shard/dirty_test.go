package shard

import (
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestHotKeyKeepsItsOldestPosition(t *testing.T) {
	replica := newTestReplica(t, topology.ClusterA)
	first := replica.put(testKey, "0")
	for range 30 {
		replica.put(testKey, "1")
	}
	if status := replica.getStatus(); status.BacklogObjects != 1 || status.Shipped != first.Version.GetPrevious() {
		t.Errorf("status = %+v, expected 1 entry and shipped version %v", status, first.Version.GetPrevious())
	}
}

// makeAcknowledge clears [from, to) as if each object's final version had been offered.
func makeAcknowledge(from, to uint64) *Acknowledge {
	return &Acknowledge{From: from, Objects: slices.Repeat([]OfferedObject{{Version: object.Epoch(1 << 20).GetEndVersion()}}, int(to-from))}
}

func TestChangeAfterTheOfferHoldsBackShippedVersion(t *testing.T) {
	replica := newTestReplica(t, topology.ClusterA)
	offered := replica.put(testKey, "offered").Version
	replica.put(testKey, "changed")
	replica.put(object.Key{Bucket: 1, Name: "later"}, "body")
	for _, command := range []*Acknowledge{
		{From: 1, Objects: []OfferedObject{{Version: offered}}, ReadAfter: offered},
		{From: 2, Objects: []OfferedObject{{IsDeferred: true}, {IsDeferred: true}}},
	} {
		replica.run(command)
		if status := replica.getStatus(); status.BacklogObjects != 2 || status.Shipped != offered {
			t.Errorf("status = %+v, expected 2 entries and shipped version %v", status, offered)
		}
	}
}

func TestDeferredEntryHoldsBackShippedVersion(t *testing.T) {
	replica := newTestReplica(t, topology.ClusterA)
	video := replica.put(object.Key{Bucket: 1, Name: "video"}, "large")
	small := replica.put(testKey, "small")
	replica.run(&Acknowledge{From: 1, Objects: []OfferedObject{
		{IsDeferred: true, Priority: PriorityNormal},
		{Version: small.Version, Settlement: Settlement{Superseded: object.AllRegisters}},
	}})
	replica.run(&AdvanceEpoch{Epoch: 2})
	if status := replica.getStatus(); status.BacklogObjects != 1 || status.Shipped != video.Version.GetPrevious() {
		t.Fatalf("status = %+v, expected 1 entry and shipped version %v", status, video.Version.GetPrevious())
	}

	settle := &SettleDeferred{Entries: []SettledEntry{{Priority: PriorityNormal, Position: 1, Settlement: Settlement{Applied: object.AllRegisters}}}}
	replica.run(settle)
	replica.run(settle)
	expected := Account{Epoch: 1, SettledObjects: 2, SettledBytes: 10, SupersededObjects: 1, Applied: [4]int64{1, 1, 1, 1}, Superseded: [4]int64{1, 1, 1, 1}}
	if status := replica.getStatus(); status.Shipped != object.Epoch(2).GetEndVersion() || status.Accounts[0] != expected {
		t.Errorf("status = %+v, expected the end of epoch 2 and account %+v", status, expected)
	}
	if keys, err := replica.ListSupersededKeys(1); err != nil || len(keys) != 1 || keys[0].Key != testKey {
		t.Errorf("superseded keys = %v, %v, expected %v", keys, err, testKey)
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
		requireNoError(t, err)
		if command == nil {
			break
		}
		replica.run(command)
		replica.run(command)
	}
	if status := replica.getStatus(); !status.IsCopying || status.BacklogObjects != 3 || status.Shipped != (object.Version{}) {
		t.Fatalf("status = %+v, expected a copy of 3 records and shipped version zero", status)
	}
	replica.run(makeAcknowledge(1, 4))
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
