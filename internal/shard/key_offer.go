package shard

import (
	"errors"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

// A merge discards the losing record. These functions first keep what settleKey needs of it.

// maxReportedKeyEdits bounds the key edits that an offer reads to report its superseded registers. They are the latest of the highest found version.
const maxReportedKeyEdits = 16

// evaluateKeyEdit is evaluateOffer for the offer of edit. No tombstone is assumed, which would replace the inherited registers.
func evaluateKeyEdit(source view, row *recordRow, edit object.KeyEdit, offer *Offer) (effect OfferEffect, merged object.Record, err error) {
	// An offer at another version is a prefix tombstone that covers the edit. A stable edit has been merged into the versions.
	if err := row.loadStored(source.rows, offer.Key); err != nil || offer.Record.Content.Version != edit.Version || !edit.Version.After(source.state.Stable) {
		return effect, merged, err
	}
	merged = offer.Record
	if row.exists {
		switch local, offered := (keyEdit{KeyEdit: edit, record: row.Record}), (keyEdit{KeyEdit: edit, record: offer.Record}); {
		case offered.getEditedRegisters()&^local.getEditedRegisters() != 0: // See mergeInheritedRegisters.
			offered.raiseInheritedRegisters(&local.record)
			merged = offered.record
		case local.raiseInheritedRegisters(&offer.Record):
			merged = local.record
		default:
			return effect, merged, nil
		}
	}
	return OfferEffect{Changed: object.AllRegisters}, merged, nil
}

// mergeRecords returns the merge of offer into row. It removes the derived edits from both.
func (m *Merge) mergeRecords(source view, row *recordRow, offer *Offer) (merged object.Record, err error) {
	row.Record.RemoveDerivedEdits()
	offer.Record.RemoveDerivedEdits()
	if earliest := selectEarliestRemoval(row, &offer.Record); earliest != nil && m.HasUnits {
		return *earliest, nil
	}
	if merged = object.Merge(row.Record, offer.Record); merged.Content.Source != nil {
		purge, err := source.findPrefixVersion(offer.Key)
		// The offer of a self-copy can be delayed past the collection of a purge, and still be above the stable version.
		var collected object.Version
		var historyError error
		if source.sparseRows.mayHavePurgeHistory() {
			collected, _, historyError = findCollectedPurge(source.rows, offer.Key.GetObjectKey())
		}
		if err := errors.Join(err, historyError); err != nil {
			return merged, err
		}
		applyCoveringVersion(&merged, object.MaxVersion(purge, collected))
	}
	err = source.applyLegacyKeyEdits(offer.Key, &merged)
	return merged, err
}

// selectEarliestRemoval returns the earlier one if the record in row and offered are different removals of one version, and otherwise nil.
func selectEarliestRemoval(row *recordRow, offered *object.Record) *object.Record {
	switch local := &row.Record; {
	case !isRemoval(row.key, offered) || !isRemoval(row.key, local) || local.Content.Version == offered.Content.Version:
		return nil
	case !row.exists && offered.Content.Flags.MayCoverVersions(): // The null version had another row.
		return nil
	case row.exists && local.Content.Version.After(offered.Content.Version):
		return offered
	default:
		return local
	}
}

// findReplacedNullVersion returns the content that needs recordNullRemoval after a merge of local and offer, if any.
func findReplacedNullVersion(stable object.Version, local *object.Record, offer *Offer) (replaced *object.Content, found bool) {
	content := &local.Content
	if order := content.Version.Compare(offer.Record.Content.Version); order > 0 && offer.Record.Content.Version.After(stable) {
		content = &offer.Record.Content
	} else if order >= 0 {
		return nil, false
	}
	return content, content.Flags.MayCoverVersions() && offer.Key.IsObject()
}

// evaluateHistory reports whether recordHistory needs a log write for offer, even if that changes no register of local.
// If key edits may reach merged, it also returns a copy with the versions that they will give it, unless a higher version arrives.
func (v view) evaluateHistory(local *object.Record, offer *Offer, merged *object.Record) (isChanged bool, shown *object.Record, err error) {
	_, isChanged = findReplacedNullVersion(v.state.Stable, local, offer)
	if isUnsettled, err := v.isUnsettled(offer.Key); err != nil || !isUnsettled || !offer.Key.IsObjectOrVersion() {
		return isChanged, nil, err
	}
	cache := v.getEditCache(offer.Key.GetObjectKey())
	edits, err := cache.listReportedEdits(v)
	var copies keyEdits
	if err == nil {
		copies, err = cache.listSelfCopies(v, offer.Key)
	}
	isChanged = isChanged || slices.ContainsFunc(copies, func(edit *keyEdit) bool { return edit.inheritRegisters(offer.Key, &offer.Record) })
	if err != nil || !merged.HasContent() || len(edits) == 0 {
		return isChanged, nil, err
	}
	position := merged.GetPosition()
	hiddenSince, err := cache.findHiddenSince(v, position)
	for _, edit := range edits {
		if !edit.IsStoredAt(position) && hiddenSince.After(edit.Version) {
			if shown == nil {
				shown = new(*merged)
			}
			shown.SetVersions(edit.selectRegistersForContent(&merged.Content, position)&edit.record.FindNewerRegisters(shown), edit.Version)
		}
	}
	return isChanged, shown, err
}

// findEarliestAbove returns the earliest creation of a visible version of key above position. It returns
// the first one that it reads at or below from, and object.HighestVersion if there is none at or below through.
func (v view) findEarliestAbove(key object.Key, position object.VersionID, from, through object.Version) (object.Version, error) {
	positions, err := v.listEarlierVersions(key, position, from, through)
	return findEarliestAmong(positions, position, from), err
}

// findEarliestAmong is findEarliestAbove for a result of listEarlierVersions.
func findEarliestAmong(positions []object.VersionID, position object.VersionID, from object.Version) object.Version {
	earliest := object.HighestVersion
	for index := 0; index < len(positions) && earliest.After(from); index++ {
		if positions[index].Compare(position) > 0 {
			earliest = object.MinVersion(earliest, positions[index].Version)
		}
	}
	return earliest
}

// listEarlierVersions returns the visible versions of key above position that were created at or below
// through, highest first. It ends with the first one that was created at or below from.
func (v view) listEarlierVersions(key object.Key, position object.VersionID, from, through object.Version) (positions []object.VersionID, err error) {
	first := object.VersionID{Version: through}
	if first.Compare(position) <= 0 {
		return nil, nil
	}
	rows, err := v.openVisibleRows(key, first, position)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, rows.Close()) }()
	var higher storedRecord
	for isValid := rows.First(); isValid; {
		id := rows.position
		if id.Version.After(through) { // The self-copies of one source are ordered by creation.
			isValid = rows.seekPosition(object.VersionID{Version: through, Source: id.Source})
			continue
		}
		if err := decodeValue(rows.Key(), rows.Row(), &higher); err != nil {
			return nil, err
		}
		if higher.Record.IsVisible() {
			if positions = append(positions, id); !id.Version.After(from) {
				break
			}
		}
		isValid = rows.Next()
	}
	return positions, nil
}

// recordHistory precedes the merge of offer into local.
func (tx *transaction) recordHistory(local *object.Record, offer *Offer) error {
	if replaced, found := findReplacedNullVersion(tx.state.Stable, local, offer); found {
		if err := tx.recordNullRemoval(offer.Key, replaced, object.MaxVersion(local.Content.Version, offer.Record.Content.Version), nil); err != nil {
			return err
		}
	}
	source := tx.getView()
	source.editCache = &tx.buffers.editCache
	if isUnsettled, err := source.isUnsettled(offer.Key); err != nil || !isUnsettled || !offer.Key.IsObjectOrVersion() {
		return err
	}
	cache := source.getEditCache(offer.Key.GetObjectKey())
	edits, err := cache.listSelfCopies(source, offer.Key)
	for index := 0; index < len(edits) && err == nil; index++ {
		edit := edits[index]
		if isChanged := edit.inheritRegisters(offer.Key, local); edit.inheritRegisters(offer.Key, &offer.Record) || isChanged {
			cache.discardRows()
			err = tx.storeMetadata(edit.MakeKey(offer.Key.GetObjectKey()), &edit.record)
		}
	}
	return err
}
