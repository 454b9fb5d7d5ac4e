package object

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tinylib/msgp/msgp"
)

//msgp:ignore ACL
//msgp:vartuple Grant

// ACL holds the grants beyond the owner's implicit full control.
type ACL struct {
	Version Version
	Grants  Grants
	// Delegation is nil unless a write of an older epoch can cancel this one. It is immutable.
	Delegation *Delegation
	// Origin is zero unless a self-copy has inherited Grants. It is then the version of the write that set them, and Delegation is nil.
	Origin Version
	// ResetGrants is empty unless a self-copy of an unsettled key has made the object private. It then has
	// the grants that the copy removed, which give no access. It is immutable, and needs cluster version 4.
	ResetGrants Grants
}

// GetOrigin returns the version of the write that set the grants of a.
func (a *ACL) GetOrigin() Version { return cmp.Or(a.Origin, a.Version) }

// Grants is the value of an ACL.
type Grants []Grant

// Grant gives a permission to a user or a group.
type Grant struct {
	Grantee    UserID
	Permission Permission
}

// Groups that a grant can name. No user ID contains a colon.
const (
	AllUsers           UserID = "group:AllUsers"
	AuthenticatedUsers UserID = "group:AuthenticatedUsers"
)

// IsPublic reports whether the grantee is a group.
func (g Grant) IsPublic() bool { return g.Grantee == AllUsers || g.Grantee == AuthenticatedUsers }

// Permission is a set of S3 ACL permissions.
type Permission uint8

// The S3 ACL permissions.
const (
	PermissionRead Permission = 1 << iota
	PermissionWrite
	PermissionReadACL
	PermissionWriteACL
	PermissionFullControl = PermissionRead | PermissionWrite | PermissionReadACL | PermissionWriteACL
)

// ListNames returns S3's names of the permissions.
func (p Permission) ListNames() (names []string) {
	if p == PermissionFullControl {
		return []string{"FULL_CONTROL"}
	}
	for index, name := range [...]string{"READ", "WRITE", "READ_ACP", "WRITE_ACP"} {
		if p&(1<<index) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// CollectPermissions returns the permissions that g gives to each grantee but owner.
func (g Grants) CollectPermissions(owner UserID) map[UserID]Permission {
	permissions := map[UserID]Permission{}
	for _, grant := range g {
		permissions[grant.Grantee] |= grant.Permission
	}
	delete(permissions, owner)
	return permissions
}

// Restates reports whether g gives anyone but owner a permission, and gives the same ones as current.
func (g Grants) Restates(current Grants, owner UserID) bool {
	requested := g.CollectPermissions(owner)
	return len(requested) > 0 && maps.Equal(requested, current.CollectPermissions(owner))
}

// IsShared reports whether g gives anyone but owner a permission.
func (g Grants) IsShared(owner UserID) bool {
	return slices.ContainsFunc(g, func(grant Grant) bool { return grant.Grantee != owner })
}

// IsSubsetOf reports whether limit gives every permission that g gives to anyone but owner.
func (g Grants) IsSubsetOf(limit Grants, owner UserID) bool {
	allowed := limit.CollectPermissions(owner)
	return !slices.ContainsFunc(g, func(grant Grant) bool { return grant.Grantee != owner && grant.Permission&^allowed[grant.Grantee] != 0 })
}

// IntersectGrants returns the permissions of grants that limit gives to the same grantees.
func IntersectGrants(grants, limit Grants) Grants {
	var common Grants
	for _, grant := range grants {
		var allowed Permission
		for _, other := range limit {
			if other.Grantee == grant.Grantee {
				allowed |= other.Permission
			}
		}
		if grant.Permission&^allowed == 0 {
			common = append(common, grant)
			continue
		}
		// S3 has a name only for a single permission and for all four.
		for permission := PermissionRead; permission <= PermissionWriteACL; permission <<= 1 {
			if grant.Permission&allowed&permission != 0 {
				common = append(common, Grant{Grantee: grant.Grantee, Permission: permission})
			}
		}
	}
	return common
}

// An ACL is encoded as an array of its fields, up to the last that is set. A generated codec would neither omit the others nor reset them.
const (
	plainACLLength     = 2
	delegatedACLLength = 3
	inheritedACLLength = 4
	resetACLLength     = 5
)

func (a *ACL) getEncodedLength() uint32 {
	switch {
	case len(a.ResetGrants) > 0:
		return resetACLLength
	case a.Delegation != nil:
		return delegatedACLLength
	case a.Origin != Version{}:
		return inheritedACLLength
	}
	return plainACLLength
}

// MarshalMsg implements msgp.Marshaler.
func (a *ACL) MarshalMsg(data []byte) (_ []byte, err error) {
	length := a.getEncodedLength()
	data, err = a.Version.MarshalMsg(msgp.AppendArrayHeader(data, length))
	if err == nil {
		data, err = a.Grants.MarshalMsg(data)
	}
	if err == nil && a.Delegation != nil {
		data, err = a.Delegation.MarshalMsg(data)
	} else if err == nil && length > delegatedACLLength {
		data = msgp.AppendNil(data)
	}
	if err == nil && length >= inheritedACLLength {
		data, err = a.Origin.MarshalMsg(data)
	}
	if err == nil && length == resetACLLength {
		data, err = a.ResetGrants.MarshalMsg(data)
	}
	return data, err
}

// UnmarshalMsg implements msgp.Unmarshaler. It reuses the memory of Grants.
func (a *ACL) UnmarshalMsg(data []byte) ([]byte, error) {
	a.Delegation, a.Origin, a.ResetGrants = nil, Version{}, nil
	length, data, err := msgp.ReadArrayHeaderBytes(data)
	if err == nil && (length < plainACLLength || length > resetACLLength) {
		err = msgp.ArrayError{Wanted: plainACLLength, Got: length}
	}
	if err == nil {
		data, err = a.Version.UnmarshalMsg(data)
	}
	if err == nil {
		data, err = a.Grants.UnmarshalMsg(data)
	}
	if err == nil && length > delegatedACLLength && msgp.IsNil(data) {
		data, err = msgp.ReadNilBytes(data)
	} else if err == nil && length >= delegatedACLLength {
		a.Delegation = new(Delegation)
		data, err = a.Delegation.UnmarshalMsg(data)
	}
	if err == nil && length >= inheritedACLLength {
		data, err = a.Origin.UnmarshalMsg(data)
	}
	if err == nil && length == resetACLLength {
		data, err = a.ResetGrants.UnmarshalMsg(data)
	}
	return data, err
}

// Msgsize implements msgp.Sizer.
func (a *ACL) Msgsize() int {
	size := 1 + msgp.NilSize + a.Version.Msgsize() + a.Origin.Msgsize() + a.Grants.Msgsize() + a.ResetGrants.Msgsize()
	if a.Delegation != nil {
		size += a.Delegation.Msgsize()
	}
	return size
}
