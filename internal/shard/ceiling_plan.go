package shard

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/object"
)

//msgp:ignore shownVersions ceilingPlan

// shownVersions holds what the reads that a ceiling can limit return for one object.
type shownVersions struct {
	key           object.Key // Of the object.
	current, null recordRow
	// incoming holds versions that a late offer with their body can make current, although a higher one is known.
	incoming []*object.Record
}

func (s *Shard) loadShownVersions(source cursorSource, key object.Key) (*shownVersions, error) {
	shown := &shownVersions{key: key}
	return shown, cmp.Or(s.loadCurrentVersion(source, &shown.current, key), shown.null.load(source.view, key))
}

// listLimited returns the records to which limit applies.
func (s *shownVersions) listLimited(limit ceilingLimit) (records []*object.Record) {
	if limit.appliesTo(s.key.MakeVersionKey(object.CurrentVersionID), &s.current.Record) {
		records = append(records, &s.current.Record)
	}
	if limit.appliesTo(s.key, &s.null.Record) {
		records = append(records, &s.null.Record)
	}
	for _, record := range s.incoming {
		if limit.Until.GetPosition().Compare(record.GetPosition()) > 0 {
			records = append(records, record)
		}
	}
	return records
}

func (s *shownVersions) isLimitedBy(limit ceilingLimit) bool { return len(s.listLimited(limit)) > 0 }

// ceilingPlan computes the ceiling of an object after the merge of some of its offers.
type ceilingPlan struct {
	shard             *Shard
	senderIncarnation uint64
	limitsIncoming    bool // See Merge.TracksKnownChanges.
	offers            []Offer
	unmerged          []*Offer // The versions and removals that the sender has and this shard will still lack.

	// These precede the merge.
	before  *shownVersions
	pending *object.Record // The current version once the pending offers have merged, or nil. The merge may replace those offers.
	ceiling *accessCeiling
	// pendingTagEdit, unless nil, gives pending the tags with which reads are authorized.
	pendingTagEdit *keyEdit

	after *shownVersions
}

// beginCeiling precedes the merge of unit, whose offers will have effects. It returns nil if the merge cannot change the object's ceiling.
func (m *Merge) beginCeiling(s *Shard, source cursorSource, unit Unit, effects []OfferEffect) (*ceilingPlan, error) {
	if !m.StoresCeilings || m.RestoreMissing || len(effects) == 0 {
		return nil, nil
	}
	unmerged, err := m.listUnmerged(source.view, unit, effects)
	if len(unmerged) == 0 || err != nil {
		return nil, err
	}
	key := unmerged[0].Key.GetObjectKey()
	p := &ceilingPlan{shard: s, senderIncarnation: m.SenderIncarnation, limitsIncoming: m.TracksKnownChanges, offers: m.Offers[unit.Start:unit.End], unmerged: unmerged}
	if p.before, err = s.loadShownVersions(source, key); err != nil {
		return nil, err
	}
	if p.ceiling, err = source.loadCeiling(key); err != nil {
		return nil, err
	}
	if source.state.PendingCount > 0 {
		p.pending, err = s.findPending(source, key.MakeVersionKey(object.CurrentVersionID))
	}
	if p.pending != nil && err == nil && m.TracksKnownChanges {
		p.pendingTagEdit, err = source.findDerivedTagEdit(key, &p.before.current.Record, p.pending)
	}
	return p, err
}

// maxExaminedEditCount bounds the rows that findDerivedTagEdit reads.
const maxExaminedEditCount = 32

// findDerivedTagEdit returns the latest tag edit that found shown and follows pending, if it left shown unchanged because pending may be its target. Otherwise it returns nil.
func (v view) findDerivedTagEdit(key object.Key, shown, pending *object.Record) (*keyEdit, error) {
	edits, err := v.scanKeyEdits(object.KeyEdit{Found: shown.GetPosition()}.MakeFoundPrefix(key), maxExaminedEditCount)
	for _, edit := range slices.Backward(edits) {
		if edit.Flags&object.KeyEditDerivesFound != 0 && edit.getEditedRegisters().Has(object.TagsRegister) && edit.Version.After(pending.Tags.Version) {
			return edit, err
		}
	}
	return nil, err
}

func (m *Merge) listUnmerged(source view, unit Unit, effects []OfferEffect) (unmerged []*Offer, err error) {
	for index, effect := range effects {
		if offer := &m.Offers[unit.Start+index]; !effect.Outcome.IsSettled() && offer.Key.IsObjectOrVersion() {
			unmerged = append(unmerged, offer)
		}
	}
	if omitted := unit.OmittedCurrent; omitted != nil && omitted.Record.Content.Version.After(source.state.Stable) {
		isMissing, err := source.isChangeMissing(awaitedChange{Key: omitted.Key, Version: omitted.Record.Content.Version})
		if err != nil {
			return nil, err
		}
		if isMissing {
			unmerged = append(unmerged, omitted)
		}
	}
	return unmerged, nil
}

