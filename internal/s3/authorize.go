package s3

import (
	"errors"

	"github.com/epochstore/epochstore/internal/bucket/policy"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/auth"
)

// authorizeBucket resolves r.bucket and applies the operation's accessRule.
func (r *request) authorizeBucket() (err error) {
	rule := r.operation.access
	if r.identity.User == "" && (rule == needsUser || rule == needsUserWithAction) {
		return errAccessDenied
	}
	if rule == needsUser {
		return r.authorizeWithoutBucket(r.operation.action)
	}
	if r.bucket, err = r.server.gateway.ResolveBucket(r.server.ctx, r.bucketName); err != nil {
		return err
	}
	r.bucket.AccessKeyID, r.bucket.Authorizer, r.bucket.Pulls = r.identity.AccessKeyID, r, &r.pulls
	r.bucket.Client, r.bucket.User = r, r.identity.User
	r.resetGranted()
	versionError := r.selectVersion()
	if needed := r.makeAccess(); needed.action != 0 {
		needed.isPreliminary, needed.isImplied = true, rule == checkedByHandler
		if err := r.authorizeAccess(needed); err != nil {
			return err
		}
	}
	if err := checkExpectedOwner(r.Headers, expectedOwnerHeader, r.bucket); err != nil {
		return err
	}
	if versionError == nil && r.operation.action == policy.PutObject {
		return r.checkQuota()
	}
	return versionError
}

// makeAccess returns the access that the operation needs to the request's bucket or object.
func (r *request) makeAccess() access {
	return access{action: r.operation.action, key: r.key, versionID: r.versionID, headers: r.Headers}
}

// authorizeAccess requires an access to r.bucket, now and when a write to its key commits.
func (r *request) authorizeAccess(needed access) error {
	if err := r.checkAccess(r.bucket, needed); err != nil {
		return err
	}
	r.granted = append(r.granted, needed)
	return nil
}

// checkAccess returns an error unless bucket permits an access and the grants that it stores.
func (r *request) checkAccess(bucket gateway.Bucket, needed access) error {
	if !r.isAllowed(bucket, needed) {
		return errAccessDenied
	}
	if hasOtherGrantee(needed.grants, bucket.Owner) {
		return checkACLsEnabled(bucket.Bucket)
	}
	return nil
}

func (r *request) resetGranted() {
	clear(r.granted)
	r.granted = r.granted[:0]
}

// ReauthorizeWrite implements gateway.Authorizer.
func (r *request) ReauthorizeWrite(current gateway.Bucket, key string) error {
	for _, granted := range r.granted {
		if granted.key != key {
			continue
		}
		if err := r.checkAccess(current, granted); err != nil {
			return err
		}
	}
	for _, granted := range r.granted {
		// The owner in the record was selected under r.bucket.
		if granted.action == policy.PutObject && current.SelectOwner(r.identity.User, granted.grants) != r.bucket.SelectOwner(r.identity.User, granted.grants) {
			return gateway.ErrBucketChanged
		}
	}
	return nil
}

// authorizeNewObject requires the permission to store the request's object with metadata, which headers have described.
// It requires that for metadata.Tags and for each of metadata.AlternativeTags.
func (r *request) authorizeNewObject(headers auth.Fields, metadata gateway.Metadata) error {
	err := r.authorizeNewObjectWithTags(headers, metadata.Tags, &metadata)
	for index := 0; index < len(metadata.AlternativeTags) && err == nil; index++ {
		err = r.authorizeNewObjectWithTags(headers, object.GetStatedTags(metadata.AlternativeTags[index]), &metadata)
	}
	return err
}

