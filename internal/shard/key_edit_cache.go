package shard

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:ignore keyEditCache

// keyEditCache holds what every offer of a unit would otherwise scan for. It is valid until a row of its object changes.
type keyEditCache struct {
	key object.Key // Of the object.

	reportedEdits    keyEdits // Read-only.
	hasReportedEdits bool
	lacksLegacyEdits bool

	// hiddenSince is the result of findHiddenSince for hiddenPosition and every lower position, unless it is zero.
	hiddenSince    object.Version
	hiddenPosition object.VersionID
}

// getEditCache returns the cache of the object key. If v has none, the result is empty and not shared.
func (v view) getEditCache(key object.Key) *keyEditCache {
	if v.editCache == nil {
		return &keyEditCache{key: key}
	}
	if v.editCache.key != key {
		*v.editCache = keyEditCache{key: key}
	}
	return v.editCache
}

// listReportedEdits returns up to maxReportedKeyEdits key edits.
func (c *keyEditCache) listReportedEdits(source view) (_ keyEdits, err error) {
	if !c.hasReportedEdits {
		c.reportedEdits, err = source.scanFirstKeyEdits(c.key, maxReportedKeyEdits)
		c.hasReportedEdits = err == nil
	}
	return c.reportedEdits, err
}

// mayHaveSelfCopies reports false if no key edit has object.KeyEditIsCopy. It needs listReportedEdits.
func (c *keyEditCache) mayHaveSelfCopies() bool {
	return len(c.reportedEdits) == maxReportedKeyEdits || slices.ContainsFunc(c.reportedEdits, func(edit *keyEdit) bool { return edit.Flags&object.KeyEditIsCopy != 0 })
}

// findHiddenSince is findEarliestAbove for the versions of reportedEdits, which must not be empty.
func (c *keyEditCache) findHiddenSince(source view, position object.VersionID) (object.Version, error) {
	if c.hiddenSince != (object.Version{}) && position.Compare(c.hiddenPosition) <= 0 {
		return c.hiddenSince, nil
	}
	from, through := c.reportedEdits[0].Version, c.reportedEdits[len(c.reportedEdits)-1].Version
	earliest, err := source.findEarliestAbove(c.key, position, from, through)
	if err == nil && !earliest.After(from) { // The scan has ended above position.
		c.hiddenSince, c.hiddenPosition = earliest, position
	}
	return earliest, err
}
