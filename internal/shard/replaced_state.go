package shard

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:vartuple replacedState stateHashes
//msgp:ignore rowBeforeMerge

// A client may read a key, and write back what it has read just after the drain has replaced it. So a merge on
// the primary leaves a replacedState in each row that it changes, against which RestatedState is checked.
// The merge reads no other row for it: the check finds the version that a drained one has covered.

// ReplacedStateWindow is how long after a merge a request counts as based on the state before it.
const ReplacedStateWindow = 2 * time.Minute

// maxReplacedStateCount bounds replacedState.Hashes. The first ones stay, because a whole outage could have read them.
const maxReplacedStateCount = 4

// replacedState says what recent merges have changed in a row. It is local to the cluster, orders nothing,
// and goes with the row's content. It is immutable once a storedRecord points to it.
type replacedState struct {
	Time          int64 // Of the latest such merge, in Unix milliseconds on the receiver's clock.
	HasNewContent bool  // One of them brought the row's content.
	HasSelfCopy   bool  // A self-copy has since added or edited the row.
	Hashes        []stateHashes
	// FollowsPurge says that the self-copy has followed a purge, whose replaced state is unknown.
	FollowsPurge bool
	// Found has the hashes of the grants that such a copy found, unless a merge has changed the row since.
	Found *stateHashes
	// Revoked is independent of the other fields, and outlasts the row's content.
	Revoked []revokedGrants
}

// stateHashes identifies the values of one earlier state that a client could restate. The hashes
// of content have 16 bits, so that they cannot identify a body that has been erased.
type stateHashes struct {
	MD5  uint16
	Size uint16 // Zero if the body was inline, or had the size of its successor.
	// Grants is the sum of hashGrant over the grantees but the owner, or zero. A client may add OwnerGrant.
	Grants, OwnerGrant uint32
	ContentHeaders     []uint16
}

// isWithinWindow also accepts a time that is ahead of now, which another leader's clock can give, but not for longer.
func isWithinWindow(mergeTime, now int64) bool {
	return mergeTime != 0 && max(now-mergeTime, mergeTime-now) < ReplacedStateWindow.Milliseconds()
}

// selectRecent returns the zero value unless s, which may be nil, is within the window at now.
func (s *replacedState) selectRecent(now int64) replacedState {
	if s == nil || !isWithinWindow(s.Time, now) {
		return replacedState{}
	}
	return *s
}

// addHashes does not modify the previous slice of s.
func (s *replacedState) addHashes(hashes stateHashes) {
	if !hashes.isEmpty() && len(s.Hashes) < maxReplacedStateCount && !slices.ContainsFunc(s.Hashes, hashes.isEqual) {
		s.Hashes = append(slices.Clip(s.Hashes), hashes)
	}
}

// hashACL returns the hashes of the grants of record, or the zero value if it is private.
func hashACL(record *object.Record) stateHashes {
	owner := record.Content.Owner
	if !record.ACL.Grants.IsShared(owner) {
		return stateHashes{}
	}
	return stateHashes{Grants: hashGrants(record.ACL.Grants, owner), OwnerGrant: hashGrant(owner, object.PermissionFullControl)}
}

func hashState(record *object.Record) stateHashes {
	content, hashes := &record.Content, hashACL(record)
	hashes.MD5 = hashMD5(content)
	if !content.IsInline() {
		hashes.Size = hashSize(content.GetPlaintextSize())
	}
	for _, header := range record.Headers.Values {
		if object.IsContentHeader(header.Name) {
			hashes.ContentHeaders = append(hashes.ContentHeaders, hashHeader(header))
		}
	}
	return hashes
}

func hashMD5(content *object.Content) uint16 {
	return uint16(content.MD5[0])<<8 | uint16(content.MD5[1])
}

// hashSize never returns zero.
func hashSize(size int64) uint16 { return uint16(size%0xffff) + 1 }

func hashHeader(header object.Pair) uint16 {
	return uint16(xxh3.HashStringSeed(header.Value, xxh3.HashString(header.Name)))
}

func hashGrant(grantee object.UserID, permission object.Permission) uint32 {
	return uint32(xxh3.HashStringSeed(string(grantee), uint64(permission)))
}

