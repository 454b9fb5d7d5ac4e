package shard

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

//msgp:vartuple missingChanges missingChange

// missingChanges describes the changes of a versioned object that the peer has reported and the shard has not merged.
// A removal must not make a version current that one of them may have replaced, removed or edited.
type missingChanges struct {
	Changes []missingChange // At most maxMissingChangeCount, highest first.
	// Floor, unless zero, is the position beneath which Changes may be incomplete.
	Floor object.VersionInfo
	// Through is the latest write of the peer that a unit has shown. Nothing is missing once it is stable.
	Through object.Version

	isStored    bool `msg:"-"`
	isScheduled bool `msg:"-"` // The tombstone queue has an entry at Through.
}

const maxMissingChangeCount = 8

// missingChange is an unmerged version, removal or key edit.
type missingChange struct {
	Change   awaitedChange
	Position object.VersionInfo // It can affect only the versions at or beneath it.
	Limit    *ceilingLimit      // Nil unless it adds a version. It applies if that is written off.
}

func describeMissingChange(offer *Offer) missingChange {
	record := &offer.Record
	missing := missingChange{Change: awaitedChange{Key: offer.Key, Version: record.Content.Version}, Position: record.Content.GetVersionInfo()}
	switch {
	case record.IsVisible():
		missing.Limit = &ceilingLimit{Access: record.GetAccess(), Until: missing.Position, ReplacesNull: offer.Key.IsObject(), Version: record.GetLatestVersion()}
	case offer.Key.IsVersion():
		missing.Position = describePosition(offer.Key.GetVersionID())
	}
	return missing
}

func describePosition(position object.VersionID) object.VersionInfo {
	return object.VersionInfo{Version: position.Version, Source: position.Source}
}

func comparePositions(x, y object.VersionInfo) int { return x.GetPosition().Compare(y.GetPosition()) }

// loadMissingChanges returns the row of the object key without the changes that have merged.
func (v view) loadMissingChanges(key object.Key) (missing *missingChanges, err error) {
	if missing = new(missingChanges); v.state.KnownChanges.MissingChanges == 0 || !v.sparseRows.mayHaveRow(sparseMissingChanges, key) {
		return missing, nil
	}
	if missing.isStored, err = getValue(v.rows, kindMissingChanges.makeRowKey(key), missing); err != nil {
		return nil, err
	}
	var purged object.Version // A purge deletes every earlier change, even one that the shard lacks.
	if missing.isStored {
		if purged, err = v.findPrefixVersion(key); err != nil {
			return nil, err
		}
	}
	if !missing.Through.After(object.MaxVersion(v.state.Stable, purged)) {
		missing.Floor = object.VersionInfo{}
	}
	return missing, missing.removeMerged(v)
}

func (c *missingChanges) removeMerged(source view) (err error) {
	c.Changes = slices.DeleteFunc(c.Changes, func(missing missingChange) bool {
		isMissing, readError := source.isChangeMissing(missing.Change)
		err = cmp.Or(err, readError)
		return !isMissing || !missing.Change.Version.After(source.state.Stable)
	})
	return err
}

// planMissingChanges returns the row of the object of unit, or nil if it does not change. unmerged holds all that the shard still lacks of unit.
func (m *Merge) planMissingChanges(s *Shard, source cursorSource, unit Unit, unmerged []*Offer) (*missingChanges, error) {
	key := m.Offers[unit.Start].Key.GetObjectKey()
	missing, err := source.loadMissingChanges(key)
	if err != nil {
		return nil, err
	}
	if !missing.isStored {
		if len(unmerged) == 0 && unit.IsComplete() {
			return nil, nil
		}
		// Without a version, or with only a null version and its replacement, no removal can uncover one.
		var current recordRow
		err := s.loadCurrentVersion(source, &current, key)
		isUnversioned := current.key == key && unit.IsComplete() && !slices.ContainsFunc(unmerged, func(offer *Offer) bool { return offer.Key != key })
		if err != nil || !current.Record.IsVisible() || isUnversioned {
			return nil, err
		}
	}
	previous, previousThrough := codec.Encode(missing), missing.Through
	missing.addUnit(unit, m.findLatestPeerWrite(s, unit, unmerged))
	missing.addChanges(unmerged)
	if !missing.Through.After(source.state.Stable) || bytes.Equal(previous, codec.Encode(missing)) {
		return nil, nil
	}
	missing.isScheduled = missing.Through == previousThrough
	return missing, nil
}

// findLatestPeerWrite returns the highest version that unit shows of the peer's writes and of the unmerged changes.
func (m *Merge) findLatestPeerWrite(s *Shard, unit Unit, unmerged []*Offer) (latest object.Version) {
	for index := unit.Start; index < unit.End; index++ {
		for _, version := range m.Offers[index].Record.GetVersions() {
			if !s.ownsEpoch(version.Epoch) {
				latest = object.MaxVersion(latest, version)
			}
		}
	}
	for _, offer := range unmerged {
		latest = object.MaxVersion(latest, offer.Record.Content.Version)
	}
	return latest
}

