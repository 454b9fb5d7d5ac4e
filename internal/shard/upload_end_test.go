package shard

import (
	"errors"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/tools/knownbug"
	"github.com/epochstore/epochstore/internal/tools/require"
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
	link.b.shipKey(testUploadKey)
	upload, _, err := link.a.ReadUpload(testKey, testUploadID, 0, 1)
	require.NoError(t, err)
	var violation error
	if upload != nil {
		violation = errors.New("the aborted upload is open")
	}
	knownbug.ExpectFailure(t, "drain-07", violation)
}

func TestOpenUploadKeepsItsListedPart(t *testing.T) {
	link, _ := startShippedUpload(t)
	link.a.completeUpload(link.a.uploadPart(2, 1))
	link.a.shipKey(testUploadKey.MakePartKey(1))
	upload, parts, err := link.b.ReadUpload(testKey, testUploadID, 0, 1)
	require.NoError(t, err)
	var violation error
	if upload != nil && len(parts) == 0 {
		violation = errors.New("the open upload has lost part 1")
	}
	knownbug.ExpectFailure(t, "history-02", violation)
}
