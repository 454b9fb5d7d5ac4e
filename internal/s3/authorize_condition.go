package s3

import (
	"github.com/epochstore/epochstore/internal/bucket/policy"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/auth"
)

// readWriteCondition returns the condition that headers put on a write of the request's object, if the user may test it.
func (r *request) readWriteCondition(headers auth.Fields) (gateway.Condition, error) {
	condition, err := parseWriteCondition(headers)
	if err != nil {
		return condition, err
	}
	return condition, r.authorizeIfMatch(r.key, r.versionID, condition.IfMatch)
}

// authorizeIfMatch requires the permission to read an object, because the result of If-Match reveals its ETag.
// As in Amazon S3, the etag "*" needs no Allow unless the request stores an object.
func (r *request) authorizeIfMatch(key string, id object.VersionID, etag string) error {
	if etag == "" {
		return nil
	}
	needed := access{action: policy.GetObject, key: key, versionID: id, isImplied: etag == "*" && !r.operation.storesObject()}
	if r.authorizeAccess(needed) == nil {
		return nil
	}
	if !r.isAllowed(r.bucket, access{action: policy.GetObject, key: key, versionID: id, isImplied: true, isPreliminary: true}) {
		return errAccessDenied
	}
	if err := r.beginDependentRead(); err != nil {
		return err
	}
	record, err := r.server.gateway.HeadVersion(r.server.ctx, r.bucket, key, id)
	if err != nil {
		return r.hideMissingKey(r.bucket, needed, err)
	}
	if upload := record.Content.Upload; upload != nil && formatUploadID(*upload) == r.Query.Get("uploadId") {
		return nil // A repeated completion evaluates no condition.
	}
	if err := r.authorizeRecord(needed, &record); err != nil {
		return err
	}
	// A mismatch fails here, so that etag is never tested against a later object that the user may not read.
	return (&readConditions{ifMatch: etag}).checkRecord(&record)
}
