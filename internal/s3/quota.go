package s3

import "github.com/epochstore/epochstore/internal/s3/s3error"

// checkQuota refuses an authorized request that would add content to a bucket that has reached its quota.
// An open upload already counts with its parts, and a self-copy without a new version only edits, and may revoke a grant.
func (r *request) checkQuota() error {
	if !r.bucket.HasReachedQuota() || r.operation.name == "CompleteMultipartUpload" {
		return nil
	}
	if (r.operation.name == "UploadPart" || r.operation.name == "UploadPartCopy") && !r.bucket.HasReachedByteQuota() {
		return nil
	}
	if r.operation.name == "CopyObject" && !r.bucket.IsVersioned() {
		if source, err := parseCopySource(r.Headers); err != nil || r.isSameKey(&source) {
			return err
		}
	}
	return s3error.New(s3error.QuotaExceeded, "The bucket has reached its quota. Delete objects, abort multipart uploads, or ask an operator to raise it.")
}