// hashGrants omits the permissions of owner, and does not depend on the order of grants.
func hashGrants(grants object.Grants, owner object.UserID) (sum uint32) {
	for grantee, permission := range grants.CollectPermissions(owner) {
		sum += hashGrant(grantee, permission)
	}
	return sum
}

func (h *stateHashes) isEmpty() bool {
	return h.Size == 0 && h.Grants == 0 && len(h.ContentHeaders) == 0
}

func (h *stateHashes) isEqual(other stateHashes) bool {
	return h.MD5 == other.MD5 && h.Size == other.Size && h.Grants == other.Grants && h.OwnerGrant == other.OwnerGrant && slices.Equal(h.ContentHeaders, other.ContentHeaders)
}

// subtractState returns h without the values that successor has too.
func (h stateHashes) subtractState(successor stateHashes) stateHashes {
	if h.Size == successor.Size {
		h.Size = 0
	}
	if h.Grants == successor.Grants {
		h.Grants, h.OwnerGrant = 0, 0
	}
	h.ContentHeaders = slices.DeleteFunc(slices.Clone(h.ContentHeaders), func(hash uint16) bool { return slices.Contains(successor.ContentHeaders, hash) })
	return h
}

func (h *stateHashes) matchesGrants(grants object.Grants) bool {
	sum := hashGrants(grants, "")
	return h.Grants != 0 && (sum == h.Grants || sum == h.Grants+h.OwnerGrant)
}

// rowBeforeMerge is what a row held before the current Merge, which may store it several times.
type rowBeforeMerge struct {
	contentVersion object.Version // Zero if the row was not visible.
	hashes         stateHashes
	replaced       replacedState
}

// loadRowBeforeMerge returns the state of row that readers could see. A merge
// stores a version without its key edits, and then derives them again.
func (tx *transaction) loadRowBeforeMerge(row *recordRow) rowBeforeMerge {
	before, found := tx.buffers.rowsBeforeMerge[row.key]
	if found {
		return before
	}
	if row.Record.IsVisible() {
		before = rowBeforeMerge{contentVersion: row.Record.Content.Version, hashes: hashState(&row.Record), replaced: row.Replaced.selectRecent(tx.mergeTime)}
		if resetGrants := row.Record.ACL.ResetGrants; len(resetGrants) > 0 { // Its client has read these.
			owner := row.Record.Content.Owner
			before.hashes.Grants, before.hashes.OwnerGrant = hashGrants(resetGrants, owner), hashGrant(owner, object.PermissionFullControl)
		}
	}
	if tx.state.mayHaveSentinels() {
		if tx.buffers.rowsBeforeMerge == nil {
			tx.buffers.rowsBeforeMerge = map[object.Key]rowBeforeMerge{}
		}
		tx.buffers.rowsBeforeMerge[row.key] = before
	}
	return before
}

// deriveReplacedState returns storedRecord.Replaced for record, which is about to replace row.
func (tx *transaction) deriveReplacedState(row *recordRow, record *object.Record) (*replacedState, error) {
	revoked, err := tx.deriveRevokedGrants(row, record)
	if err != nil {
		return nil, err
	}
	replaced, err := tx.deriveMergedState(row, record)
	return replaced.withRevoked(revoked), err
}

// deriveMergedState is deriveReplacedState without replacedState.Revoked.
func (tx *transaction) deriveMergedState(row *recordRow, record *object.Record) (*replacedState, error) {
	if tx.mergeTime != 0 && row.key.GetNamespace() == object.NamespacePrefixes {
		tx.recordMergedPurge(record.Content.Version)
	}
	if tx.mergeTime == 0 || !row.key.IsObjectOrVersion() {
		if record.IsVisible() && record.Content.Version == row.storedVersion {
			return row.Replaced, nil
		}
		return nil, nil
	}
	if !record.IsVisible() {
		if !mayCoverVersions(row.key, &row.Record) { // A delete in an unversioned bucket scans no versions. See loadRemovedCurrent.
			return nil, nil
		}
		return nil, tx.recordRemovedVersion(row)
	}
	before := tx.loadRowBeforeMerge(row)
	isNewKey := before.contentVersion == object.Version{} && !mayCoverVersions(row.key, record)
	if isNewKey {
		return nil, nil
	}
	replaced, hasNewContent := before.replaced, record.Content.Version != before.contentVersion
	lostValues := before.hashes
	if !lostValues.isEmpty() {
		lostValues = lostValues.subtractState(hashState(record))
	}
	if hasNewContent || !lostValues.isEmpty() {
		replaced.Time, replaced.HasNewContent = tx.mergeTime, replaced.HasNewContent || hasNewContent
		replaced.addHashes(lostValues)
		replaced.Found = nil
		tx.state.LastReplacementTime = tx.mergeTime
	}
	if replaced.Time == 0 {
		return nil, nil
	}
	return new(replaced), nil
}