func (r *request) authorizeNewObjectWithTags(headers auth.Fields, tags []object.Pair, metadata *gateway.Metadata) error {
	needed := access{action: policy.PutObject, key: r.key, isNewObject: true, headers: headers, tags: tags, grants: metadata.Grants, lock: metadata.Lock}
	err := r.authorizeAccess(needed)
	if err == nil {
		err = r.authorizeNewLock(needed)
	}
	if needed.action = policy.PutObjectTagging; err == nil && len(tags) > 0 {
		err = r.authorizeAccess(needed)
	}
	if err != nil || !hasOtherGrantee(metadata.Grants, r.bucket.Owner) {
		return err
	}
	needed.action = policy.PutObjectACL
	return r.authorizeAccess(needed)
}

func checkExpectedOwner(headers auth.Fields, name string, bucket gateway.Bucket) error {
	if expected, found := headers.Lookup(name); found && object.UserID(expected) != bucket.Owner {
		return errAccessDenied
	}
	return nil
}

// hideMissingKey reveals that needed.key does not exist only to those who may list it.
func (r *request) hideMissingKey(bucket gateway.Bucket, needed access, err error) error {
	if errors.Is(err, gateway.ErrNoSuchKey) && !r.mayListKey(bucket, needed.key) {
		return r.denyRead(bucket, needed)
	}
	// Only the missing record could grant this access, and a key that the source lacks is denied too.
	if errors.Is(err, gateway.ErrNotImported) && !r.isAllowed(bucket, needed) && !r.mayListKey(bucket, needed.key) {
		return r.denyRead(bucket, needed)
	}
	if errors.Is(err, gateway.ErrStrictUnsettled) && !r.mayListKey(bucket, needed.key) {
		r.hidesPulls = true
	}
	return err
}

func (r *request) mayListKey(bucket gateway.Bucket, key string) bool {
	return r.isAllowed(bucket, access{action: policy.ListBucket, key: key})
}

// denyRead refuses an access after its record has been read. Only a key that exists is pulled, so the
// response reports a pull only if the user may list the key, or will have the access once the pull is complete.
func (r *request) denyRead(bucket gateway.Bucket, needed access) error {
	if r.mayRefuseAbsentKeys(bucket) && !r.mayListKey(bucket, needed.key) {
		r.hidesPulls = true
		return gateway.ErrStrictUnsettled
	}
	needed.record = r.pulls.FindPending(bucket, needed.key, needed.versionID)
	r.hidesPulls = r.hidesPulls || (!r.isAllowedForRecord(bucket, needed) && !r.mayListKey(bucket, needed.key))
	return errAccessDenied
}

// authorizeRecord is authorizeAccess for a record that the request has read.
func (r *request) authorizeRecord(needed access, record *object.Record) error {
	needed.record = record
	err := r.authorizeAccess(needed)
	if errors.Is(err, errAccessDenied) {
		return r.denyRead(r.bucket, needed)
	}
	return err
}

// readRecord returns the record of the request's object if it permits the needed access.
func (r *request) readRecord(needed access) (*object.Record, error) {
	record, err := r.server.gateway.HeadVersion(r.server.ctx, r.bucket, r.key, r.versionID)
	if err != nil {
		return nil, r.hideMissingKey(r.bucket, needed, err)
	}
	if err := r.authorizeRecord(needed, &record); err != nil {
		return nil, err
	}
	return &record, nil
}

// readObject returns an object with its body if the user may read it.
func (r *request) readObject(bucket gateway.Bucket, key string, id object.VersionID, selectRange gateway.RangeSelector) (*gateway.Object, error) {
	needed := access{action: policy.GetObject, key: key, versionID: id}
	stored, err := r.server.gateway.GetRange(r.server.ctx, bucket, key, id, selectRange)
	if err != nil {
		return nil, r.hideMissingKey(bucket, needed, err)
	}
	if needed.record = &stored.Record; !r.isAllowed(bucket, needed) {
		return nil, r.denyRead(bucket, needed)
	}
	return stored, nil
}

func (r *request) mayReadTags(bucket gateway.Bucket, key string, id object.VersionID, record *object.Record) bool {
	return r.isAllowed(bucket, access{action: policy.GetObjectTagging, key: key, versionID: id, record: record})
}
