package shard

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
)

func TestStandbyEnforcesUnpulledPendingRecordOnlyAfterBeingPrimary(t *testing.T) {
	link := newTestLink(t)
	removed, removedLater := link.a.addKeyVersion(), link.a.addKeyVersion()
	link.a.addKeyVersion()
	link.finishMaintenance()
	link.a.write(&Write{Operation: OperationDelete, Versioning: VersioningExact, Key: removed})
	uploaded := link.a.write(&Write{Operation: OperationPut, Versioning: VersioningEnabled, Record: makeInlineRecord("body")}, []byte("body"))
	uploadedKey := testKey.MakeVersionKey(uploaded.Target.GetID())
	merge := link.a.readKeyUnit().merge // It has no body.
	merge.Units = []Unit{{End: len(merge.Offers)}}
	link.b.run(&merge)
	requirePending := func(isExpected bool) {
		t.Helper()
		pending, err := link.b.FindEnforcedPending(testKey.MakeVersionKey(object.CurrentVersionID))
		if err != nil || (pending != nil) != isExpected {
			t.Fatalf("in epoch %d, the pending record is %v with error %v; a record is expected: %t", link.b.GetEpoch(), pending, err, isExpected)
		}
	}
	for epoch := object.Epoch(1); epoch <= 3; epoch++ { // b owns epoch 2.
		link.b.run(&AdvanceEpoch{Epoch: epoch})
		requirePending(epoch > 1)
	}
	link.a.run(&AdvanceEpoch{Epoch: 3})
	link.a.write(&Write{Operation: OperationDelete, Versioning: VersioningExact, Key: removedLater})
	link.a.write(&Write{Operation: OperationEdit, Versioning: VersioningExact, Key: uploadedKey, Registers: object.TagsRegister, Record: new(object.Record)})
	merge = link.a.readKeyUnit().merge // Its offer of the upload is from epoch 3.
	merge.Units = []Unit{{End: len(merge.Offers)}}
	link.b.run(&merge)
	requirePending(true)
	link.a.shipKey(uploadedKey)
	link.b.run(&merge)
	requirePending(false)
}
