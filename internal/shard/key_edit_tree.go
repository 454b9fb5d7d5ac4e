package shard

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:ignore editTree positionRange

// editTree is a segment tree over the key edits of one object, whose targets must be final.
// It lets a version skip each range of edits for which keyEdit.findChange would return no register.
type editTree struct {
	edits       keyEdits // Of this subtree.
	left, right *editTree

	targets      positionRange // Without those that have their edit in their own row.
	aclFound     positionRange // The positions that the edits of the ACL found.
	commonGrants object.Grants // The permissions that all of those edits grant.
}

// positionRange is a closed interval. The zero value is empty.
type positionRange struct {
	lowest, highest object.VersionID
	isSet           bool
}

func (r positionRange) computeUnion(other positionRange) positionRange {
	if !r.isSet {
		return other
	}
	if other.isSet && other.lowest.Compare(r.lowest) < 0 {
		r.lowest = other.lowest
	}
	if other.isSet && other.highest.Compare(r.highest) > 0 {
		r.highest = other.highest
	}
	return r
}

func buildEditTree(edits keyEdits) *editTree {
	t := &editTree{edits: edits}
	switch len(edits) {
	case 0:
	case 1:
		edit := edits[0]
		t.targets = positionRange{lowest: edit.target, highest: edit.target, isSet: !edit.IsStoredAt(edit.target)}
		t.aclFound = positionRange{lowest: edit.Found, highest: edit.Found, isSet: edit.record.ACL.Version == edit.Version}
		t.commonGrants = edit.record.ACL.Grants
	default:
		left, right := buildEditTree(edits[:len(edits)/2]), buildEditTree(edits[len(edits)/2:])
		t.left, t.right = left, right
		t.targets, t.aclFound = left.targets.computeUnion(right.targets), left.aclFound.computeUnion(right.aclFound)
		if t.commonGrants = left.commonGrants; !left.aclFound.isSet {
			t.commonGrants = right.commonGrants
		} else if right.aclFound.isSet {
			t.commonGrants = object.IntersectGrants(left.commonGrants, right.commonGrants)
		}
	}
	return t
}

// applyEdits applies t.edits[start:end] in order to version, which is at position. The bounds may lie outside of t.edits.
func (t *editTree) applyEdits(version *object.Record, position object.VersionID, start, end int) {
	switch {
	case max(start, 0) >= min(end, len(t.edits)):
	case len(t.edits) == 1:
		t.edits[0].applyTo(version, position)
	case t.mayChangeVersion(version, position):
		t.left.applyEdits(version, position, start, end)
		t.right.applyEdits(version, position, start-len(t.left.edits), end-len(t.left.edits))
	}
}

// mayChangeVersion reports false only if no edit of t changes version, which is at position.
func (t *editTree) mayChangeVersion(version *object.Record, position object.VersionID) bool {
	switch {
	case position.Version.After(t.edits[len(t.edits)-1].Version):
		return false
	case !t.edits[0].Version.GetPrevious().After(position.Version): // It may be the self-copy of an edit.
		return true
	case t.targets.isSet && position.Compare(t.targets.lowest) >= 0 && position.Compare(t.targets.highest) <= 0:
		return true
	case !t.aclFound.isSet || position.Compare(t.aclFound.lowest) < 0:
		return false
	}
	delegation := version.ACL.Delegation
	return t.restrictsGrants(version.ACL.Grants) || (delegation != nil && t.restrictsGrants(delegation.Base.Grants))
}

func (t *editTree) restrictsGrants(grants object.Grants) bool {
	return !slices.Equal(grants, t.commonGrants) && !slices.Equal(grants, object.IntersectGrants(grants, t.commonGrants))
}
