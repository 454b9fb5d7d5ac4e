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
	followsPurge  bool           // It has purged the key, and may have brought target afterwards. The purged grants are unknown.
	time          int64          // Of the latest change, or zero if there is none.
	replaced      []stateHashes

	hasRemovedGrants bool // checkRestatedState has limited the grants of the request.
}

// getTime prefers the leader's clock, which has also timed the recent merges.
func (w *Write) getTime() int64 { return cmp.Or(w.leaderClock.Time, w.Time) }

// mayRestateReplacedState reads no row, and reports false in normal operation.
func (w *Write) mayRestateReplacedState(tx *transaction) bool {
	return w.Restated != nil && w.ClusterVersion >= release.VersionSettledKeys && isWithinWindow(tx.state.LastReplacementTime, w.getTime())
}

// runCheckedOperation is runOperation unless w writes back state that the drain has just replaced.
func (w *Write) runCheckedOperation(tx *transaction, result *WriteResult) (WriteStatus, error) {
	now := w.getTime()
	changes, err := tx.findRecentChanges(w.Key.GetObjectKey(), w.Restated.GetVersionID(), now)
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

// findRecentChanges returns the changes that concern a request for version id of the object key.
func (tx *transaction) findRecentChanges(key object.Key, id object.VersionID, now int64) (changes recentChanges, err error) {
	rows, err := tx.loadRecentVersions(key, now)
	if err != nil || len(rows) == 0 {
		return changes, err
	}
	if id == object.CurrentVersionID || id == object.NullVersionID { // Any other ID names one content.
		if changes.followsPurge, err = tx.followsRecentPurge(key, rows, now); err != nil {
			return changes, err
		}
	}
	if changes.followsPurge {
		changes.time = tx.state.RecentPurges.Time
	}
	if id != object.CurrentVersionID {
		named := new(recordRow)
		err = named.load(tx.getView(), key.MakeVersionKey(id))
		replaced := named.Replaced.selectRecent(now)
		changes.target, changes.hasNewContent, changes.replaced = &named.Record, replaced.HasNewContent, replaced.Hashes
		changes.time = max(changes.time, replaced.Time)
		changes.isCovered = slices.ContainsFunc(rows, func(row *recordRow) bool {
			return row.Replaced.selectRecent(now).HasNewContent && isAbove(&row.Record, &named.Record)
		})
		return changes, err
	}
	changes.target = &rows[0].Record
	var drained *object.Record // The highest version that the drain has added.
	for _, row := range rows {
		replaced := row.Replaced.selectRecent(now)
		changes.time, changes.hasSelfCopy = max(changes.time, replaced.Time), changes.hasSelfCopy || replaced.HasSelfCopy || len(row.Record.ACL.ResetGrants) > 0
		changes.replaced = append(changes.replaced, replaced.Hashes...)
		if drained != nil {
			changes.replaced = append(changes.replaced, hashState(&row.Record).subtractState(hashState(drained)))
		} else if replaced.HasNewContent {
			drained = &row.Record
		}
	}
	return changes, nil
}

// loadRecentVersions returns the versions of the object key that may have been current within
// the window, newest first: those that the drain or a self-copy has added, and the next one.
func (tx *transaction) loadRecentVersions(key object.Key, now int64) (rows []*recordRow, err error) {
	var positions []object.VersionID
	err = tx.scanNamedVersions(tx.getCursorSource(), key, func(record *object.Record) bool {
		positions = append(positions, record.GetPosition())
		return len(positions) < maxCheckedVersionCount
	})
	var null recordRow
	if err = cmp.Or(err, null.load(tx.getView(), key)); err != nil {
		return nil, err
	}
	if null.Record.IsVisible() {
		positions = append(positions, null.Record.GetPosition())
	}
	slices.SortFunc(positions, func(x, y object.VersionID) int { return y.Compare(x) })
	for _, position := range positions {
		row := new(recordRow)
		if err := tx.loadVersionAt(row, key, position); err != nil {
			return nil, err
		}
		rows = append(rows, row)
		content, replaced := &row.Record.Content, row.Replaced.selectRecent(now)
		isLocalCopy := content.Version.Epoch == tx.state.Version.Epoch && (content.Source != nil || replaced.HasSelfCopy)
		if !replaced.HasNewContent && !isLocalCopy {
			break
		}
	}
	return rows, nil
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
		isSecondRequest := w.IsACLDocument && changes.hasSelfCopy && !isConditional && changes.isReplacedGrants(requested.ACL.Grants, false)
		if (namesReplacedNull && isGranting) || isSecondRequest {
			return StatusStateReplaced
		}
		return StatusApplied
	}
	if namesReplacedNull || (changes.isCovered && !restated.NamesCurrentVersion) {
		return StatusStateReplaced
	}
	if !isConditional && (changes.hasReplacedHeader(requested.Headers.Values) || (w.Operation == OperationPut && changes.isReplacedSize(requested.Content.Size))) {
		return StatusStateReplaced
	}
	if changes.isReplacedGrants(requested.ACL.Grants, isConditional) {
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
	if c.followsPurge && !namesContent && grants.IsShared(c.target.Content.Owner) {
		return true
	}
	return slices.ContainsFunc(c.replaced, func(hashes stateHashes) bool {
		return hashes.matchesGrants(grants) && (!namesContent || hashes.MD5 == hashMD5(&c.target.Content))
	})
}

// hasReplacedHeader reports whether one of headers described the bytes of a replaced state, and the target lacks it.
func (c *recentChanges) hasReplacedHeader(headers []object.Pair) bool {
	return slices.ContainsFunc(headers, func(header object.Pair) bool {
		isReplaced := func(hashes stateHashes) bool { return slices.Contains(hashes.ContentHeaders, hashHeader(header)) }
		return object.IsContentHeader(header.Name) && !slices.Contains(c.target.Headers.Values, header) && slices.ContainsFunc(c.replaced, isReplaced)
	})
}

// isReplacedSize reports whether a copy of size bytes has cut the target to the size of a replaced content.
func (c *recentChanges) isReplacedSize(size int64) bool {
	return size < c.target.Content.Size && slices.ContainsFunc(c.replaced, func(hashes stateHashes) bool { return hashes.Size == hashSize(size) })
}

// mayHaveRestoredGrants reports whether a replaced state may have had the grants of the target.
func (c *recentChanges) mayHaveRestoredGrants() bool {
	grants := c.target.ACL.Grants
	if c.followsPurge && grants.IsShared(c.target.Content.Owner) {
		return true
	}
	return slices.ContainsFunc(c.replaced, func(hashes stateHashes) bool { return hashes.matchesGrants(grants) })
}

// recordSelfCopy marks the current version of the object key, which a self-copy has just added or edited after changes.
// It does not if the copy found grants that had been replaced and restored, because its client may then have read them again.
// A copy that has lost grants is always marked, so that its repetition loses them too.
func (tx *transaction) recordSelfCopy(key object.Key, changes *recentChanges, now int64) error {
	if changes.time == 0 || (!changes.hasRemovedGrants && changes.mayHaveRestoredGrants()) {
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
