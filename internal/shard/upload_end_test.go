package shard

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
)

func TestCompletionReplacesThePeersCompletion(t *testing.T) {
	link, part := startShippedUpload(t)
	completeVersion := func(endpoint *testEndpoint) {
		record := &object.Record{Content: object.Content{Upload: &testUploadID, Parts: []object.Part{part}, Size: part.Size}}
		requireStatus(t, endpoint.write(&Write{Operation: OperationPut, Versioning: VersioningEnabled, Record: record}), StatusApplied)
	}
	completeVersion(link.a)
	link.a.shipKey(testUploadKey)
	link.b.run(&AdvanceEpoch{Epoch: 2})
	completeVersion(link.b)
	link.b.requireUpload(false)
}

func TestAbortedUploadStaysEnded(t *testing.T) {
	link, part := startShippedUpload(t)
	link.a.write(&Write{Operation: OperationAbortUpload, UploadID: &testUploadID})
	link.b.run(&AdvanceEpoch{Epoch: 2})
	link.b.completeUpload(part)
	link.b.shipKeyWithUnits(testUploadKey)
	link.a.requireUpload(false)
	link.finishMaintenance()
	link.a.requireUpload(false)
}

func TestOpenUploadKeepsItsListedPart(t *testing.T) {
	link, _ := startShippedUpload(t)
	link.a.completeUpload(link.a.uploadPart(2, 1))
	link.a.shipKeyWithUnits(testUploadKey.MakePartKey(1))
	link.b.requireUpload(true, 1)
	link.a.shipKeyWithUnits(testUploadKey)
	link.b.requireUpload(true, 1)
	link.finishMaintenance()
	if keys := link.b.listStoredKeys(); len(keys) != 1 || keys[0] != testKey {
		t.Errorf("the standby stores %v, expected only the object", keys)
	}
}

// shipKeyWithUnits is shipKey under release.VersionKeyUnits.
func (e *testEndpoint) shipKeyWithUnits(key object.Key) {
	offer := e.readOffer(key)
	offer.merge.HasUnits = true
	offer.deliver()
	offer.acknowledge()
}
