package shard

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:ignore unitPlan

// A unit merges in one step, and takes the object from the version that it shows directly to the merged current
// version. While that version lacks its body, the offers that would make another one current wait, and all others merge.

// unitPlan is the effect that a unit would have. Its slices have one element per offer.
type unitPlan struct {
	offers  []Offer
	effects []OfferEffect
	merged  []object.Record
	rows    []recordRow   // Each shares memory with its element of merged.
	present recordRow     // The version that is current before the merge.
	current object.Record // The one that is current once every offer has merged; zero if there is none.

	defersNullGrants bool // See Merge.TracksKnownChanges.
}

// maxReusedPlanLength bounds the memory that a unitPlan keeps for the next unit.
const maxReusedPlanLength = 160

// reset makes p an empty plan for offers, with the memory of its previous records.
func (p *unitPlan) reset(offers []Offer) {
	if cap(p.rows) > maxReusedPlanLength {
		p.merged, p.rows = nil, nil
	}
	count := len(offers)
	*p = unitPlan{offers: offers, effects: make([]OfferEffect, count), merged: slices.Grow(p.merged[:0], count)[:count], rows: slices.Grow(p.rows[:0], count)[:count]}
}

// evaluateOffers makes plan one in which each offer has the effect that it would have alone.
func (m *Merge) evaluateOffers(s *Shard, source view, plan *unitPlan, offers []Offer) (err error) {
	plan.reset(offers)
	plan.defersNullGrants = m.TracksKnownChanges
	if source.editCache == nil {
		source.editCache = new(newKeyEditCache(offers))
	}
	for index := 0; index < len(offers) && err == nil; index++ {
		plan.effects[index], plan.merged[index], err = m.evaluateOffer(source, s.ownsEpoch(source.state.Version.Epoch), &plan.rows[index], &offers[index])
	}
	return err
}

// findCurrentVersions sets present and current. The plan must have an offer.
func (p *unitPlan) findCurrentVersions(s *Shard, source cursorSource) error {
	key, isNullOffered := p.offers[0].Key.GetObjectKey(), false
	for index := range p.offers {
		isNullOffered = isNullOffered || p.offers[index].Key == key
		p.raiseCurrent(&p.merged[index])
	}
	if !isNullOffered {
		var null recordRow
		if err := null.load(source.view, key); err != nil {
			return err
		}
		p.raiseCurrent(&null.Record)
	}
	unoffered, err := p.findHighestUnoffered(s, source, &p.current)
	p.raiseCurrent(&unoffered)
	return cmp.Or(err, s.loadCurrentVersion(source, &p.present, key))
}

// findHighestUnoffered returns the highest stored named version above lowerBound that is not offered, or zero.
func (p *unitPlan) findHighestUnoffered(s *Shard, source cursorSource, lowerBound *object.Record) (unoffered object.Record, err error) {
	var isOffered map[object.VersionID]bool
	err = s.scanNamedVersions(source, p.offers[0].Key.GetObjectKey(), func(record *object.Record) bool {
		if !isAbove(record, lowerBound) {
			return false
		}
		if isOffered == nil {
			isOffered = p.collectOfferedVersions()
		}
		if !isOffered[record.GetVersionID()] {
			unoffered = *record
		}
		return !unoffered.IsVisible()
	})
	return unoffered, err
}

func (p *unitPlan) collectOfferedVersions() map[object.VersionID]bool {
	isOffered := map[object.VersionID]bool{}
	for index := range p.offers {
		if key := p.offers[index].Key; key.IsVersion() {
			isOffered[key.GetVersionID()] = true
		}
	}
	return isOffered
}

func (p *unitPlan) raiseCurrent(record *object.Record) {
	if isAbove(record, &p.current) {
		p.current = *record
	}
}

// isAbove reports whether record would be current beside other.
func isAbove(record, other *object.Record) bool {
	return record.IsVisible() && (!other.IsVisible() || object.CompareVersions(record, other) > 0)
}

// changesContent reports whether the offer adds, replaces or removes a version, now or once it has its body.
func (p *unitPlan) changesContent(index int) bool {
	effect := p.effects[index]
	return p.offers[index].Key.IsObjectOrVersion() && (!effect.Outcome.IsSettled() || effect.Changed.Has(object.ContentRegister))
}

