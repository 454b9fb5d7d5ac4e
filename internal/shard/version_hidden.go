package shard

import "github.com/epochstore/epochstore/internal/object"

// Delete markers are never collected, so a listing of current versions can have millions of keys to pass.
// Shard.hiddenRanges caches the ranges of object keys in which it found none whose current version has content.

// longRunLength is the number of consecutive delete markers after which the cursors of a shard take turns.
const longRunLength = 2 * minEmptyRangeLength

// recordUncovering precedes the replacement of row by record. It removes the object from hiddenRanges if its current version may get content.
func (tx *transaction) recordUncovering(row *recordRow, record *object.Record) {
	addsContent := record.HasContent() && (!row.Record.HasContent() || record.Content.Version != row.storedVersion)
	if row.key.IsObjectOrVersion() && (addsContent || (isDeleteMarker(&row.Record) && !isDeleteMarker(record))) {
		tx.hiddenRanges.recordCreation(row.key.GetObjectKey())
	}
}

// IsAtHiddenKey reports whether Record, the current version of Key, is a delete marker.
func (c *VersionCursor) IsAtHiddenKey() bool { return c.Record != nil && !c.Record.HasContent() }

// SkipHiddenKeys moves from the current version of Key past the keys for which IsAtHiddenKey holds, and remembers a
// long run of them for later cursors. It stays at such a key once the cursor has read MaxSkippedRecords of them,
// or after it has waited for another cursor's long run. That is probably the same, and the next cursor skips it.
func (c *VersionCursor) SkipHiddenKeys() (isValid bool) {
	lock, ranges, run := c.null.shard.hiddenScanLock, &c.null.shard.hiddenRanges, emptyRange{start: c.Key}
	for isValid = true; isValid && c.IsAtHiddenKey() && c.hiddenCount < MaxSkippedRecords; c.hiddenCount++ {
		if run.rowCount == longRunLength {
			select {
			case lock <- struct{}{}:
			default:
				lock <- struct{}{}
				c.hiddenCount = MaxSkippedRecords
			}
			defer func() { <-lock }()
		}
		next := makeFollowingKey(c.Key)
		if run.rowCount%rangeLookupInterval == 0 {
			if end, found := ranges.findEnd(c.Key, c.hiddenAdditionCount); found {
				next = end
			}
		}
		isValid = c.advanceTo(next)
		run.rowCount++
	}
	if run.end = c.Key; !isValid {
		run.end = c.null.end
	}
	if c.null.err == nil && c.named.err == nil {
		ranges.addRange(run, c.hiddenCreationCount)
	}
	return isValid
}
