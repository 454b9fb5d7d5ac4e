package s3

import (
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/auth"
	"github.com/epochstore/epochstore/internal/s3/s3error"
	"github.com/epochstore/epochstore/internal/s3/tagset"
)

func getObjectTagging(r *request) error {
	record, err := r.readRecord(r.makeAccess())
	if err != nil {
		return err
	}
	r.addRecordVersionHeaders(record)
	return r.sendTags(record.Tags.Values)
}

func (r *request) sendTags(tags auth.Fields) error {
	xml := r.startXML("Tagging")
	xml.OpenElement("TagSet")
	tagset.AddElements(xml, tags.Sorted())
	return r.sendXML()
}

func putObjectTagging(r *request) error {
	tags, err := r.readTags(tagset.MaxObjectTagCount)
	if err != nil {
		return err
	}
	needed := r.makeAccess()
	needed.tags = tags
	condition, err := r.authorizeEdit(needed)
	if err != nil {
		return err
	}
	_, err = r.editObject(gateway.Edit{Registers: object.TagsRegister, Tags: tags}, condition)
	return err
}

func deleteObjectTagging(r *request) error {
	condition, err := r.authorizeEdit(r.makeAccess())
	if err != nil {
		return err
	}
	if _, err := r.editObject(gateway.Edit{Registers: object.TagsRegister}, condition); err != nil {
		return err
	}
	return r.sendNoContent()
}

func getBucketTagging(r *request) error {
	if len(r.bucket.Tags) == 0 {
		return s3error.New(s3error.NoSuchTagSet, "The bucket has no tags.")
	}
	return r.sendTags(r.bucket.Tags)
}

func putBucketTagging(r *request) error {
	tags, err := r.readTags(tagset.MaxBucketTagCount)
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
	if err := r.server.control.SetBucketTags(r.server.ctx, r.bucket.Bucket, tags); err != nil {
		return err
	}
	return r.sendNoContent()
}

func (r *request) readTags(maxCount int) ([]object.Pair, error) {
	document, err := r.readRequiredDocument("Tagging", tagset.Schema, maxSmallDocumentSize)
	if err != nil {
		return nil, err
	}
	return tagset.ParseDocument(document, maxCount)
}
