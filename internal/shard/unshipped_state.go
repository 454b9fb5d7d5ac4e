package shard

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

//msgp:vartuple revokedGrants

// A client may read a key on the new primary while this cluster has an unshipped change to it, and write back what it has read after
// this cluster is promoted again. No merge has replaced that state here, so the shard notes which of its changes the peer may have lacked,
// and each row the grants that such a change has removed.

// maxBacklogStartCount bounds state.BacklogStarts.
const maxBacklogStartCount = 8

// findBacklogStart returns the first change of the logged epoch that may be unshipped.
func (s *state) findBacklogStart() (start object.Version, found bool) {
	if start = s.OldestDirty.Version; s.DeferredCount > 0 {
		start = s.FirstDeferred
	}
	return object.MaxVersion(start, object.Version{Epoch: s.Version.Epoch}), s.Version.Epoch != 0 && s.hasBacklog(s.Version.Epoch)
}

// recordBacklogStart precedes the end of the logged epoch. It does not modify the previous slice of s.
func (s *state) recordBacklogStart() {
	if start, found := s.findBacklogStart(); found && s.WriteClusterVersion >= release.VersionSettledKeys {
		kept := s.BacklogStarts[max(0, len(s.BacklogStarts)+1-maxBacklogStartCount):]
		s.BacklogStarts = append(slices.Clip(kept), start)
	}
}

// wasUnshipped reports whether one of versions may have been unshipped when its epoch ended, and that is not before firstEpoch.
// It reports false if firstEpoch is zero.
func (s *state) wasUnshipped(firstEpoch object.Epoch, versions ...object.Version) bool {
	return firstEpoch != 0 && slices.ContainsFunc(versions, func(version object.Version) bool {
		return version.Epoch >= firstEpoch && isInBacklog(s.BacklogStarts, version)
	})
}

// isInBacklog reports whether version is at or above the element of starts that has its epoch.
func isInBacklog(starts []object.Version, version object.Version) bool {
	return slices.ContainsFunc(starts, func(start object.Version) bool { return version.Epoch == start.Epoch && !start.After(version) })
}

// ListBacklogStarts returns the first change that may be unshipped in the logged epoch, and those that
// may have been when the latest epochs ended. The caller must not modify the result.
func (s *Shard) ListBacklogStarts() []object.Version {
	state := *s.published.Load()
	state.recordBacklogStart()
	return state.BacklogStarts
}

// revokedGrants identifies the ACL that a write of this cluster has replaced by one that lacks some of its grants.
type revokedGrants struct {
	Version object.Version // Of that write.
	Hashes  stateHashes    // Only those of the grants and the MD5.
}

// getRevoked accepts a nil s.
func (s *replacedState) getRevoked() []revokedGrants {
	if s == nil {
		return nil
	}
	return s.Revoked
}

// deriveRevokedGrants returns replacedState.Revoked for record, which is about to replace row. A tombstone
// keeps them for the next upload. The removal of a version passes them to the version that it uncovers.
func (tx *transaction) deriveRevokedGrants(row *recordRow, record *object.Record) ([]revokedGrants, error) {
	previous, revoked := &row.Record, row.Replaced.getRevoked()
	mayRevoke := tx.clusterVersion >= release.VersionSettledKeys && previous.ACL.Grants.IsShared(previous.Content.Owner)
	if isPurged := previous.Content.Version != row.storedVersion; (len(revoked) == 0 && !mayRevoke) || isPurged || !row.key.IsObjectOrVersion() {
		return nil, nil
	}
	if mayRevoke && previous.HasContent() && !slices.Equal(previous.ACL.Grants, record.ACL.Grants) && !previous.ACL.Grants.IsSubsetOf(record.ACL.Grants, previous.Content.Owner) {
		hashes := hashACL(previous)
		hashes.MD5 = hashMD5(&previous.Content)
		revoked = append(slices.Clip(revoked), revokedGrants{Version: tx.state.Version, Hashes: hashes})
	}
	revoked = tx.selectRevokedGrants(revoked, record)
	removesVersion := tx.clusterVersion >= release.VersionSettledKeys && previous.IsVisible() && !record.IsVisible() && mayCoverVersions(row.key, previous)
	if removesVersion && len(revoked) > 0 {
		return revoked, tx.passRevokedGrants(row, revoked)
	}
	return revoked, nil
}

// selectRevokedGrants returns the first distinct ones of revoked that record lacks, and whose write may be unshipped or was so when its epoch ended.
func (tx *transaction) selectRevokedGrants(revoked []revokedGrants, record *object.Record) (selected []revokedGrants) {
	start, hasBacklog := tx.state.findBacklogStart()
	for _, candidate := range revoked {
		mayBeUnshipped := (hasBacklog && !start.After(candidate.Version)) || tx.state.wasUnshipped(1, candidate.Version)
		isRepeated := slices.ContainsFunc(selected, func(other revokedGrants) bool {
			return other.Version.Epoch == candidate.Version.Epoch && other.Hashes.isEqual(candidate.Hashes)
		})
		if mayBeUnshipped && !isRepeated && len(selected) < maxReplacedStateCount && !candidate.Hashes.matchesGrants(record.ACL.Grants) {
			selected = append(selected, candidate)
		}
	}
	return selected
}

// passRevokedGrants adds revoked to the version that becomes current when that in row is removed, if any.
func (tx *transaction) passRevokedGrants(row *recordRow, revoked []revokedGrants) error {
	position, err := tx.findHighestOtherVersion(row)
	if err != nil || position == (object.VersionID{}) || position.Compare(row.Record.GetPosition()) > 0 {
		return err
	}
	var successor recordRow
	if err := tx.loadVersionAt(&successor, row.key.GetObjectKey(), position); err != nil {
		return err
	}
	successor.Replaced = successor.Replaced.withRevoked(tx.selectRevokedGrants(slices.Concat(successor.Replaced.getRevoked(), revoked), &successor.Record))
	tx.setRow(successor.rowKey, &successor.storedRecord, successor.body)
	return nil
}

// withRevoked returns s, which may be nil, with Revoked set. It does not modify s.
func (s *replacedState) withRevoked(revoked []revokedGrants) *replacedState {
	switch {
	case len(revoked) == 0 && len(s.getRevoked()) == 0:
		return s
	case s != nil && s.Time != 0:
		changed := *s
		changed.Revoked = revoked
		return &changed
	case len(revoked) == 0:
		return nil
	}
	return &replacedState{Revoked: revoked}
}