// findHighestMissing returns the index of the highest version that lacks its body and was written before end, or -1.
func (p *unitPlan) findHighestMissing(end object.Version) int {
	highest := -1
	for index, effect := range p.effects {
		if effect.Outcome == OutcomeNeedContent && end.After(p.merged[index].Content.Version) && (highest < 0 || isAbove(&p.merged[index], &p.merged[highest])) {
			highest = index
		}
	}
	return highest
}

// needsPlan reports false if unit has one offer, which nothing can delay but its own body.
func (m *Merge) needsPlan(source view, unit Unit) (bool, error) {
	if unit.End != unit.Start+1 || !unit.IsComplete() || unit.OmittedCurrent != nil || m.IsPull {
		return true, nil
	}
	return source.mayHavePending(m.Offers[unit.Start].Key)
}

// mayHavePending reports false if the object of key has no pending offers. Replicas before
// release.VersionSettledKeys consider only the count, and all replicas must decide alike.
func (v view) mayHavePending(key object.Key) (bool, error) {
	if v.state.PendingCount == 0 || !v.state.hasSummaries() {
		return v.state.PendingCount > 0, nil
	}
	if !v.sparseRows.mayHaveRow(sparsePending, key) {
		return false, nil
	}
	_, found, err := v.rows.Get(makePendingKey(key))
	return found, err
}

// planUnit decides which offers of unit merge now. It replaces plan, and returns its effects.
func (m *Merge) planUnit(s *Shard, source cursorSource, plan *unitPlan, unit Unit) ([]OfferEffect, error) {
	err := m.evaluateOffers(s, source.view, plan, m.Offers[unit.Start:unit.End])
	if err != nil {
		return nil, err
	}
	missing := plan.findHighestMissing(object.HighestVersion)
	if len(plan.offers) == 0 {
		return plan.effects, nil
	}
	if missing < 0 && (unit.Floor == object.Key{} || plan.hidesUnreadVersions(unit.Floor.GetVersionID())) {
		if hasPending, err := source.mayHavePending(plan.offers[0].Key); !hasPending {
			return plan.effects, err
		}
	}
	if err := plan.findCurrentVersions(s, source); err != nil {
		return nil, err
	}
	var targets editTargets
	if missing >= 0 || unit.Floor != (object.Key{}) {
		if targets, err = plan.loadEditTargets(s, source); err != nil {
			return nil, err
		}
	}
	isCurrentUnknown := unit.Floor != object.Key{} && unit.Floor.GetVersionID().Compare(plan.current.GetPosition()) > 0
	isCurrentMissing, err := plan.fallsBeneathPending(s, source)
	if err != nil {
		return nil, err
	}
	isCurrentMissing = isCurrentMissing || (missing >= 0 && !isAbove(&plan.current, &plan.merged[missing]))
	neededFirst, defersTombstones := missing, isCurrentMissing && m.TracksKnownChanges && plan.isNewImportedKey()
	for index := range plan.offers {
		merged, movesCurrent := &plan.merged[index], plan.movesCurrent(index)
		switch {
		case !plan.changesContent(index):
		case movesCurrent && isCurrentUnknown:
			plan.effects[index] = OfferEffect{Outcome: OutcomeNeedLowerVersions}
		case index == missing:
		case movesCurrent && isCurrentMissing:
			plan.effects[index] = OfferEffect{Outcome: OutcomeWaiting}
		case isCurrentMissing && (plan.editsPresent(merged) || (defersTombstones && merged.Content.Deleted)):
			plan.effects[index] = OfferEffect{Outcome: OutcomeWaiting}
		case merged.HasContent() && targets.wouldReplaceMissingTarget(merged):
			if plan.effects[index] = (OfferEffect{Outcome: OutcomeWaiting}); index == 0 { // Later uploads may never stop.
				neededFirst = plan.findHighestMissing(targets.findLastReachingEdit(merged))
			}
		}
	}
	if neededFirst >= 0 && plan.effects[neededFirst].Outcome != OutcomeNeedLowerVersions {
		plan.effects[neededFirst] = OfferEffect{Outcome: OutcomeNeedContentFirst}
	}
	if unit.Floor != (object.Key{}) && len(targets.edits) > 0 {
		if err := plan.deferUnreadTargets(source.view, unit.Floor.GetVersionID(), targets.edits); err != nil {
			return nil, err
		}
	}
	for _, outcome := range [...]Outcome{OutcomeWaiting, OutcomeNeedLowerVersions, OutcomeNeedEditTarget} {
		plan.deferSelfCopies(outcome)
	}
	switch {
	case isCurrentUnknown:
		plan.deferKeyEdits(OutcomeNeedLowerVersions, true)
	case missing >= 0 || isCurrentMissing:
		plan.deferKeyEdits(OutcomeWaiting, isCurrentMissing)
	case slices.Contains(plan.effects, OfferEffect{Outcome: OutcomeNeedEditTarget}):
		plan.deferKeyEdits(OutcomeNeedEditTarget, false)
	}
	return plan.effects, nil
}