// finishCeiling returns the row to store, or nil if that does not change. after is the state once the offers have merged.
func (p *ceilingPlan) finishCeiling(after *shownVersions) *accessCeiling {
	p.after = after
	previous := codec.Encode(p.ceiling)
	var awaited []*Offer
	if replacement := p.findIncomingVersions(); replacement != nil {
		awaited = append(awaited, replacement)
		p.addLimit(*describeMissingChange(replacement).Limit)
	}
	for _, row := range [...]*recordRow{&after.current, &after.null} {
		if replacement := p.findReplacement(row); replacement != nil {
			awaited = append(awaited, replacement)
			p.limitVersion(row, replacement)
		}
	}
	if len(awaited) == 0 || len(p.ceiling.Limits) == 0 {
		return nil
	}
	for _, offer := range awaited {
		p.ceiling.addAwaited(awaitedChange{Key: offer.Key, Version: offer.Record.Content.Version})
	}
	p.ceiling.SenderIncarnation = p.senderIncarnation
	if bytes.Equal(previous, codec.Encode(p.ceiling)) {
		return nil
	}
	p.ceiling.Limits = slices.DeleteFunc(p.ceiling.Limits, func(limit ceilingLimit) bool { return !after.isLimitedBy(limit) })
	p.ceiling.boundLimits()
	return p.ceiling
}

// findIncomingVersions sets p.after.incoming, and returns the highest unmerged version unless that leaves it empty.
func (p *ceilingPlan) findIncomingVersions() *Offer {
	if !p.limitsIncoming || len(p.unmerged) < 2 {
		return nil
	}
	highest := findHighestOffer(p.unmerged)
	for _, offer := range p.unmerged {
		if record := &offer.Record; record.HasContent() && isAbove(&highest.Record, record) && isAbove(record, &p.after.current.Record) {
			p.after.incoming = append(p.after.incoming, record)
		}
	}
	if len(p.after.incoming) == 0 {
		return nil
	}
	return highest
}

// findHighestOffer returns the offer of the highest version. Its record is not visible if none is, and it is nil if offers is empty.
func findHighestOffer(offers []*Offer) (highest *Offer) {
	for _, offer := range offers {
		if highest == nil || isAbove(&offer.Record, &highest.Record) {
			highest = offer
		}
	}
	return highest
}

// findReplacement returns the highest unmerged offer after which a read no longer returns the content in row, or nil.
// A version above it takes precedence over its removal, because the sender shows that version.
func (p *ceilingPlan) findReplacement(row *recordRow) (replacement *Offer) {
	if !row.Record.HasContent() {
		return nil
	}
	for _, offer := range p.unmerged {
		overwritesRow := offer.Key == row.key && offer.Record.Content.Version.After(row.Record.Content.Version)
		hidesRow := row == &p.after.current && isAbove(&offer.Record, &row.Record)
		if (overwritesRow || hidesRow) && (replacement == nil || isAbove(&offer.Record, &replacement.Record)) {
			replacement = offer
		}
	}
	return replacement
}

// limitVersion adds the limits for the content in row, which replacement will replace.
func (p *ceilingPlan) limitVersion(row *recordRow, replacement *Offer) {
	shown := &row.Record
	addLimit := func(access object.AccessLimit, version object.Version) {
		p.addLimit(ceilingLimit{
			Access: access, Until: replacement.Record.Content.GetVersionInfo(), ReplacesNull: replacement.Key.IsObject(),
			Version: object.MaxVersion(version, replacement.Record.Content.Version),
		})
	}
	addLimit(replacement.Record.GetAccess(), replacement.Record.GetLatestVersion())
	if row == &p.after.current {
		if p.pending != nil {
			addLimit(p.pending.GetAccess(), p.pending.Content.Version)
		}
		if edit := p.pendingTagEdit; edit != nil {
			access := p.pending.GetAccess()
			access.Tags = edit.record.GetAccess().Tags
			addLimit(access, edit.Version)
		}
		if index := slices.IndexFunc(p.unmerged, func(offer *Offer) bool { return offer.Key == row.key && offer.Record.Content.Deleted }); index >= 0 {
			addLimit(object.AccessLimit{}, p.unmerged[index].Record.Content.Version)
		}
		addLimit(p.computeAccessBeforeEdits(replacement))
	}
	for index := range p.offers { // Their target may be the replacement, whose offer does not show them.
		name, isKeyEdit := p.offers[index].Key.ParseKeyEdit()
		if !isKeyEdit || !name.Version.After(shown.Content.GetOrigin()) {
			continue
		}
		edit := keyEdit{KeyEdit: name, record: p.offers[index].Record}
		access, edited := shown.GetAccess(), edit.record.GetAccess()
		if edit.getEditedRegisters().Has(object.ACLRegister) {
			access.Grants = edited.Grants
		}
		if edit.getEditedRegisters().Has(object.TagsRegister) {
			access.Tags = edited.Tags
		}
		addLimit(access, name.Version)
	}
}

