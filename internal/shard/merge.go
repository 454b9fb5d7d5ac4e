package shard

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:vartuple Merge Offer

// Merge merges records from the other cluster, each in one atomic step. Merged
// changes are not marked dirty. Its result is one Outcome per offer.
type Merge struct {
	Epoch             object.Epoch // The sender's; it seals older epochs here too.
	Revision          uint64
	SenderIncarnation uint64
	// RestoreMissing accepts an offer for a missing record even if the offer is
	// at or below the stable version. Only an operator's repair sets it.
	RestoreMissing bool
	Offers         []Offer
	IsLegacy       bool   // See commandDecoder.getTarget.
	Time           int64  // The sender's wall clock in Unix milliseconds, read before Epoch, or the receiver's if that is earlier.
	HasUnits       bool   // The rules of release.VersionKeyUnits apply.
	Units          []Unit // In ascending order. Any other offer is the only record of its object.
	IsPull         bool   // The offers of Units that cannot merge yet are stored as pending.
	// HoldEpoch is as in Write. The receiver sets it and IsCompleteCopy from its own configuration.
	HoldEpoch object.Epoch
	// IsCompleteCopy says that the offers may include delete markers of any age, so that none is held.
	IsCompleteCopy bool
	// StoresCeilings makes an offer that waits for a body update the accessCeiling of its object.
	StoresCeilings bool
	// ReceivedAt is the receiver's wall clock in Unix milliseconds, if it is the primary. The rows that the merge changes then get a replacedState.
	ReceivedAt int64
	// Hints is the rowstore.Hints of the offers' records, or empty. It changes no result. See Shard.SetHints.
	Hints []byte
	// IsRestore says that the receiver may have lost merges, so that the offers may remove content that was outdated at the failover.
	IsRestore bool
	// BacklogStarts is the sender's Shard.ListBacklogStarts. The receiver keeps it only with IsRestore. See transaction.isRemovalHeld.
	BacklogStarts []object.Version
	// TracksKnownChanges makes the shard store the edits and versions that it cannot merge yet, and apply the stored edits to a late body.
	TracksKnownChanges bool
	Ceilings           []copiedCeiling // See Shard.AttachWrittenOffCeilings.
	RecordsDeleteDates bool            // See transaction.recordDeleteDate. The receiver sets it.
}

// GetClusterVersion implements release.VersionedCommand.
func (m *Merge) GetClusterVersion() release.ClusterVersion {
	if m.TracksKnownChanges || len(m.Ceilings) > 0 || m.RecordsDeleteDates {
		return release.VersionRecoveryRules
	}
	if m.HoldEpoch != 0 || m.StoresCeilings || m.ReceivedAt != 0 {
		return release.VersionSettledKeys
	}
	if m.HasUnits || len(m.Units) > 0 {
		return release.VersionKeyUnits
	}
	return release.VersionInitial
}

// Offer is the whole record of one object.
type Offer struct {
	Key     object.Key
	Record  object.Record
	HasBody bool // The inline body follows the command, in the order of the offers.
	// Packed, in place of HasBody, locates the inline body in a pack. It counts only while that pack is open.
	Packed *pack.Extent
	// CurrentVersion is the sender's current version of the object, for wouldRegress. It is nil if Merge.HasUnits is set.
	CurrentVersion *object.Version
}

// Outcome is the answer to an offer. For a settled offer, it is the set of registers that later writes superseded.
type Outcome uint8

// The outcomes of an offer of which nothing was merged. All but the first occur only in a Unit.
const (
	OutcomeNeedContent       Outcome = (iota + 1) << object.RegisterCount // The content wins, but its bytes are absent.
	OutcomeNeedContentFirst                                               // The same, for the version that the waiting offers need next.
	OutcomeWaiting                                                        // The version with OutcomeNeedContentFirst must merge first.
	OutcomeNeedLowerVersions                                              // The merged current version may be beneath Unit.Floor.
	OutcomeNeedEditTarget                                                 // The target of a key edit may be beneath Unit.Floor.
)

// IsSettled reports whether the receiver has merged the offer.
func (o Outcome) IsSettled() bool { return o < OutcomeNeedContent }

// NeedsContent reports whether the offer would merge with its body.
func (o Outcome) NeedsContent() bool { return o == OutcomeNeedContent || o == OutcomeNeedContentFirst }

// NeedsLowerVersions reports whether the receiver needs the rows beneath Unit.Floor to decide on the offer.
func (o Outcome) NeedsLowerVersions() bool {
	return o == OutcomeNeedLowerVersions || o == OutcomeNeedEditTarget
}

// GetSuperseded returns the offered registers that the merged record does not show.
func (o Outcome) GetSuperseded() object.Registers { return object.Registers(o) & object.AllRegisters }

// OfferEffect is the effect that an offer would have.
//
//msgp:ignore OfferEffect
type OfferEffect struct {
	Outcome  Outcome
	Changed  object.Registers // If empty, the offer needs no log write.
	mustShip bool
	shown    *object.Record // See evaluateHistory.
}

