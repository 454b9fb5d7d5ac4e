package auth

import (
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

// IsAllowed reports whether user, which is empty if anonymous, holds all of
// permission on a bucket or object with the given owner and grants. An owner
// always has full control.
func IsAllowed(user, owner object.UserID, grants []object.Grant, permission object.Permission) bool {
	isAuthenticated := user != ""
	if isAuthenticated && user == owner {
		return true
	}
	var held object.Permission
	for _, grant := range grants {
		if grant.Grantee == object.AllUsers || (isAuthenticated && (grant.Grantee == user || grant.Grantee == object.AuthenticatedUsers)) {
			held |= grant.Permission
		}
	}
	return held&permission == permission
}

// ExpandCannedACL returns the grants that a canned ACL adds to the owner's.
func ExpandCannedACL(name string, bucketOwner object.UserID) ([]object.Grant, error) {
	switch name {
	case "private":
		return nil, nil
	case "public-read":
		return []object.Grant{{Grantee: object.AllUsers, Permission: object.PermissionRead}}, nil
	case "public-read-write":
		return []object.Grant{{Grantee: object.AllUsers, Permission: object.PermissionRead | object.PermissionWrite}}, nil
	case "authenticated-read":
		return []object.Grant{{Grantee: object.AuthenticatedUsers, Permission: object.PermissionRead}}, nil
	case "bucket-owner-read":
		return []object.Grant{{Grantee: bucketOwner, Permission: object.PermissionRead}}, nil
	case "bucket-owner-full-control":
		return []object.Grant{{Grantee: bucketOwner, Permission: object.PermissionFullControl}}, nil
	case "aws-exec-read", "log-delivery-write":
		return nil, s3error.New(s3error.NotImplemented, "The canned ACL %s is not implemented.", name)
	}
	return nil, s3error.New(s3error.InvalidArgument, "%q is not a canned ACL.", name)
}
