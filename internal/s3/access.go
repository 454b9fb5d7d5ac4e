package s3

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/bucket/policy"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/auth"
)

// ownerActions belong to the owner of a bucket whatever its policy says, so that no policy is irrevocable and no other user can remove a Deny.
const ownerActions = policy.GetBucketPolicy | policy.PutBucketPolicy | policy.DeleteBucketPolicy

// access is one action for which a request needs permission.
type access struct {
	action    policy.Action
	key       string // With policy.ListBucket, a prefix that replaces the request's query.
	versionID object.VersionID
	// record is the existing object. If it is nil, the access is allowed only if it would be for every object.
	record *object.Record

	// What a write stores, and the headers that describe it.
	headers auth.Fields
	tags    []object.Pair
	grants  []object.Grant
	lock    *object.Lock

	isNewObject   bool // WRITE on the bucket permits the action.
	ignoresGrants bool // No ACL permits it.
	isImplied     bool // Only a Deny statement refuses it.
	// areTagsUnknown resolves a condition on the tags of record against the user.
	areTagsUnknown  bool
	unknownTagNames []string // As in policy.Request.
	// These are as in policy.Request.
	isPrefix, isPreliminary bool
}

// isAllowed decides every access. While a later version lacks its body, the pending record and
// each access limit must permit it too. It is safe for concurrent use.
func (r *request) isAllowed(bucket gateway.Bucket, needed access) bool {
	if merged := needed; needed.record != nil {
		if merged.record = r.pulls.FindPending(bucket, needed.key, needed.versionID); merged.record != nil && !r.isAllowedForRecord(bucket, merged) {
			return false
		}
		for _, limit := range r.pulls.ListAccessLimits(bucket, needed.key, needed.versionID) {
			if !r.isAllowedForRecord(bucket, needed.applyLimit(bucket, limit)) {
				return false
			}
		}
	}
	return r.isAllowedForRecord(bucket, needed)
}

// applyLimit returns the access to a record that permits what limit does.
func (a access) applyLimit(bucket gateway.Bucket, limit object.AccessLimit) access {
	a.record = &object.Record{Content: object.Content{Owner: cmp.Or(limit.Owner, bucket.Owner)}, Tags: limit.Tags, ACL: object.ACL{Grants: limit.Grants}}
	a.areTagsUnknown, a.unknownTagNames = limit.AreTagsUnknown, limit.UnknownTagNames
	return a
}

// isAllowedForRecord reports false if a public access block, the session policy, a suspension or a Deny statement refuses the access.
// Otherwise that needs an Allow statement, ownership of the bucket or a grant.
func (r *request) isAllowedForRecord(bucket gateway.Bucket, needed access) bool {
	if !bucket.IsVersioned() { // The version ID null is only another name of the object.
		needed.versionID = object.CurrentVersionID
	} else if needed.versionID != object.CurrentVersionID {
		needed.action = needed.action.GetVersionAction()
	}
	if bucket.PublicAccessBlock.BlocksACLs && slices.ContainsFunc(needed.grants, object.Grant.IsPublic) {
		return false
	}
	if bucket.IsOwnerSuspended || !r.isAllowedBySession(bucket, needed) {
		return false
	}
	isOwner := r.identity.User == bucket.Owner
	if needed.action&ownerActions != 0 {
		return isOwner
	}
	if bucket.Policy != nil {
		switch decision := bucket.Policy.EvaluateRequest(r.makePolicyRequest(bucket, needed)); {
		case decision == policy.Deny:
			return false
		case decision == policy.Allow && (!bucket.PublicAccessBlock.RestrictsBuckets || !bucket.Policy.IsPublic()):
			return true
		}
	}
	return isOwner || needed.isImplied || (!needed.ignoresGrants && r.hasGrant(bucket, needed))
}

// hasGrant reports whether the ACL of the bucket or of the object permits an access.
func (r *request) hasGrant(bucket gateway.Bucket, needed access) bool {
	if needed.isNewObject {
		needed.action = policy.PutObject
	}
	owner, grants, permission := bucket.Owner, bucket.Grants, getBucketPermission(needed.action)
	if record := needed.record; permission == 0 && record != nil {
		owner, grants, permission = bucket.GetEffectiveOwner(record.Content.Owner), record.ACL.Grants, getObjectPermission(needed.action)
	}
	return permission != 0 && auth.IsAllowed(r.identity.User, owner, bucket.GetEffectiveGrants(grants), permission)
}

// getBucketPermission returns the permission on a bucket that includes action, or zero.
// As in Amazon S3, none includes the removal of a version.
func getBucketPermission(action policy.Action) object.Permission {
	switch action {
	case policy.ListBucket, policy.ListBucketVersions, policy.ListBucketMultipartUploads:
		return object.PermissionRead
	case policy.PutObject, policy.DeleteObject, policy.AbortMultipartUpload, policy.ListMultipartUploadParts:
		return object.PermissionWrite
	case policy.GetBucketACL:
		return object.PermissionReadACL
	case policy.PutBucketACL:
		return object.PermissionWriteACL
	}
	return 0
}

// getObjectPermission returns the permission on an object that includes action, or zero.
func getObjectPermission(action policy.Action) object.Permission {
	switch action.GetVersionAction() {
	case policy.GetObjectVersion, policy.GetObjectVersionAttributes:
		return object.PermissionRead
	case policy.GetObjectVersionACL:
		return object.PermissionReadACL
	case policy.PutObjectVersionACL:
		return object.PermissionWriteACL
	case policy.GetObjectVersionTagging, policy.PutObjectVersionTagging, policy.DeleteObjectVersionTagging:
		return object.PermissionFullControl // As in S3, a public object does not have public tags.
	}
	return 0
}

func (r *request) makePolicyRequest(bucket gateway.Bucket, needed access) *policy.Request {
	described := &policy.Request{
		Action: needed.action, Bucket: bucket.Name, Key: needed.key, IsPrefix: needed.isPrefix, IsPreliminary: needed.isPreliminary,
		Record: needed.record, UnknownTagNames: needed.unknownTagNames, WriteHeaders: needed.headers, Tags: needed.tags,
		User: r.identity.User, Time: r.server.options.Now(), IsSecure: r.http.IsTLS(), Query: r.Query, Headers: r.Headers,
	}
	described.IsBucketOwner = bucket.Bucket != nil && r.identity.User == bucket.Owner
	if needed.lock != nil {
		described.Lock = *needed.lock
	}
	if needed.isNewObject {
		described.Record = new(object.Record) // It has no existing tags.
	} else if needed.areTagsUnknown {
		described.Record = nil
	}
	if bucket.Policy.UsesSourceAddress() || r.getSessionPolicy().UsesSourceAddress() {
		described.SourceAddress = findSourceAddress(r.http.RemoteIP().String(), r.Headers.Get(forwardedForHeader), r.server.options.TrustedProxies)
	}
	if user := r.server.control.GetConfiguration().GetUser(r.identity.User); user != nil {
		described.UserName = user.Name
	}
	if needed.versionID != object.CurrentVersionID {
		described.VersionID = bucket.FormatVersionID(needed.key, needed.versionID)
	}
	if needed.action == policy.ListBucket && needed.key != "" {
		described.Query = []object.Pair{{Name: "prefix", Value: needed.key}}
	}
	if r.operation.isCopy() {
		source, _ := parseCopySource(r.Headers) // The handler refuses an invalid source.
		described.CopySource = source.bucketName + "/" + source.key
	}
	return described
}
