package shard

import (
	"bytes"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:ignore keyEditCache

// keyEditCache holds what every offer of a unit would otherwise scan for. It is valid until a row of its object changes, unless recordMerge follows that.
type keyEditCache struct {
	key object.Key // Of the object.
	// lowestOffered, unless zero, is the lowest position for which findHiddenSince will be called.
	lowestOffered object.VersionID

	reportedEdits, selfCopies       keyEdits // Read-only.
	hasReportedEdits, hasSelfCopies bool
	hasLegacyEdits                  bool // It is set with reportedEdits.
	hasSentinel, isSentinelKnown    bool

	// hiding is the result of listEarlierVersions for the versions of reportedEdits and for scannedAbove, if hasHiding is set.
	hiding       []object.VersionID
	scannedAbove object.VersionID
	hasHiding    bool
}

// newKeyEditCache returns the cache for offers, which belong to one object.
func newKeyEditCache(offers []Offer) keyEditCache {
	var cache keyEditCache
	for index := range offers {
		record := &offers[index].Record
		if position := record.GetPosition(); record.HasContent() && (cache.lowestOffered == object.VersionID{} || position.Compare(cache.lowestOffered) < 0) {
			cache.key, cache.lowestOffered = offers[index].Key.GetObjectKey(), position
		}
	}
	return cache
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

func (c *keyEditCache) discardRows() { *c = keyEditCache{key: c.key, lowestOffered: c.lowestOffered} }

// recordMerge follows the change of the record of key to merged. The creation or the edit of a named version changes no key edit.
func (c *keyEditCache) recordMerge(key object.Key, merged *object.Record) {
	switch position := merged.GetPosition(); {
	case !key.IsVersion() || !merged.IsVisible():
		c.discardRows()
	case c.hasHiding && !position.Version.After(c.getLatestReported()) && position.Compare(object.VersionID{Version: c.getLatestReported()}) <= 0:
		c.hiding = append(c.hiding, position)
	}
}

// listReportedEdits returns up to maxReportedKeyEdits key edits.
func (c *keyEditCache) listReportedEdits(source view) (_ keyEdits, err error) {
	if c.hasReportedEdits {
		return c.reportedEdits, nil
	}
	c.reportedEdits = nil
	firstEdit := makeRecordKey(c.key.MakeKeyEditPrefix())
	err = source.scanStoredKeyEdits(makeFollowingKey(makeKeyEditSentinel(c.key)), c.key.MakeSnapshotStart(), func(rowKey []byte, stored *storedRecord) bool {
		if bytes.Compare(rowKey, firstEdit) < 0 {
			c.hasLegacyEdits = true
		} else {
			c.reportedEdits = append(c.reportedEdits, newStoredKeyEdit(rowKey, stored))
		}
		return len(c.reportedEdits) < maxReportedKeyEdits
	})
	slices.SortFunc(c.reportedEdits, compareKeyEdits)
	c.hasReportedEdits = err == nil
	return c.reportedEdits, err
}

// findSentinel reports whether the object has a sentinel.
func (c *keyEditCache) findSentinel(source view) (_ bool, err error) {
	if !c.isSentinelKnown && source.sparseRows.mayHaveRow(sparseSentinel, c.key) {
		_, c.hasSentinel, err = source.rows.Get(makeRecordKey(makeKeyEditSentinel(c.key)))
		c.isSentinelKnown = err == nil
	}
	return c.hasSentinel, err
}

// takeKeyEdits is view.listKeyEdits. The caller may modify the result, so it empties c.
func (c *keyEditCache) takeKeyEdits(source view) (edits, legacySnapshots keyEdits, err error) {
	defer c.discardRows()
	if !c.hasReportedEdits || len(c.reportedEdits) == maxReportedKeyEdits {
		return source.listKeyEdits(c.key)
	}
	edits, legacySnapshots = c.reportedEdits.splitSnapshots()
	return edits, legacySnapshots, nil
}

func (c *keyEditCache) getLatestReported() object.Version {
	return c.reportedEdits[len(c.reportedEdits)-1].Version
}

// listSelfCopies returns copies of key edits that include those of the self-copies whose source had the row of key.
func (c *keyEditCache) listSelfCopies(source view, key object.Key) (copies keyEdits, err error) {
	edits, err := c.listReportedEdits(source)
	if len(edits) == maxReportedKeyEdits && !c.hasSelfCopies && err == nil {
		c.selfCopies, err = source.scanKeyEdits(c.key.MakeSelfCopyPrefix(), math.MaxInt)
		c.hasSelfCopies = err == nil
	}
	if c.hasSelfCopies {
		edits = c.selfCopies
	}
	for _, edit := range edits {
		if edit.Flags&object.KeyEditIsCopy != 0 && (key.IsObject() || edit.Found == key.GetVersionID()) {
			copies = append(copies, new(*edit))
		}
	}
	return copies, err
}

// findHiddenSince is findEarliestAbove for the versions of reportedEdits, which must not be empty.
func (c *keyEditCache) findHiddenSince(source view, position object.VersionID) (earliest object.Version, err error) {
	from := c.reportedEdits[0].Version
	if !c.hasHiding || position.Compare(c.scannedAbove) < 0 {
		if c.scannedAbove = position; c.lowestOffered != (object.VersionID{}) {
			c.scannedAbove = slices.MinFunc([]object.VersionID{position, c.lowestOffered}, object.VersionID.Compare)
		}
		c.hiding, err = c.listHidingVersions(source)
		c.hasHiding = err == nil
	}
	return findEarliestAmong(c.hiding, position, from), err
}

// listHidingVersions returns the value of hiding. Of a long history, it has only the highest version that precedes each of reportedEdits.
func (c *keyEditCache) listHidingVersions(source view) (hiding []object.VersionID, err error) {
	isLong, err := source.hasLongHistory(c.key)
	if err != nil {
		return nil, err
	}
	if !isLong {
		return source.listEarlierVersions(c.key, c.scannedAbove, c.reportedEdits[0].Version, c.getLatestReported())
	}
	for _, edit := range slices.Backward(c.reportedEdits) {
		if len(hiding) > 0 && !hiding[len(hiding)-1].Version.After(edit.Version) {
			continue
		}
		highest, err := source.listEarlierVersions(c.key, c.scannedAbove, edit.Version, edit.Version)
		if err != nil || len(highest) == 0 {
			return hiding, err
		}
		hiding = append(hiding, highest...)
	}
	return hiding, nil
}