// evaluateOffer loads row, and decides the effect of offer. It also returns the merged record.
func (m *Merge) evaluateOffer(source view, holdsEpoch bool, row *recordRow, offer *Offer) (effect OfferEffect, merged object.Record, err error) {
	if edit, isKeyEdit := offer.Key.ParseKeyEdit(); isKeyEdit {
		return evaluateKeyEdit(source, row, edit, offer)
	}
	if m.HasUnits && isPartRemoval(offer) {
		return effect, merged, nil
	}
	if err := row.load(source, offer.Key); err != nil {
		return effect, merged, err
	}
	if !m.RestoreMissing {
		row.assumeTombstone(source.state.Stable)
	}
	local := &row.Record
	isOvertaken, err := m.applyOvertakingEdit(source, local, offer)
	if err != nil {
		return effect, merged, err
	}
	if merged, err = m.mergeRecords(source, row, offer); err != nil {
		return effect, merged, err
	}
	if m.HasUnits && isCompletion(&merged) {
		if err := source.keepUploadEnded(row, &merged); err != nil {
			return effect, merged, err
		}
	}
	changesHistory, shown, err := source.evaluateHistory(local, offer, &merged)
	if err != nil {
		return effect, merged, err
	}
	effect = OfferEffect{Outcome: Outcome(findSuperseded(&offer.Record, cmp.Or(shown, &merged))), Changed: merged.FindDifferentRegisters(local), shown: shown}
	if changesHistory {
		effect.Changed |= object.ACLRegister
	}
	if merged.Content.Lock != nil && *merged.Content.Lock != local.Content.GetLock() {
		effect.Changed |= object.HeadersRegister
	}
	if m.HasUnits && restoreModifiedAt(&merged, &offer.Record) {
		effect.Changed |= object.HeadersRegister
	}
	if merged.Unbound != nil {
		effect.Changed |= new(merged.WithoutBoundEdits()).FindNewerRegisters(new(local.WithoutBoundEdits()))
	}
	if !m.IsLegacy && offer.Key.IsObjectOrVersion() {
		// Even superseded content can change the date, but only if the clocks are further apart than the writes.
		var isChanged bool
		if isChanged, effect.mustShip = m.mergeDates(source.state, holdsEpoch, row, &offer.Record, &merged); isChanged {
			effect.Changed |= object.HeadersRegister
		}
	}

	if !merged.HasSameDelegations(local) {
		// The write that cancelled an edit may have been overwritten before the peer had both.
		effect.Changed |= object.ACLRegister
		effect.mustShip = effect.mustShip || !merged.HasSameDelegations(&offer.Record)
	}

	if content := &offer.Record.Content; effect.Changed.Has(object.ContentRegister) && !content.Deleted {
		hasBytes := offer.HasBody || offer.Packed != nil || content.Size == 0
		if !content.IsInline() {
			hasBytes, err = areBlobsComplete(source.rows, content.Parts)
		}
		if !hasBytes || isOvertaken {
			effect = OfferEffect{Outcome: OutcomeNeedContent}
		}
	}
	return effect, merged, err
}

// findSuperseded returns the registers of offered that merged does not show. It omits those with a
// later write of the same epoch: that write is the sender's own, and has merely overtaken the offer.
func findSuperseded(offered, merged *object.Record) object.Registers {
	superseded, offeredVersions := merged.FindDifferentRegisters(offered)|offered.FindCancelledRegisters(merged), offered.GetVersions()
	for index, version := range merged.GetVersions() {
		if version.Epoch == offeredVersions[index].Epoch && version.After(offeredVersions[index]) {
			superseded &^= 1 << index
		}
	}
	return superseded
}

// EvaluateOffer returns the effect that an offer of merge would have on the
// applied state. A record only moves forward, so a register that it does not report as
// changed is settled for good, even on a replica that lags.
func (s *Shard) EvaluateOffer(merge *Merge, offer *Offer) (OfferEffect, error) {
	buffers := evaluationPool.Get().(*evaluationBuffers)
	defer evaluationPool.Put(buffers)
	effect, _, err := merge.evaluateOffer(buffers.openView(s), s.HoldsEpoch(), &buffers.row, offer)
	return OfferEffect{Outcome: effect.Outcome, Changed: effect.Changed}, err
}

