package shard

import (
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

var (
	testUploadID  = object.UploadID{9}
	testUploadKey = testKey.MakeUploadKey(testUploadID)
)

func (r *testReplica) startUpload(operation Operation) {
	r.write(&Write{Operation: operation, UploadID: &testUploadID, Time: 1000, Record: &object.Record{Content: object.Content{Owner: "owner"}}})
}

// uploadPart uploads the blob with the given first byte as a part.
func (r *testReplica) uploadPart(blob byte, number uint16) object.Part {
	r.t.Helper()
	part := r.stagePart(blob, number, "part")
	if result := r.write(&Write{Operation: OperationPutPart, UploadID: &testUploadID, Part: &UploadedPart{Part: part}}); result.Status != StatusApplied {
		r.t.Fatalf("uploading part %d gave status %d", number, result.Status)
	}
	return part
}

func (r *testReplica) completeUpload(parts ...object.Part) WriteResult {
	content := object.Content{Upload: &testUploadID, Parts: parts}
	for _, part := range parts {
		content.Size += part.Size
	}
	return r.write(&Write{Operation: OperationPut, Record: &object.Record{Content: content}})
}

// requireUpload checks whether the upload is open, and the first byte of each of its blobs.
func (r *testReplica) requireUpload(isOpen bool, expectedBlobs ...byte) {
	r.t.Helper()
	upload, parts, err := r.ReadUpload(testKey, testUploadID, 0, 100)
	require.NoError(r.t, err)
	var blobs []byte
	for _, part := range parts {
		blobs = append(blobs, part.Part.Blob[0])
	}
	listed, _ := r.listKeys(testKey.MakeUploadPrefix())
	local, err := r.ListLocalUploads(&testKey)
	require.NoError(r.t, err)
	isValid := upload != nil && upload.CreatedAt == 1000 && upload.Record.Content.Owner == "owner" && !upload.Record.Content.Deleted
	if (upload != nil) != isOpen || isValid != isOpen || (len(listed)+len(local) == 1) != isOpen || !slices.Equal(blobs, expectedBlobs) {
		r.t.Fatalf("cluster %s has upload %+v with blobs %v and lists %v, expected open = %t with blobs %v", r.cluster, upload, blobs, listed, isOpen, expectedBlobs)
	}
}

// requireOnlyObject finishes all background work, and requires that both clusters have no record but
// the object's. It checks which of parts remain.
func (l *testLink) requireOnlyObject(parts map[*object.Part]bool) {
	l.t.Helper()
	l.finishMaintenance()
	for _, endpoint := range l.listEndpoints() {
		if keys := slices.DeleteFunc(endpoint.listStoredKeys(), object.Key.IsObject); len(keys) > 0 {
			l.t.Fatalf("cluster %s still has the records %v", endpoint.cluster, keys)
		}
		endpoint.requireReadable(parts)
	}
}

// startShippedUpload returns a link whose clusters both have an upload with one part.
func startShippedUpload(t *testing.T) (*testLink, object.Part) {
	link := newTestLink(t)
	link.a.startUpload(OperationCreateUpload)
	part := link.a.uploadPart(1, 1)
	link.finishMaintenance()
	link.b.requireUpload(true, 1)
	return link, part
}

func TestUploadContinuesAfterFailoverAndShipsEachBlobOnce(t *testing.T) {
	link, shipped := startShippedUpload(t)
	a, b := link.a, link.b
	drained, superseded := a.uploadPart(2, 2), a.uploadPart(3, 3)
	b.run(&AdvanceEpoch{Epoch: 2})
	repeated := b.uploadPart(4, 3)
	requireStatus(t, b.completeUpload(shipped, drained, repeated), StatusInvalidPart)
	link.finishMaintenance()
	a.requireUpload(true, 1, 2, 4)

	sentChunkCount := a.sentChunkCount + b.sentChunkCount
	requireStatus(t, b.completeUpload(shipped, drained, repeated), StatusApplied)
	link.requireOnlyObject(map[*object.Part]bool{&shipped: true, &drained: true, &superseded: false, &repeated: true})
	if count := a.sentChunkCount + b.sentChunkCount - sentChunkCount; count > 0 {
		t.Errorf("the completion shipped %d chunks, expected none", count)
	}
	b.write(&Write{Operation: OperationDelete})
	link.requireOnlyObject(map[*object.Part]bool{&shipped: false, &drained: false, &repeated: false})
}

func TestCompletedObjectEndsItsUploadOnThePeer(t *testing.T) {
	link, part := startShippedUpload(t)
	link.a.completeUpload(part)
	link.a.shipKey(testKey)
	link.b.requireUpload(false)
	link.requireOnlyObject(map[*object.Part]bool{&part: true})
}

func TestUploadStaysOpenOnThePeerUntilItsObjectArrives(t *testing.T) {
	link, part := startShippedUpload(t)
	a, b := link.a, link.b
	a.completeUpload(part)
	a.requireUpload(false)
	a.shipKey(testUploadKey)
	a.shipKey(object.Key{})
	b.collectTombstones()
	b.removeObsoleteParts(b.getStable())
	b.requireUpload(true, 1)
	b.requireReadable(map[*object.Part]bool{&part: true})

	b.run(&AdvanceEpoch{Epoch: 2})
	requireStatus(t, b.completeUpload(part), StatusApplied) // The client's retry.
	b.requireUpload(false)
	link.requireOnlyObject(map[*object.Part]bool{&part: true})
}

func TestEndedUploadLeavesNothingOnEitherCluster(t *testing.T) {
	for name, endUpload := range map[string]func(*testEndpoint, object.Part){
		"abort": func(e *testEndpoint, _ object.Part) {
			e.write(&Write{Operation: OperationAbortUpload, UploadID: &testUploadID})
		},
		"expiry": func(e *testEndpoint, _ object.Part) { e.run(&ExpireUpload{Key: testKey, ID: testUploadID}) },
		"purge":  func(e *testEndpoint, _ object.Part) { e.purgePrefix(testKey.Name[:1]) },
		"completion and delete": func(e *testEndpoint, part object.Part) {
			e.completeUpload(part)
			e.write(&Write{Operation: OperationDelete})
		},
	} {
		t.Run(name, func(t *testing.T) {
			link, first := startShippedUpload(t)
			a, b := link.a, link.b
			endUpload(a, first)
			a.requireUpload(false)
			a.removeObsoleteParts(a.getStable())
			a.requireReadable(map[*object.Part]bool{&first: false})
			b.run(&AdvanceEpoch{Epoch: 2})
			later := b.uploadPart(2, 2) // Its version is above the end of its upload.
			link.requireOnlyObject(map[*object.Part]bool{&first: false, &later: false})
		})
	}
}

func TestPartThatArrivesBeforeItsUploadIsKept(t *testing.T) {
	link := newTestLink(t)
	a, b := link.a, link.b
	a.purgePrefix(testKey.Name)
	link.shipAll()
	a.startUpload(OperationCreateUpload)
	a.uploadPart(1, 1)
	a.shipKey(testUploadKey.MakePartKey(1))
	b.removeObsoleteParts(b.getStable())
	link.finishMaintenance()
	b.requireUpload(true, 1)
}

func TestStandbyDoesNotExpireUpload(t *testing.T) {
	link, _ := startShippedUpload(t)
	link.b.run(&ExpireUpload{Key: testKey, ID: testUploadID})
	link.b.requireUpload(true, 1)
}

func TestLocalUploadWorksBeforeAndAfterConversion(t *testing.T) {
	for _, isConverted := range []bool{false, true} {
		link := newTestLink(t)
		primary := link.a
		primary.startUpload(operationCreateLocalUpload)
		kept, unlisted := primary.uploadPart(1, 1), primary.uploadPart(2, 7)
		if status := primary.getStatus(); status.Version.Sequence != 0 || status.BacklogObjects != 0 {
			t.Fatalf("a local upload issued versions, which it did not in the first storage format: %+v", status)
		}
		if isConverted {
			primary.run(&ConvertUpload{Key: testKey, ID: testUploadID})
			primary.requireUpload(true, 1, 2)
			link.finishMaintenance()
			primary = link.b
			primary.run(&AdvanceEpoch{Epoch: 2})
		}
		primary.requireUpload(true, 1, 2)
		requireStatus(t, primary.completeUpload(kept), StatusApplied)
		link.requireOnlyObject(map[*object.Part]bool{&kept: true, &unlisted: false})
	}
}

func TestBacklogCountsEachUnshippedPartOnce(t *testing.T) {
	link, shipped := startShippedUpload(t)
	a := link.a
	requireBacklogBytes := func(expected int64) {
		t.Helper()
		if actual := a.GetBacklogBytes(); actual != expected {
			t.Fatalf("the backlog has %d bytes, expected %d", actual, expected)
		}
	}
	claimed := a.uploadPart(2, 2)
	head, _, _ := a.GetDirtyRange()
	a.run(&Acknowledge{From: head, To: head})
	unclaimed := a.uploadPart(3, 3)
	requireStatus(t, a.completeUpload(shipped, claimed, unclaimed), StatusApplied)
	requireBacklogBytes(claimed.Size + unclaimed.Size)
	link.finishMaintenance()
	requireBacklogBytes(0)
}
