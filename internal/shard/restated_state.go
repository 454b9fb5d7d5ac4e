package shard

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

//msgp:vartuple RestatedState
//msgp:ignore recentChanges

// RestatedState describes a request that may write back what its client has read of the same key: a self-copy,
// a part or the completion of one, or an edit. It is checked against what the drain has just replaced.
type RestatedState struct {
	// Version and Source are the object.VersionID that the request names.
	Version, Source object.Version
	// NamesContent says that a condition on the ETag or the date holds for the version that the request copies or edits.
	NamesContent bool
	// NamesCurrentVersion says that the write has a condition on the key's current version.
	NamesCurrentVersion bool
	IsRestoration       bool // It is a self-copy that states no headers.
	// StaleEpoch, unless zero, is the first epoch of this cluster whose changes the peer may have lacked as the primary within ReplacedStateWindow.
	StaleEpoch object.Epoch
}

// GetVersionID returns the version that the request names.
func (r *RestatedState) GetVersionID() object.VersionID {
	return object.VersionID{Version: r.Version, Source: r.Source}
}

// maxCheckedVersionCount bounds the versions of a key that one check reads.
const maxCheckedVersionCount = 64

// recentChanges is what the drain has done to a key within ReplacedStateWindow, as it concerns one request.
type recentChanges struct {
	target        *object.Record // The version that the request copies or edits.
	hasNewContent bool           // The drain has brought the content of target.
	isCovered     bool           // It has added a version or a delete marker above target.
	hasSelfCopy   bool           // A self-copy has followed a change.
	time          int64          // Of the latest change, or zero if there is none.
	replaced      []stateHashes
	// A purge leaves no hashes, and an unshipped change only those of grants. Any other value that target lacks then counts as replaced.
	followsPurge     bool // The key was purged before target was uploaded.
	followsUnshipped bool // A change of this cluster, which the peer has just lacked as the primary, wrote the content or the headers.

	found []*stateHashes // Each replacedState.Found.

	hasRemovedGrants bool // checkRestatedState has limited the grants of the request.
}

// getTime prefers the leader's clock, which has also timed the recent merges.
func (w *Write) getTime() int64 { return cmp.Or(w.leaderClock.Time, w.Time) }

// mayRestateReplacedState reads no row, and reports false in normal operation.
func (w *Write) mayRestateReplacedState(tx *transaction) bool {
	if w.Restated == nil || w.ClusterVersion < release.VersionSettledKeys {
		return false
	}
	return w.Restated.StaleEpoch != 0 || isWithinWindow(tx.state.LastReplacementTime, w.getTime())
}

// runCheckedOperation is runOperation unless w writes back state that the drain has just replaced.
func (w *Write) runCheckedOperation(tx *transaction, result *WriteResult) (WriteStatus, error) {
	now := w.getTime()
	changes, err := tx.findRecentChanges(w.Key.GetObjectKey(), w.Restated, now)
	if err != nil {
		return 0, err
	}
	requested := w.Record
	if w.Operation == OperationPutPart {
		var upload recordRow
		if err := upload.loadStored(tx.batch, w.Key.MakeUploadKey(*w.UploadID)); err != nil {
			return 0, err
		}
		requested = &upload.Record
	}
	if status := w.checkRestatedState(requested, &changes); status != StatusApplied {
		return status, nil
	}
	status, err := w.runOperation(tx, result)
	if err != nil || status != StatusApplied || !w.writesHeaders() {
		return status, err
	}
	return status, tx.recordSelfCopy(w.Key.GetObjectKey(), &changes, now)
}

func (w *Write) writesHeaders() bool {
	return w.Operation == OperationPut || (w.Operation == OperationEdit && w.Registers.Has(object.HeadersRegister))
}

