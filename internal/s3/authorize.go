package s3

import (
	"errors"

	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/auth"
)

// authorizeBucket resolves r.bucket and applies the operation's accessRule.
func (r *request) authorizeBucket() (err error) {
	access := r.operation.access
	if r.identity.User == "" && (access == needsUser || access == needsUserWithWrite) {
		return errAccessDenied
	}
	if access == needsUser {
		return nil
	}
	if r.bucket, err = r.server.gateway.ResolveBucket(r.server.ctx, r.bucketName); err != nil {
		return err
	}
	r.bucket.AccessKeyID, r.bucket.Authorizer, r.bucket.Pulls = r.identity.AccessKeyID, r, &r.pulls
	isAllowed := access == checkedByHandler || r.isBucketOwner() ||
		access != needsBucketOwner && r.hasBucketPermission(r.bucket, access.getBucketPermission())
	if !isAllowed {
		return errAccessDenied
	}
	return checkExpectedOwner(r.Headers, expectedOwnerHeader, r.bucket)
}

// CheckBucketACL implements gateway.Authorizer.
func (r *request) CheckBucketACL(current gateway.Bucket) error {
	permission := r.operation.access.getBucketPermission()
	if r.operation.name == "PostObject" {
		permission = object.PermissionWrite
	}
	if permission != 0 && !r.hasBucketPermission(current, permission) {
		return errAccessDenied
	}
	return nil
}

func checkExpectedOwner(headers auth.Fields, name string, bucket gateway.Bucket) error {
	if expected, found := headers.Lookup(name); found && object.UserID(expected) != bucket.Owner {
		return errAccessDenied
	}
	return nil
}

func (r *request) isBucketOwner() bool { return r.identity.User == r.bucket.Owner }

// mayRemoveVersions reports whether the user may delete for good. As in Amazon S3, WRITE on a versioned bucket does not allow that.
func (r *request) mayRemoveVersions() bool { return !r.bucket.IsVersioned() || r.isBucketOwner() }

func (r *request) hasBucketPermission(bucket gateway.Bucket, permission object.Permission) bool {
	return auth.IsAllowed(r.identity.User, bucket.Owner, bucket.Grants, permission)
}

// hasObjectPermission gives the owner of a bucket full control of its objects.
func (r *request) hasObjectPermission(bucket gateway.Bucket, record *object.Record, permission object.Permission) bool {
	return r.identity.User == bucket.Owner || auth.IsAllowed(r.identity.User, record.Content.Owner, record.ACL.Grants, permission)
}

// hideMissingKey reveals that a key does not exist only to those who may list the bucket.
func (r *request) hideMissingKey(bucket gateway.Bucket, err error) error {
	if errors.Is(err, gateway.ErrNoSuchKey) && !r.hasBucketPermission(bucket, object.PermissionRead) {
		return errAccessDenied
	}
	return err
}

// readRecord returns the record of the request's object if the user holds permission on it.
func (r *request) readRecord(permission object.Permission) (*object.Record, error) {
	record, err := r.server.gateway.HeadVersion(r.server.ctx, r.bucket, r.key, r.versionID)
	if err != nil {
		return nil, r.hideMissingKey(r.bucket, err)
	}
	if !r.hasObjectPermission(r.bucket, &record, permission) {
		return nil, errAccessDenied
	}
	return &record, nil
}

// readObject returns an object with its body if the user may read it.
func (r *request) readObject(bucket gateway.Bucket, key string, id object.VersionID) (*gateway.Object, error) {
	stored, err := r.server.gateway.GetVersion(r.server.ctx, bucket, key, id)
	if err != nil {
		return nil, r.hideMissingKey(bucket, err)
	}
	if !r.hasObjectPermission(bucket, &stored.Record, object.PermissionRead) {
		return nil, errAccessDenied
	}
	return stored, nil
}
