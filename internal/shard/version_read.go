package shard

import (
	"cmp"
	"errors"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:ignore VersionCursor versionSource

// openSnapshot returns the shard as of one moment. The current version of a key depends on
// several rows, and reading them at different moments could show one that was never current.
func (s *Shard) openSnapshot() (source cursorSource, release func(), err error) {
	source = cursorSource{creationCount: s.emptyRanges.getCommittedCount(), additionCount: s.emptyRanges.getAdditionCount()}
	source.state = new(*s.published.Load())
	snapshot, err := s.table.Load().NewSnapshot()
	if err != nil {
		return source, nil, err
	}
	source.rows = snapshot
	source.state.prefixes = prefixSummary{}
	if _, err := getValue(snapshot, prefixSummaryKey, &source.state.prefixes); err != nil {
		snapshot.Close()
		return source, nil, err
	}
	return source, snapshot.Close, nil
}

// loadForRead is recordRow.load that also resolves the key of a current version.
func (s *Shard) loadForRead(row *recordRow, key object.Key) error {
	if !key.IsCurrentVersion() {
		return row.load(s.getView(), key)
	}
	key = key.GetObjectKey()
	if isLoaded, err := s.loadCurrentWithoutSnapshot(row, key); isLoaded || err != nil {
		return err
	}
	source, release, err := s.openSnapshot()
	if err != nil {
		return err
	}
	defer release()
	if err := s.loadCurrentVersion(source, row, key); err != nil {
		return err
	}
	return source.markRepeatedDate(key, &row.Record)
}

// loadCurrentWithoutSnapshot is loadForRead for the current version of the object key. It reports
// false if that needs an iterator, or if a batch may have been committed between two of its lookups.
func (s *Shard) loadCurrentWithoutSnapshot(row *recordRow, key object.Key) (isLoaded bool, err error) {
	sequence := s.applySequence.Load()
	if sequence%2 == 1 {
		return false, nil
	}
	source := s.getView()
	if isLoaded, err = source.loadHead(row, key); !isLoaded {
		return false, err
	}
	if err := source.loadNullIfCurrent(row, key); err != nil {
		return false, err
	}
	err = source.markRepeatedDate(key, &row.Record)
	return s.applySequence.Load() == sequence, err
}

// loadCurrentVersion loads the current version of an object, which may be a delete marker.
// If there is none, it loads the row of the null version.
func (s *Shard) loadCurrentVersion(source cursorSource, row *recordRow, key object.Key) error {
	if err := s.loadHighestNamedVersion(source, row, key); err != nil {
		return err
	}
	return source.loadNullIfCurrent(row, key)
}

// loadNullIfCurrent replaces row, a result of loadHighestNamedVersion, by that of the null version unless it is above that.
func (v view) loadNullIfCurrent(row *recordRow, key object.Key) error {
	if !row.Record.IsVisible() {
		err := row.load(v, key)
		v.versionCache.recordNullRow(key, row.exists || err != nil)
		return err
	}
	if _, found, err := v.rows.Get(makeRecordKey(key)); !found {
		v.versionCache.recordNullRow(key, err != nil)
		return err
	}
	var null recordRow
	err := null.load(v, key)
	if !isAbove(&row.Record, &null.Record) {
		*row = null
	}
	return err
}

// loadHead is loadHighestNamedVersion with point lookups only. It reports false after an error, if
// there are no summaries yet, or if the head is under a prefix tombstone that awaits its sweep.
func (v view) loadHead(row *recordRow, key object.Key) (isLoaded bool, err error) {
	var summary versionSummary
	row.Record.Content.Version = object.Version{}
	if isKnown, err := v.loadSummary(key, &summary); !isKnown || !summary.hasHead() {
		return isKnown, err
	}
	err = row.load(v, key.MakeVersionKey(summary.head))
	return err == nil && row.Record.IsVisible(), err
}

// loadHighestNamedVersion leaves row.Record invisible if the object has no visible version except the null version.
func (s *Shard) loadHighestNamedVersion(source cursorSource, row *recordRow, key object.Key) error {
	if isLoaded, err := source.loadHead(row, key); isLoaded || err != nil {
		return err
	}
	row.Record.Content.Version = object.Version{}
	var highest object.VersionID
	err := s.scanVersionRows(source, key, highestPosition, func(record *object.Record) bool {
		highest = record.GetPosition()
		return false
	})
	if err != nil || highest == (object.VersionID{}) {
		return err
	}
	return row.load(source.view, key.MakeVersionKey(highest))
}

// highestPosition is above every version.
var highestPosition = object.VersionID{Version: object.HighestVersion}

// scanNamedVersions visits the versions of an object except the null version, newest first, until visit returns false.
func (s *Shard) scanNamedVersions(source cursorSource, key object.Key, visit func(*object.Record) bool) error {
	var summary versionSummary
	if isKnown, err := source.loadSummary(key, &summary); !isKnown {
		return cmp.Or(err, s.scanVersionRows(source, key, highestPosition, visit))
	}
	if !summary.hasHead() {
		return nil
	}
	isListed, positions := summary.isListed(), []object.VersionID{summary.head}
	for _, recent := range summary.listRecent() {
		if isListed && recent.id.Compare(summary.head) < 0 {
			positions = append(positions, recent.id)
		}
	}
	slices.SortFunc(positions, func(x, y object.VersionID) int { return y.Compare(x) })
	var row recordRow
	for _, position := range positions {
		if err := row.load(source.view, key.MakeVersionKey(position)); err != nil || (row.Record.IsVisible() && !visit(&row.Record)) {
			return err
		}
	}
	if isListed {
		return nil
	}
	return s.scanVersionRows(source, key, summary.head, visit)
}

// scanVersionRows is scanNamedVersions for the versions beneath above, with an iterator.
func (s *Shard) scanVersionRows(source cursorSource, key object.Key, above object.VersionID, visit func(*object.Record) bool) error {
	if isLong, err := source.hasLongHistory(key); isLong || err != nil {
		return cmp.Or(err, source.scanIndexedVersions(key, above, visit))
	}
	first := makeFollowingKey(key.MakeVersionKey(above))
	cursor, err := s.openCursor(source, first, key.MakeVersionKey(object.CurrentVersionID))
	if err != nil {
		return err
	}
	for isValid := cursor.Seek(first); isValid && (cursor.Record == nil || visit(cursor.Record)); {
		cursor.skippedCount = 0
		isValid = cursor.Next()
	}
	return cursor.Close()
}

// VersionCursor iterates over the versions and delete markers under a prefix as of one moment, by
// name and then newest first. After a move has returned false, only Close may be called.
type VersionCursor struct {
	// These are valid until the next move. Record is nil if the cursor stopped before the
	// versions of Key, because it has read MaxSkippedRecords deleted records.
	Key      object.Key // Of the object.
	Record   *object.Record
	IsLatest bool

	null, named versionSource
	startName   string // Of the last Seek. The cursor never stops there, so a resumed listing advances.
	release     func()

	hiddenCount int // The keys that SkipHiddenKeys has read.
	// These relate the rows to Shard.hiddenRanges, as those of cursorSource do.
	hiddenCreationCount, hiddenAdditionCount uint64
}

// versionSource is a Cursor over the null versions or over the others.
type versionSource struct {
	*Cursor
	isPositioned, hasEnded bool
	name                   string // Of the current record's object.
}

func (s *versionSource) recordMove(isValid bool) {
	s.isPositioned, s.hasEnded, s.name = true, !isValid, s.Key.GetObjectKey().Name
}

// advanceTo moves to the first record at or above key, unless the cursor is there already.
func (s *versionSource) advanceTo(key object.Key) {
	if !s.isPositioned || (!s.hasEnded && s.Key.Compare(key) < 0) {
		s.recordMove(s.Seek(key))
	}
}

// precedes orders sources by name, then a deleted record first, then the higher version first.
func (s *versionSource) precedes(other *versionSource) bool {
	switch {
	case s.hasEnded || other.hasEnded:
		return other.hasEnded
	case s.name != other.name:
		return s.name < other.name
	case s.Record == nil || other.Record == nil:
		return s.Record == nil
	}
	return object.CompareVersions(s.Record, other.Record) > 0
}

// NewVersionCursor returns an unpositioned cursor over the objects of prefix.Bucket whose names start with prefix.Name.
func (s *Shard) NewVersionCursor(prefix object.Key) (*VersionCursor, error) {
	c := &VersionCursor{hiddenCreationCount: s.hiddenRanges.getCommittedCount(), hiddenAdditionCount: s.hiddenRanges.getAdditionCount()}
	source, release, err := s.openSnapshot()
	if err != nil {
		return nil, err
	}
	c.release = release
	versionPrefix := prefix.MakeVersionPrefix()
	if c.null.Cursor, err = s.openCursor(source, prefix, makePrefixEnd(prefix)); err == nil {
		c.named.Cursor, err = s.openCursor(source, versionPrefix, makePrefixEnd(versionPrefix))
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// Seek moves forward to the current version of the first object at or above key.
func (c *VersionCursor) Seek(key object.Key) bool {
	c.startName = key.Name
	return c.advanceTo(key)
}

func (c *VersionCursor) advanceTo(key object.Key) bool {
	c.null.advanceTo(key)
	c.named.advanceTo(key.MakeVersionPrefix())
	return c.selectRecord()
}

// Next moves to the following version.
func (c *VersionCursor) Next() bool {
	source := c.getFirstSource()
	if source.Record == nil {
		source.skippedCount = 0
	}
	source.recordMove(source.Next())
	return c.selectRecord()
}

// NextKey moves past every version of Key.
func (c *VersionCursor) NextKey() bool { return c.advanceTo(makeFollowingKey(c.Key)) }

// SkipThrough moves past the versions of Key that are at or above position, which Record must be among.
func (c *VersionCursor) SkipThrough(position object.VersionID) bool {
	if null := &c.null; !null.hasEnded && null.Key == c.Key && position.Compare(null.Record.GetPosition()) <= 0 {
		null.recordMove(null.Next())
	}
	c.named.advanceTo(makeFollowingKey(c.Key.MakeVersionKey(position)))
	return c.selectRecord()
}

func (c *VersionCursor) getFirstSource() *versionSource {
	if c.null.precedes(&c.named) {
		return &c.null
	}
	return &c.named
}

// selectRecord sets the exported fields from the first source. It stops at a deleted record only between objects.
func (c *VersionCursor) selectRecord() bool {
	for source := c.getFirstSource(); !source.hasEnded && c.null.err == nil && c.named.err == nil; source = c.getFirstSource() {
		isWithinKey := c.Record != nil && source.name == c.Key.Name
		if source.Record != nil || (!isWithinKey && source.name != c.startName) {
			c.Key, c.Record, c.IsLatest = source.Key.GetObjectKey(), source.Record, !isWithinKey
			return true
		}
		source.skippedCount = 0
		source.recordMove(source.Next())
	}
	return false
}

// Close releases the cursor, and returns the error that ended the iteration, if any.
func (c *VersionCursor) Close() (err error) {
	defer c.release()
	for _, cursor := range []*Cursor{c.null.Cursor, c.named.Cursor} {
		if cursor != nil {
			err = errors.Join(err, cursor.Close())
		}
	}
	return err
}
