package shard

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:vartuple accessCeiling ceilingLimit awaitedChange

// accessCeiling limits access to an object whose shown version the peer has replaced or removed, while that change waits for a body.
// It changes no merge, so it is never the only copy of a revocation.
//
// Invariant: until the awaited changes have merged, a later merge removes no limit that applies to the shown version. So nothing that
// the peer does after it has replaced a version can make that version more accessible as the current one.
type accessCeiling struct {
	Limits []ceilingLimit // At most maxCeilingLength, oldest first.
	// Awaited holds the latest unmerged changes, at most maxCeilingLength. The limits end when all have merged or have been removed.
	Awaited           []awaitedChange
	SenderIncarnation uint64
	isStored          bool `msg:"-"`
}

// maxCeilingLength bounds the row of a key that changes faster than it ships.
const maxCeilingLength = 8

// ceilingLimit applies to the versions beneath Until.
type ceilingLimit struct {
	Access object.AccessLimit
	Until  object.VersionInfo
	// ReplacesNull says that the change at Until replaces the null version, so the limit also applies to a read that names it.
	ReplacesNull bool
	// Version is that of the peer's latest write that the limit covers. A later local write of the ACL or the tags replaces that part of Access.
	Version object.Version
}

// awaitedChange is the content of Key at Version, which may be a tombstone.
type awaitedChange struct {
	Key     object.Key
	Version object.Version
}

func makeCeilingKey(key object.Key) []byte {
	return appendObjectKey(nil, prefixCeiling, key.GetObjectKey())
}

// isWrittenOff reports whether the sender has been rebuilt or restored, so that the awaited changes may never arrive.
func (c *accessCeiling) isWrittenOff(current *state) bool {
	return c.SenderIncarnation < current.Copy.PeerIncarnation
}

// loadCeiling returns the ceiling of the object of key without the awaited changes that have merged. If none remains, it has no limits.
func (v view) loadCeiling(key object.Key) (ceiling *accessCeiling, err error) {
	ceiling = new(accessCeiling)
	if ceiling.isStored, err = getValue(v.rows, makeCeilingKey(key), ceiling); err != nil {
		return nil, err
	}
	missing := ceiling.Awaited[:0]
	for _, change := range ceiling.Awaited {
		isMissing, err := v.isChangeMissing(change)
		if err != nil {
			return nil, err
		}
		// A stable change has no row if its tombstone has been collected.
		if isMissing && (change.Version.After(v.state.Stable) || ceiling.isWrittenOff(v.state)) {
			missing = append(missing, change)
		}
	}
	if ceiling.Awaited = missing; len(missing) == 0 {
		ceiling.Limits = nil
	}
	return ceiling, nil
}

func (v view) isChangeMissing(change awaitedChange) (bool, error) {
	var row recordRow
	err := row.load(v, change.Key)
	return change.Version.After(row.Record.Content.Version), err
}

// appliesTo reports whether l limits a read of key that returns record. key names the current or the null version.
func (l *ceilingLimit) appliesTo(key object.Key, record *object.Record) bool {
	return record.HasContent() && l.Until.GetPosition().Compare(record.GetPosition()) > 0 && (l.ReplacesNull || key.IsCurrentVersion())
}

// collectCeiling removes the ceiling of the object of key once it limits no read. One that is written off stays until its content is replaced.
func (tx *transaction) collectCeiling(key object.Key) error {
	if tx.state.CeilingCount == 0 || !key.IsObjectOrVersion() {
		return nil
	}
	ceiling, err := tx.getView().loadCeiling(key)
	if err != nil || !ceiling.isStored {
		return err
	}
	if len(ceiling.Limits) > 0 {
		if !ceiling.isWrittenOff(&tx.state) {
			return nil // The entry of its latest change follows in the queue.
		}
		shown, err := tx.loadShownVersions(tx.getCursorSource(), key.GetObjectKey())
		if err != nil || slices.ContainsFunc(ceiling.Limits, shown.isLimitedBy) {
			return err
		}
	}
	tx.batch.Delete(makeCeilingKey(key))
	tx.state.CeilingCount--
	return nil
}

