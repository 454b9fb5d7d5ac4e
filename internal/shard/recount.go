package shard

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:ignore counterID recount

// ErrCounterMismatch reports a stored counter that differs from the value that the rows give.
var ErrCounterMismatch = errors.New("shard invariant violated: a counter differs from the rows")

// counterID names a counter by the row that stores it and its field there.
type counterID struct{ rowKey, field string }

// recount compares the stored counters with those recomputed from the rows. A missing counter is zero.
type recount struct {
	rows               rowReader
	state              state
	stored, recomputed map[counterID]int64
	// sharedBodies holds the retained row key of each record that has IsRetained. Records precede the retained rows.
	sharedBodies map[string]bool
}

// CheckCounters recomputes the reference counts and other counters from a snapshot of all rows. It
// returns an ErrCounterMismatch for each that differs, or the error that prevented a read.
func (s *Shard) CheckCounters() error {
	snapshot, err := s.table.Load().NewSnapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	r := recount{rows: snapshot, stored: map[counterID]int64{}, recomputed: map[counterID]int64{}, sharedBodies: map[string]bool{}}
	if err := r.loadState(snapshot); err != nil {
		return err
	}
	rows, err := snapshot.NewIterator([]byte{1}, nil) // Row keys that start with byte 0 belong to the host.
	if err != nil {
		return err
	}
	for isValid := rows.First(); isValid && err == nil; isValid = rows.Next() {
		err = r.countRow(rows.Key(), rows.Row())
	}
	if err := errors.Join(err, rows.Close()); err != nil {
		return err
	}
	return r.compareCounters()
}

func (r *recount) addStored(rowKey []byte, field string, value int64) {
	r.stored[counterID{string(rowKey), field}] += value
}

func (r *recount) addRecomputed(rowKey []byte, field string, value int64) {
	r.recomputed[counterID{string(rowKey), field}] += value
}

func (r *recount) compareCounters() error {
	differences := maps.Clone(r.stored)
	for id, value := range r.recomputed {
		differences[id] -= value
	}
	maps.DeleteFunc(differences, func(_ counterID, difference int64) bool { return difference == 0 })
	var mismatches []error
	compareIDs := func(x, y counterID) int {
		return cmp.Or(cmp.Compare(x.rowKey, y.rowKey), cmp.Compare(x.field, y.field))
	}
	for _, id := range slices.SortedFunc(maps.Keys(differences), compareIDs) {
		mismatches = append(mismatches, fmt.Errorf("%w: %s of row %q is %d, expected %d", ErrCounterMismatch, id.field, id.rowKey, r.stored[id], r.recomputed[id]))
	}
	return errors.Join(mismatches...)
}

func formatEpochField(field string, epoch object.Epoch) string {
	return fmt.Sprintf("%s of epoch %d", field, epoch)
}

func (r *recount) loadState(rows rowReader) error {
	_, stateError := getValue(rows, stateKey, &r.state)
	_, summaryError := getValue(rows, prefixSummaryKey, &r.state.prefixes)
	r.addStored(stateKey, "Digest.Sum", int64(r.state.Digest.Sum))
	r.addStored(stateKey, "Digest.RecordCount", r.state.Digest.RecordCount)
	r.addStored(stateKey, "PendingCount", r.state.PendingCount)
	r.addStored(stateKey, "CeilingCount", r.state.CeilingCount)
	for kind := range kindWrittenOffCeiling + 1 {
		r.addStored(stateKey, kind.getCounterName(), *r.state.KnownChanges.selectCount(kind))
	}
	r.addStored(stateKey, "SettlementPassCount", r.state.SettlementPassCount)
	r.addStored(stateKey, "DeferredCount", int64(r.state.DeferredCount))
	r.addStored(prefixSummaryKey, "UnsweptCount", r.state.prefixes.UnsweptCount)
	for _, retention := range r.state.Retention {
		r.addStored(stateKey, formatEpochField("retained CopyCount", retention.Epoch), retention.CopyCount)
	}
	for _, hold := range r.state.Holds {
		r.addStored(stateKey, formatEpochField("held CopyCount", hold.Epoch), hold.CopyCount)
		r.addStored(stateKey, formatEpochField("held ByteCount", hold.Epoch), hold.ByteCount)
	}
	return errors.Join(stateError, summaryError)
}

