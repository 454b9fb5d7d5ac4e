package shard

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

func requireStatus(t *testing.T, result WriteResult, expected WriteStatus) {
	t.Helper()
	if result.Status != expected {
		t.Fatalf("status = %d, expected %d", result.Status, expected)
	}
}

func TestRepeatedRequestAppliesAtMostOnce(t *testing.T) {
	replica := newTestReplica(t, topology.ClusterA)
	deletion := &Write{Request: RequestID{Node: 2, Session: 7, Sequence: 1, OldestPending: 1}, Epoch: 1, Operation: OperationDelete, Key: testKey}
	edit := &Write{Request: RequestID{Node: 2, Session: 7, Sequence: 2, OldestPending: 1}, Epoch: 1, Operation: OperationEdit, Key: testKey, Record: new(object.Record)}
	first := replica.run(deletion)
	requireStatus(t, replica.run(edit).(WriteResult), StatusNoSuchKey)
	replica.put(testKey, "new")
	replica.reload()

	if repeated := replica.run(deletion); repeated != first {
		t.Errorf("repeated result = %+v, expected %+v", repeated, first)
	}
	requireStatus(t, replica.run(edit).(WriteResult), StatusNoSuchKey)
	edit.Request.Sequence, edit.Request.OldestPending = 3, 3
	requireStatus(t, replica.run(edit).(WriteResult), StatusApplied)
	requireStatus(t, replica.run(deletion).(WriteResult), StatusExpired)
	if _, body := replica.read(testKey); string(body) != "new" {
		t.Errorf("body = %q after repeated deletes, expected \"new\"", body)
	}
}

func TestSealedEpochAndFencedBucketRejectWrites(t *testing.T) {
	replica := newTestReplica(t, topology.ClusterA)
	replica.run(&AdvanceEpoch{Epoch: 3})
	replica.run(&FenceBucket{Bucket: testKey.Bucket, Revision: 5})
	replica.reload()
	requireStatus(t, replica.write(&Write{Epoch: 1, Revision: 6, Operation: OperationDelete}), StatusEpochSealed)
	requireStatus(t, replica.write(&Write{Revision: 5, Operation: OperationDelete}), StatusBucketFenced)
	if record, _ := replica.read(testKey); record != nil {
		t.Fatalf("rejected writes left the record %+v", record)
	}
	requireStatus(t, replica.write(&Write{Revision: 6, Operation: OperationDelete}), StatusApplied)
}

func TestConditions(t *testing.T) {
	const storedETag = "00000000000000000000000000000000"
	for name, test := range map[string]struct {
		condition       Condition
		absent, present WriteStatus
	}{
		"if absent":       {Condition{IfAbsent: true}, StatusApplied, StatusPreconditionFailed},
		"if present":      {Condition{IfPresent: true}, StatusNoSuchKey, StatusApplied},
		"same ETag":       {Condition{IfETag: storedETag}, StatusNoSuchKey, StatusApplied},
		"other ETag":      {Condition{IfETag: "other"}, StatusNoSuchKey, StatusPreconditionFailed},
		"earlier version": {Condition{IfLatestVersion: object.Version{Epoch: 1, Sequence: 9}}, StatusRecordChanged, StatusRecordChanged},
	} {
		t.Run(name, func(t *testing.T) {
			replica := newTestReplica(t, topology.ClusterA)
			requireStatus(t, replica.write(&Write{Operation: OperationDelete, Condition: &test.condition}), test.absent)
			replica.put(testKey, "body")
			requireStatus(t, replica.write(&Write{Operation: OperationDelete, Condition: &test.condition}), test.present)
		})
	}
}

func FuzzDecodeCommand(f *testing.F) {
	f.Add(EncodeCommand(&Write{Operation: OperationPut, Key: testKey, Record: makeInlineRecord("body")}, []byte("body")))
	f.Add(EncodeCommand(&Merge{Offers: []Offer{{Key: testKey}}}))
	f.Add(EncodeCommand(&Acknowledge{Objects: []OfferedObject{{}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		command, bodies, err := DecodeCommand(data)
		if err != nil {
			return
		}
		encoded := EncodeCommand(command, bodies)
		again, bodiesAgain, err := DecodeCommand(encoded)
		if err != nil || string(EncodeCommand(again, bodiesAgain)) != string(encoded) {
			t.Fatalf("command %+v does not survive a round trip: %v", command, err)
		}
	})
}