// AccessCeiling is the ceiling of one read's key at one moment.
//
//msgp:ignore AccessCeiling
type AccessCeiling struct {
	shard        *Shard
	key          object.Key
	limits       []ceilingLimit
	isWrittenOff bool
	// writtenOffLimits are those of the written-off ceiling.
	writtenOffLimits []ceilingLimit
}

// mayHaveCeilings also covers a ceiling whose batch is committed and not yet published.
func (s *Shard) mayHaveCeilings() bool {
	preceding := s.stateBeforeCeiling.Load()
	published := s.published.Load()
	return published.CeilingCount > 0 || published.KnownChanges.WrittenOffCeilings > 0 || published == preceding
}

// FindCeiling returns the ceiling for a read of key. A named version has none, because its own metadata merges without another's body.
// The read must load its record afterwards, and pass it to ListLimits.
func (s *Shard) FindCeiling(key object.Key) (AccessCeiling, error) {
	if !s.mayHaveCeilings() || (!key.IsObject() && !key.IsCurrentVersion()) {
		return AccessCeiling{shard: s, key: key}, nil
	}
	source := s.getView()
	ceiling, err := source.loadCeiling(key)
	if err != nil {
		return AccessCeiling{}, err
	}
	found := AccessCeiling{shard: s, key: key, limits: ceiling.Limits, isWrittenOff: ceiling.isWrittenOff(source.state)}
	if source.state.KnownChanges.WrittenOffCeilings > 0 || source.state == s.stateBeforeCeiling.Load() || source.state != s.published.Load() {
		if ceiling, err = source.loadWrittenOffCeiling(key.GetObjectKey()); err != nil {
			return AccessCeiling{}, err
		}
		found.writtenOffLimits = ceiling.Limits
	}
	return found, nil
}

// ListLimits returns the limits that restrict record, which may be nil. It uses both c and the present
// ceiling, because a merge during the read can end the ceiling, or add one together with a grant.
func (c *AccessCeiling) ListLimits(record *object.Record) ([]object.AccessLimit, error) {
	present, err := c.shard.FindCeiling(c.key)
	return present.appendLimits(c.appendLimits(nil, record), record), err
}

func (c *AccessCeiling) appendLimits(limits []object.AccessLimit, record *object.Record) []object.AccessLimit {
	if len(c.writtenOffLimits) > 0 {
		writtenOff := AccessCeiling{shard: c.shard, key: c.key, limits: c.writtenOffLimits, isWrittenOff: true}
		limits = writtenOff.appendLimits(limits, record)
	}
	for index := range c.limits {
		limit := &c.limits[index]
		if record == nil || !limit.appliesTo(c.key, record) {
			continue
		}
		own, access := record.GetAccess(), limit.Access
		// Neither what a self-copy inherits nor a delegated grant, which the missing version may cancel, is a decision about this content.
		if record.ACL.Delegation == nil && c.isLiftedBy(limit, record.ACL.GetOrigin()) {
			access.Grants = own.Grants
		}
		if hasEditedTags(record) && c.isLiftedBy(limit, record.Tags.Version) {
			access.Tags, access.AreTagsUnknown, access.UnknownTagNames = own.Tags, false, nil
		}
		isImplied := slices.ContainsFunc(limits, func(other object.AccessLimit) bool { return !access.Restricts(&other) })
		if access.Restricts(&own) && !isImplied {
			limits = append(limits, access)
		}
	}
	return limits
}

// hasEditedTags reports whether an edit has set the tags of record. Those that a self-copy inherits can have the version of its key edit, which is the next one.
func hasEditedTags(record *object.Record) bool {
	isInherited := record.Content.Source != nil && record.Tags.Version.GetPrevious() == record.Content.Version
	return record.Tags.Version.After(record.Content.Version) && !isInherited
}

// isLiftedBy reports whether the write at version follows limit, and its author saw the limited content as current.
func (c *AccessCeiling) isLiftedBy(limit *ceilingLimit, version object.Version) bool {
	return version.After(limit.Version) && (c.shard.ownsEpoch(version.Epoch) || c.isWrittenOff)
}
