package shard

import "github.com/epochstore/epochstore/internal/object"

//msgp:vartuple overtakingEdit

// overtakingEdit is the latest offer of content that lacks its body, and whose ACL or tags have been edited.
// Bodies queue on the link, so the offer that brings this one may have been read before that edit.
type overtakingEdit struct {
	Record object.Record // Without Content.Parts.
	// IsAdoptable says that no higher version was missing. Otherwise Record may have a grant or a tag that it never had as the current version.
	IsAdoptable       bool
	SenderIncarnation uint64

	key      object.Key `msg:"-"`
	isStored bool       `msg:"-"`
}

// loadOvertakingEdit returns the row for the content of offer. Its Record is zero if there is none from the sender's incarnation.
func (m *Merge) loadOvertakingEdit(source view, offer *Offer) (edit *overtakingEdit, err error) {
	edit = &overtakingEdit{key: offer.Key.GetObjectKey().MakeVersionKey(offer.Record.GetPosition())}
	if source.state.KnownChanges.OvertakingEdits > 0 {
		edit.isStored, err = getValue(source.rows, kindOvertakingEdit.makeRowKey(edit.key), edit)
	}
	if edit.SenderIncarnation < m.SenderIncarnation { // A restored sender may have lost the edit, and could then never ship the body.
		edit.Record, edit.IsAdoptable = object.Record{}, false
	}
	return edit, err
}

// hasEditedAccess reports whether an edit has set the ACL or the tags of the content of record.
func hasEditedAccess(record *object.Record) bool {
	return record.HasContent() && object.MaxVersion(record.ACL.Version, record.Tags.Version).After(record.Content.Version)
}

// planOvertakingEdits returns the rows that change. unmerged holds all that the shard still lacks of unit.
func (m *Merge) planOvertakingEdits(source view, unit Unit, unmerged []*Offer) (edits []*overtakingEdit, err error) {
	highest, isPlanned := findHighestOffer(unmerged), map[object.VersionID]bool{} // A unit can offer one record for two dirty entries.
	for _, offer := range unmerged {
		record := offer.Record
		if record.RemoveDerivedEdits(); !offer.Key.IsObjectOrVersion() || !hasEditedAccess(&record) || isPlanned[record.GetPosition()] {
			continue
		}
		isPlanned[record.GetPosition()] = true
		edit, err := m.loadOvertakingEdit(source, offer)
		if err != nil {
			return nil, err
		}
		isAdoptable := offer != unit.OmittedCurrent && !unit.OmitsHigherVersions && !isAbove(&highest.Record, &record)
		if edit.Record.FindNewerRegisters(&record) == 0 && (record.FindNewerRegisters(&edit.Record) != 0 || (isAdoptable && !edit.IsAdoptable)) {
			record.Content.Parts = nil
			edit.Record, edit.IsAdoptable, edit.SenderIncarnation = record, isAdoptable, m.SenderIncarnation
			edits = append(edits, edit)
		}
	}
	return edits, nil
}

// applyOvertakingEdit gives offer, if it would replace the content of local, the metadata of a later offer of
// the same content. If that would restrict access but must wait for other changes, it reports that the body of offer does not count.
func (m *Merge) applyOvertakingEdit(source view, local *object.Record, offer *Offer) (isRefused bool, err error) {
	content := &offer.Record.Content
	mayBringBody := content.Version.After(local.Content.Version) && (offer.HasBody || offer.Packed != nil || content.Size == 0 || !content.IsInline())
	if !m.TracksKnownChanges || source.state.KnownChanges.OvertakingEdits == 0 || !mayBringBody || !offer.Key.IsObjectOrVersion() || !offer.Record.HasContent() {
		return false, nil
	}
	if !source.sparseRows.mayHaveRow(sparseOvertakingEdit, offer.Key) {
		return false, nil
	}
	edit, err := m.loadOvertakingEdit(source, offer)
	if err != nil || !edit.Record.HasContent() {
		return false, err
	}
	if offer.Record.RemoveDerivedEdits(); edit.Record.FindNewerRegisters(&offer.Record) == 0 || offer.Record.FindNewerRegisters(&edit.Record) != 0 {
		return false, nil
	}
	if !edit.IsAdoptable {
		return new(edit.Record.GetAccess()).Restricts(new(offer.Record.GetAccess())), nil
	}
	edit.Record.Content.Parts = content.Parts
	offer.Record = edit.Record
	return false, nil
}

// collectOvertakingEdit removes the row of key once the stable version has passed it.
func (tx *transaction) collectOvertakingEdit(key object.Key) error {
	if tx.state.KnownChanges.OvertakingEdits == 0 || !key.IsVersion() {
		return nil
	}
	var edit overtakingEdit
	isStored, err := getValue(tx.batch, kindOvertakingEdit.makeRowKey(key), &edit)
	if isStored && err == nil && !edit.Record.GetLatestVersion().After(tx.state.Stable) {
		tx.deleteKnownChange(kindOvertakingEdit, key)
	}
	return err
}
