package shard

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
)

func TestCompletionInVersionedBucketResizesTheEntryOfItsVersion(t *testing.T) {
	link := newTestLink(t)
	a := link.a
	a.put(testKey, "null version")
	a.writeMany(OperationDelete, "other/%d", 2*queuePageLength) // The page of the null version's entry is deleted.
	link.finishMaintenance()
	a.startUpload(OperationCreateUpload)
	part := a.uploadPart(1, 1)
	content := object.Content{Upload: &testUploadID, Size: part.Size, Parts: []object.Part{part}}
	requireStatus(t, a.write(&Write{Operation: OperationPut, Versioning: VersioningEnabled, Record: &object.Record{Content: content}}), StatusApplied)
	if actual := a.GetBacklogBytes(); actual != part.Size {
		t.Errorf("the backlog has %d bytes, expected %d", actual, part.Size)
	}
}
