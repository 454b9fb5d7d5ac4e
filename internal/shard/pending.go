package shard

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:vartuple pendingUnit

// Offers that cannot merge for want of a body are stored as pending, if a pull brought them, or their unit removes a version or defers a key edit. Reads still return the
// local record, but authorization also sees the merged one, as do write conditions after a pull. A pending version can be the target of a key edit, and the
// current version never falls beneath it. An offer counts only while it would change its record, and its row is collected with the tombstones.

// pendingUnit holds the pending offers of one object.
type pendingUnit struct {
	Offers            []Offer
	SenderIncarnation uint64
	PulledVersion     object.Version // The latest content when a pull last brought or repeated an offer.
	FirstEpoch        object.Epoch   // The shard's epoch when the row was created.
	isStored          bool           `msg:"-"`
}

func (v view) loadPending(key object.Key) (pending *pendingUnit, err error) {
	pending = new(pendingUnit)
	if v.sparseRows.mayHaveRow(sparsePending, key) {
		pending.isStored, err = getValue(v.rows, makePendingKey(key), pending)
	}
	if pending.SenderIncarnation < v.state.Copy.PeerIncarnation { // The sender was rebuilt or restored, so the bodies may be lost.
		pending.Offers, pending.PulledVersion = nil, object.Version{}
	}
	return pending, err
}

func (p *pendingUnit) getLatestContent() (latest object.Version) {
	for index := range p.Offers {
		latest = object.MaxVersion(latest, p.Offers[index].Record.Content.Version)
	}
	return latest
}

// planPending returns the pending offers of the object once unit has had effects, or nil if they do not change.
func (m *Merge) planPending(source view, unit Unit, effects []OfferEffect) (*pendingUnit, error) {
	mustStore := m.IsPull
	for index, effect := range effects {
		offer := &m.Offers[unit.Start+index]
		removesVersion := effect.Changed.Has(object.ContentRegister) && offer.mayRemoveVersion()
		mustStore = mustStore || removesVersion || (effect.Outcome == OutcomeWaiting && !offer.Key.IsObjectOrVersion())
	}
	isWaiting := slices.ContainsFunc(effects, func(effect OfferEffect) bool { return !effect.Outcome.IsSettled() })
	if !isWaiting || !mustStore || slices.Contains(effects, OfferEffect{Outcome: OutcomeNeedLowerVersions}) {
		return nil, nil
	}
	pending, err := source.loadPending(m.Offers[unit.Start].Key)
	offers, latestIndexes := pending.Offers, make(map[object.Key]int, len(pending.Offers))
	for index := range offers {
		latestIndexes[offers[index].Key] = index
	}
	for index, offer := range m.Offers[unit.Start:unit.End] {
		latest, isStored := latestIndexes[offer.Key]
		if !effects[index].Outcome.IsSettled() && (!isStored || offer.Record.FindNewerRegisters(&offers[latest].Record) != 0) {
			latestIndexes[offer.Key] = len(offers)
			offers = append(offers, Offer{Key: offer.Key, Record: offer.Record})
		}
	}
	if (len(offers) == len(pending.Offers) && (!m.IsPull || pending.PulledVersion == pending.getLatestContent())) || err != nil {
		return nil, err
	}
	pending.Offers = offers[:0]
	for index, offer := range offers {
		if latestIndexes[offer.Key] == index {
			pending.Offers = append(pending.Offers, offer)
		}
	}
	var pulled object.Key
	if m.IsPull {
		pending.PulledVersion, pulled = pending.getLatestContent(), m.Offers[unit.Start].Key
	}
	return source.limitPending(pending, pulled)
}

func (m *Merge) storePending(tx *transaction, unit Unit, effects []OfferEffect) error {
	pending, err := m.planPending(tx.getView(), unit, effects)
	if pending == nil {
		return err
	}
	if !pending.isStored {
		tx.state.PendingCount++
		pending.FirstEpoch = tx.state.Version.Epoch
	} else if pending.SenderIncarnation < tx.state.Copy.PeerIncarnation { // The discarded offers may include a revocation.
		tx.buffers.keyChanges.needsFullHistory = true
	}
	key := pending.Offers[0].Key.GetObjectKey()
	tx.buffers.keyChanges.affectsEdits = true
	pending.SenderIncarnation = m.SenderIncarnation
	tx.setValue(makePendingKey(key), pending)
	for index := range pending.Offers {
		if offer := &pending.Offers[index]; !offer.Key.IsObjectOrVersion() {
			tx.buffers.keyChanges.needsFullHistory = true
			if err := tx.markUnsettled(offer.Key, &offer.Record); err != nil {
				return err
			}
		}
	}
	return tx.scheduleCollection(key, pending.getLatestContent())
}