// findRecentChanges returns the changes that concern the request restated for the object key.
func (tx *transaction) findRecentChanges(key object.Key, restated *RestatedState, now int64) (changes recentChanges, err error) {
	hasNewContent := func(row *recordRow) bool {
		return row.Replaced.selectRecent(now).HasNewContent || tx.state.wasUnshipped(restated.StaleEpoch, row.Record.Content.Version)
	}
	rows, err := tx.loadRecentVersions(key, hasNewContent, now)
	if err != nil || len(rows) == 0 {
		return changes, err
	}
	id := restated.GetVersionID()
	var purge recentPurge
	if id == object.CurrentVersionID || id == object.NullVersionID { // Any other ID names one content.
		if purge, err = tx.findRecentPurge(key, restated.StaleEpoch, now); err != nil {
			return changes, err
		}
	}
	addRow := func(row *recordRow) {
		changes.addMergedChanges(row, &purge, now)
		changes.addUnshippedChanges(&tx.state, row, restated.StaleEpoch, now)
	}
	if id != object.CurrentVersionID {
		named := new(recordRow)
		if err := named.load(tx.getView(), key.MakeVersionKey(id)); err != nil {
			return changes, err
		}
		addRow(named)
		changes.target, changes.hasNewContent = &named.Record, hasNewContent(named) || purge.precedesContent(&named.Record)
		changes.isCovered = slices.ContainsFunc(rows, func(row *recordRow) bool { return hasNewContent(row) && isAbove(&row.Record, &named.Record) })
		return changes, nil
	}
	changes.target = &rows[0].Record
	var drained *object.Record // The highest version that the drain has added, here or in the peer.
	for _, row := range rows {
		if addRow(row); drained != nil {
			changes.replaced = append(changes.replaced, hashState(&row.Record).subtractState(hashState(drained)))
		} else if hasNewContent(row) {
			drained = &row.Record
		}
	}
	return changes, nil
}

// addMergedChanges adds what merges have recently done to row, and purge.
func (c *recentChanges) addMergedChanges(row *recordRow, purge *recentPurge, now int64) {
	replaced := row.Replaced.selectRecent(now)
	c.time, c.replaced = max(c.time, replaced.Time), append(c.replaced, replaced.Hashes...)
	c.hasSelfCopy = c.hasSelfCopy || replaced.HasSelfCopy || len(row.Record.ACL.ResetGrants) > 0
	if purge.precedesContent(&row.Record) || (purge.time != 0 && replaced.FollowsPurge) {
		c.time, c.followsPurge = max(c.time, purge.time), true
	}
	if replaced.Found != nil {
		c.found = append(c.found, replaced.Found)
	}
}

// addUnshippedChanges adds the changes of row that were unshipped when an epoch from staleEpoch on ended.
// The self-copy that precedes an ACL document may have been sent to the peer.
func (c *recentChanges) addUnshippedChanges(s *state, row *recordRow, staleEpoch object.Epoch, now int64) {
	if s.wasUnshipped(staleEpoch, row.Record.Content.Version, row.Record.Headers.Version) {
		c.time, c.hasSelfCopy, c.followsUnshipped = now, true, true
	}
	for _, revoked := range row.Replaced.getRevoked() {
		if s.wasUnshipped(staleEpoch, revoked.Version) {
			c.time, c.hasSelfCopy, c.replaced = now, true, append(c.replaced, revoked.Hashes)
		}
	}
}

// loadRecentVersions returns the versions of the object key that may have been current within
// the window, newest first: those that satisfy hasNewContent or that a self-copy has added, and the next one.
func (tx *transaction) loadRecentVersions(key object.Key, hasNewContent func(*recordRow) bool, now int64) (rows []*recordRow, err error) {
	var null recordRow
	if err := null.load(tx.getView(), key); err != nil {
		return nil, err
	}
	isNullDue, needsMore, namedCount := null.Record.IsVisible(), true, 0
	addRow := func(position object.VersionID) {
		row := new(recordRow)
		err, rows = tx.loadVersionAt(row, key, position), append(rows, row)
		content, replaced := &row.Record.Content, row.Replaced.selectRecent(now)
		isLocalCopy := content.Version.Epoch == tx.state.Version.Epoch && (content.Source != nil || replaced.HasSelfCopy)
		needsMore = err == nil && (hasNewContent(row) || isLocalCopy)
	}
	scanError := tx.scanNamedVersions(tx.getCursorSource(), key, func(record *object.Record) bool {
		if isNullDue && null.Record.GetPosition().Compare(record.GetPosition()) > 0 {
			addRow(null.Record.GetPosition())
			isNullDue = false
		}
		if namedCount++; needsMore {
			addRow(record.GetPosition())
		}
		return needsMore && namedCount < maxCheckedVersionCount
	})
	if isNullDue && needsMore {
		addRow(null.Record.GetPosition())
	}
	return rows, cmp.Or(scanError, err)
}

