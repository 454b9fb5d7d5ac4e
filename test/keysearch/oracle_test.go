package keysearch

import (
	"fmt"
	"iter"
	"slices"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// The oracle is a single store that runs the committed writes in version order. It shares no logic
// with the product. Each place where the design departs from plain S3 is marked "Exception".

// acl is the set of grants beyond the owner's.
type acl uint8

const (
	aclPrivate acl = 0
	aclPublic  acl = 1 // Anyone may read.
	aclGuest   acl = 2 // The guest has FULL_CONTROL.
)

func (a acl) String() string { return [...]string{"private", "public", "guest", "public+guest"}[a] }

// version is an object version or a delete marker.
type version struct {
	id                  object.VersionID
	isMarker            bool
	body, headers, tags int // The label of the write that set each, or zero.
	acl                 acl
	alternativeTags     uint64 // Has a bit for the label of each other tag set that a policy must accept.

	// Comparisons ignore the remaining fields.
	aclVersion     object.Version    // Of the write that set acl, or that added the marker.
	tagEdits       []*committedWrite // Every edit of tags, oldest first.
	origin         int               // The label of the upload, or of the last self-copy outside a drain.
	digest         int               // The label in the digest header that a cluster shows, or zero.
	hasResetGrants bool              // The record that a cluster shows has object.ACL.ResetGrants.
	isACLCancelled bool
	isACLFromCopy  bool // aclVersion is that of a self-copy.
	isPurged       bool
	isRemoved      bool // It only keeps its position in the oracle.
}

func (v version) isPublic() bool { return v.acl&aclPublic != 0 }

// hasSameContent distinguishes the successive null versions too.
func (v version) hasSameContent(other version) bool { return v.id == other.id && v.body == other.body }

func (v version) isEqual(expected version) bool {
	return v.hasSameContent(expected) && v.headers == expected.headers && v.tags == expected.tags && v.alternativeTags == expected.alternativeTags && v.acl == expected.acl
}

func (v version) String() string {
	id := v.id.Version.String()
	if v.id == object.NullVersionID {
		id = "null"
	}
	if v.isMarker {
		return "{" + id + " marker}"
	}
	return fmt.Sprintf("{%s body=%d headers=%d tags=%d alternativeTags=%b %s}", id, v.body, v.headers, v.tags, v.alternativeTags, v.acl)
}

// versionList holds the versions of the key, newest first.
type versionList []version

// findIndex returns the index of the version that id selects, or -1.
func (l versionList) findIndex(id object.VersionID) int {
	return slices.IndexFunc(l, func(v version) bool { return !v.isRemoved && (v.id == id || id == object.CurrentVersionID) })
}

// getVersion returns the version that id selects, or the zero version if that is missing or a marker.
func (l versionList) getVersion(id object.VersionID) version {
	if index := l.findIndex(id); index >= 0 && !l[index].isMarker {
		return l[index]
	}
	return version{}
}

// committedWrite is an acknowledged request.
type committedWrite struct {
	*step
	label      int // Its position in version order, from 1.
	site       topology.Site
	versioning control.VersioningStatus // As the cluster believed it to be.
	version    object.Version
	namedID    object.VersionID // Of the request.
	addedID    object.VersionID // Of the response.
	found      version          // What namedID selected on the cluster, which may have been stale.

	epoch                           object.Epoch
	mayHaveVersions, mayBeUnsettled bool
	hasUndrainedEpoch               bool
	derivesTarget                   bool // It is an edit in a strict, versioned bucket.
	wasShippedInEpoch               bool // A complete drain has followed it within its epoch.
	// reset is the self-copy that made a shared object private, if this write is that copy, repeats it, or restates the grants that it removed.
	reset *committedWrite
	// The found ACL, or the found tags, are those of a write of this epoch with derivesTarget, which found the same version.
	hasFoundStrictACL, hasFoundStrictTags bool
	losesGrants                           bool // See describeCommittedCopy.
}

type singleStore struct {
	versions  versionList
	resetACLs map[*committedWrite]acl // Of the current version before each reset.
}

// runSingleStore returns the versions that result from writes.
func runSingleStore(writes iter.Seq[*committedWrite]) versionList {
	s := singleStore{resetACLs: map[*committedWrite]acl{}}
	for w := range writes {
		s.applyWrite(w)
	}
	return slices.DeleteFunc(s.versions, func(v version) bool { return v.isRemoved })
}

func (s *singleStore) applyWrite(w *committedWrite) {
	id := object.NullVersionID
	if w.versioning == control.VersioningEnabled {
		id = w.addedID
	}
	if w.reset == w {
		s.resetACLs[w] = s.versions.getVersion(object.CurrentVersionID).acl
	}
	if w.restatesReset() && w.reset.epoch == w.epoch { // Exception: it restores only the grants that the self-copy removed here.
		restricted := *w
		restricted.step = new(*w.step)
		restricted.acl &= s.resetACLs[w.reset]
		w = &restricted
	}
	switch w.action {
	case actionPut:
		s.insertVersion(0, id, version{body: w.label, origin: w.label, acl: w.acl, aclVersion: w.version})
	case actionDelete:
		s.applyDelete(w, id)
	case actionPurge:
		for index := range s.versions {
			s.versions[index].isRemoved, s.versions[index].isPurged = true, true
		}
	case actionCopy:
		s.applySelfCopy(w)
	default:
		s.applyEdit(w, s.findVersion(w.found))
	}
}

func (s *singleStore) applyDelete(w *committedWrite, markerID object.VersionID) {
	if w.namedID != object.CurrentVersionID {
		s.removeVersion(w.namedID)
		return
	}
	// Exception: an unversioned delete is a null delete marker if a version lies beneath it.
	if s.removeVersion(markerID); w.versioning != "" || s.versions.findIndex(object.CurrentVersionID) >= 0 {
		s.insertVersion(0, markerID, version{isMarker: true, aclVersion: w.version})
	}
}

// findVersion returns the index of found, even if it has been removed, or else the index beneath all versions.
func (s *singleStore) findVersion(found version) int {
	isFound := func(v version) bool {
		return v.hasSameContent(found) && (!v.isMarker || v.aclVersion == found.aclVersion)
	}
	if index := slices.IndexFunc(s.versions, isFound); index >= 0 {
		return index
	}
	return len(s.versions)
}

func (s *singleStore) insertVersion(index int, id object.VersionID, added version) {
	if added.id = id; id == object.NullVersionID {
		s.removeVersion(id)
	}
	s.versions = slices.Insert(s.versions, index, added)
}

func (s *singleStore) removeVersion(id object.VersionID) {
	if index := s.versions.findIndex(id); index >= 0 {
		s.versions[index].isRemoved = true
	}
}

// applySelfCopy is an exception: the copy has the bytes that the cluster found, sorts directly
// above them and edits the key. A copy that would replace its source is only an edit.
func (s *singleStore) applySelfCopy(w *committedWrite) {
	sourceIndex := s.findVersion(w.found)
	index, allowedGrants := sourceIndex, aclPublic|aclGuest
	if w.versioning == control.VersioningEnabled || w.found.id != w.addedID {
		added := w.found
		if index < len(s.versions) {
			added = s.versions[index]
		}
		if added.isRemoved { // The removal may have overwritten edits that never shipped.
			added.isRemoved, added.tags, added.alternativeTags, added.acl = added.isPurged, w.found.tags, w.found.alternativeTags, aclPrivate
		}
		mayBeStale := w.addedID.Source != object.Version{}
		if !mayBeStale && index == s.versions.findIndex(object.CurrentVersionID) {
			index = 0
		}
		for mayBeStale && index > 0 && s.versions[index-1].id.Source == w.addedID.Source {
			index-- // The copies of one upload keep their order.
		}
		if sibling := s.versions[index:sourceIndex].findIndex(object.CurrentVersionID); mayBeStale && sibling >= 0 {
			added.inheritFromSibling(s.versions[index+sibling], s.versions[min(sourceIndex, len(s.versions)-1)])
			if w.isDated { // Exception: the sibling has another date, so the copy adds no grant to it.
				allowedGrants = s.versions[index+sibling].acl
			}
			if w.replacesTags { // Exception: nor does it replace the sibling's tags.
				added.setUndecidedTags(s.versions[index+sibling], version{tags: w.label})
			}
		} else if w.replacesTags {
			added.tags, added.alternativeTags = w.label, 0
		}
		if mayBeStale && w.hasFoundStrictTags && !w.replacesTags {
			added.tags, added.alternativeTags = w.found.tags, 0
		}
		if !mayBeStale {
			added.origin, added.aclVersion = w.label, w.version
		}
		added.isACLCancelled = false // No edit of the copy has been cancelled.
		s.insertVersion(index, w.addedID, added)
		s.restrictVersions(index+1, sourceIndex+1, w)
	}
	if s.applyEdit(w, index); index < len(s.versions) && s.versions[index].acl&^allowedGrants != 0 {
		s.versions[index].acl &= allowedGrants
	}
}

// setUndecidedTags gives v the tags of shown, and every other tag set of shown and other as an alternative.
func (v *version) setUndecidedTags(shown, other version) {
	v.tags, v.alternativeTags = shown.tags, (shown.alternativeTags|other.alternativeTags|1<<other.tags)&^(1<<shown.tags)
}

// inheritFromSibling gives a self-copy of source the tags and the ACL of a later copy that its cluster had not seen.
func (v *version) inheritFromSibling(sibling, source version) {
	siblingEpoch := sibling.id.Version.Epoch
	v.tags, v.alternativeTags, v.tagEdits = sibling.tags, sibling.alternativeTags, sibling.tagEdits
	// Exception: the owner's later tag edit of the source holds too. If it depended on the source's date, or the guest has
	// overwritten it, the copy shows the tags of the sibling, and has those of the source as an alternative.
	for _, edit := range source.tagEdits {
		isLater := edit.version.Epoch > siblingEpoch && !slices.ContainsFunc(sibling.tagEdits, func(other *committedWrite) bool { return other.label >= edit.label })
		if isLater && !source.isRemoved && edit.user != guestName {
			if v.tags, v.alternativeTags, v.tagEdits = source.tags, source.alternativeTags, source.tagEdits; source.tags != edit.label || edit.isDated {
				v.setUndecidedTags(sibling, source)
			}
		}
	}
	grants := sibling.acl
	if source.isRemoved || source.aclVersion.Epoch > siblingEpoch {
		grants &= v.acl // Exception: an edit of the source alone removes grants too. It adds none.
	}
	v.acl, v.aclVersion, v.isACLFromCopy = grants, sibling.aclVersion, sibling.isACLFromCopy
}

// applyEdit applies an edit that found the version at foundIndex.
func (s *singleStore) applyEdit(w *committedWrite, foundIndex int) {
	// A cut from before the found version was added does not show which one the edit targets.
	precedesFound := foundIndex == len(s.versions) && w.found.id != object.VersionID{}
	if targetIndex := s.versions.findIndex(object.CurrentVersionID); w.derivesTarget && !precedesFound && targetIndex >= 0 {
		s.editVersion(targetIndex, w)
		s.restrictVersions(targetIndex+1, min(foundIndex+1, len(s.versions)), w) // Exception: a revocation reaches the found version.
		return
	}
	// Exception: the found version changes too, and those between it and the target lose what the edit does not grant.
	s.editVersion(foundIndex, w)
	targetIndex := s.versions.findIndex(object.CurrentVersionID)
	if w.namedID != object.CurrentVersionID || precedesFound || targetIndex < 0 || targetIndex == foundIndex {
		return
	}
	// Exception: the target did not authorize the guest, and has another date. A bound edit grants nothing on another upload.
	isOtherUpload := foundIndex < len(s.versions) && s.versions[targetIndex].origin != s.versions[foundIndex].origin
	if w.isDated || (w.isBound && w.setsACL() && isOtherUpload) || (w.user == guestName && (w.versioning != "" || w.isBound || w.action == actionSetTags)) {
		if target := &s.versions[targetIndex]; w.action == actionCopy && !w.isDated && w.matchesVersion(*target) {
			target.headers = w.label
		}
		s.restrictVersions(targetIndex, targetIndex+1, w)
	} else if target := s.versions[targetIndex]; w.matchesVersion(target) {
		if s.editVersion(targetIndex, w); w.restatesDigest() { // Exception: such headers stay with the bytes that they describe.
			s.versions[targetIndex].headers = target.headers
		}
	}
	s.restrictVersions(targetIndex+1, foundIndex, w)
}

// matchesVersion reports whether w has no condition, or v has the ETag that it found. Exception: a new null version cancels it.
func (w *committedWrite) matchesVersion(v version) bool {
	return !w.isBound || (v.body == w.found.body && (v.id != object.NullVersionID || w.found.id != object.NullVersionID))
}

// restrictVersions removes from the versions in [first, end) what w does not grant.
func (s *singleStore) restrictVersions(first, end int, w *committedWrite) {
	for index := first; index < end && w.setsACL(); index++ {
		if v := &s.versions[index]; v.acl&^w.acl != 0 && w.matchesVersion(*v) {
			v.acl, v.aclVersion, v.isACLFromCopy = v.acl&w.acl, w.version, w.action == actionCopy
		}
	}
}

// setsACL holds an exception: a self-copy that restates the grants which it found does not grant them again.
// Nor does one that restates those which the drain has just replaced. It does if a strict edit of its epoch gave them.
func (w *committedWrite) setsACL() bool {
	adoptsGrants := w.hasFoundStrictACL && w.addedID.Source != object.Version{}
	return w.action == actionSetACL || (w.action == actionCopy && !w.losesGrants && (w.acl == aclPrivate || w.acl != w.found.acl || adoptsGrants))
}

// hasSameACL reports whether v, a version in the oracle, still has the ACL of found, which a cluster showed.
func (v version) hasSameACL(found version) bool {
	if !v.hasSameContent(found) {
		return false
	}
	isFromKeyEdit := v.isACLFromCopy && v.aclVersion == found.aclVersion.GetPrevious()
	return (v.aclVersion == found.aclVersion || isFromKeyEdit) && v.acl == found.acl && v.isACLCancelled == found.isACLCancelled
}

func (s *singleStore) editVersion(index int, w *committedWrite) {
	if index == len(s.versions) || s.versions[index].isMarker {
		return
	}
	edited := &s.versions[index]
	if w.action == actionSetTags {
		edited.tags, edited.alternativeTags, edited.tagEdits = w.label, 0, append(slices.Clip(edited.tagEdits), w)
	}
	if w.action == actionCopy {
		edited.headers = w.label
	}
	if !w.setsACL() {
		return
	}
	// Exception: the guest's edit only removes grants, unless the ACL that authorized it is still in force.
	edited.isACLCancelled = w.user == guestName && !edited.hasSameACL(w.found)
	if edited.aclVersion, edited.isACLFromCopy = w.version, w.action == actionCopy; edited.isACLCancelled {
		edited.acl &= w.acl
	} else {
		edited.acl = w.acl
	}
}
