package shard

import (
	"bytes"
	"slices"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/object"
)

// maxPendingVersionCount bounds the named versions of one epoch among the pending offers of an object. Only the highest can be current or the target of
// a key edit. If the sender removes all of these, the units with those removals bring the next ones.
const maxPendingVersionCount = 64

// limitPending completes planPending. It removes from pending the lowest named versions, the redundant key edits, and the offers that a stored removal has made void.
// pulled is the key of the record that a pull has requested, which stays, or zero. The result is nil if it equals the stored row.
func (v view) limitPending(pending *pendingUnit, pulled object.Key) (*pendingUnit, error) {
	if len(pending.Offers) <= maxPendingVersionCount || !v.state.hasLifetimeIndexes() {
		return pending, nil
	}
	key := pending.Offers[0].Key.GetObjectKey()
	var versions []*Offer
	var edits keyEdits
	for index := range pending.Offers {
		if offer := &pending.Offers[index]; offer.Key.IsVersion() && offer.Key != pulled {
			versions = append(versions, offer)
		} else if name, isKeyEdit := offer.Key.ParseKeyEdit(); isKeyEdit {
			edits = append(edits, &keyEdit{KeyEdit: name, record: offer.Record})
		}
	}
	slices.SortFunc(versions, func(x, y *Offer) int { return y.Key.GetVersionID().Compare(x.Key.GetVersionID()) })
	isDropped, keptCounts := map[object.Key]bool{}, map[object.Epoch]int{}
	slices.SortFunc(edits, compareKeyEdits)
	for edit, successor := range edits.iterateRedundant {
		isDropped[edit.MakeKey(key)] = edit.Found == successor.Found
	}
	var row recordRow
	for _, offer := range versions {
		epoch, isVisible := offer.Key.GetVersion().Epoch, offer.Record.IsVisible()
		if isDropped[offer.Key] = isVisible && keptCounts[epoch] == maxPendingVersionCount; isDropped[offer.Key] {
			continue
		}
		if err := row.load(v, offer.Key); err != nil {
			return nil, err
		}
		if isRemoval(offer.Key, &row.Record) && (isVisible || !row.Record.Content.Version.After(offer.Record.Content.Version)) {
			isDropped[offer.Key] = true
		} else if isVisible {
			keptCounts[epoch]++
		}
	}
	pending.Offers = slices.DeleteFunc(pending.Offers, func(offer Offer) bool { return isDropped[offer.Key] })
	stored, err := v.loadPending(key)
	if err != nil || len(pending.Offers) == 0 || bytes.Equal(codec.Encode(stored), codec.Encode(pending)) {
		return nil, err
	}
	return pending, nil
}