// hidesUnreadVersions reports true if the rows beneath floor can neither be current nor the target of a key edit that follows a change in the plan.
// That holds if no key edit is offered, and a version at or above floor survives, of the same epoch as every change or an earlier one.
func (p *unitPlan) hidesUnreadVersions(floor object.VersionID) bool {
	earliestSurvivor, earliestChange := object.HighestVersion, object.HighestVersion
	for index := range p.offers {
		merged := &p.merged[index]
		if !p.offers[index].Key.IsObjectOrVersion() {
			return false
		}
		if merged.IsVisible() && merged.GetPosition().Compare(floor) >= 0 {
			earliestSurvivor = object.MinVersion(earliestSurvivor, merged.Content.Version)
		}
		if p.changesContent(index) {
			earliestChange = object.MinVersion(earliestChange, merged.Content.Version)
		}
	}
	return earliestSurvivor != object.HighestVersion && earliestSurvivor.Epoch <= earliestChange.Epoch
}

// movesCurrent reports whether the offer adds a version above the present one, or changes that.
func (p *unitPlan) movesCurrent(index int) bool {
	return isAbove(&p.merged[index], &p.present.Record) || (p.offers[index].Key == p.present.key && p.present.Record.IsVisible())
}

// editsPresent reports whether record is a self-copy whose key edit can reach the present version.
func (p *unitPlan) editsPresent(record *object.Record) bool {
	present := &p.present.Record
	return record.Content.Source != nil && isAbove(present, record) && record.Content.Version.After(present.Content.Version)
}

// deferSelfCopies gives outcome to each self-copy that follows a removal with it. The copy merges with its key edit, which would reach the removed version.
// A null version is no such removal: a later copy lies above the one that it replaces, and it may itself wait for that copy.
func (p *unitPlan) deferSelfCopies(outcome Outcome) {
	earliestRemoval := object.HighestVersion
	for index, effect := range p.effects {
		if offer := &p.offers[index]; effect.Outcome == outcome && offer.mayRemoveVersion() && !offer.Record.HasContent() {
			earliestRemoval = object.MinVersion(earliestRemoval, offer.Record.Content.Version)
		}
	}
	for index := range p.offers {
		content := &p.merged[index].Content
		if own := p.effects[index].Outcome; p.changesContent(index) && content.Source != nil && content.Version.After(earliestRemoval) && (own.IsSettled() || own == OutcomeNeedContent) {
			p.effects[index] = OfferEffect{Outcome: outcome}
		}
	}
}

// deferKeyEdits gives outcome to the key edits that write more than a revocation, and follow a change that has not merged.
// Without that change, they could reach a version that was never their target.
func (p *unitPlan) deferKeyEdits(outcome Outcome, isPresentStale bool) {
	earliestChange, earliestRemoval := object.HighestVersion, object.HighestVersion
	for index, effect := range p.effects {
		if offer := &p.offers[index]; !effect.Outcome.IsSettled() {
			earliestChange = object.MinVersion(earliestChange, offer.Record.Content.Version)
			if offer.mayRemoveVersion() {
				earliestRemoval = object.MinVersion(earliestRemoval, offer.Record.Content.Version)
			}
		}
	}
	for index := range p.offers {
		name, isKeyEdit := p.offers[index].Key.ParseKeyEdit()
		if !isKeyEdit || p.effects[index].Changed == 0 {
			continue
		}
		edit := keyEdit{KeyEdit: name, record: p.offers[index].Record}
		registers := edit.getEditedRegisters()
		mustWait := registers != 0 && (edit.Version.After(earliestChange) || (isPresentStale && p.mayHaveReplacedPresent(&edit, outcome)))
		if edit.isRevocation() { // addPendingRevocations applies its ACL at once, but only OutcomeWaiting stores pending offers.
			// An edit in place is one write, so it is split only if its target may have been removed.
			mayMissTarget := name.Flags&object.KeyEditIsCopy != 0 || edit.Version.After(earliestRemoval)
			mustWait = mustWait && mayMissTarget && registers != object.ACLRegister && outcome == OutcomeWaiting
		}
		if mustWait && !p.mergesCopy(name) {
			p.effects[index] = OfferEffect{Outcome: outcome}
		}
	}
}

