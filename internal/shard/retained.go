package shard

import (
	"encoding/binary"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/topology"
)

//msgp:vartuple retainedContent retainedCopy
//msgp:ignore retainedRow

// When a change of this cluster loses to the other cluster's writes without having
// taken effect there, the shard retains a copy of the record. Copies are local to the
// cluster and invisible to S3. No bytes are copied: the body stays with the object's
// row while that has the same content, and then moves to the retained row.

// retainedContent is the value of a retained row: the copies that share one content. A stored row has at least one.
type retainedContent struct {
	OwnsBody bool           // The row holds the inline body, or a reference to each blob.
	Copies   []retainedCopy // At most one per epoch.
	Held     *heldCopy
	// DeletedAt is the date, in Unix milliseconds, of the key's last delete after the hold period of a copy, or zero. See recordDeleteDate.
	DeletedAt int64
}

func (r *retainedContent) isEmpty() bool { return len(r.Copies) == 0 && r.Held == nil }

// getRecord returns the record of one copy, preferably the held one, which is the latest. The row must not be empty.
func (r *retainedContent) getRecord() *object.Record {
	if r.Held != nil {
		return &r.Held.Record
	}
	return &r.Copies[0].Record
}

func (r *retainedContent) getContent() *object.Content { return &r.getRecord().Content }

type retainedCopy struct {
	Epoch      object.Epoch
	Superseded object.Registers // The registers of Record, written in Epoch, that lost.
	Record     object.Record
}

type retainedRow struct {
	retainedContent
	rowKey []byte
	body   rowstore.Body
}

// retainedKeySuffixSize is the length of a zero byte and the content version.
const retainedKeySuffixSize = 1 + 4 + 8

func makeRetainedKey(key object.Key, content object.Version) []byte {
	key = key.GetObjectKey()
	rowKey := append(appendObjectKey(make([]byte, 0, objectKeyHeaderSize+len(key.Name)+retainedKeySuffixSize), prefixRetained, key), 0)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(rowKey, uint32(content.Epoch)), content.Sequence)
}

func decodeRetainedKey(rowKey []byte) object.Key {
	return decodeRecordKey(rowKey[:len(rowKey)-retainedKeySuffixSize])
}

// findCopy returns the copy of epoch, or nil.
func (r *retainedContent) findCopy(epoch object.Epoch) *retainedCopy {
	if index := slices.IndexFunc(r.Copies, func(c retainedCopy) bool { return c.Epoch == epoch }); index >= 0 {
		return &r.Copies[index]
	}
	return nil
}

// isPurged reports whether a prefix tombstone covers the content, which belongs to key.
func (r *retainedContent) isPurged(source view, key object.Key) (bool, error) {
	covering, err := source.findPrefixVersion(key)
	return !r.isEmpty() && covering.After(r.getContent().GetOrigin()), err
}

// loadRetained returns a row without copies if there is none at rowKey.
func (tx *transaction) loadRetained(rowKey []byte) (*retainedRow, error) {
	row, found, err := tx.batch.Get(rowKey)
	retained := &retainedRow{rowKey: rowKey, body: row.Body}
	if found {
		err = decodeValue(rowKey, row, &retained.retainedContent)
	}
	return retained, err
}

// retainOverwritten retains the record in row if merged, which is about to replace it,
// overwrites an unshipped change of this cluster or cancels one of its edits.
func (tx *transaction) retainOverwritten(row *recordRow, merged *object.Record) error {
	if row.DirtyPosition == 0 || !row.Record.HasContent() || !row.key.IsObjectOrVersion() {
		return nil
	}
	var superseded object.Registers
	cancelled := row.Record.FindCancelledRegisters(merged)
	overwritten := row.Record.FindDifferentRegisters(merged) | cancelled
	for index, version := range row.Record.GetVersions() {
		if !overwritten.Has(1<<index) || topology.GetOwner(version.Epoch) != tx.cluster {
			continue
		}
		isUnshipped, err := tx.mayBeUnshipped(row, version)
		if err != nil {
			return err
		}
		// A restored shard gets this cluster's own later writes back, and those supersede nothing.
		isOwnWrite := topology.GetOwner(merged.GetVersions()[index].Epoch) == tx.cluster
		if (isUnshipped && !isOwnWrite) || cancelled.Has(1<<index) {
			superseded |= 1 << index
		}
	}
	return tx.retainRecord(row, superseded)
}

