package object

import (
	"slices"
	"strings"
)

//msgp:vartuple AccessLimit

// AccessLimit holds what authorization reads from a record. A version that is shown
// while a later one lacks its body permits an access only if each of its limits does too.
type AccessLimit struct {
	Owner  UserID // Empty stands for the owner of the bucket.
	Grants Grants
	Tags   Tags // Only Values and Alternatives are set.
	// AreTagsUnknown makes a condition on the tags match every Deny statement and no Allow statement.
	AreTagsUnknown bool
	// UnknownTagNames does the same for these names alone, in any case. It is sorted, and Tags has none of them.
	UnknownTagNames []string
}

// maxUnknownTagNames bounds the size of a limit. With more, all tags are unknown.
const maxUnknownTagNames = 32

// IsTagUnknown reports whether unknownNames, the UnknownTagNames of a limit, covers name. The empty name covers all.
func IsTagUnknown(unknownNames []string, name string) bool {
	return slices.ContainsFunc(unknownNames, func(unknown string) bool { return unknown == "" || strings.EqualFold(unknown, name) })
}

func (l *AccessLimit) hasSameTags(other *AccessLimit) bool {
	return l.Tags.HasSameValues(&other.Tags) && slices.Equal(l.UnknownTagNames, other.UnknownTagNames)
}

// GetAccess returns the limit that permits what r permits. It shares memory with r.
func (r *Record) GetAccess() AccessLimit {
	return AccessLimit{Owner: r.Content.Owner, Grants: r.ACL.Grants, Tags: Tags{Values: r.Tags.Values, Alternatives: r.Tags.Alternatives}}
}

// GetLastCurrentAccess returns a limit that permits no access by a tag that r refused when it was last the current version.
// It has the present grants.
func (r *Record) GetLastCurrentAccess() AccessLimit {
	access := r.GetAccess()
	earlier := access
	earlier.UnknownTagNames, earlier.AreTagsUnknown = r.Tags.ChangedNames, !r.HasContent() || slices.Contains(r.Tags.ChangedNames, "")
	return access.Intersect(&earlier)
}

// ListChangedTagNames returns Tags.ChangedNames for an edit that gives r, which is not the current version, the tags values.
func (r *Record) ListChangedTagNames(values []Pair) []string {
	earlier := r.GetLastCurrentAccess()
	common := earlier.Intersect(&AccessLimit{Tags: Tags{Values: values}})
	if common.AreTagsUnknown {
		return []string{""}
	}
	return common.UnknownTagNames
}

// Restricts reports whether some bucket could permit an access under other and refuse it under l.
func (l *AccessLimit) Restricts(other *AccessLimit) bool {
	restrictsTags := !other.AreTagsUnknown && (l.AreTagsUnknown || !l.hasSameTags(other))
	restrictsGrants := !slices.Equal(IntersectGrants(other.Grants, l.Grants), other.Grants)
	return l.Owner != other.Owner || restrictsTags || restrictsGrants
}

// Intersect returns a limit that permits no access that l or other refuses.
func (l *AccessLimit) Intersect(other *AccessLimit) AccessLimit {
	common := AccessLimit{Grants: IntersectGrants(l.Grants, other.Grants)}
	if l.Owner == other.Owner {
		common.Owner = l.Owner
	}
	if common.AreTagsUnknown = l.AreTagsUnknown || other.AreTagsUnknown; common.AreTagsUnknown {
		return common
	}
	if l.hasSameTags(other) {
		common.Tags, common.UnknownTagNames = l.Tags, l.UnknownTagNames
		return common
	}
	names := l.listDifferentTagNames(other)
	if common.AreTagsUnknown = len(names) > maxUnknownTagNames; !common.AreTagsUnknown {
		common.UnknownTagNames = names
		common.Tags.Values = slices.DeleteFunc(slices.Clone(l.Tags.Values), func(tag Pair) bool { return IsTagUnknown(names, tag.Name) })
	}
	return common
}

// listDifferentTagNames returns the sorted names that are unknown in l or other, or on which any two of their tag sets differ.
func (l *AccessLimit) listDifferentTagNames(other *AccessLimit) []string {
	names := slices.Concat(l.UnknownTagNames, other.UnknownTagNames)
	for _, values := range slices.Concat([][]Pair{l.Tags.Values, other.Tags.Values}, l.Tags.Alternatives, other.Tags.Alternatives) {
		for _, tag := range values {
			isCommon := l.Tags.ContainsTag(tag) && other.Tags.ContainsTag(tag)
			if !isCommon && !IsTagUnknown(names, tag.Name) {
				names = append(names, tag.Name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
