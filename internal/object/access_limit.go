package object

import "slices"

//msgp:vartuple AccessLimit

// AccessLimit holds what authorization reads from a record. A version that is shown
// while a later one lacks its body permits an access only if each of its limits does too.
type AccessLimit struct {
	Owner  UserID // Empty stands for the owner of the bucket.
	Grants Grants
	Tags   Tags // Only Values and Alternatives are set.
	// AreTagsUnknown makes a condition on the tags match every Deny statement and no Allow statement.
	AreTagsUnknown bool
}

// GetAccess returns the limit that permits what r permits. It shares memory with r.
func (r *Record) GetAccess() AccessLimit {
	return AccessLimit{Owner: r.Content.Owner, Grants: r.ACL.Grants, Tags: Tags{Values: r.Tags.Values, Alternatives: r.Tags.Alternatives}}
}

// Restricts reports whether some bucket could permit an access under other and refuse it under l.
func (l *AccessLimit) Restricts(other *AccessLimit) bool {
	restrictsTags := !other.AreTagsUnknown && (l.AreTagsUnknown || !l.Tags.HasSameValues(&other.Tags))
	restrictsGrants := !slices.Equal(IntersectGrants(other.Grants, l.Grants), other.Grants)
	return l.Owner != other.Owner || restrictsTags || restrictsGrants
}

// Intersect returns a limit that permits no access that l or other refuses.
func (l *AccessLimit) Intersect(other *AccessLimit) AccessLimit {
	common := AccessLimit{Grants: IntersectGrants(l.Grants, other.Grants)}
	if l.Owner == other.Owner {
		common.Owner = l.Owner
	}
	common.AreTagsUnknown = l.AreTagsUnknown || other.AreTagsUnknown || !l.Tags.HasSameValues(&other.Tags)
	if !common.AreTagsUnknown {
		common.Tags = l.Tags
	}
	return common
}