// mayBeUnshipped reports whether a dirty entry may stand for this cluster's change to row at version.
func (tx *transaction) mayBeUnshipped(row *recordRow, version object.Version) (bool, error) {
	state := &tx.state
	if isAcknowledged, err := tx.isAcknowledgedEarly(row.DirtyPosition, version); err != nil || isAcknowledged {
		return false, err
	}
	isQueued := row.DirtyPosition >= state.Dirty.Head
	switch {
	case state.DeferredCount == 0:
		return isQueued && !state.OldestDirty.Version.After(version), nil
	case !version.After(state.Stable) || state.FirstDeferred.After(version) || !state.hasBacklog(version.Epoch):
		return false, nil
	}
	return tx.mayHaveLastEntry(row, version.Epoch)
}

// mayHaveLastEntry reports whether the last dirty entry that epoch added for row may still be queued or deferred.
func (tx *transaction) mayHaveLastEntry(row *recordRow, epoch object.Epoch) (bool, error) {
	if row.DirtyPosition >= tx.state.Dirty.Head {
		return true, nil
	}
	for _, other := range row.Record.GetVersions() {
		if other.Epoch > epoch && topology.GetOwner(other.Epoch) == tx.cluster {
			return true, nil // DirtyPosition is that of the later epoch's entry.
		}
	}
	for priority := range Priority(PriorityCount) {
		if _, found, err := tx.batch.Get(tx.makePositionKey(priority.getPrefix(), row.DirtyPosition)); err != nil || found {
			return found, err
		}
	}
	return false, nil
}

// retainSuperseded retains the record of entry, whose given registers the peer reported as
// superseded. If a merge has overwritten them here already, it has retained them.
// offered, unless nil, holds the versions of the record that the peer answered about.
func (tx *transaction) retainSuperseded(entry *DirtyEntry, superseded object.Registers, offered *object.Versions) error {
	if superseded == 0 || entry.GetEpoch() == 0 || !entry.Key.IsObjectOrVersion() {
		return nil
	}
	row, err := tx.loadRecord(entry.Key)
	if err != nil || !row.Record.HasContent() {
		return err
	}
	wasRetained, stored := row.IsRetained, row.Record
	row.Record.RemoveDerivedEdits()
	if offered != nil && offered[0] != row.Record.Content.Version {
		for index, version := range row.Record.GetVersions() {
			if version != offered[index] {
				superseded &^= 1 << index
			}
		}
	}
	err = tx.retainRecord(row, superseded&findRegistersOfEpoch(&row.Record, entry.GetEpoch()))
	if row.Record = stored; row.IsRetained && !wasRetained {
		tx.setRow(row.rowKey, &row.storedRecord, row.body)
	}
	return err
}

func findRegistersOfEpoch(record *object.Record, epoch object.Epoch) (registers object.Registers) {
	for index, version := range record.GetVersions() {
		if version.Epoch == epoch {
			registers |= 1 << index
		}
	}
	return registers
}

// retainRecord stores a copy of the record in row under the epoch of each superseded
// register. It sets row.IsRetained, which the caller must store.
func (tx *transaction) retainRecord(row *recordRow, superseded object.Registers) error {
	if superseded == 0 {
		return nil
	}
	record := &row.Record
	retained := &retainedRow{rowKey: makeRetainedKey(row.key, record.Content.Version)}
	if row.IsRetained || len(tx.state.Holds) > 0 { // A repair can bring back content that is held.
		var err error
		if retained, err = tx.loadRetained(retained.rowKey); err != nil {
			return err
		}
	}
	for index, version := range record.GetVersions() {
		if !superseded.Has(1 << index) {
			continue
		}
		retention, existing := tx.extendRetention(version.Epoch), retained.findCopy(version.Epoch)
		switch {
		case existing == nil:
			retained.Copies = append(retained.Copies, retainedCopy{Epoch: version.Epoch, Superseded: 1 << index, Record: *record})
			retention.CopyCount++
		case version.After(existing.Record.GetVersions()[index]):
			*existing = retainedCopy{Epoch: version.Epoch, Superseded: superseded & findRegistersOfEpoch(record, version.Epoch), Record: *record}
		default:
			existing.Superseded |= 1 << index
		}
	}
	tx.setRow(retained.rowKey, &retained.retainedContent, retained.body)
	row.IsRetained = true
	return nil
}

