package shard

import (
	"math"

	"github.com/epochstore/epochstore/internal/object"
)

// These limits bound the work of merging an unsettled key.

// MaxStaleSelfCopyCount is the number of self-copies that an unsettled key admits in one epoch.
// A merge can store a row for each pair of such copies that the two clusters have made.
const MaxStaleSelfCopyCount = 32

// checkSelfCopyCount refuses w, a self-copy, at MaxStaleSelfCopyCount. It counts key edits, which outlast a removed copy.
func (w *Write) checkSelfCopyCount(tx *transaction) (WriteStatus, error) {
	if !w.IsKeyUnsettled {
		return StatusApplied, nil
	}
	edits, err := tx.getView().scanKeyEdits(w.Key.MakeSelfCopyPrefix(), math.MaxInt)
	copyCount := 0
	for _, edit := range edits {
		if edit.isSelfCopy() && edit.Version.Epoch == w.Epoch {
			copyCount++
		}
	}
	if copyCount >= MaxStaleSelfCopyCount {
		return StatusKeyUnsettled, err
	}
	return StatusApplied, err
}

// checkNullRemoval refuses w, the permanent removal of the version in row, if that is a null version and the source of a self-copy.
// Each later merge would have to search the key's versions for the write that ended the source.
func (w *Write) checkNullRemoval(tx *transaction, row *recordRow) (WriteStatus, error) {
	if !w.IsKeyUnsettled || !row.key.IsObject() || !row.Record.HasContent() || !w.mayBeStale(tx, &object.Record{}) {
		return StatusApplied, nil
	}
	selfCopy := object.KeyEdit{Flags: object.KeyEditIsCopy, Found: row.Record.GetPosition()}
	edits, err := tx.getView().scanKeyEdits(selfCopy.MakeFoundPrefix(row.key), 1)
	if len(edits) > 0 {
		return StatusKeyUnsettled, err
	}
	return StatusApplied, err
}