// checkRestatedState returns the status of w after changes. requested has the values that w states.
// It removes from w the grants that w would only give back.
func (w *Write) checkRestatedState(requested *object.Record, changes *recentChanges) WriteStatus {
	restated, target := w.Restated, changes.target
	if target == nil || !target.HasContent() {
		return StatusApplied // The write finds that itself.
	}
	isEdit := w.Operation == OperationEdit && !w.writesHeaders()
	isConditional := restated.NamesContent || restated.NamesCurrentVersion
	namesReplacedNull := restated.GetVersionID() == object.NullVersionID && changes.hasNewContent && !isConditional
	if isEdit || restated.IsRestoration {
		isGranting := len(requested.Tags.Values) > 0 || requested.ACL.Grants.IsShared(requested.Content.Owner)
		if (namesReplacedNull && isGranting) || (w.IsACLDocument && !isConditional && changes.isStaleDocument(requested.ACL.Grants)) {
			return StatusStateReplaced
		}
		return StatusApplied
	}
	if namesReplacedNull || (changes.isCovered && !restated.NamesCurrentVersion) {
		return StatusStateReplaced
	}
	if !isConditional && (changes.hasReplacedHeader(requested.Headers.Values) || (w.Operation == OperationPut && changes.isReplacedSize(requested.Content.GetPlaintextSize()))) {
		return StatusStateReplaced
	}
	if changes.isReplacedGrants(requested.ACL.Grants, isConditional) || (!isConditional && changes.mayBePurgedGrants(requested.ACL.Grants)) {
		w.intersectGrants(&requested.ACL, target)
		changes.hasRemovedGrants = true
	}
	return StatusApplied
}

// intersectGrants limits acl, which the self-copy w states, to the grants of target. No replaced grant then returns, and a
// revocation still applies. If w revokes nothing it does not write the ACL, so that it cannot undo an unshipped revocation.
func (w *Write) intersectGrants(acl *object.ACL, target *object.Record) {
	if target.ACL.Grants.IsSubsetOf(acl.Grants, target.Content.Owner) {
		acl.Grants, w.Registers = slices.Clone(target.ACL.Grants), w.Registers&^object.ACLRegister
		return
	}
	acl.Grants = object.IntersectGrants(acl.Grants, target.ACL.Grants)
	if acl.Delegation != nil { // A cancellation derives the grants from Kept.
		acl.Delegation = new(*acl.Delegation)
		acl.Delegation.Kept = object.IntersectGrants(acl.Delegation.Kept, acl.Grants)
	}
}

// isReplacedGrants reports whether grants are those of a replaced state, and not those of the target.
// A client that has named the target's content has not read a state with other bytes.
func (c *recentChanges) isReplacedGrants(grants object.Grants, namesContent bool) bool {
	if grants.Restates(c.target.ACL.Grants, c.target.Content.Owner) {
		return false
	}
	return slices.ContainsFunc(c.replaced, func(hashes stateHashes) bool {
		return hashes.matchesGrants(grants) && (!namesContent || hashes.MD5 == hashMD5(&c.target.Content))
	})
}

// mayBePurgedGrants reports whether grants add to those of the target, and may be those of a purged object.
func (c *recentChanges) mayBePurgedGrants(grants object.Grants) bool {
	return c.followsPurge && !grants.IsSubsetOf(c.target.ACL.Grants, c.target.Content.Owner)
}

func (c *recentChanges) mayLackHashes() bool { return c.followsPurge || c.followsUnshipped }

