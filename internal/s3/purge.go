package s3

import "github.com/epochstore/epochstore/internal/object"

// purgePrefix serves DELETE /bucket/prefix?purge, an extension of S3. The
// prefix takes the position of the key, so it cannot be empty.
func purgePrefix(r *request) error {
	if !r.mayRemoveVersions() {
		return errAccessDenied
	}
	// It does the work of a listing and of deletes, so it needs the permissions of both.
	if !r.hasBucketPermission(r.bucket, object.PermissionRead) {
		return errAccessDenied
	}
	results, err := r.server.gateway.PurgePrefix(r.server.ctx, r.bucket, r.key)
	if err != nil {
		return err
	}
	xml := r.startXML("PurgeResult")
	xml.AddInteger("BucketId", int64(r.bucket.ID))
	for _, result := range results {
		r.reportLease(result.Lease)
		xml.AddString("ShardVersion", result.Version.String())
	}
	return r.sendXML()
}