func mayCoverVersions(key object.Key, record *object.Record) bool {
	return key.IsVersion() || record.Content.Flags.MayCoverVersions()
}

// loadRemovedCurrent returns the current version of an object if its unit, offers, has a tombstone for it, and otherwise nil.
// Its successor may be stored after that tombstone, so the caller passes the result to recordRemovedCurrent once the unit has merged.
func (tx *transaction) loadRemovedCurrent(offers []Offer) (*recordRow, error) {
	if tx.mergeTime == 0 || !slices.ContainsFunc(offers, func(offer Offer) bool { return offer.Record.Content.Deleted && offer.Key.IsObjectOrVersion() }) {
		return nil, nil
	}
	row := new(recordRow)
	if err := tx.loadCurrentVersion(tx.getCursorSource(), row, offers[0].Key.GetObjectKey()); err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(offers, func(offer Offer) bool { return offer.Record.Content.Deleted && offer.Key == row.key }) {
		return nil, nil
	}
	return row, nil
}

// recordRemovedCurrent is recordRemovedVersion for a result of loadRemovedCurrent, unless the tombstone has lost or still waits.
func (tx *transaction) recordRemovedCurrent(removed *recordRow) error {
	if removed == nil {
		return nil
	}
	var row recordRow
	if err := row.load(tx.getView(), removed.key); err != nil || row.Record.IsVisible() {
		return err
	}
	return tx.recordRemovedVersion(removed)
}

// recordRemovedVersion passes the hashes of the version in row, which a merge removes, to the current one of the
// others, unless that has covered it for long. The tombstone cannot keep them, because it may be collected at once.
func (tx *transaction) recordRemovedVersion(row *recordRow) error {
	if !row.Record.HasContent() {
		return nil
	}
	before := tx.loadRowBeforeMerge(row)
	if before.hashes.isEmpty() && len(before.replaced.Hashes) == 0 {
		return nil
	}
	position, err := tx.findHighestOtherVersion(row)
	if err != nil || position == (object.VersionID{}) {
		return err
	}
	var successor recordRow
	if err := tx.loadVersionAt(&successor, row.key.GetObjectKey(), position); err != nil {
		return err
	}
	replaced := successor.Replaced.selectRecent(tx.mergeTime)
	if !replaced.HasNewContent && isAbove(&successor.Record, &row.Record) {
		return nil
	}
	for _, hashes := range append(slices.Clip(before.replaced.Hashes), before.hashes) {
		replaced.addHashes(hashes.subtractState(hashState(&successor.Record)))
	}
	replaced.Time, tx.state.LastReplacementTime = tx.mergeTime, tx.mergeTime
	if seen, found := tx.buffers.rowsBeforeMerge[successor.key]; found {
		seen.replaced = replaced
		tx.buffers.rowsBeforeMerge[successor.key] = seen
	}
	tx.storeReplacedState(&successor, replaced)
	return nil
}

// loadVersionAt loads the stored row of the visible version of the object key that is at position.
func (tx *transaction) loadVersionAt(row *recordRow, key object.Key, position object.VersionID) error {
	if err := row.loadStored(tx.batch, key); err != nil || (row.Record.IsVisible() && row.Record.GetPosition() == position) {
		return err
	}
	return row.loadStored(tx.batch, key.MakeVersionKey(position))
}

// storeReplacedState requires that row is as loadStored has left it.
func (tx *transaction) storeReplacedState(row *recordRow, replaced replacedState) {
	replaced.Revoked = row.Replaced.getRevoked()
	row.Replaced = &replaced
	tx.setRow(row.rowKey, &row.storedRecord, row.body)
}