// isStaleDocument reports whether an ACL document with grants may be the last request of a header edit that has read a replaced state.
func (c *recentChanges) isStaleDocument(grants object.Grants) bool {
	wereFound := slices.ContainsFunc(c.found, func(hashes *stateHashes) bool { return hashes.matchesGrants(grants) })
	return c.hasSelfCopy && (c.isReplacedGrants(grants, false) || (c.mayBePurgedGrants(grants) && !wereFound))
}

// hasReplacedHeader reports whether one of headers may have described the bytes of a replaced state, and the target lacks it.
func (c *recentChanges) hasReplacedHeader(headers []object.Pair) bool {
	return slices.ContainsFunc(headers, func(header object.Pair) bool {
		isReplaced := func(hashes stateHashes) bool { return slices.Contains(hashes.ContentHeaders, hashHeader(header)) }
		return object.IsContentHeader(header.Name) && !slices.Contains(c.target.Headers.Values, header) && (c.mayLackHashes() || slices.ContainsFunc(c.replaced, isReplaced))
	})
}

// isReplacedSize reports whether a copy of size bytes may have cut the target to the size of a replaced content.
func (c *recentChanges) isReplacedSize(size int64) bool {
	isReplaced := func(hashes stateHashes) bool { return hashes.Size == hashSize(size) }
	return size < c.target.Content.GetPlaintextSize() && (c.mayLackHashes() || slices.ContainsFunc(c.replaced, isReplaced))
}

// hasRestoredGrants reports whether a replaced state had the grants of the target.
func (c *recentChanges) hasRestoredGrants() bool {
	return slices.ContainsFunc(c.replaced, func(hashes stateHashes) bool { return hashes.matchesGrants(c.target.ACL.Grants) })
}

// recordSelfCopy marks the current version of the object key, which a self-copy has just added or edited after changes.
// It does not if the copy found grants that had been replaced and restored, because its client may then have read them again.
// A copy that has lost grants is always marked, so that its repetition loses them too. So is one after a purge.
func (tx *transaction) recordSelfCopy(key object.Key, changes *recentChanges, now int64) error {
	if changes.time == 0 || (!changes.hasRemovedGrants && !changes.followsPurge && changes.hasRestoredGrants()) {
		return nil
	}
	var row recordRow
	if err := tx.loadCurrentVersion(tx.getCursorSource(), &row, key); err != nil || !row.Record.HasContent() {
		return err
	}
	replaced := row.Replaced.selectRecent(now)
	if replaced.Time == 0 { // The copy may have replaced the null version that had the hashes.
		replaced.Time = changes.time
		for _, hashes := range changes.replaced {
			replaced.addHashes(hashes)
		}
	}
	replaced.HasSelfCopy = true
	if changes.followsPurge {
		replaced.Time, replaced.FollowsPurge = changes.time, true
		if found := hashACL(changes.target); !found.isEmpty() {
			replaced.Found = &found
		} else if len(changes.found) > 0 { // The copy is a repetition.
			replaced.Found = changes.found[0]
		}
	}
	tx.storeReplacedState(&row, replaced)
	return nil
}

// CheckAgainstPull is the check of w.Restated before release.VersionSettledKeys, when no merge stores what it has replaced. It knows only
// the request's own pull, which has changed the result of a read from before to after. It may remove the grants from w.
func (w *Write) CheckAgainstPull(before, after *object.Record) WriteStatus {
	id, hasOtherContent := w.Restated.GetVersionID(), before.Content.Version != after.Content.Version
	changes := recentChanges{target: after}
	switch namesBefore := id == before.GetVersionID(); {
	case id == object.CurrentVersionID, namesBefore && id == after.GetVersionID():
		changes.hasNewContent, changes.replaced = hasOtherContent, []stateHashes{hashState(before).subtractState(hashState(after))}
	case namesBefore:
		changes.target, changes.isCovered = before, isAbove(after, before)
	case after.Content.Version.After(before.Content.Version): // The pull may have replaced the null version too.
		changes.target, changes.hasNewContent = before, true
	}
	requested := w.Record
	if requested == nil { // A part.
		requested = new(object.Record)
	}
	return w.checkRestatedState(requested, &changes)
}