func (m *Merge) apply(tx *transaction) (any, error) {
	if m.SenderIncarnation < tx.state.Copy.PeerIncarnation {
		// The sender was retired while the offers were in flight. The copy to its
		// successor may have passed their keys, so that cluster would never get them.
		return slices.Repeat([]Outcome{OutcomeNeedContent}, len(m.Offers)), nil
	}
	if err := m.loadRows(tx); err != nil {
		return nil, err
	}
	tx.state.observeEpochAndRevision(m.Epoch, m.Revision)
	tx.hold = holdRule{epoch: m.HoldEpoch, skipsMarkers: m.IsCompleteCopy, isRestore: m.IsRestore, peerBacklogStarts: m.BacklogStarts, recordsDeleteDates: m.RecordsDeleteDates}
	tx.mergeTime = m.ReceivedAt
	defer func() {
		tx.mergeTime = 0
		clear(tx.buffers.rowsBeforeMerge)
	}()
	outcomes := make([]Outcome, len(m.Offers))
	for index, units := 0, m.Units; index < len(m.Offers); {
		tx.buffers.keyChanges.reset()
		tx.buffers.editCache = keyEditCache{}
		if len(units) > 0 && units[0].Start == index {
			unit := units[0]
			needsPlan, err := m.needsPlan(tx.getView(), unit)
			if err != nil {
				return nil, err
			}
			if units = units[1:]; needsPlan {
				if err := m.mergeUnit(tx, unit, outcomes[index:unit.End]); err != nil {
					return nil, err
				}
				index = unit.End
				continue
			}
		}
		body, err := m.takeOfferedBody(tx, &m.Offers[index])
		if err == nil {
			outcomes[index], err = m.mergeOffer(tx, &m.Offers[index], body)
		}
		if err == nil {
			err = tx.settleChanges(m.Offers[index].Key.GetObjectKey(), tx.buffers.keyChanges, &tx.buffers.editCache)
		}
		if err == nil {
			err = m.storeOfferCeiling(tx, index, outcomes[index])
		}
		if index++; err != nil {
			return nil, err
		}
	}
	return outcomes, m.storeCopiedCeilings(tx)
}

// takeOfferedBody returns the inline body of offer, if it has one. It clears a Packed that does not count.
func (m *Merge) takeOfferedBody(tx *transaction, offer *Offer) (body rowstore.Body, err error) {
	if offer.HasBody {
		return tx.takeBody(offer.Record.Content.Size, offer.Record.Content.InlineCRC)
	}
	if offer.Packed != nil && !m.IsLegacy { // A legacy offer has kept the field of the previous command.
		body, err = tx.findPackedBody(*offer.Packed)
	}
	if body.IsEmpty() {
		offer.Packed = nil
	}
	return body, err
}

func (m *Merge) mergeOffer(tx *transaction, offer *Offer, body rowstore.Body) (Outcome, error) {
	// The sender reads its epoch and its records at different times, so a record
	// can be newer than Merge.Epoch. Versions issued here must exceed it.
	tx.state.observeEpochAndRevision(offer.Record.GetLatestVersion().Epoch, 0)

	row, source := &tx.buffers.row, tx.getView()
	source.editCache = &tx.buffers.editCache
	effect, merged, err := m.evaluateOffer(source, tx.holdsEpoch(), row, offer)
	if err != nil || effect.Changed == 0 {
		return effect.Outcome, err
	}
	return m.storeMerged(tx, offer, body, row, effect, &merged)
}

// storeMerged completes mergeOffer, given the results of evaluateOffer for the present state. effect.Changed must not be empty.
func (m *Merge) storeMerged(tx *transaction, offer *Offer, body rowstore.Body, row *recordRow, effect OfferEffect, merged *object.Record) (Outcome, error) {
	content := &offer.Record.Content
	if !m.IsLegacy && merged.Content.Deleted {
		if wouldRegress, err := tx.wouldRegress(row, offer); wouldRegress || err != nil {
			return OutcomeNeedContent, err
		}
	}
	if effect.Changed.Has(object.ContentRegister) {
		if _, err := tx.referenceBlobs(content.Parts); err != nil {
			return 0, err
		}
		if err := tx.referenceBody(body); err != nil {
			return 0, err
		}
	} else {
		body = rowstore.Body{} // The row's stored content may still change, to the tombstone that covers it.
	}
	if err := tx.recordHistory(&row.Record, offer); err != nil {
		return 0, err
	}
	if !m.IsLegacy {
		if err := tx.retainOverwritten(row, cmp.Or(effect.shown, merged)); err != nil {
			return 0, err
		}
	}
	if m.HasUnits {
		if err := tx.recordDate(offer.Key, merged); err != nil {
			return 0, err
		}
	}
	if effect.mustShip { // Like an entry of MarkForCopy, this one stands for no version.
		if err := tx.enqueueDirty(DirtyEntry{Key: offer.Key, OldestChange: ChangeStamp{Time: m.Time}}); err != nil {
			return 0, err
		}
	}
	tx.buffers.keyChanges.recordChange(row, merged)
	tx.buffers.editCache.recordMerge(offer.Key, merged)
	if err := tx.recordShownState(row); err != nil {
		return 0, err
	}
	if err := tx.replaceRecord(row, merged, body); err != nil {
		return 0, err
	}
	return effect.Outcome, tx.endCompletedUpload(offer.Key, content, nil)
}

// recordShownState gives loadRowBeforeMerge the stored state of row, from which mergeRecords has removed the derived edits that readers saw.
func (tx *transaction) recordShownState(row *recordRow) error {
	if tx.mergeTime == 0 || !tx.state.mayHaveSentinels() || !row.storesDerivedEdits || !row.key.IsObjectOrVersion() || !row.Record.IsVisible() {
		return nil
	}
	var shown recordRow
	if err := shown.load(tx.getView(), row.key); err != nil {
		return err
	}
	tx.loadRowBeforeMerge(&shown)
	return nil
}
