package shard

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

//msgp:vartuple copiedCeiling

// A rebuilt or restored peer may have lost the changes that an object awaits. So the copy to it turns the object's ceiling and missing
// changes into a written-off ceiling, which both clusters keep until the changes have merged after all, or the object has no version.

// copiedCeiling is the written-off ceiling of the object Key.
type copiedCeiling struct {
	Key     object.Key
	Ceiling accessCeiling
}

// GetClusterVersion implements release.VersionedCommand.
func (m *MarkForCopy) GetClusterVersion() release.ClusterVersion {
	if m.WritesOffCeilings {
		return release.VersionRecoveryRules
	}
	return release.VersionInitial
}

// loadWrittenOffCeiling is loadCeiling for the written-off ceiling of the object key.
func (v view) loadWrittenOffCeiling(key object.Key) (ceiling *accessCeiling, err error) {
	ceiling = new(accessCeiling)
	if ceiling.isStored, err = getValue(v.rows, kindWrittenOffCeiling.makeRowKey(key), ceiling); err != nil {
		return nil, err
	}
	return ceiling, ceiling.removeMerged(v)
}

func (c *accessCeiling) removeMerged(source view) (err error) {
	c.Awaited = slices.DeleteFunc(c.Awaited, func(change awaitedChange) bool {
		isMissing, readError := source.isChangeMissing(change)
		err = cmp.Or(err, readError)
		return !isMissing
	})
	if len(c.Awaited) == 0 {
		c.Limits = nil
	}
	return err
}

// writeOffCeilings runs storeWrittenOffCeiling for the objects of keys, which m marks.
func (m *MarkForCopy) writeOffCeilings(tx *transaction, keys []object.Key) error {
	if !m.WritesOffCeilings || (tx.state.CeilingCount == 0 && tx.state.KnownChanges.MissingChanges == 0) {
		return nil
	}
	for index, key := range keys {
		if key.IsObjectOrVersion() && (index == 0 || keys[index-1].GetObjectKey() != key.GetObjectKey()) {
			if err := tx.storeWrittenOffCeiling(key.GetObjectKey()); err != nil {
				return err
			}
		}
	}
	return nil
}

// storeWrittenOffCeiling adds the ceiling and the missing versions of the object key to its written-off ceiling.
func (tx *transaction) storeWrittenOffCeiling(key object.Key) error {
	added, err := tx.getView().loadCeiling(key)
	if err != nil {
		return err
	}
	missing, err := tx.getView().loadMissingChanges(key)
	if err != nil {
		return err
	}
	for _, version := range missing.Changes {
		if version.Limit != nil {
			added.Limits, added.Awaited = append(added.Limits, *version.Limit), append(added.Awaited, version.Change)
		}
	}
	return tx.extendWrittenOffCeiling(key, added)
}

// extendWrittenOffCeiling merges added into the written-off ceiling of the object key. It modifies added.Awaited.
func (tx *transaction) extendWrittenOffCeiling(key object.Key, added *accessCeiling) error {
	if err := added.removeMerged(tx.getView()); err != nil || len(added.Limits) == 0 {
		return err
	}
	ceiling, err := tx.getView().loadWrittenOffCeiling(key)
	if err != nil {
		return err
	}
	previous := codec.Encode(ceiling)
	for _, limit := range added.Limits {
		ceiling.addLimit(limit)
	}
	for _, change := range added.Awaited {
		ceiling.addAwaited(change)
	}
	if ceiling.boundLimits(); !bytes.Equal(previous, codec.Encode(ceiling)) {
		tx.countKnownChange(kindWrittenOffCeiling, ceiling.isStored)
		tx.stateBeforeCeiling.Store(tx.published.Load())
		tx.setValue(kindWrittenOffCeiling.makeRowKey(key), ceiling)
	}
	return nil
}

// scheduleCeilingCollection queues the object of key at version, if it has a written-off ceiling.
// It follows a change that can end that ceiling and leaves no tombstone to collect.
func (tx *transaction) scheduleCeilingCollection(key object.Key, version object.Version) error {
	if !key.IsObjectOrVersion() {
		return nil
	}
	if isStored, err := tx.hasWrittenOffCeiling(key); !isStored || err != nil {
		return err
	}
	return tx.scheduleCollection(key.GetObjectKey(), version)
}

// hasWrittenOffCeiling also finds the ceiling that a write-off before release.VersionRecoveryRules has left in its ordinary row.
// The lifetime indexes show that the shard has reached that version.
func (tx *transaction) hasWrittenOffCeiling(key object.Key) (isStored bool, err error) {
	if tx.state.KnownChanges.WrittenOffCeilings > 0 {
		_, isStored, err = tx.batch.Get(kindWrittenOffCeiling.makeRowKey(key.GetObjectKey()))
	}
	if isStored || err != nil || tx.state.CeilingCount == 0 || tx.state.Copy.PeerIncarnation == 0 || !tx.state.hasLifetimeIndexes() {
		return isStored, err
	}
	var ceiling accessCeiling
	isStored, err = getValue(tx.batch, makeCeilingKey(key), &ceiling)
	return isStored && ceiling.isWrittenOff(&tx.state), err
}

// collectWrittenOffCeiling precedes the collection of a tombstone of the object key, which may be the only evidence that a change has merged.
// The ceiling outlasts a higher version, whose removal would uncover the limited ones.
func (tx *transaction) collectWrittenOffCeiling(key object.Key) error {
	if tx.state.KnownChanges.WrittenOffCeilings == 0 {
		return nil
	}
	ceiling, err := tx.getView().loadWrittenOffCeiling(key)
	if err != nil || !ceiling.isStored {
		return err
	}
	var current recordRow
	if err := tx.loadCurrentVersion(tx.getCursorSource(), &current, key); err != nil {
		return err
	}
	if len(ceiling.Limits) == 0 || !current.Record.IsVisible() {
		tx.deleteKnownChange(kindWrittenOffCeiling, key)
	} else {
		tx.setValue(kindWrittenOffCeiling.makeRowKey(key), ceiling)
	}
	return nil
}

// AttachWrittenOffCeilings sets merge.Ceilings to those of the offered objects, while the peer awaits a complete copy.
func (s *Shard) AttachWrittenOffCeilings(merge *Merge) error {
	source := s.getView()
	if merge.Ceilings = nil; source.state.KnownChanges.WrittenOffCeilings == 0 {
		return nil
	}
	if status, err := s.GetStatus(); err != nil || !status.IsCopying {
		return err
	}
	var previous object.Key
	for index := range merge.Offers {
		if key := merge.Offers[index].Key; key.IsObjectOrVersion() && key.GetObjectKey() != previous {
			previous = key.GetObjectKey()
			ceiling, err := source.loadWrittenOffCeiling(previous)
			if err != nil {
				return err
			}
			if len(ceiling.Limits) > 0 {
				merge.Ceilings = append(merge.Ceilings, copiedCeiling{Key: previous, Ceiling: *ceiling})
			}
		}
	}
	return nil
}

// storeCopiedCeilings stores m.Ceilings.
func (m *Merge) storeCopiedCeilings(tx *transaction) error {
	for index := range m.Ceilings {
		if err := tx.extendWrittenOffCeiling(m.Ceilings[index].Key, &m.Ceilings[index].Ceiling); err != nil {
			return err
		}
	}
	return nil
}
