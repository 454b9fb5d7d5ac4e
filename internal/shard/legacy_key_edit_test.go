package shard

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

func TestLegacyKeyEditCommutesWithANullDeleteMarker(t *testing.T) {
	var upload, marker, edit object.Record
	upload.SetVersions(object.AllRegisters, object.Version{Epoch: 2, Sequence: 1})
	marker.SetVersions(object.AllRegisters, object.Version{Epoch: 2, Sequence: 2})
	marker.Content.Flags = object.ContentIsDeleteMarker
	edit.SetVersions(object.TagsRegister, object.Version{Epoch: 3, Sequence: 1})
	editedFirst := object.Merge(applyLegacyKeyEdit(upload, object.Version{}, edit), marker)
	replacedFirst := applyLegacyKeyEdit(object.Merge(upload, marker), object.Version{}, edit)
	if editedFirst.GetVersions() != replacedFirst.GetVersions() {
		t.Errorf("the two orders give the versions %v and %v, expected the same", editedFirst.GetVersions(), replacedFirst.GetVersions())
	}
}

func TestLegacySelfCopyConvergesWhenItsKeyEditMergesFirst(t *testing.T) {
	for _, unshipped := range []Operation{OperationDelete, OperationPut} {
		link := newTestLink(t)
		link.a.write(&Write{ClusterVersion: release.VersionKeyUnits - 1, Operation: OperationPut, Versioning: VersioningSuspended, Record: new(object.Record)})
		link.finishMaintenance()
		link.a.write(&Write{ClusterVersion: release.VersionKeyUnits - 1, Operation: unshipped, Versioning: VersioningSuspended, Record: new(object.Record)})
		selfCopy := EncodeWrite(&Write{
			Request: RequestID{Node: 2, Session: 1, Sequence: 1, OldestPending: 1}, ClusterVersion: release.VersionKeyUnits - 1, Epoch: 2, Key: testKey, Time: 5000,
			Operation: OperationEdit, Versioning: VersioningEnabled, Record: new(object.Record), Registers: object.HeadersRegister,
		})
		SetLeaderClock(selfCopy, object.ClockReading{Time: 5000, ClockID: 1})
		link.b.runBatch(selfCopy)
		link.b.shipKeyUnit()
		link.a.shipKeyUnit()
		onA, _ := link.a.read(testKey)
		onB, _ := link.b.read(testKey)
		if onA.GetVersions() != onB.GetVersions() || onA.Headers.ModifiedAt != onB.Headers.ModifiedAt {
			t.Errorf("after operation %d, the clusters hold the headers %+v and %+v, expected the same", unshipped, onA.Headers, onB.Headers)
		}
	}
}