// mayHaveReplacedPresent reports whether the author of edit may have replaced the present version before it. An author
// that found a null version has not replaced another one above that, because the same write would have replaced both.
func (p *unitPlan) mayHaveReplacedPresent(edit *keyEdit, outcome Outcome) bool {
	present := &p.present.Record
	foundLowerNull := edit.Flags&(object.KeyEditFoundNull|object.KeyEditIsCopy) == object.KeyEditFoundNull && edit.Found.Compare(present.GetPosition()) < 0
	isTarget := outcome == OutcomeWaiting && foundLowerNull && present.GetVersionID() == object.NullVersionID
	isTarget = isTarget && (!p.defersNullGrants || edit.isRevocation()) // A grant waits for the replacement, as on a named version.
	return present.IsVisible() && edit.Version.After(present.Content.Version) && !isTarget
}

// mayRemoveVersion reports whether o is a version's tombstone, or the record of the null version, which replaces the previous one.
func (o *Offer) mayRemoveVersion() bool { return o.Key.IsObject() || isRemoval(o.Key, &o.Record) }

// mergesCopy reports whether edit belongs to a self-copy that does not wait. That version must not appear without it.
func (p *unitPlan) mergesCopy(edit object.KeyEdit) bool {
	index := p.findCopy(edit)
	return index >= 0 && p.effects[index].Outcome.IsSettled()
}

// findCopy returns the index of the self-copy to which edit belongs, or -1.
func (p *unitPlan) findCopy(edit object.KeyEdit) int {
	if edit.Flags&object.KeyEditIsCopy == 0 {
		return -1
	}
	return slices.IndexFunc(p.merged, func(record object.Record) bool {
		return record.HasContent() && record.Content.Version == edit.Version.GetPrevious()
	})
}

// EvaluateUnit is EvaluateOffer for the offers of a unit of merge. It also reports whether the unit needs a log write.
func (s *Shard) EvaluateUnit(merge *Merge, unit Unit) (effects []OfferEffect, needsWrite bool, err error) {
	needsPlan, err := merge.needsPlan(s.getFilteredView(), unit)
	if err != nil {
		return nil, false, err
	}
	if !needsPlan {
		effect, err := s.EvaluateOffer(merge, &merge.Offers[unit.Start])
		if needsWrite = effect.Changed != 0; err == nil && !needsWrite {
			needsWrite, err = s.needsCeilingWrite(merge, &merge.Offers[unit.Start], effect)
		}
		return []OfferEffect{effect}, needsWrite, err
	}
	source, release, err := s.openSnapshot()
	if err != nil {
		return nil, false, err
	}
	defer release()
	buffers := evaluationPool.Get().(*evaluationBuffers)
	defer evaluationPool.Put(buffers)
	if effects, err = merge.planUnit(s, source, &buffers.plan, unit); err != nil {
		return nil, false, err
	}
	for index := range effects {
		effects[index].shown = nil // It may share the memory of the plan.
	}
	pending, err := merge.planPending(source.view, unit, effects)
	needsWrite = pending != nil || slices.ContainsFunc(effects, func(effect OfferEffect) bool { return effect.Changed != 0 })
	if err == nil && !needsWrite {
		needsWrite, err = merge.changesCeiling(s, source, unit, effects)
	}
	return effects, needsWrite, err
}