// retainAsVersion retains the object in row, which a write of this epoch is about to replace,
// as the version that it would remain if versioning were enabled. It sets row.IsRetained.
func (tx *transaction) retainAsVersion(row *recordRow) error {
	epoch, record := tx.state.Version.Epoch, row.Record
	retained, err := tx.loadRetained(makeRetainedKey(row.key, record.Content.Version))
	if err != nil {
		return err
	}
	if retention := tx.extendRetention(epoch); retained.findCopy(epoch) == nil {
		retained.Copies = append(retained.Copies, retainedCopy{Epoch: epoch})
		retention.CopyCount++
	}
	record.Content.Flags = object.ContentHasVersionID
	*retained.findCopy(epoch) = retainedCopy{Epoch: epoch, Superseded: object.AllRegisters, Record: record}
	tx.setRow(retained.rowKey, &retained.retainedContent, retained.body)
	row.IsRetained = true
	return nil
}

// moveContentToRetained passes the body that row is giving up to its retained copies, if any remain.
func (tx *transaction) moveContentToRetained(row *recordRow) (isMoved bool, err error) {
	if !row.IsRetained {
		return false, nil
	}
	row.IsRetained = false
	retained, err := tx.loadRetained(makeRetainedKey(row.key, row.storedVersion))
	hasHeldBody := retained.Held != nil && retained.OwnsBody // A repair has brought the content back since.
	if err != nil || retained.isEmpty() || hasHeldBody {
		return false, err
	}
	retained.OwnsBody = true
	tx.setRow(retained.rowKey, &retained.retainedContent, row.body)
	return true, nil
}

// deleteCopies deletes those of retained.Copies that isSelected accepts, and the row with its last copy.
func (tx *transaction) deleteCopies(retained *retainedRow, isSelected func(retainedCopy) bool) error {
	if len(retained.Copies) == 0 {
		return nil
	}
	parts := retained.getContent().Parts
	for _, candidate := range retained.Copies {
		if isSelected(candidate) {
			tx.state.findRetention(candidate.Epoch).CopyCount--
		}
	}
	retained.Copies = slices.DeleteFunc(retained.Copies, isSelected)
	return tx.storeRemainingCopies(retained, parts)
}

// deleteAllCopies deletes the row of retained, if it exists.
func (tx *transaction) deleteAllCopies(retained *retainedRow) error {
	if err := tx.deleteHeld(retained); err != nil {
		return err
	}
	return tx.deleteCopies(retained, func(retainedCopy) bool { return true })
}

// storeRemainingCopies stores retained after the removal of a copy. If that was the last, it releases the body or parts.
func (tx *transaction) storeRemainingCopies(retained *retainedRow, parts []object.Part) error {
	if !retained.isEmpty() {
		tx.setRow(retained.rowKey, &retained.retainedContent, retained.body)
		return nil
	}
	if err := tx.deleteRow(retained.rowKey); err != nil || !retained.OwnsBody {
		return err
	}
	return tx.releaseBlobs(parts)
}

// sweepRetained deletes the retained row at rowKey if a prefix tombstone covers its content.
func (tx *transaction) sweepRetained(rowKey []byte) error {
	retained, err := tx.loadRetained(rowKey)
	if err != nil {
		return err
	}
	if isPurged, err := retained.isPurged(tx.getView(), decodeRetainedKey(rowKey)); err != nil || !isPurged {
		return err
	}
	return tx.deleteAllCopies(retained)
}
