package shard

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

// An edit by version ID can reach a version that its author had replaced, and that the receiver still shows as current. It waits
// for the new current version as a pending offer, so authorization denies at once what it revokes, and allows nothing that it adds.

// findMetadataOffer returns the index of the offer that changes only the metadata of the stored version key, or -1.
func (p *unitPlan) findMetadataOffer(key object.Key) int {
	index := slices.IndexFunc(p.offers, func(offer Offer) bool { return offer.Key == key })
	if index < 0 || !p.merged[index].HasContent() || p.changesContent(index) || p.effects[index].Changed == 0 {
		return -1
	}
	return index
}

// deferReplacedEdit gives OutcomeWaiting to the offer of the present version, if it has tags or a new grant from after that version's replacement.
func (p *unitPlan) deferReplacedEdit(floor object.Key) {
	index := p.findMetadataOffer(p.present.key)
	if index < 0 {
		return
	}
	merged, changed, stored := &p.merged[index], p.effects[index].Changed, p.present.Record
	stored.RemoveDerivedEdits()
	grantWaits := changed.Has(object.ACLRegister) && addsPermission(merged, &stored) && p.mayBeReplacedAt(merged.ACL.Version, floor)
	if grantWaits || changed.Has(object.TagsRegister) && p.mayBeReplacedAt(merged.Tags.Version, floor) {
		p.effects[index] = OfferEffect{Outcome: OutcomeWaiting, isReplacedEdit: true}
		if !grantWaits {
			p.effects[index].Changed = changed & object.ACLRegister // See mergeWithoutTags.
		}
	}
}

// addsPermission reports whether the ACL of edited gives a grantee a permission that the ACL of stored does not.
func addsPermission(edited, stored *object.Record) bool {
	previous := stored.ACL.Grants.CollectPermissions(stored.Content.Owner)
	for grantee, permission := range edited.ACL.Grants.CollectPermissions(stored.Content.Owner) {
		if permission&^previous[grantee] != 0 {
			return true
		}
	}
	return false
}

// mayBeReplacedAt reports whether the sender may have had a version above the present one at version edit. floor is Unit.Floor.
func (p *unitPlan) mayBeReplacedAt(edit object.Version, floor object.Key) bool {
	position := p.present.Record.GetPosition()
	if floor != (object.Key{}) && floor.GetVersionID().Compare(position) > 0 {
		return true
	}
	for index := range p.offers {
		key, record := p.offers[index].Key, &p.merged[index]
		if key.IsObject() && isAbove(record, &p.present.Record) { // It may have overwritten an earlier null version.
			return true
		}
		if key.IsVersion() && key.GetVersionID().Compare(position) > 0 && edit.After(key.GetVersionID().Version) && (record.IsVisible() || record.Content.Version.After(edit)) {
			return true
		}
	}
	return false
}

// mergeWithoutTags merges the other registers of an offer whose tags wait.
func (m *Merge) mergeWithoutTags(tx *transaction, offer *Offer) error {
	partial := Offer{Key: offer.Key, Record: offer.Record}
	partial.Record.RemoveDerivedEdits()
	partial.Record.Tags = object.Tags{}
	if unbound := partial.Record.Unbound; unbound != nil {
		partial.Record.Unbound = &object.Fields{Headers: unbound.Headers, ACL: unbound.ACL}
	}
	_, err := m.mergeOffer(tx, &partial, rowstore.Body{})
	return err
}

// deriveEditedVersion returns the stored version key with the metadata of its pending offer, or nil if no offer changes only that.
func (p *unitPlan) deriveEditedVersion(source view, key object.Key) (*object.Record, error) {
	index := p.findMetadataOffer(key)
	if index < 0 {
		return nil, nil
	}
	edited := p.merged[index]
	return &edited, p.deriveKeyEdits(source, &edited)
}

// restrictToPresentEdit restricts current, a pending version above the present one, to what the pending offer of the latter allows.
// A read of the current version returns the present one, so the revocations in that offer apply to it.
func (p *unitPlan) restrictToPresentEdit(source view, current *object.Record) error {
	edited, err := p.deriveEditedVersion(source, p.present.key)
	if edited == nil || err != nil {
		return err
	}
	if !slices.Equal(edited.ACL.Grants, p.present.Record.ACL.Grants) {
		current.ACL.Grants = object.IntersectGrants(current.ACL.Grants, edited.ACL.Grants)
	}
	if !edited.Tags.HasSameValues(&p.present.Record.Tags) {
		current.Tags.AddAlternatives(edited.Tags)
	}
	return nil
}

// FindPendingEdit is FindPending for a standby. It considers only a pending edit of the version that a read of key returns.
func (s *Shard) FindPendingEdit(key object.Key) (*object.Record, error) {
	return s.readPending(key, func(source view, plan *unitPlan) (*object.Record, error) {
		if key.IsCurrentVersion() {
			return plan.deriveEditedVersion(source, plan.present.key)
		}
		return plan.deriveEditedVersion(source, key)
	})
}