// countRow adds the counters that row stores, and its share of the others. After an error, r is invalid.
func (r *recount) countRow(rowKey []byte, row rowstore.Row) (err error) {
	if row.Body.IsPacked() {
		usageKey := makePackKey(prefixPackUsage, row.Body.Packed.Pack)
		r.addRecomputed(usageKey, "ReferenceCount", 1)
		r.addRecomputed(usageKey, "LiveBytes", int64(row.Body.Packed.Length))
		r.addRecomputed(packTotalsKey, "LiveBytes", int64(row.Body.Packed.Length))
	}
	switch rowKey[0] {
	case prefixPending:
		r.addRecomputed(stateKey, "PendingCount", 1)
	case prefixCeiling:
		r.addRecomputed(stateKey, "CeilingCount", 1)
	case prefixKnownChanges:
		r.addRecomputed(stateKey, knownChangeKind(rowKey[1]).getCounterName(), 1)
	case prefixDeferredUrgent, prefixDeferredNormal:
		r.addRecomputed(stateKey, "DeferredCount", 1)
	case prefixSweep:
		r.addRecomputed(prefixSummaryKey, "UnsweptCount", 1)
	case prefixRecord:
		var stored storedRecord
		err = decodeValue(rowKey, row, &stored)
		r.countRecord(rowKey, &stored)
		err = cmp.Or(err, r.countVersion(rowKey, &stored.Record), r.countKeyEdit(rowKey))
	case prefixKeyEditIndex:
		err = r.countKeyEditIndex(rowKey, row)
	case prefixLifetimeNode:
		err = r.countLifetimeNode(rowKey, row)
	case prefixSettlementPass:
		r.addRecomputed(stateKey, "SettlementPassCount", 1)
	case prefixNullIndex:
		r.addStored(rowKey, "the row count", 1)
	case prefixVersionSummary:
		err = r.countSummary(rowKey, row)
	case prefixRetained:
		var retained retainedContent
		err = decodeValue(rowKey, row, &retained)
		r.countRetained(rowKey, &retained)
	case prefixLocalPart:
		var uploaded UploadedPart
		err = decodeValue(rowKey, row, &uploaded)
		r.countBlobReferences([]object.Part{uploaded.Part})
	case prefixBucketUsage, prefixHeldUsage:
		var usage BucketUsage
		err = decodeValue(rowKey, row, &usage)
		r.addStored(rowKey, "Objects", usage.Objects)
		r.addStored(rowKey, "Bytes", usage.Bytes)
	case prefixReferencedBlob, prefixUnreferencedBlob:
		var blob blobState
		err = decodeValue(rowKey, row, &blob)
		r.countBlob(rowKey, &blob)
	case prefixChunk:
		blobKey := makeBlobKey(prefixReferencedBlob, object.BlobID(rowKey[1:]))
		r.addRecomputed(blobKey, "ChunkCount", 1)
		r.addRecomputed(blobKey, "Size", int64(row.Body.GetLength()))
	default:
		err = r.countPackRow(rowKey, row)
	}
	return err
}

func (r *recount) countUsage(rowKey []byte, usage BucketUsage) {
	r.addRecomputed(rowKey, "Objects", usage.Objects)
	r.addRecomputed(rowKey, "Bytes", usage.Bytes)
}

func (r *recount) countRecord(rowKey []byte, stored *storedRecord) {
	key, content := decodeRecordKey(rowKey), &stored.Record.Content
	r.countBlobReferences(content.Parts)
	if key.IsVersion() || (key.IsObject() && r.state.isCounted(rowKey)) {
		r.countUsage(appendPositionKey(nil, prefixBucketUsage, uint64(key.GetObjectKey().Bucket)), measureRecord(&stored.Record))
	}
	if digest := digestRecord(key, &stored.Record); r.state.isDigested(rowKey) {
		r.addRecomputed(stateKey, "Digest.Sum", int64(digest.Sum))
		r.addRecomputed(stateKey, "Digest.RecordCount", digest.RecordCount)
	}
	if stored.IsRetained {
		r.sharedBodies[string(makeRetainedKey(key, content.Version))] = true
	}
}