// computeAccessBeforeEdits returns the access to the current version without the peer's edits that this merge brings, and the
// latest of those. They may follow the version's replacement. If the version arrives with them, the grants and the tags that they changed are unknown.
func (p *ceilingPlan) computeAccessBeforeEdits(replacement *Offer) (access object.AccessLimit, latestEdit object.Version) {
	before, after := &p.before.current.Record, &p.after.current.Record
	isEditOfPeer := func(version object.Version) bool {
		return version.After(after.Content.GetOrigin()) && !p.shard.ownsEpoch(version.Epoch)
	}
	access = after.GetAccess()
	if version := after.ACL.GetOrigin(); isEditOfPeer(version) {
		access.Grants, latestEdit = nil, version
	}
	if version := after.Tags.Version; isEditOfPeer(version) {
		tagLimit := after.GetLastCurrentAccess()
		if after.GetDerivedRegisters().Has(object.TagsRegister) { // The target of a key edit may be the replacement.
			tagLimit = object.AccessLimit{AreTagsUnknown: true}
		}
		access.Tags, access.AreTagsUnknown, access.UnknownTagNames = tagLimit.Tags, tagLimit.AreTagsUnknown, tagLimit.UnknownTagNames
		latestEdit = object.MaxVersion(latestEdit, version)
	}
	switch {
	case before.HasContent() && before.Content.GetOrigin() == after.Content.GetOrigin():
		return before.GetAccess(), latestEdit
	case replacement.Key == p.after.current.key && replacement.Key.IsObject(): // No write can edit an overwritten null version.
		return after.GetAccess(), latestEdit
	}
	return access, latestEdit
}

// addLimit ignores a limit that restricts no shown version, and extends an equal one.
func (p *ceilingPlan) addLimit(limit ceilingLimit) {
	if !slices.ContainsFunc(p.after.listLimited(limit), func(record *object.Record) bool { return limit.Access.Restricts(new(record.GetAccess())) }) {
		return
	}
	p.ceiling.addLimit(limit)
}

// addLimit extends an equal limit, or else appends limit.
func (c *accessCeiling) addLimit(limit ceilingLimit) {
	for index := range c.Limits {
		if known := &c.Limits[index]; !known.Access.Restricts(&limit.Access) && !limit.Access.Restricts(&known.Access) {
			known.extendTo(&limit)
			return
		}
	}
	c.Limits = append(c.Limits, limit)
}

// extendTo makes l apply wherever other does.
func (l *ceilingLimit) extendTo(other *ceilingLimit) {
	if other.Until.GetPosition().Compare(l.Until.GetPosition()) > 0 {
		l.Until = other.Until
	}
	l.ReplacesNull, l.Version = l.ReplacesNull || other.ReplacesNull, object.MaxVersion(l.Version, other.Version)
}

// boundLimits replaces the limits from maxCeilingLength on by their intersection.
func (c *accessCeiling) boundLimits() {
	for ; len(c.Limits) > maxCeilingLength; c.Limits = c.Limits[:len(c.Limits)-1] {
		kept, last := &c.Limits[len(c.Limits)-2], &c.Limits[len(c.Limits)-1]
		kept.Access = kept.Access.Intersect(&last.Access)
		kept.extendTo(last)
	}
}

func (c *accessCeiling) addAwaited(change awaitedChange) {
	if index := slices.IndexFunc(c.Awaited, func(known awaitedChange) bool { return known.Key == change.Key }); index >= 0 {
		c.Awaited[index].Version = object.MaxVersion(c.Awaited[index].Version, change.Version)
		return
	}
	c.Awaited = append(c.Awaited, change)
	slices.SortFunc(c.Awaited, func(x, y awaitedChange) int { return y.Version.Compare(x.Version) })
	c.Awaited = c.Awaited[:min(len(c.Awaited), maxCeilingLength)]
}

// storeCeiling follows the merge for which plan has begun. plan may be nil.
func (tx *transaction) storeCeiling(plan *ceilingPlan) error {
	if plan == nil {
		return nil
	}
	after, err := tx.loadShownVersions(tx.getCursorSource(), plan.before.key)
	if err != nil {
		return err
	}
	ceiling := plan.finishCeiling(after)
	if ceiling == nil {
		return nil
	}
	if !ceiling.isStored {
		tx.state.CeilingCount++
	}
	tx.stateBeforeCeiling.Store(tx.published.Load())
	tx.setValue(makeCeilingKey(after.key), ceiling)
	latest := slices.MaxFunc(ceiling.Awaited, func(x, y awaitedChange) int { return x.Version.Compare(y.Version) })
	return tx.scheduleCollection(after.key, latest.Version)
}