// addPendingVersions adds to history the versions of key that await their bodies. They count as delete markers, which no edit changes.
// history must begin with the row of the null version.
func (v view) addPendingVersions(key object.Key, history []*pastVersion, purge object.Version, pending []Offer) []*pastVersion {
	if len(pending) == 0 {
		return history
	}
	hasPosition := make(map[object.VersionID]bool, len(history))
	for _, past := range history {
		hasPosition[past.position] = true
	}
	for _, offer := range pending {
		past := &pastVersion{key: key.MakeVersionKey(offer.Record.GetPosition()), position: offer.Record.GetPosition(), record: offer.Record}
		isKnown := hasPosition[past.position] || (offer.Key == key && history[0].position.Compare(past.position) > 0)
		if applyCoveringVersion(&past.record, purge); !isKnown && past.record.IsVisible() && past.position.Version.After(v.state.Stable) {
			past.record.Content.Flags = object.ContentHasVersionID | object.ContentIsDeleteMarker
			history, hasPosition[past.position] = append(history, past), true
		}
	}
	return history
}

// addPendingRevocations adds to edits what the key edits among pending take away.
func (v view) addPendingRevocations(edits keyEdits, pending []Offer) keyEdits {
	for _, offer := range pending {
		deferred, isKeyEdit := offer.Key.ParseKeyEdit()
		index, hasRow := slices.BinarySearchFunc(edits, deferred.Version, func(edit *keyEdit, version object.Version) int { return edit.Version.Compare(version) })
		isMerged := hasRow && edits[index].getEditedRegisters() != 0 // See mergeInheritedRegisters.
		if isKeyEdit && !isMerged && deferred.Version.After(v.state.Stable) {
			deferred.Flags = deferred.Flags&(object.KeyEditFoundNull|object.KeyEditIsBound|object.KeyEditDerivesFound) | object.KeyEditOnlyRestricts
			edits = slices.Insert(edits, index, &keyEdit{KeyEdit: deferred, record: object.Record{Content: object.Content{MD5: offer.Record.Content.MD5}, ACL: offer.Record.ACL}, isPending: true})
		}
	}
	return edits
}

// fallsBeneathPending reports whether a removal would uncover a version beneath a pending one, which did not exist when the unit was read.
func (p *unitPlan) fallsBeneathPending(s *Shard, source cursorSource) (bool, error) {
	isUncovered := isAbove(&p.present.Record, &p.current) || slices.ContainsFunc(p.offers, func(offer Offer) bool { return isAbove(&offer.Record, &p.current) })
	if source.state.PendingCount == 0 || !isUncovered {
		return false, nil
	}
	key := p.present.key.GetObjectKey()
	pending, err := s.findPending(source, key.MakeVersionKey(object.CurrentVersionID))
	return pending != nil && isAbove(pending, &p.current) && !slices.ContainsFunc(p.offers, func(offer Offer) bool {
		return offer.Key == key.MakeVersionKey(pending.GetVersionID()) && !pending.Content.Version.After(offer.Record.Content.Version)
	}), err
}

// collectPending removes the pending offers of key once the stable version has passed them.
func (tx *transaction) collectPending(key object.Key) error {
	if tx.state.PendingCount == 0 || !key.IsObject() {
		return nil
	}
	pending, err := tx.getView().loadPending(key)
	if pending.isStored && !pending.getLatestContent().After(tx.state.Stable) {
		tx.deleteValue(makePendingKey(key))
		tx.state.PendingCount--
	}
	return err
}

// MayHavePending reports whether any object may have pending offers.
func (s *Shard) MayHavePending() bool { return s.published.Load().PendingCount > 0 }

// FindPending returns the result that GetRecord will have for key once its pending offers have merged,
// or nil if they do not change it. The record is not visible if they remove the content.
func (s *Shard) FindPending(key object.Key) (*object.Record, error) {
	return s.findPendingRecord(key, false)
}

// FindEnforcedPending is FindPending for authorization. A standby ignores the pending offers of an object unless
// it may have enforced some of them as the primary: its reads may lag, but a role change must not undo a denial.
func (s *Shard) FindEnforcedPending(key object.Key) (*object.Record, error) {
	return s.findPendingRecord(key, true)
}

// isEnforcedOnStandby reports whether a pull has brought an offer, or the row precedes epoch, which the other cluster owns.
// The clusters own alternate epochs, so this one may have been the primary since then. No later offer changes the result.
func (p *pendingUnit) isEnforcedOnStandby(epoch object.Epoch) bool {
	return p.PulledVersion != object.Version{} || p.FirstEpoch < epoch
}