// addUnit sets Floor and Through. latest is the result of findLatestPeerWrite: unit has every change through it that lies at or above its floor.
func (c *missingChanges) addUnit(unit Unit, latest object.Version) {
	var floor object.VersionInfo
	if unit.OmitsEdits || unit.OmitsHigherVersions {
		floor.Version = object.HighestVersion
	} else if unit.Floor != (object.Key{}) {
		floor = describePosition(unit.Floor.GetVersionID())
	}
	if latest.After(c.Through) || (latest == c.Through && comparePositions(floor, c.Floor) < 0) {
		c.Floor, c.Through = floor, latest
	}
}

// addChanges keeps the highest changes, and raises Floor above the others.
func (c *missingChanges) addChanges(unmerged []*Offer) {
	for _, offer := range unmerged {
		c.Changes = append(c.Changes, describeMissingChange(offer))
	}
	getLatest := func(missing missingChange) object.Version {
		return cmp.Or(missing.Limit, &ceilingLimit{Version: missing.Change.Version}).Version
	}
	slices.SortStableFunc(c.Changes, func(x, y missingChange) int {
		return cmp.Or(comparePositions(y.Position, x.Position), x.Change.Key.Compare(y.Change.Key), getLatest(y).Compare(getLatest(x)))
	})
	c.Changes = slices.CompactFunc(c.Changes, func(x, y missingChange) bool { return x.Change.Key == y.Change.Key })
	if len(c.Changes) > maxMissingChangeCount {
		c.Changes = c.Changes[:maxMissingChangeCount]
		c.Floor = slices.MaxFunc([]object.VersionInfo{c.Floor, c.Changes[maxMissingChangeCount-1].Position}, comparePositions)
	}
}

// checkUncoveredVersion refuses w, the permanent removal of the version in row, if the version that
// would then be current may be outdated by a missing change. It sets result.Target to the highest such version, or to nil.
func (w *Write) checkUncoveredVersion(tx *transaction, row *recordRow, result *WriteResult) (WriteStatus, error) {
	if w.ClusterVersion < release.VersionRecoveryRules {
		return StatusApplied, nil
	}
	key := row.key.GetObjectKey()
	missing, err := tx.getView().loadMissingChanges(key)
	if err != nil || (len(missing.Changes) == 0 && missing.Floor == object.VersionInfo{}) {
		return StatusApplied, err
	}
	if !w.HasUndrainedEpoch { // What is still missing has been written off, and the copy to the rebuilt peer may not have reached the key.
		return StatusApplied, tx.storeWrittenOffCeiling(key)
	}
	var removed object.VersionID // The removal of a missing version ends its ceiling, so it can uncover one too.
	if row.Record.IsVisible() {
		removed = row.Record.GetPosition()
	}
	others := slices.DeleteFunc(missing.Changes, func(other missingChange) bool {
		if position := other.Position.GetPosition(); other.Change.Key == row.key && other.Limit != nil && position.Compare(removed) > 0 {
			removed = position
		}
		return other.Change.Key == row.key
	})
	position, err := tx.findHighestOtherVersion(row)
	if err != nil || position.Compare(removed) >= 0 {
		return StatusApplied, err
	}
	var uncovered recordRow
	if position != (object.VersionID{}) {
		if err := tx.loadVersionAt(&uncovered, key, position); err != nil {
			return 0, err
		}
	}
	index := slices.IndexFunc(others, func(other missingChange) bool {
		changed := other.Position.GetPosition()
		return changed.Compare(position) >= 0 && (uncovered.Record.HasContent() || changed.Compare(removed) < 0)
	})
	if index < 0 && missing.Floor.GetPosition().Compare(position) <= 0 {
		return StatusApplied, nil
	}
	if result.Target = nil; index >= 0 && others[index].Limit != nil {
		result.Target = &others[index].Position
	}
	return StatusChangesMissing, nil
}

// collectMissingChanges removes the row of key once the stable version has passed it.
func (tx *transaction) collectMissingChanges(key object.Key) error {
	if tx.state.KnownChanges.MissingChanges == 0 || !key.IsObject() {
		return nil
	}
	var missing missingChanges
	isStored, err := getValue(tx.batch, kindMissingChanges.makeRowKey(key), &missing)
	if isStored && err == nil && !missing.Through.After(tx.state.Stable) {
		tx.deleteKnownChange(kindMissingChanges, key)
	}
	return err
}

// MakeRemovalPullKey returns the key that the removal of a version of the object of key pulls. It names a version that never exists, because it needs no body.
func MakeRemovalPullKey(key object.Key) object.Key {
	return key.GetObjectKey().MakeVersionKey(object.VersionID{Version: object.HighestVersion})
}

// MayAwaitCompleteUnit reports whether key is a result of MakeRemovalPullKey, and some object has missing changes.
// The peer may have shipped them all in units that each omit some, which only a complete unit shows.
func (s *Shard) MayAwaitCompleteUnit(key object.Key) bool {
	return s.published.Load().KnownChanges.MissingChanges > 0 && key.IsVersion() && key.GetVersion() == object.HighestVersion
}

// AwaitsCompleteUnit is MayAwaitCompleteUnit for the object of key alone. After a failed read it reports true.
func (s *Shard) AwaitsCompleteUnit(key object.Key) bool {
	if !s.MayAwaitCompleteUnit(key) {
		return false
	}
	missing, err := s.getView().loadMissingChanges(key.GetObjectKey())
	return err != nil || missing.Floor != object.VersionInfo{}
}