// storeOfferCeiling is beginCeiling and storeCeiling for the offer at index, which is the only one of its object and has had outcome.
func (m *Merge) storeOfferCeiling(tx *transaction, index int, outcome Outcome) error {
	unit := Unit{Start: index, End: index + 1}
	if outcome.IsSettled() && !m.mayChangeKnownChanges(tx.getView(), unit) {
		return nil
	}
	effects := []OfferEffect{{Outcome: outcome}}
	plan, err := m.beginCeiling(tx.Shard, tx.getCursorSource(), unit, effects)
	if err != nil {
		return err
	}
	return cmp.Or(tx.storeCeiling(plan), m.storeKnownChanges(tx, unit, effects))
}

// changesCeiling reports whether unit, none of whose effects changes a record, needs a log write for the ceiling or the known changes of its object.
func (m *Merge) changesCeiling(s *Shard, source cursorSource, unit Unit, effects []OfferEffect) (bool, error) {
	if isAdded, err := m.addsKnownChanges(s, source, unit, effects); isAdded || err != nil {
		return isAdded, err
	}
	plan, err := m.beginCeiling(s, source, unit, effects)
	if plan == nil || err != nil {
		return false, err
	}
	return plan.finishCeiling(plan.before) != nil, nil
}

// EvaluateSingleOffer is EvaluateOffer for an offer outside a unit. It also reports whether that needs a log write, if only for the ceiling of its object.
func (s *Shard) EvaluateSingleOffer(merge *Merge, offer *Offer) (effect OfferEffect, needsWrite bool, err error) {
	buffers := evaluationPool.Get().(*evaluationBuffers)
	defer evaluationPool.Put(buffers)
	row := &buffers.row
	effect, _, err = merge.evaluateOffer(buffers.openView(s), s.HoldsEpoch(), row, offer)
	effect.shown = nil // It may share the memory of row.
	if err != nil || effect.Outcome.IsSettled() {
		return effect, effect.Changed != 0, err
	}
	// The sender has no other version of the object. Most offers of a drain add a key or keep its access, and need no snapshot.
	if mayWrite, err := s.mayStoreRestriction(merge, offer, &row.Record); !mayWrite || err != nil {
		return effect, false, err
	}
	needsWrite, err = s.needsCeilingWrite(merge, offer, effect)
	return effect, needsWrite, err
}

// mayStoreRestriction reports false if offer, which lacks its body and would replace local, changes neither a ceiling nor the known changes.
func (s *Shard) mayStoreRestriction(merge *Merge, offer *Offer, local *object.Record) (bool, error) {
	if merge.TracksKnownChanges {
		if hasVersions, err := s.NeedsUnit(offer.Key); hasVersions || hasEditedAccess(&offer.Record) || err != nil {
			return true, err
		}
	}
	if !local.HasContent() {
		return false, nil
	}
	if offered := offer.Record.GetAccess(); offered.Restricts(new(local.GetAccess())) {
		return true, nil
	}
	return s.hasCeiling(offer.Key)
}

func (s *Shard) hasCeiling(key object.Key) (bool, error) {
	if !s.mayHaveCeilings() {
		return false, nil
	}
	_, found, err := s.table.Load().Get(makeCeilingKey(key))
	return found, err
}

// needsCeilingWrite is changesCeiling for the only offer of its object.
func (s *Shard) needsCeilingWrite(merge *Merge, offer *Offer, effect OfferEffect) (bool, error) {
	if !merge.StoresCeilings || (effect.Outcome.IsSettled() && (offer.Key.IsObject() || s.published.Load().KnownChanges.MissingChanges == 0)) {
		return false, nil
	}
	source, release, err := s.openSnapshot()
	if err != nil {
		return false, err
	}
	defer release()
	single := *merge
	single.Offers = []Offer{*offer}
	return single.changesCeiling(s, source, Unit{End: 1}, []OfferEffect{effect})
}

// findOmittedCurrent returns the value of Unit.OmittedCurrent.
func (r *unitReader) findOmittedCurrent(source cursorSource) (*Offer, error) {
	if r.cut == object.HighestVersion {
		return nil, nil
	}
	var row recordRow
	if err := r.shard.loadCurrentVersion(source, &row, r.Key); err != nil || !row.Record.IsVisible() || !row.Record.Content.Version.After(r.cut) {
		return nil, err
	}
	row.Record.Content.Parts, row.Record.Headers.Values = nil, nil // No limit depends on them.
	return &Offer{Key: row.key, Record: row.Record}, nil
}