func (r *recount) countRetained(rowKey []byte, retained *retainedContent) {
	for index := range retained.Copies {
		r.addRecomputed(stateKey, formatEpochField("retained CopyCount", retained.Copies[index].Epoch), 1)
	}
	if held := retained.Held; held != nil {
		r.addRecomputed(stateKey, formatEpochField("held CopyCount", held.Epoch), 1)
		r.addRecomputed(stateKey, formatEpochField("held ByteCount", held.Epoch), held.Record.Content.Size)
		r.countUsage(makeHeldUsageKey(held.Epoch, decodeRetainedKey(rowKey).Bucket), BucketUsage{Objects: 1, Bytes: held.Record.Content.Size})
	}
	switch {
	case retained.isEmpty():
		r.addStored(rowKey, "the number of rows without a copy", 1)
	case retained.OwnsBody:
		r.countBlobReferences(retained.getContent().Parts)
	case retained.getRecord().HasContent() && !r.sharedBodies[string(rowKey)]:
		r.addStored(rowKey, "the number of contents without a body", 1)
	}
}

// countBlobReferences skips an empty part, which has no blobState.
func (r *recount) countBlobReferences(parts []object.Part) {
	for _, part := range parts {
		if part.Size > 0 {
			r.addRecomputed(makeBlobKey(prefixReferencedBlob, part.Blob), "blob references", 1)
		}
	}
}

// countBlob stores the counters under the key of the referenced blob, because a chunk's row does not say which of the two exists.
func (r *recount) countBlob(rowKey []byte, blob *blobState) {
	blobKey := makeBlobKey(prefixReferencedBlob, object.BlobID(rowKey[1:]))
	r.addStored(blobKey, "ChunkCount", int64(blob.ChunkCount))
	r.addStored(blobKey, "Size", blob.Size)
	r.addStored(blobKey, "blob references", int64(blob.ExtraReferenceCount))
	if rowKey[0] == prefixReferencedBlob {
		r.addStored(blobKey, "blob references", 1)
	}
}

// countPackRow is countRow for the pack table. It ignores other rows.
func (r *recount) countPackRow(rowKey []byte, row rowstore.Row) (err error) {
	switch rowKey[0] {
	case prefixPackTotals:
		var totals PackTotals
		err = decodeValue(rowKey, row, &totals)
		r.addStored(rowKey, "PackCount", totals.PackCount)
		r.addStored(rowKey, "BodyBytes", totals.BodyBytes)
		r.addStored(rowKey, "LiveBytes", totals.LiveBytes)
	case prefixPackUsage:
		var usage PackUsage
		err = decodeValue(rowKey, row, &usage)
		r.addStored(rowKey, "ReferenceCount", usage.ReferenceCount)
		r.addStored(rowKey, "LiveBytes", usage.LiveBytes)
		if !usage.IsOpen && usage.ReferenceCount == 0 {
			r.addStored(rowKey, "the number of closed packs without a reference", 1)
		}
		r.addRecomputed(packTotalsKey, "PackCount", 1)
		r.addRecomputed(packTotalsKey, "BodyBytes", usage.GetBodyBytes())
		r.addRecomputed(makePackKey(prefixPackLayout, usage.Number), "the row count", 1)
	case prefixPackLayout:
		var layout pack.Layout
		err = decodeValue(rowKey, row, &layout)
		r.addStored(rowKey, "the row count", 1)
		for _, fragment := range layout.Fragments { // Several fragments can share a row.
			r.recomputed[counterID{string(makeDiskPackKey(fragment.Disk, layout.ID.Number)), "the row count"}] = 1
		}
		if !layout.IsComplete() {
			r.recomputed[counterID{string(makeDiskPackKey(0, layout.ID.Number)), "the row count"}] = 1
		}
	case prefixDiskPack:
		r.addStored(rowKey, "the row count", 1)
	}
	return err
}