func (s *Shard) findPendingRecord(key object.Key, mustBeEnforced bool) (*object.Record, error) {
	if !s.MayHavePending() {
		return nil, nil
	}
	if _, found, err := s.table.Load().Get(makePendingKey(key)); !found { // Most keys need no snapshot.
		return nil, err
	}
	source, release, err := s.openSnapshot()
	if err != nil {
		return nil, err
	}
	defer release()
	pending, err := source.loadPending(key)
	if err != nil {
		return nil, err
	}
	if epoch := source.state.Version.Epoch; mustBeEnforced && !s.ownsEpoch(epoch) && !pending.isEnforcedOnStandby(epoch) {
		return nil, nil
	}
	plan, err := s.evaluatePendingOffers(source, pending.Offers)
	if plan == nil {
		return nil, err
	}
	record, err := selectPendingRecord(source.view, plan, key)
	if record == nil || err != nil {
		return record, err
	}
	if record.HasContent() {
		return record, plan.deriveKeyEdits(source.view, record)
	}
	// A tombstone keeps the edits that follow it, but they must permit no access to the content that it removes.
	record.ACL.Grants, record.Tags.Values, record.Tags.Alternatives = nil, nil, nil
	return record, nil
}

// findPending is FindPending without the effect of key edits, for callers that need only the content.
func (s *Shard) findPending(source cursorSource, key object.Key) (*object.Record, error) {
	pending, err := source.loadPending(key)
	if err != nil {
		return nil, err
	}
	return s.findPendingAmong(source, key, pending.Offers)
}

func (s *Shard) findPendingAmong(source cursorSource, key object.Key, offers []Offer) (*object.Record, error) {
	plan, err := s.evaluatePendingOffers(source, offers)
	if plan == nil {
		return nil, err
	}
	return selectPendingRecord(source.view, plan, key)
}

// evaluatePendingOffers returns nil after an error, or if offers is empty.
func (s *Shard) evaluatePendingOffers(source cursorSource, offers []Offer) (*unitPlan, error) {
	if len(offers) == 0 {
		return nil, nil
	}
	plan := new(unitPlan)
	err := (&Merge{HasUnits: true}).evaluateOffers(s, source.view, plan, offers)
	if err == nil {
		err = plan.findCurrentVersions(s, source)
	}
	if err != nil {
		return nil, err
	}
	return plan, nil
}

// selectPendingRecord returns the record of key after the offers of plan, or nil if they cannot change it.
func selectPendingRecord(source view, plan *unitPlan, key object.Key) (_ *object.Record, err error) {
	if present := &plan.present.Record; key.IsCurrentVersion() && (isAbove(present, &plan.current) || isAbove(&plan.current, present)) {
		return &plan.current, nil
	}
	for index := range plan.offers {
		// An offer from before the pull can bring the body without the later edits.
		offered, changesMetadata := plan.offers[index].Key, plan.effects[index].Changed != 0
		if (offered == key && plan.changesContent(index)) || (changesMetadata && (offered == key || (key.IsCurrentVersion() && offered == plan.present.key && plan.present.Record.IsVisible()))) {
			return &plan.merged[index], nil
		}
	}
	row := &plan.present
	if !key.IsCurrentVersion() {
		err = row.load(source, key)
	}
	for index, offer := range plan.offers { // A deferred grant may target any version that precedes it, or the source of a self-copy.
		if !offer.Key.IsObjectOrVersion() && plan.effects[index].Changed != 0 && row.Record.IsVisible() && offer.Record.Content.Version.After(row.Record.Content.GetOrigin()) {
			return &row.Record, err
		}
	}
	return nil, err
}

// GetReadKey returns the key of the record on which the write's condition is evaluated.
func (w *Write) GetReadKey() object.Key {
	if w.Versioning == VersioningEnabled || w.Versioning == VersioningSuspended {
		return w.Key.MakeVersionKey(object.CurrentVersionID)
	}
	return w.Key
}

// evaluatePending evaluates the write's conditions on the content against the pending record, if there is one. They are then
// removed from a put or a delete. An edit is bound to the local content, which must therefore satisfy them too.
// Offers that a standby has stored without a pull do not count, or no condition could hold during the outage of their sender.
func (w *Write) evaluatePending(tx *transaction) (WriteStatus, error) {
	if w.Condition == nil || tx.state.PendingCount == 0 {
		return StatusApplied, nil
	}
	stored, err := tx.getView().loadPending(w.Key)
	if err != nil {
		return StatusApplied, err
	}
	pulledOffers := slices.DeleteFunc(stored.Offers, func(offer Offer) bool { return offer.Record.Content.Version.After(stored.PulledVersion) })
	if pulled, err := tx.findPendingAmong(tx.getCursorSource(), w.GetReadKey(), pulledOffers); pulled == nil || err != nil {
		return StatusApplied, err
	}
	pending, err := tx.findPending(tx.getCursorSource(), w.GetReadKey())
	if pending == nil || err != nil {
		return StatusApplied, err
	}
	c := w.Condition
	status := (&Condition{IfAbsent: c.IfAbsent, IfPresent: c.IfPresent, IfETag: c.IfETag}).evaluate(pending)
	if w.Operation != OperationEdit {
		c.IfAbsent, c.IfPresent, c.IfETag = false, false, ""
	}
	return status, nil
}
