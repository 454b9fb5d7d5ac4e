package shard

import (
	"context"
	"errors"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// stagePart stages a blob of one chunk.
func (r *testReplica) stagePart(id byte, number uint16, data string) object.Part {
	blob := object.BlobID{id}
	r.run(&StageChunk{Blob: blob, Anchor: blob, CRC: object.ComputeCRC([]byte(data))}, []byte(data))
	return object.Part{Blob: blob, Size: int64(len(data)), Number: number}
}

func (r *testReplica) removeObsoleteParts(stable object.Version) {
	for from := new(object.Key); from != nil; {
		parts, next, err := r.ListObsoleteParts(*from, stable)
		require.NoError(r.t, err)
		r.run(&RemoveParts{Stable: stable, Parts: parts})
		from = next
	}
}

// requireReadable drops every blob that can be dropped, and checks which of parts remain.
func (r *testReplica) requireReadable(parts map[*object.Part]bool) {
	r.t.Helper()
	for part, expected := range parts {
		r.run(&DropBlobs{Blobs: []object.BlobID{part.Blob}})
		_, _, err := r.ReadChunk(context.Background(), part.Blob, part.Blob, 0, nil)
		if (expected && err != nil) || (!expected && !errors.Is(err, ErrChunkDropped)) {
			r.t.Fatalf("reading blob %x gave %v, expected readable = %t", part.Blob, err, expected)
		}
	}
}

func TestBlobIsKeptWhileReferenced(t *testing.T) {
	replica := newTestReplica(t, topology.ClusterA)
	part := replica.stagePart(1, 0, "chunk")
	incomplete := object.Part{Blob: part.Blob, Size: object.ChunkSize + part.Size}
	requireStatus(t, replica.write(&Write{Operation: OperationPut, Record: &object.Record{Content: object.Content{Parts: []object.Part{incomplete}}}}), StatusMissingChunks)
	requireStatus(t, replica.write(&Write{Operation: OperationPut, Record: &object.Record{Content: object.Content{Parts: []object.Part{part}}}}), StatusApplied)
	replica.write(&Write{Operation: OperationEdit, Registers: object.TagsRegister, Record: new(object.Record)})
	replica.requireReadable(map[*object.Part]bool{&part: true})
	replica.write(&Write{Operation: OperationDelete})
	replica.requireReadable(map[*object.Part]bool{&part: false})
}

func TestOfferMergesNothingUntilItsContentArrives(t *testing.T) {
	replica := newTestReplica(t, topology.ClusterB)
	record := object.Record{Content: object.Content{Size: 5, Parts: []object.Part{{Blob: object.BlobID{1}, Size: 5}}}}
	record.SetVersions(object.AllRegisters, object.Version{Epoch: 1, Sequence: 1})
	merge := &Merge{Epoch: 1, Offers: []Offer{{Key: testKey, Record: record}}}
	outcome := replica.run(merge).([]Outcome)[0]
	if stored, _ := replica.read(testKey); outcome != OutcomeNeedContent || stored != nil {
		t.Fatalf("outcome = %d with record %+v, expected OutcomeNeedContent and no record", outcome, stored)
	}
	part := replica.stagePart(1, 0, "chunk")
	if outcome := replica.run(merge).([]Outcome)[0]; outcome != 0 {
		t.Fatalf("outcome = %d after staging, expected 0", outcome)
	}
	replica.requireReadable(map[*object.Part]bool{&part: true})
}

func TestCompletionKeepsOnlyTheListedParts(t *testing.T) {
	replica, id := newTestReplica(t, topology.ClusterA), &object.UploadID{9}
	replica.write(&Write{Operation: OperationCreateUpload, UploadID: id, Record: new(object.Record)})
	replaced, kept, unlisted := replica.stagePart(1, 1, "old"), replica.stagePart(2, 1, "new"), replica.stagePart(3, 2, "extra")
	for _, part := range []object.Part{replaced, kept, unlisted} {
		requireStatus(t, replica.write(&Write{Operation: OperationPutPart, UploadID: id, Part: &UploadedPart{Part: part}}), StatusApplied)
	}
	complete := func(part object.Part) WriteResult {
		return replica.write(&Write{Operation: OperationPut, Record: &object.Record{Content: object.Content{Upload: id, Parts: []object.Part{part}}}})
	}
	requireStatus(t, complete(replaced), StatusInvalidPart)
	requireStatus(t, complete(kept), StatusApplied)
	requireStatus(t, complete(kept), StatusNoSuchUpload)
	replica.removeObsoleteParts(object.Version{})
	replica.requireReadable(map[*object.Part]bool{&replaced: false, &kept: true, &unlisted: false})
}
