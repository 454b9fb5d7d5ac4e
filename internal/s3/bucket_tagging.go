package s3

import (
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

func getBucketTagging(r *request) error {
	if len(r.bucket.Tags) == 0 {
		return s3error.New(s3error.NoSuchTagSet, "The bucket has no tags.")
	}
	return r.sendTags(r.bucket.Tags)
}

func putBucketTagging(r *request) error {
	tags, err := r.readTags(maxBucketTagCount)
	if err != nil {
		return err
	}
	return r.setBucketTags(tags)
}

func deleteBucketTagging(r *request) error { return r.setBucketTags(nil) }

func (r *request) setBucketTags(tags []object.Pair) error {
	if err := r.prepareBucketChange(); err != nil {
		return err
	}
	if err := r.server.control.SetBucketTags(r.makeChangeContext(), r.bucket.Bucket, tags); err != nil {
		return err
	}
	return r.sendNoContent()
}
