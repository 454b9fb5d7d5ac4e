package shard

import (
	"cmp"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:vartuple knownChangeCounts

// From release.VersionRecoveryRules a shard stores what it knows of the peer's changes that it has not merged, so that
// no late offer, removal or rebuild serves content more widely than they permit. The tombstone queue removes these rows.

// prefixKnownChanges is the row prefix of: knownChangeKind, bucket, name -> the value of that kind.
const prefixKnownChanges = 'B'

// knownChangeKind values are part of the storage format.
type knownChangeKind uint8

const (
	kindOvertakingEdit    knownChangeKind = iota // Key of a position -> overtakingEdit
	kindMissingChanges                           // Key of an object -> missingChanges
	kindWrittenOffCeiling                        // Key of an object -> accessCeiling
)

// knownChangeCounts holds the number of rows of each knownChangeKind, so that a shard without any needs no lookup.
type knownChangeCounts struct {
	OvertakingEdits, MissingChanges, WrittenOffCeilings int64
}

func (c *knownChangeCounts) selectCount(kind knownChangeKind) *int64 {
	return [...]*int64{&c.OvertakingEdits, &c.MissingChanges, &c.WrittenOffCeilings}[kind]
}

func (k knownChangeKind) makeRowKey(key object.Key) []byte {
	return appendObjectKey([]byte{prefixKnownChanges}, byte(k), key)
}

func (k knownChangeKind) getCounterName() string {
	return [...]string{"OvertakingEdits", "MissingChanges", "WrittenOffCeilings"}[k]
}

// countKnownChange accounts for a row that is about to be written. isStored says that it exists.
func (tx *transaction) countKnownChange(kind knownChangeKind, isStored bool) {
	if !isStored {
		*tx.state.KnownChanges.selectCount(kind)++
	}
}

func (tx *transaction) deleteKnownChange(kind knownChangeKind, key object.Key) {
	tx.deleteValue(kind.makeRowKey(key))
	*tx.state.KnownChanges.selectCount(kind)--
}

// mayChangeKnownChanges reports false if unit, whose offers have all merged, can neither add to the known changes nor end any.
func (m *Merge) mayChangeKnownChanges(source view, unit Unit) bool {
	isVersioned := unit.End > unit.Start+1 || !m.Offers[unit.Start].Key.IsObject() || m.IsPull
	return !unit.IsComplete() || unit.OmittedCurrent != nil ||
		(isVersioned && source.state.KnownChanges.MissingChanges > 0 && source.sparseRows.mayHaveRow(sparseMissingChanges, m.Offers[unit.Start].Key))
}

// planKnownChanges returns the rows to store once the offers of unit have had effects. source must show that state.
func (m *Merge) planKnownChanges(s *Shard, source cursorSource, unit Unit, effects []OfferEffect) (edits []*overtakingEdit, missing *missingChanges, err error) {
	if !m.TracksKnownChanges || m.RestoreMissing || len(effects) == 0 || !m.Offers[unit.Start].Key.IsInUnit() {
		return nil, nil, nil
	}
	unmerged, err := m.listUnmerged(source.view, unit, effects)
	for index, effect := range effects {
		if offer := &m.Offers[unit.Start+index]; !effect.Outcome.IsSettled() && !offer.Key.IsObjectOrVersion() {
			unmerged = append(unmerged, offer)
		}
	}
	if err != nil || (len(unmerged) == 0 && !m.mayChangeKnownChanges(source.view, unit)) {
		return nil, nil, err
	}
	if edits, err = m.planOvertakingEdits(source.view, unit, unmerged); err != nil {
		return nil, nil, err
	}
	missing, err = m.planMissingChanges(s, source, unit, unmerged)
	return edits, missing, err
}

// addsKnownChanges reports whether unit, none of whose effects changes a record, needs a log write for storeKnownChanges.
func (m *Merge) addsKnownChanges(s *Shard, source cursorSource, unit Unit, effects []OfferEffect) (bool, error) {
	edits, missing, err := m.planKnownChanges(s, source, unit, effects)
	return len(edits) > 0 || missing != nil, err
}

// storeKnownChanges follows the merge of unit.
func (m *Merge) storeKnownChanges(tx *transaction, unit Unit, effects []OfferEffect) error {
	edits, missing, err := m.planKnownChanges(tx.Shard, tx.getCursorSource(), unit, effects)
	for _, edit := range edits {
		tx.countKnownChange(kindOvertakingEdit, edit.isStored)
		tx.setValue(kindOvertakingEdit.makeRowKey(edit.key), edit)
		err = cmp.Or(err, tx.scheduleCollection(edit.key, edit.Record.GetLatestVersion()))
	}
	if missing == nil || err != nil {
		return err
	}
	key := m.Offers[unit.Start].Key.GetObjectKey()
	tx.countKnownChange(kindMissingChanges, missing.isStored)
	tx.setValue(kindMissingChanges.makeRowKey(key), missing)
	if missing.isScheduled {
		return nil
	}
	return tx.scheduleCollection(key, missing.Through)
}

// collectKnownChanges removes the rows of key, that of an entry of the tombstone queue, which no longer restrict anything.
func (tx *transaction) collectKnownChanges(key object.Key) error {
	if tx.state.KnownChanges == (knownChangeCounts{}) || !key.IsObjectOrVersion() {
		return nil
	}
	return cmp.Or(tx.collectOvertakingEdit(key), tx.collectMissingChanges(key), tx.collectWrittenOffCeiling(key.GetObjectKey()))
}
