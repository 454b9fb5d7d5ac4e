package keysearch

import (
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
)

// The oracle's exceptions describe the design, so it accepts a mistake in the design. The plain store has two: a self-copy that restates grants leaves
// the ACL alone, and one made during a drain only edits an unshipped copy from outside a drain. It evaluates each condition and permission itself.

// checkAgainstPlainStore checks actual, the current version after a drain, if writes are one upload and then its edits and versioned self-copies.
func checkAgainstPlainStore(writes []*committedWrite, actual version) error {
	if len(writes) == 0 || writes[0].action != actionPut || slices.ContainsFunc(writes[1:], func(w *committedWrite) bool {
		return w.versioning != control.VersioningEnabled || !slices.Contains([]action{actionSetACL, actionSetTags, actionCopy}, w.action)
	}) {
		return nil
	}
	current, origin := version{id: writes[0].addedID, acl: writes[0].acl}, writes[0].version
	isExact := true    // Each write so far is the owner's, and applies to the current version.
	ownerTagLabel := 0 // Of the owner's last edit of the current version's tags.
	for _, w := range writes[1:] {
		isFoundCurrent := w.found.id == current.id
		isRefused := (w.isDated && !isFoundCurrent) || (w.user == guestName && current.acl&aclGuest == 0)
		missesCurrent := isRefused || (w.namedID != object.CurrentVersionID && w.namedID != current.id)
		isExact = isExact && !missesCurrent && w.user != guestName
		if w.isBound && w.setsACL() && !isFoundCurrent && w.found.id.Source != origin && origin != writes[0].version {
			isExact = false // A copy from outside a drain counts as newer content, and gains no grant.
		}
		if w.action == actionCopy && w.addedID.Source == (object.Version{}) {
			current.id, origin = w.addedID, w.version
		} else if w.action == actionCopy && w.addedID.Source == origin {
			current.id = w.addedID
		}
		if w.replacesTags && !missesCurrent {
			current.tags, ownerTagLabel = w.label, w.label
		}
		switch {
		case isRefused && !isFoundCurrent && actual.tags == w.label:
			return fmt.Errorf("the current version has the tags of %s, which a single store refuses", w.name)
		case missesCurrent:
		case w.setsACL():
			current.acl = w.acl
		case w.action == actionSetTags:
			if current.tags = w.label; w.user != guestName {
				ownerTagLabel = w.label
			}
		}
	}
	hasOlderTags := actual.tags != 0 && actual.tags < ownerTagLabel
	if actual.acl&^current.acl != 0 || hasOlderTags || (isExact && (actual.acl != current.acl || actual.tags != current.tags)) {
		return fmt.Errorf("the current version of a single store has tags=%d and the ACL %s", current.tags, current.acl)
	}
	return nil
}