// mergeUnit sets outcomes, which has one element per offer of unit.
func (m *Merge) mergeUnit(tx *transaction, unit Unit, outcomes []Outcome) error {
	offers := m.Offers[unit.Start:unit.End]
	bodies := make([]rowstore.Body, len(offers))
	for index := range offers {
		var err error
		if bodies[index], err = m.takeOfferedBody(tx, &offers[index]); err != nil {
			return err
		}
	}
	source := tx.getCursorSource()
	tx.buffers.editCache, source.editCache = newKeyEditCache(offers), &tx.buffers.editCache
	plan := &tx.buffers.plan
	effects, err := m.planUnit(tx.Shard, source, plan, unit)
	if len(effects) == 0 {
		return err
	}
	ceiling, err := m.beginCeiling(tx.Shard, tx.getCursorSource(), unit, effects)
	if err != nil {
		return err
	}
	removed, err := tx.loadRemovedCurrent(offers)
	if err != nil {
		return err
	}
	if err := tx.recordSummaryBefore(source.view, offers[0].Key.GetObjectKey()); err != nil {
		return err
	}
	areIndependent := !slices.ContainsFunc(offers, func(offer Offer) bool { // No offer then changes how another one is evaluated.
		return !offer.Key.IsVersion() || offer.Record.GetLatestVersion().Epoch > tx.state.Version.Epoch
	})
	keepsEffects := areIndependent && plan.onlyAddsOrEditsVersions()
	for _, isVersion := range [...]bool{false, true} { // Key edits come first.
		for index := range offers {
			switch {
			case offers[index].Key.IsObjectOrVersion() != isVersion:
			case !effects[index].Outcome.IsSettled():
				outcomes[index] = effects[index].Outcome
				if err := m.mergeInheritedRegisters(tx, &offers[index]); err != nil {
					return err
				}
			case effects[index].Changed == 0 && areIndependent:
				outcomes[index] = effects[index].Outcome
			case keepsEffects && effects[index].shown == nil:
				if outcomes[index], err = m.storeMerged(tx, &offers[index], bodies[index], &plan.rows[index], effects[index], &plan.merged[index]); err != nil {
					return err
				}
			default:
				if outcomes[index], err = m.mergeOffer(tx, &offers[index], bodies[index]); err != nil {
					return err
				}
			}
		}
	}
	if err := m.storePending(tx, unit, effects); err != nil {
		return err
	}
	if err := tx.settleChanges(offers[0].Key.GetObjectKey(), tx.buffers.keyChanges, &tx.buffers.editCache); err != nil {
		return err
	}
	if err := tx.recordRemovedCurrent(removed); err != nil {
		return err
	}
	return cmp.Or(tx.storeCeiling(ceiling), m.storeKnownChanges(tx, unit, effects))
}

// recordSummaryBefore sets keyChanges.summaryBefore, if a settlement of the object key will follow.
func (tx *transaction) recordSummaryBefore(source view, key object.Key) error {
	if isUnsettled, err := source.isUnsettled(key); !isUnsettled {
		return err
	}
	summary := new(versionSummary)
	isKnown, err := source.loadSummary(key, summary)
	if isKnown {
		tx.buffers.keyChanges.summaryBefore = summary
	}
	return err
}

// onlyAddsOrEditsVersions reports true if the merge of an offer writes the row of no other, and uncovers no version for a key edit. The offers must be named versions.
func (p *unitPlan) onlyAddsOrEditsVersions() bool {
	positions := make([]object.VersionID, 0, 8)
	for index := range p.merged {
		if !p.merged[index].IsVisible() {
			return false
		}
		positions = append(positions, p.merged[index].GetPosition())
	}
	slices.SortFunc(positions, object.VersionID.Compare)
	return len(slices.Compact(positions)) == len(p.offers)
}

// mergeInheritedRegisters merges a deferred offer without its edited registers, if it is the key edit of a self-copy. The rest of
// the unit may overwrite an unshipped write to the copy's source, which recordHistory must first store in the key edit's row.
func (m *Merge) mergeInheritedRegisters(tx *transaction, offer *Offer) error {
	name, isKeyEdit := offer.Key.ParseKeyEdit()
	if !isKeyEdit || name.Flags&object.KeyEditIsCopy == 0 {
		return nil
	}
	partial := Offer{Key: offer.Key, Record: object.Record{Content: offer.Record.Content}}
	inherited := (&keyEdit{KeyEdit: name, record: offer.Record}).getInheritedRegisters()
	if inherited.Has(object.TagsRegister) {
		partial.Record.Tags = offer.Record.Tags
	}
	if inherited.Has(object.ACLRegister) {
		partial.Record.ACL = offer.Record.ACL
	}
	_, err := m.mergeOffer(tx, &partial, rowstore.Body{})
	return err
}
