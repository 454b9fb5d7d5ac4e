package s3

import (
	"github.com/epochstore/epochstore/internal/bucket/policy"
	"github.com/epochstore/epochstore/internal/object"
)

// purgePrefix serves DELETE /bucket/prefix?purge, an extension of S3. The
// prefix takes the position of the key, so it cannot be empty.
func purgePrefix(r *request) error {
	// It does the work of a listing, of deletes and of aborts.
	for _, needed := range []access{
		{action: policy.ListBucket},
		{action: policy.DeleteObject},
		{action: policy.DeleteObject, versionID: object.NullVersionID},
		{action: policy.AbortMultipartUpload, isImplied: true},
	} {
		needed.key, needed.isPrefix = r.key, true
		if err := r.authorizeAccess(needed); err != nil {
			return err
		}
	}
	results, err := r.server.gateway.PurgePrefix(r.server.ctx, r.bucket, r.key)
	if err != nil {
		return err
	}
	xml := r.startXML("PurgeResult")
	xml.AddInteger("BucketId", int64(r.bucket.ID))
	for _, result := range results {
		r.reportStepLease(result.Lease)
		xml.AddString("ShardVersion", result.Version.String())
	}
	return r.sendXML()
}
